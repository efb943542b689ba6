//! What is kept of a block for good.

use crate::{BlockNumber, Field, Height};
use serde::{Deserialize, Serialize};

/// The most that a commit may attach to its block as [`Header::metadata`].
pub const MAX_METADATA_BYTES: usize = 4096;

/// One tree's root and size, at a block or in a fork.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TreeState {
    /// The hash of the whole tree, with zero at every unfilled position.
    pub root: Field,
    /// Filled positions, padding included.
    pub size: u64,
}

/// What the chain keeps of a block, even after the block is pruned or dropped by a rewind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The block's permanent name, which equals its height only until the first rewind.
    pub number: BlockNumber,
    /// Genesis is its own parent.
    pub parent: BlockNumber,
    /// One more than the parent's height, and 0 for genesis.
    pub height: Height,
    /// One entry a tree, in genesis order.
    pub trees: Vec<TreeState>,
    /// The committer's own bytes, at most [`MAX_METADATA_BYTES`].
    pub metadata: Vec<u8>,
}
