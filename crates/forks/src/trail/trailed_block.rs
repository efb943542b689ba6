//! A block together with the trails that its forks have written.

use super::{Cursor, Trail};
use crate::block::Block;
use forkwood_trees::{Result, TreeId};
use smallvec::SmallVec;
use std::sync::Arc;

/// What a view stands on. It reads as its [`Block`], which never changes, while the trails grow.
pub struct TrailedBlock {
    /// Work that only reads may hold this alone. That pins the block, but keeps no trail alive.
    pub bare: Arc<Block>,
    /// One for each tree.
    pub trails: Arc<[Trail]>,
    proposal: Option<Arc<dyn Proposed>>,
}

/// A proposal, for a read that goes through its trails itself instead of asking its block.
pub trait Proposed: Send + Sync {
    fn beneath(&self) -> Arc<dyn Beneath>;
}

/// What a proposal's block reads from at one moment: some changes, and the block under them.
pub trait Beneath: Send + Sync {
    fn block(&self) -> &TrailedBlock;
    /// The hashed end of the changes to `tree`.
    fn cursor(&self, tree: TreeId) -> &Cursor;
    /// To be called after reading.
    fn check_not_revoked(&self) -> Result<()>;
}

impl TrailedBlock {
    /// A committed block that no fork has written on yet.
    pub fn new(block: impl Into<Arc<Block>>) -> Self {
        let bare: Arc<Block> = block.into();
        let trails = bare.forest.trees().map(|_| Trail::new(&bare.forest.fork_bytes)).collect();
        Self { bare, trails, proposal: None }
    }

    /// The block that stands for `proposal`.
    pub(crate) fn of_proposal(block: Block, proposal: Arc<dyn Proposed>) -> Self {
        Self { proposal: Some(proposal), ..Self::new(block) }
    }

    /// What lies between this block and a committed one, newest first.
    pub(crate) fn proposals_beneath(&self) -> SmallVec<[Arc<dyn Beneath>; 4]> {
        let under = |block: &Self| block.proposal.as_ref().map(|proposal| proposal.beneath());
        std::iter::successors(under(self), |above| under(above.block())).collect()
    }
}

impl std::ops::Deref for TrailedBlock {
    type Target = Arc<Block>;

    #[inline]
    fn deref(&self) -> &Arc<Block> {
        &self.bare
    }
}
