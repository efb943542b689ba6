//! Asking for a block's witness, which the crate `forkwood-witness` checks.

use crate::{BlockNumber, Field, Parent, ProposalId, TreeId, TreeState};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The most keys in the reads of one witness.
pub const MAX_WITNESS_KEYS: usize = 1 << 21;

/// The block that a witness is of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WitnessOf {
    /// A committed block. It and its parent must be in the window, or in an archive.
    Block(BlockNumber),
    /// A proposal that is published, or is the caller's own.
    Proposal(ProposalId),
    /// A fork that was published in the last 12 s, or has been committed since.
    Published {
        /// What the fork builds on.
        base: Parent,
        /// Its roots and sizes, which name it.
        trees: Vec<TreeState>,
    },
}

/// What a witness is to have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessRequest<Keys = Arc<[Field]>> {
    /// The block. Every key that it wrote is proved.
    pub of: WitnessOf,
    /// Further keys of indexed trees to prove, such as those that the block read. Unless the block
    /// is a secret proposal, these lists are public.
    pub reads: Vec<(TreeId, Keys)>,
    /// Whether it has the block's writes. Whoever executes the block needs none.
    pub with_writes: bool,
}

impl WitnessOf {
    /// The block or proposal that a server must have in order to answer.
    pub fn place(&self) -> Parent {
        match *self {
            Self::Block(block) => block.into(),
            Self::Proposal(id) => id.into(),
            Self::Published { base, .. } => base,
        }
    }
}

impl From<WitnessOf> for WitnessRequest {
    /// With the writes, and no further reads.
    fn from(of: WitnessOf) -> Self {
        Self { of, reads: Vec::new(), with_writes: true }
    }
}
