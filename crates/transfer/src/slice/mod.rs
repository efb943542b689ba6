//! Slices: what a run of final blocks has changed in some extents.
//!
//! A slice has only leaves, and for each extent the siblings on its way to the tree's root. Its
//! receiver hashes those leaves with its own siblings up to the last block's root, and takes every
//! record that it folds from that hashing. So nothing is written that does not follow from a header.

mod check;
mod crown;
mod cut;

pub use check::{Blame, Checked, layer_of};
pub use crown::Crown;
pub use cut::cut_slice;

use bytes::Bytes;
use forkwood_trees::{BlockNumber, ExtentId, Field, TreeState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize)]
pub struct Slice {
    /// The last block of the run, and its trees.
    pub block: BlockNumber,
    pub trees: Vec<TreeState>,
    /// Each extent that it was cut for, changed or not. It says nothing of any other.
    extents: BTreeMap<ExtentId, Changed>,
}

#[derive(Default, Serialize, Deserialize)]
struct Changed {
    /// By position, the newest leaves of each group that one of the run's layers has, packed.
    groups: BTreeMap<u64, Bytes>,
    /// The hashes of [`Crown::siblings`].
    path: Vec<Field>,
}

impl Slice {
    /// Adds the run that follows this one's.
    pub fn extend(&mut self, later: Self) {
        (self.block, self.trees) = (later.block, later.trees);
        for (extent, Changed { groups, path }) in later.extents {
            let changed = self.extents.entry(extent).or_default();
            changed.groups.extend(groups);
            changed.path = path;
        }
    }
}
