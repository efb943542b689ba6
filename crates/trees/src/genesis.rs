//! The genesis file: which trees exist and what they hold at block 0.

use crate::{BadSetting, Code, Field, HashFunction, Item, Leaf, LeafIndex, Result, TreeId};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeMap;

/// The most leaves that a tree of any height can store, since indices take five bytes on disk.
pub const MAX_TREE_SIZE: u64 = 1 << 40;
const MAX_PREFILL: u64 = 1 << 20;
const MAX_TREES: usize = 16;
const LEAF_TEXT_BYTES: usize = 170;

/// The trees of a state and their content at block 0. A state keeps its genesis for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// A label for people, such as the name of a built-in profile.
    pub name: String,
    /// From 1 to 16 trees. A tree's position here is its [`TreeId`].
    pub trees: Vec<TreeSpec>,
    /// Generated leaves that block 0 holds after the prefill, for tests and benchmarks.
    pub seed: Option<Seed>,
    /// Whether the indexed trees take the empty item for padding. If not, they refuse it.
    pub aztec_padding: bool,
}

/// A request for generated leaves at block 0. [`crate::seed`] defines them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    /// Equal seeds and counts give equal leaves.
    pub seed: u64,
    /// Over all trees.
    pub leaves: u64,
}

/// What a tree's leaves hold, and how it can be searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TreeKind {
    /// Leaves are values in the order of writing, and may repeat. Notes are kept in such a tree.
    AppendOnly,
    /// Leaves are unique keys, linked in key order so that absence can be proved. Nullifiers are
    /// kept in such a tree.
    IndexedSet,
    /// An indexed set whose keys have values that can be replaced. Public data is kept in such a
    /// tree.
    IndexedMap,
}

/// One tree's shape, hashing and content at genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TreeSpec {
    /// What scripts and commands call the tree. It is unique within a genesis.
    pub name: String,
    /// Whether the tree is append-only, a set or a map.
    pub kind: TreeKind,
    /// The levels between the leaves and the root, from 4 to 52. A path has this many siblings.
    pub height: u8,
    /// The genesis's hash, which all its trees have. It is written once, with the genesis.
    #[serde(skip)]
    pub hash: HashFunction,
    /// Hashed in front of each node's children.
    pub node_separator: Option<u64>,
    /// Hashed in front of each indexed leaf's fields.
    pub leaf_separator: Option<u64>,
    /// The size at genesis. In an indexed tree leaf `i` has key `i`; otherwise it is zero.
    #[serde(default)]
    pub prefill: u64,
    /// Items that take the last places of the prefill; in an indexed tree, sorted by key.
    #[serde(default, deserialize_with = "whole_items")]
    pub leaves: Vec<Item>,
}

