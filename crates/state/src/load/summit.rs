//! The nodes of block 0 from the extents' roots up, which tie a holder's own stripes to the roots.

use super::{StripeRoots, subtree::hash_top};
use crate::record::NodeAt;
use forkwood_trees::{ExtentId, ExtentLevel, Field, TreeHasher, TreeState};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The roots of each of some extents' stripes.
pub type ExtentRoots = BTreeMap<ExtentId, Vec<Field>>;

/// One tree's state, with its stored nodes at the extents' level and above.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summit {
    /// At block 0.
    pub state: TreeState,
    /// Without those that have no leaves beneath.
    pub nodes: BTreeMap<NodeAt, Field>,
}

impl StripeRoots {
    /// By tree. The trees have these `sizes`.
    pub fn summits(&self, sizes: &[u64], level: ExtentLevel) -> Vec<Summit> {
        let of_tree = |(spec, (roots, &size)): (_, (&Vec<Field>, &u64))| {
            let mut nodes = BTreeMap::new();
            let note =
                |at: NodeAt, hash| nodes.extend((at.level >= level.get()).then_some((at, hash)));
            Summit { state: hash_top(&TreeHasher::new(spec), size, roots.clone(), note), nodes }
        };
        self.genesis.trees.par_iter().zip(self.roots.par_iter().zip(sizes)).map(of_tree).collect()
    }
}
