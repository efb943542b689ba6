//! The proofs of many leaves of one tree as one, which has no sibling twice.

mod shape;

pub use shape::{Row, Shape};

use crate::{Entry, Field, HashFunction, Leaf, LeafIndex, TreeHasher, TreeKind, Witness};
use serde::{Deserialize, Serialize};

/// Some leaves of one tree, with the siblings that lead from them to its root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Multiproof {
    /// The tree's size, past which siblings are empty. Padding changes no root, so it is not proved.
    pub size: u64,
    /// By ascending index.
    pub leaves: Vec<(LeafIndex, Leaf)>,
    /// For each leaf in turn, from the leaf level up, its siblings that start below the size, have
    /// none of `leaves` under them, and are nearer to this leaf than to any other that they serve.
    /// Without leaves, the root alone.
    pub siblings: Vec<Field>,
}

/// The leaves of a multiproof that has been checked against a root.
pub struct ProvedLeaves {
    hash: HashFunction,
    kind: TreeKind,
    /// By ascending key, and then by descending index. None is padding.
    leaves: Vec<(LeafIndex, Leaf)>,
    rows: Vec<Row>,
}

impl Multiproof {
    /// Merges the answers of a `get` with paths, from a tree of this size. If they have no leaf, the
    /// caller must add the root to the siblings.
    pub fn of(size: u64, mut entries: Vec<Entry>) -> Self {
        entries.retain(|entry| !entry.path.is_empty());
        entries.sort_unstable_by_key(|entry| entry.index);
        entries.dedup_by_key(|entry| entry.index);
        let positions = Vec::from_iter(entries.iter().map(|entry| entry.index.0));
        let mut siblings = Vec::new();
        for (place, Entry { path, .. }) in entries.iter().enumerate() {
            let shape = Shape { lowest: 0, top: path.len() as u8, size };
            let take = |level, _| siblings.push(path[usize::from(level)]);
            shape.siblings(&positions, place..place + 1, take);
        }
        let leaves = entries.iter().map(|entry| (entry.index, entry.leaf)).collect();
        Self { size, leaves, siblings }
    }

    /// `None` unless the tree with this root holds all the leaves at their indices.
    pub fn verify(&self, tree: &TreeHasher, root: Field) -> Option<ProvedLeaves> {
        let (hash, kind, top) = (tree.function(), tree.kind(), tree.height());
        let mut positions = Vec::from_iter(self.leaves.iter().map(|(index, _)| index.0));
        let leaves = Vec::from_iter(self.leaves.iter().map(|(_, leaf)| *leaf));
        let is_well_formed = self.size <= 1 << top
            && hash.takes(&root)
            && positions.iter().chain([&self.size]).is_sorted_by(|a, b| a < b)
            && leaves.iter().all(|leaf| leaf.is_all_hashed(kind));
        is_well_formed.then_some(())?;
        if leaves.is_empty() {
            let none = ProvedLeaves { hash, kind, leaves: Vec::new(), rows: Vec::new() };
            return (self.siblings == [root]).then_some(none);
        }
        let shape = Shape { lowest: 0, top, size: self.size };
        let (mut hashes, mut rows) = (tree.leaves(&leaves), Vec::new());
        for (level, siblings) in (0..top).zip(shape.by_level(&positions, &self.siblings)?) {
            let row = Row::pair_up(&positions, &hashes, siblings, tree.zero(level));
            (positions, hashes) = (row.parents.clone(), tree.nodes(&row.pairs));
            rows.push(row);
        }
        let mut leaves = self.leaves.clone();
        leaves.retain(|(_, leaf)| !leaf.is_empty());
        leaves.sort_unstable_by_key(|&(index, leaf)| (leaf.key, std::cmp::Reverse(index)));
        (hashes == [root]).then_some(ProvedLeaves { hash, kind, leaves, rows })
    }
}

impl ProvedLeaves {
    /// Whether it shows that the tree holds `key` (in an append-only tree, that value).
    pub fn proves_membership(&self, key: Field) -> bool {
        self.leaf(key).is_some_and(|(_, leaf)| leaf.key == key)
    }

    /// Whether it shows that the indexed tree lacks `key`.
    pub fn proves_non_membership(&self, key: Field) -> bool {
        self.leaf(key).is_some_and(|(_, leaf)| leaf.key != key)
    }

    /// The key's leaf or low leaf with its whole path, as a circuit takes it. `None` if the
    /// multiproof says nothing of this key.
    pub fn witness(&self, key: Field) -> Option<Witness> {
        let &(index, leaf) = self.leaf(key)?;
        let path = self.rows.iter().zip(0..).map(|(row, level)| row.node(index.0 >> level ^ 1));
        Some(Witness { index, leaf, path: path.collect::<Option<_>>()? })
    }

    fn leaf(&self, key: Field) -> Option<&(LeafIndex, Leaf)> {
        self.hash.takes(&key).then_some(())?;
        let at_most = &self.leaves[..self.leaves.partition_point(|(_, leaf)| leaf.key <= key)];
        let passes_over = |leaf: &Leaf| self.kind.is_indexed() && leaf.is_low_leaf_of(&key);
        at_most.last().filter(|(_, leaf)| leaf.key == key || passes_over(leaf))
    }
}
