//! What is kept of a block for good.

use crate::{BlockNumber, Field, Height};
use serde::{Deserialize, Serialize};

pub const MAX_METADATA_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TreeState {
    pub root: Field,
    /// Filled positions, padding included.
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub number: BlockNumber,
    /// Genesis is its own parent.
    pub parent: BlockNumber,
    pub height: Height,
    /// One entry a tree, in genesis order.
    pub trees: Vec<TreeState>,
    /// The committer's own bytes, at most [`MAX_METADATA_BYTES`].
    pub metadata: Vec<u8>,
}
