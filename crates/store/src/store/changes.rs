//! The chain's events, and the leaves that each block changed, a page at a time.

use super::{Inner, Store};
use crate::block::Block;
use crate::pace::{Pace, Share};
use forkwood_trees::{BlockNumber, ChainEvent, ChangesPage, Code, Error, EventCursor, EventsFrom};
use forkwood_trees::{EventsPage, Header, Leaf, LeafIndex, Result, TreeId};
use std::sync::Arc;

/// The positions that one page covers, whether or not they changed.
pub const CHANGES_PAGE_LEAVES: usize = 16_384;
const EVENTS_PER_PAGE: usize = 64;
const LEAVES_PER_STEP: usize = 512;

impl Store {
    /// The cursor after the newest event.
    pub fn event_cursor(&self) -> EventCursor {
        self.inner.chain.read().history().end()
    }

    /// The next events, without waiting for any. For a pruned block's header this reads the disk.
    pub fn events(&self, from: EventsFrom) -> Result<EventsPage> {
        if let EventsFrom::AfterBlock(block) = from {
            self.check_has_had(block)?;
        }
        let chain = self.inner.chain.read();
        let start = chain.history().locate(from)?;
        let found = Vec::from_iter(chain.history().after(start).take(EVENTS_PER_PAGE));
        drop(chain);
        let event = |&(cursor, (kind, block))| {
            Ok(ChainEvent { kind, block: Header::clone(&*self.header(block)?), cursor })
        };
        let next = found.last().map_or(start, |(cursor, _)| *cursor);
        Ok(EventsPage { events: found.iter().map(event).collect::<Result<_>>()?, next })
    }

    /// The leaves from index `from` on that `block` added or altered. They are found by comparing
    /// it with its parent, so both must be readable.
    pub async fn changes(
        &self,
        share: &Share,
        block: BlockNumber,
        tree: TreeId,
        from: LeafIndex,
    ) -> Result<ChangesPage> {
        self.genesis().tree(tree)?;
        self.load(block).await;
        let new = self.inner.view(Some(block))?.block;
        self.load(new.header.parent).await;
        let pruned = |error: Error| match error.code {
            Code::BlockPruned => {
                error.code.because(format!("the parent of block {block} has been pruned"))
            }
            _ => error,
        };
        let old = (block.0 > 0).then(|| self.inner.view(Some(new.header.parent)).map_err(pruned));
        let old = old.transpose()?.map(|view| view.block);
        let inner = self.inner.clone();
        let page = async move {
            let candidates = new.if_still_valid(inner.candidates(&new, tree, from.0).await)?;
            compare(new, old, tree, candidates).await
        };
        share.run(Box::pin(page)).await
    }
}

async fn compare(
    new: Arc<Block>,
    old: Option<Arc<Block>>,
    tree: TreeId,
    mut candidates: Vec<u64>,
) -> Result<ChangesPage> {
    let next = candidates.get(CHANGES_PAGE_LEAVES).copied().map(LeafIndex);
    candidates.truncate(CHANGES_PAGE_LEAVES);
    let old_size = old.as_ref().map_or(0, |old| old.size(tree));
    let (mut leaves, mut pace) = (Vec::new(), Pace::new());
    for indices in candidates.chunks(LEAVES_PER_STEP) {
        let after = new.if_still_valid(new.leaves(tree, indices).await)?;
        let existing = &indices[..indices.partition_point(|index| *index < old_size)];
        let before = match &old {
            Some(old) => old.if_still_valid(old.leaves(tree, existing).await)?,
            None => Vec::new(),
        };
        let before = before.into_iter().chain(std::iter::repeat(Leaf::EMPTY));
        let pairs = indices.iter().zip(after).zip(before);
        let changed = pairs.filter(|((_, after), before)| after != before);
        leaves.extend(changed.map(|((index, after), _)| (LeafIndex(*index), after)));
        pace.breathe().await;
    }
    Ok(ChangesPage { leaves, next })
}

impl Inner {
    /// One more than a page of the positions that lie in groups which the block wrote.
    async fn candidates(&self, block: &Block, tree: TreeId, from: u64) -> Result<Vec<u64>> {
        let (number, size, level) =
            (block.header.number, block.size(tree), block.group_level(tree));
        if number.0 == 0 {
            return Ok((from..size).take(CHANGES_PAGE_LEAVES + 1).collect());
        }
        let layer = self.forest.shelf.load().layers.get(&number).cloned();
        let span = self.archived.as_ref().and_then(|it| it.archive.span_with_layer(number));
        let groups = match (layer, span) {
            (Some(layer), _) => layer.positions(tree)?,
            (None, Some(span)) => span.positions(number, tree).await?,
            (None, None) => {
                return Err(Code::BlockPruned.because(format!("block {number} has been pruned")));
            }
        };
        let groups = &groups[groups.partition_point(|group| *group < from >> level)..];
        let positions = groups.iter().flat_map(|group| group << level..(group + 1) << level);
        Ok(positions.filter(|at| (from..size).contains(at)).take(CHANGES_PAGE_LEAVES + 1).collect())
    }
}
