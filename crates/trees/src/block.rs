//! What is kept of a block for good.

use crate::{BlockNumber, Code, Field, Genesis, Height, Result, TreeId};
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

/// What a block can be found by, besides its number and its height. Several blocks may share one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeaderKey {
    /// All of its metadata, or the first 32 bytes, which is the place for a rollup's block hash.
    Metadata(Vec<u8>),
    /// The root of one of its trees.
    Root(TreeId, Field),
}

const HASH_BYTES: usize = 32;

impl HeaderKey {
    /// Refuses a key that no block of this genesis can have.
    pub fn check(&self, genesis: &Genesis) -> Result<()> {
        match self {
            Self::Root(tree, root) => genesis.tree(*tree)?.hash.check([root]),
            Self::Metadata(bytes) if bytes.len() <= MAX_METADATA_BYTES => Ok(()),
            Self::Metadata(bytes) => Err(Code::InvalidArgument.because(format!(
                "metadata has at most {MAX_METADATA_BYTES} bytes, and this has {}",
                bytes.len()
            ))),
        }
    }
}

impl Header {
    /// Every key that finds this block.
    pub fn keys(&self) -> impl Iterator<Item = HeaderKey> {
        let root = |(at, tree): (usize, &TreeState)| HeaderKey::Root(TreeId(at as u8), tree.root);
        let metadata = self.metadata_keys().map(|bytes| HeaderKey::Metadata(bytes.into()));
        self.trees.iter().enumerate().map(root).chain(metadata)
    }

    /// Whether `key` is among its [keys](Self::keys).
    pub fn has(&self, key: &HeaderKey) -> bool {
        match key {
            HeaderKey::Metadata(bytes) => self.metadata_keys().any(|own| own == bytes),
            HeaderKey::Root(tree, root) => {
                self.trees.get(tree.at()).is_some_and(|it| it.root == *root)
            }
        }
    }

    fn metadata_keys(&self) -> impl Iterator<Item = &[u8]> {
        let hash = (self.metadata.len() > HASH_BYTES).then(|| &self.metadata[..HASH_BYTES]);
        hash.into_iter().chain([&self.metadata[..]])
    }
}
