//! A block that stands for a proposal. It has no layer, so the proposal answers its reads.

use super::Block;
use forkwood_state::base::fetched::Retained;
use forkwood_state::record::NodeAt;
use forkwood_trees::{Field, Header, Height, Leaf, Parent, ProposalId, Result, TreeId, TreeState};
use futures::future::BoxFuture;
use std::sync::{Arc, OnceLock};

pub(crate) type Reading<'a, T> = BoxFuture<'a, Result<T>>;

/// Answers the reads of a proposal's block. Each method is the [`Block`]'s of the same name.
pub trait Pending: Send + Sync {
    fn id(&self) -> ProposalId;
    fn ground(&self) -> Arc<Block>;
    fn nodes<'a>(&'a self, tree: TreeId, wants: &'a [NodeAt]) -> Reading<'a, Vec<Field>>;
    fn leaves<'a>(&'a self, tree: TreeId, indices: &'a [u64]) -> Reading<'a, Vec<Leaf>>;
    fn group_leaves<'a>(
        &'a self,
        tree: TreeId,
        positions: &'a [u64],
    ) -> Reading<'a, (Vec<Leaf>, Vec<Field>)>;
    fn low_leaves<'a>(&'a self, tree: TreeId, keys: &'a [Field]) -> Reading<'a, Vec<(u64, Leaf)>>;
    fn low_leaves_to_change<'a>(
        &'a self,
        tree: TreeId,
        keys: &'a [Field],
    ) -> Reading<'a, (Vec<(u64, Leaf)>, Retained)>;
    fn find<'a>(
        &'a self,
        tree: TreeId,
        values: &'a [Field],
        from: u64,
    ) -> Reading<'a, Vec<Option<u64>>>;
}

impl Block {
    /// The block of a proposal that leads from this one to `trees`. Its header repeats this one's
    /// number, so only [`Block::name`] tells the two apart.
    pub(crate) fn proposed_child(&self, trees: Vec<TreeState>, pending: Arc<dyn Pending>) -> Self {
        let Header { number, height, .. } = *self.header;
        let height = Height(height.0 + 1);
        Self {
            forest: self.forest.clone(),
            header: Arc::new(Header { number, parent: number, height, trees, metadata: vec![] }),
            pending: Some(pending),
            past: None,
            roots: Vec::new(),
            lineage: Vec::new(),
            revoked: OnceLock::new(),
        }
    }

    /// The key for whatever is kept by block.
    pub fn name(&self) -> Parent {
        match &self.pending {
            Some(pending) => pending.id().into(),
            None => self.header.number.into(),
        }
    }

    /// The committed block in which this one's reads end. For a proposal it moves forward as the
    /// ancestors commit.
    pub(crate) fn ground(self: &Arc<Self>) -> Arc<Self> {
        self.pending.as_ref().map_or_else(|| self.clone(), |pending| pending.ground())
    }
}
