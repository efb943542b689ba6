//! Where the bulk loader gets its leaves.

use super::StripeRoots;
use forkwood_trees::{Field, Genesis, Leaf, LeafIndex, Result, TreeId, seed::SeededTree};
use std::ops::Range;

/// The leaves of every tree. It is asked from many threads, in no order.
pub trait LeafSource: Sync {
    /// How many positions of the tree are filled, padding included.
    fn size(&self, tree: TreeId) -> u64;

    /// The leaves of these indices, which are below the size; linked, if the tree is indexed.
    fn leaves(&self, tree: TreeId, indices: Range<u64>) -> Result<Vec<Leaf>>;

    /// The first index of the leaves that [`LeafSource::sorted`] lists. The loader sorts the rest.
    fn sorted_from(&self, tree: TreeId) -> u64 {
        self.size(tree)
    }

    /// The keys of the leaves from `sorted_from` on, in ascending order, at these places of
    /// `sorted_from..size`.
    fn sorted(&self, _tree: TreeId, _places: Range<u64>) -> Vec<(Field, LeafIndex)> {
        Vec::new()
    }

    /// A stripe's root, if it is known without hashing.
    fn stripe_root(&self, _tree: TreeId, _stripe: u64) -> Option<Field> {
        None
    }

    /// The key of the leaf at `index`, or in an append-only tree its value.
    fn key(&self, tree: TreeId, index: LeafIndex) -> Result<Field> {
        Ok(self.leaves(tree, index.0..index.0 + 1)?[0].key)
    }
}

/// Block 0 of a genesis: its prefill, then its seed.
pub struct Seeded {
    trees: Vec<SeededTree>,
    roots: Option<StripeRoots>,
}

impl Seeded {
    /// The leaves that `genesis` defines: its prefill, then those of its seed.
    pub fn new(genesis: &Genesis) -> Result<Self> {
        let trees = genesis.iter().map(|(tree, _)| SeededTree::new(genesis, tree));
        Ok(Self { trees: trees.collect::<Result<_>>()?, roots: None })
    }

    /// By tree.
    pub fn sizes(&self) -> Vec<u64> {
        self.trees.iter().map(SeededTree::size).collect()
    }

    /// Has the load take the roots of stripes from `roots`, instead of hashing their leaves.
    pub fn knowing(self, roots: StripeRoots) -> Self {
        Self { roots: Some(roots), ..self }
    }
}

impl LeafSource for Seeded {
    fn stripe_root(&self, tree: TreeId, stripe: u64) -> Option<Field> {
        self.roots.as_ref()?.roots.get(tree.at())?.get(stripe as usize).copied()
    }

    fn size(&self, tree: TreeId) -> u64 {
        self.trees[tree.at()].size()
    }

    fn leaves(&self, tree: TreeId, indices: Range<u64>) -> Result<Vec<Leaf>> {
        Ok(self.trees[tree.at()].leaves(indices).collect())
    }

    fn sorted_from(&self, tree: TreeId) -> u64 {
        self.trees[tree.at()].prefill()
    }

    fn sorted(&self, tree: TreeId, places: Range<u64>) -> Vec<(Field, LeafIndex)> {
        self.trees[tree.at()].sorted(places).collect()
    }

    fn key(&self, tree: TreeId, index: LeafIndex) -> Result<Field> {
        Ok(self.trees[tree.at()].key(index))
    }
}
