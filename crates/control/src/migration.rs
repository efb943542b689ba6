//! What a cluster keeps from the strided base of a release up to 0.3.0.

use crate::chain::leaf_bytes;
use forkwood_trees::{ExtentLevel, Genesis, Header};
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU8, NonZeroU16};

/// Those releases had this only in each server's config. It enters a map that has no holder yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Migration {
    /// How many copies the base had.
    pub copies: NonZeroU8,
    /// How many servers shared one copy at first.
    pub width: NonZeroU16,
    /// The size of the new extents.
    #[serde(default)]
    pub extent_level: ExtentLevel,
}

impl Migration {
    /// The room that is given to the extents of such a `share` of the state at `tip`. They are
    /// whole, and each tree's next is reserved.
    pub fn extent_bytes(self, genesis: &Genesis, tip: &Header, share: f64) -> u64 {
        let leaves = self.extent_level.leaves();
        let sizes = || genesis.trees.iter().map(|tree| leaf_bytes(tree.kind) * leaves);
        let counts = tip.trees.iter().map(|tree| (tree.size + leaves / 2).div_ceil(leaves));
        let copy_bytes: u64 = sizes().zip(counts).map(|(bytes, count)| bytes * count).sum();
        (copy_bytes as f64 * share) as u64 + sizes().max().unwrap_or(0)
    }
}
