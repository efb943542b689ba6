//! Reading a block that only the archive has.
//!
//! Its records are found by the archive's links. Keys are looked up at a later block, which has
//! indexes, and the answers are then taken back in time.

use super::Block;
use arc_swap::ArcSwapOption;
use forkwood_state::archive::{Archive, Held, KeyRoute};
use forkwood_state::keys::Search;
use forkwood_trees::{Code, Error, Field, Leaf, LeafIndex, Result, TreeId};
use futures::future::BoxFuture;
use std::sync::Arc;

pub struct Past {
    pub archive: Arc<Archive>,
    /// The store's oldest block that is not in the past. The archive has all its leaves.
    pub present: Arc<ArcSwapOption<Block>>,
}

impl Past {
    /// It is looked up for each read, since one span can take another's place.
    pub(super) fn reader_of(&self, block: &Block) -> Held {
        self.archive.reader_of(block.header.number).expect("an archive never gives up a block")
    }

    pub(super) fn low_leaves<'a>(
        &'a self,
        block: &'a Block,
        tree: TreeId,
        keys: &'a [Field],
    ) -> BoxFuture<'a, Result<Vec<(u64, Leaf)>>> {
        Box::pin(self.find_low_leaves(block, tree, keys))
    }

    pub(super) fn find<'a>(
        &'a self,
        block: &'a Block,
        tree: TreeId,
        values: &'a [Field],
        from: u64,
    ) -> BoxFuture<'a, Result<Vec<Option<u64>>>> {
        Box::pin(self.find_values(block, tree, values, from))
    }

    async fn find_low_leaves(
        &self,
        block: &Block,
        tree: TreeId,
        keys: &[Field],
    ) -> Result<Vec<(u64, Leaf)>> {
        let lacking = || Code::Corrupt.because("the archive has no low leaf for a key");
        let (present, KeyRoute { index, spans }) = self.present_and_route_to(block)?;
        let mut indices: Vec<u64> = match index {
            Some(index) => {
                let found = index.search(&spans[0], tree, Search::Low, keys).await?;
                found.into_iter().collect::<Option<_>>().ok_or_else(lacking)?
            }
            None => {
                let found = present.if_still_valid(present.low_leaves(tree, keys).await);
                found.map_err(as_passing)?.into_iter().map(|(index, _)| index).collect()
            }
        };
        drop(present);
        for span in spans {
            span.go_back(tree, &mut indices, block.size(tree)).await?;
        }
        let leaves = block.leaves(tree, &indices).await?;
        let are_low = leaves.iter().zip(keys).all(|(leaf, key)| leaf.is_low_leaf_of(key));
        are_low.then(|| indices.into_iter().zip(leaves).collect()).ok_or_else(lacking)
    }

    /// A leaf of an append-only tree never changes, so a later block finds the same one first.
    async fn find_values(
        &self,
        block: &Block,
        tree: TreeId,
        values: &[Field],
        from: u64,
    ) -> Result<Vec<Option<u64>>> {
        let (present, KeyRoute { index, spans }) = self.present_and_route_to(block)?;
        let found = match index {
            Some(index) => {
                index
                    .search(&spans[0], tree, Search::Find { from: LeafIndex(from) }, values)
                    .await?
            }
            None => {
                let found = present.find(tree, values, from).await;
                present.if_still_valid(found).map_err(as_passing)?
            }
        };
        Ok(found.into_iter().map(|at| at.filter(|index| *index < block.size(tree))).collect())
    }

    /// In this order, so that a span that still grows has all the leaves of that present.
    fn present_and_route_to(&self, block: &Block) -> Result<(Arc<Block>, KeyRoute)> {
        let closed = || Code::Unavailable.because("the store was closed");
        Ok((
            self.present.load_full().ok_or_else(closed)?,
            self.archive.key_route(block.header.number)?,
        ))
    }
}

/// Makes an error from reading a later block a passing one. That the later block is gone says
/// nothing about the one that is read.
fn as_passing(error: Error) -> Error {
    match error.code {
        Code::BlockPruned => Code::Unavailable.because(error.message),
        _ => error,
    }
}