fn whole_items<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Item>, D::Error> {
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Whole(#[serde(deserialize_with = "crate::without_surplus")] Item);

    Ok(Vec::deserialize(deserializer)?.into_iter().map(|Whole(item)| item).collect())
}

impl TreeKind {
    /// Whether the leaves are linked in key order, as those of a set or a map are.
    #[inline]
    pub fn is_indexed(self) -> bool {
        self != Self::AppendOnly
    }
}

impl Genesis {
    /// The names that [`Genesis::profile`] takes. The first is the default.
    pub const PROFILES: [&str; 3] = ["ledgerline", "aztec", "aztec-5"];

    /// A built-in genesis.
    pub fn profile(name: &str) -> Result<Self> {
        Self::from_toml(match name {
            "ledgerline" => include_str!("../profiles/ledgerline.toml"),
            "aztec" => include_str!("../profiles/aztec.toml"),
            "aztec-5" => include_str!("../profiles/aztec-5.toml"),
            _ => return invalid(format!("profile {name:?} is not one of {:?}", Self::PROFILES)),
        })
    }

    /// The hash of its trees.
    #[inline]
    pub fn hash(&self) -> HashFunction {
        self.trees.first().map(|tree| tree.hash).unwrap_or_default()
    }

    /// The same trees with another hash.
    pub fn with_hash(mut self, hash: HashFunction) -> Self {
        self.trees.iter_mut().for_each(|tree| tree.hash = hash);
        self
    }

    /// Parses and validates the text of a genesis file. An error names the line at fault.
    pub fn from_toml(text: &str) -> Result<Self> {
        crate::parse_settings(text, Self::validate)
    }

    /// The text of a genesis file, which [`Genesis::from_toml`] reads back.
    pub fn to_toml(&self) -> String {
        self.toml_with(self.stated_padding())
    }

    /// The same without `aztec_padding`, which clients before 0.6.0 would refuse to parse. Whoever
    /// sends this text sends that beside it.
    pub fn to_shared_toml(&self) -> String {
        self.toml_with(None)
    }

    /// Reads [`Genesis::to_shared_toml`] back.
    pub fn from_shared_toml(text: &str, aztec_padding: bool) -> Result<Self> {
        Ok(Self { aztec_padding, ..Self::from_toml(text)? })
    }

    fn toml_with(&self, aztec_padding: Option<bool>) -> String {
        // A table at a time, since the library takes over a kilobyte for each until it is done.
        let leaves: usize = self.trees.iter().map(|tree| tree.leaves.len()).sum();
        let mut text = String::with_capacity(4096 + leaves * LEAF_TEXT_BYTES);
        text += &setting("name", &self.name);
        text.extend(self.stated_hash().map(|hash| setting("hash", &hash)));
        text.extend(aztec_padding.map(|pads| setting("aztec_padding", &pads)));
        for tree in &self.trees {
            let (first, others) = tree.leaves.split_at(tree.leaves.len().min(1));
            let head = TreeSpec { name: tree.name.clone(), leaves: first.to_vec(), ..*tree };
            text.extend(["\n", &setting("trees", &[head])]);
            for item in others {
                text.extend(["\n[[trees.leaves]]\n", &table(item)]);
            }
        }
        if let Some(seed) = &self.seed {
            text.extend(["\n", &setting("seed", seed)]);
        }
        text
    }

    /// Checks the number of trees, that their names differ, and each tree's height and prefill.
    pub fn validate(&self) -> Result<(), BadSetting> {
        let count_fits = (1..=MAX_TREES).contains(&self.trees.len());
        BadSetting::unless(count_fits, "trees", format!("must list 1 to {MAX_TREES} trees"))?;
        let has_one_hash = self.trees.iter().all(|tree| tree.hash == self.hash());
        BadSetting::unless(has_one_hash, "hash", "must be the same for all trees")?;
        self.iter().try_for_each(|(id, tree)| {
            let is_first = self.tree_named(&tree.name) == Ok(id);
            let fault = if is_first { tree.fault() } else { Some("two trees are named so") };
            let why = |fault| format!("({:?}): {fault}", tree.name);
            fault.map_or(Ok(()), |fault| {
                Err(BadSetting { key: format!("trees.{id}"), why: why(fault) })
            })
        })
    }

    /// Whether a state with this genesis serves whoever has `asked` for that one. The file that
    /// made a state before 0.6.0 asks for no padding, and its state has it all the same.
    pub fn serves(&self, asked: &Self) -> bool {
        self.trees == asked.trees && (self.aztec_padding || !asked.aztec_padding)
    }

    /// The trees with their ids, in genesis order.
    pub fn iter(&self) -> impl Iterator<Item = (TreeId, &TreeSpec)> {
        self.trees.iter().enumerate().map(|(at, tree)| (TreeId(at as u8), tree))
    }

    /// The tree with this id, or `invalid_argument` if there is none.
    pub fn tree(&self, id: TreeId) -> Result<&TreeSpec> {
        self.trees.get(id.at()).map_or_else(|| invalid(format!("there is no tree {id}")), Ok)
    }

    /// The id of the tree with this name, or `invalid_argument` with the names that exist.
    pub fn tree_named(&self, name: &str) -> Result<TreeId> {
        let found = self.iter().find(|(_, tree)| tree.name == name);
        let unknown = || {
            let names: Vec<_> = self.trees.iter().map(|tree| tree.name.as_str()).collect();
            invalid(format!("there is no tree {name:?}; the trees are {}", names.join(", ")))
        };
        found.map_or_else(unknown, |(id, _)| Ok(id))
    }
}

impl Default for Genesis {
    fn default() -> Self {
        Self::profile("ledgerline").expect("the built-in profiles are tested")
    }
}

impl TreeSpec {
    /// The most leaves that the tree can hold.
    pub fn capacity(&self) -> u64 {
        MAX_TREE_SIZE.min(1 << self.height)
    }

    /// The leaves at genesis, linked if the tree is indexed.
    pub fn prefilled_leaves(&self) -> Vec<Leaf> {
        let implicit = 0..self.prefill - self.leaves.len() as u64;
        let implicit = implicit.map(|i| Field::from(if self.kind.is_indexed() { i } else { 0 }));
        let items = implicit.map(Item::from).chain(self.leaves.iter().copied());
        let mut leaves: Vec<Leaf> = items.map(Leaf::from).collect();
        if self.kind.is_indexed() {
            for next in 1..leaves.len() {
                leaves[next - 1].next_key = leaves[next].key;
                leaves[next - 1].next_index = LeafIndex(next as u64);
            }
        }
        leaves
    }

    fn fault(&self) -> Option<&'static str> {
        let indexed = self.kind.is_indexed();
        let linked_from_zero = |leaves: Vec<Leaf>| {
            leaves[0].key.is_zero() && leaves.is_sorted_by(|a, b| a.key < b.key)
        };
        Some(if !(4..=52).contains(&self.height) {
            "height must be 4 to 52"
        } else if self.prefill > self.capacity().min(MAX_PREFILL) {
            "prefill must be at most 2^height and at most 2^20"
        } else if self.leaves.len() as u64 > self.prefill {
            "prefill must be at least the number of leaves"
        } else if self.check_words(&self.leaves).is_err() {
            "a key or a value is outside the field of poseidon2"
        } else if indexed && self.prefill < 2 {
            // Alone, the leaf of key 0 could not be told from padding.
            "an indexed tree needs a prefill of at least 2"
        } else if indexed && !linked_from_zero(self.prefilled_leaves()) {
            "the prefilled keys must start at 0 and ascend"
        } else if !indexed && self.leaf_separator.is_some() {
            "an append-only tree does not hash its leaves, so it takes no leaf_separator"
        } else if self.kind != TreeKind::IndexedMap
            && self.leaves.iter().any(|l| !l.value.is_zero())
        {
            "only an indexed_map has values"
        } else {
            return None;
        })
    }
}

fn setting(key: &str, value: &impl Serialize) -> String {
    table(&BTreeMap::from([(key, value)]))
}

fn table(table: &impl Serialize) -> String {
    toml::to_string(table).expect("a genesis holds only tables, lists, strings and integers")
}

fn invalid<T>(message: String) -> Result<T> {
    Err(Code::InvalidArgument.because(message))
}
