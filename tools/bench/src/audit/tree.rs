//! The reference: a tree of which only some leaves are known, as a stateless client holds one.
//!
//! It shares data types with the server and no logic. It takes nothing on trust but a root and a
//! size: the leaves and siblings that it is given must hash to that root.

use super::sponge::hash;
use anyhow::{Context, Result, bail, ensure};
use forkwood_trees::{
    Answer, Field, Item, Leaf, LeafIndex, LowLeaf, Read, TreeKind, TreeSpec, TreeState,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// What a server says of one index.
#[derive(Clone, PartialEq)]
pub struct Evidence {
    pub index: u64,
    pub leaf: Option<Leaf>,
    pub path: Vec<Field>,
}

pub struct PartialTree {
    spec: TreeSpec,
    size: u64,
    leaves: FxHashMap<u64, Leaf>,
    /// The lowest known index of each key.
    keys: BTreeMap<Field, u64>,
    /// By level and position. Beside a known leaf, a missing node is an empty subtree.
    nodes: Vec<FxHashMap<u64, Field>>,
    empty: Vec<Field>,
    /// Leaves whose ancestors are out of date.
    unhashed: Vec<u64>,
}

impl PartialTree {
    /// The evidence must cover each leaf that will be read or changed, and the first free index.
    pub fn proven(spec: &TreeSpec, state: TreeState, evidence: Vec<Evidence>) -> Result<Self> {
        let height = usize::from(spec.height);
        let above = |&below: &Field| Some(hash(spec.hash, spec.node_separator, &[below, below]));
        let mut tree = Self {
            spec: spec.clone(),
            size: state.size,
            leaves: FxHashMap::default(),
            keys: BTreeMap::new(),
            nodes: vec![FxHashMap::default(); height + 1],
            empty: std::iter::successors(Some(Field::ZERO), above).take(height + 1).collect(),
            unhashed: Vec::new(),
        };
        for Evidence { index, leaf, path } in &evidence {
            ensure!(path.len() == height, "the path of {index} has {} entries", path.len());
            ensure!(leaf.is_some() == (*index < state.size), "leaf {index} is {leaf:?}");
            // This reference would take `x + p` for `x`.
            let words = leaf.iter().flat_map(|it| [&it.key, &it.value, &it.next_key]);
            spec.hash.check(words.chain(path))?;
            for (level, sibling) in path.iter().enumerate() {
                tree.nodes[level].insert(index >> level ^ 1, *sibling);
            }
            tree.put(*index, leaf.unwrap_or(Leaf::EMPTY));
        }
        ensure!(tree.state() == state, "its leaves and paths do not hash to its root");
        for Evidence { index, path, .. } in &evidence {
            ensure!(tree.path(*index) == *path, "the path of {index} is not the tree's");
        }
        Ok(tree)
    }

    /// One item of a `write`. The generator writes no padding and no nullifier twice.
    pub fn write(&mut self, item: Item) -> Result<()> {
        let mut new = Leaf { key: item.key, value: item.value, ..Leaf::EMPTY };
        if self.spec.kind != TreeKind::AppendOnly {
            let (index, low) = self.low_leaf(item.key)?;
            if low.key == item.key {
                ensure!(self.spec.kind == TreeKind::IndexedMap, "{} was accepted twice", item.key);
                self.put(index, Leaf { value: item.value, ..low });
                return Ok(());
            }
            (new.next_key, new.next_index) = (low.next_key, low.next_index);
            self.put(index, Leaf { next_key: item.key, next_index: LeafIndex(self.size), ..low });
        }
        self.put(self.size, new);
        self.size += 1;
        Ok(())
    }

    pub fn state(&mut self) -> TreeState {
        self.rehash();
        TreeState { root: self.node(self.spec.height.into(), 0), size: self.size }
    }

    pub fn answer(&mut self, read: &Read) -> Result<Answer> {
        Ok(match read {
            Read::Leaf { index, .. } if index.0 >= self.size => Answer::Leaf(None),
            Read::Leaf { index, .. } => Answer::Leaf(self.leaves.get(&index.0).copied()),
            Read::Path { index, .. } => Answer::Path(self.path(index.0)),
            Read::LowLeaf { key, .. } => {
                let (index, low) = self.low_leaf(*key)?;
                Answer::LowLeaf(LowLeaf { index: LeafIndex(index), present: low.key == *key })
            }
            Read::Values { keys, .. } => {
                let value = |key: &Field| {
                    let (_, low) = self.low_leaf(*key)?;
                    Ok((low.key == *key).then_some(low.value))
                };
                Answer::Values(keys.iter().map(value).collect::<Result<_>>()?)
            }
            Read::Find { values, .. } => {
                let found = values.iter().map(|value| self.keys.get(value).copied().map(LeafIndex));
                Answer::Find(found.collect())
            }
            _ => bail!("the generator does not sample {read:?}"),
        })
    }

    fn low_leaf(&self, key: Field) -> Result<(u64, Leaf)> {
        let below = self.keys.range(..=key).next_back().map(|(_, &at)| (at, self.leaves[&at]));
        let passes = |(_, low): &(u64, Leaf)| low.next_key > key || low.next_key == Field::ZERO;
        below.filter(passes).with_context(|| format!("the low leaf given for {key} is not low"))
    }

    fn put(&mut self, index: u64, leaf: Leaf) {
        if leaf != Leaf::EMPTY {
            let lowest = self.keys.entry(leaf.key).or_insert(index);
            *lowest = index.min(*lowest);
        }
        self.leaves.insert(index, leaf);
        self.unhashed.push(index);
    }

    fn path(&mut self, index: u64) -> Vec<Field> {
        self.rehash();
        (0..self.spec.height.into()).map(|level| self.node(level, index >> level ^ 1)).collect()
    }

    fn node(&self, level: usize, position: u64) -> Field {
        self.nodes[level].get(&position).copied().unwrap_or(self.empty[level])
    }

    fn rehash(&mut self) {
        let mut positions = std::mem::take(&mut self.unhashed);
        positions.sort_unstable();
        for level in 0..=usize::from(self.spec.height) {
            positions.dedup();
            let computed = |&at: &u64| (at, self.compute(level, at));
            let hashed: Vec<_> = positions.par_iter().with_min_len(8).map(computed).collect();
            self.nodes[level].extend(hashed);
            positions.iter_mut().for_each(|at| *at /= 2);
        }
    }

    fn compute(&self, level: usize, at: u64) -> Field {
        if level > 0 {
            let children = [self.node(level - 1, 2 * at), self.node(level - 1, 2 * at + 1)];
            return hash(self.spec.hash, self.spec.node_separator, &children);
        }
        let leaf @ Leaf { key, value, next_key, next_index } = self.leaves[&at];
        let hash = |fields: &[Field]| hash(self.spec.hash, self.spec.leaf_separator, fields);
        let next_index = Field::from(next_index.0);
        match self.spec.kind {
            TreeKind::AppendOnly => key,
            _ if leaf == Leaf::EMPTY => Field::ZERO,
            TreeKind::IndexedSet => hash(&[key, next_key, next_index]),
            TreeKind::IndexedMap => hash(&[key, value, next_key, next_index]),
        }
    }
}
