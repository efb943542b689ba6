//! Checksums of a block's changes, which are taken before those are hashed.

use forkwood_trees::{Field, Leaf, TreeState};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each is a sum, so those of several claims add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digests {
    /// Of the written leaves as they were.
    pub old: u64,
    /// Of them as they are, with the tree's state.
    pub new: u64,
    /// Of the layer's groups, and the nodes on their paths.
    pub records: u64,
}

impl Digests {
    pub fn of_old(leaves: impl Iterator<Item = (u64, Leaf)>) -> u64 {
        digest_of(leaves, 0)
    }

    pub fn of_new(leaves: impl Iterator<Item = (u64, Leaf)>, state: TreeState) -> u64 {
        digest_of(leaves, xxh3_64(state.root.as_bytes()) ^ state.size)
    }
}

fn digest_of(leaves: impl Iterator<Item = (u64, Leaf)>, seed: u64) -> u64 {
    let of_one = |(index, leaf): (u64, Leaf)| {
        let fields = [leaf.key, leaf.value, leaf.next_key, leaf.next_index.0.into(), index.into()];
        xxh3_64_with_seed(fields.map(Field::to_bytes).as_flattened(), seed)
    };
    leaves.map(of_one).fold(0, u64::wrapping_add)
}
