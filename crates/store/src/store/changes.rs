//! The chain's events, and the leaves that each block changed, a page at a time.

use super::{Inner, Store};
use crate::block::Block;
use crate::sched::{Share, TimeSlice};
use forkwood_trees::{BlockNumber, ChainEvent, ChangesPage, Code, Error, EventCursor, EventsFrom};
use forkwood_trees::{EventsPage, Header, Leaf, LeafIndex, Result, TreeChanges, TreeId, TreeKind};

/// The most leaves on one page.
pub const CHANGES_PAGE_LEAVES: usize = 16_384;
const EVENTS_PER_PAGE: usize = 64;
const LEAVES_PER_STEP: usize = 512;
/// Bounds the work of a page whose groups have few changes each.
const STEPS_PER_PAGE: usize = 128;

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
        let old = old.transpose()?.map(|view| view.block.bare.clone());
        let inner = self.inner.clone();
        let page = async move {
            let groups = new.if_still_valid(inner.groups_written(&new, tree, from.0).await)?;
            page_of((&new, old.as_deref()), tree, &groups, from.0).await
        };
        share.run(Box::pin(page)).await
    }
}

/// `groups` are those that `new` wrote, from the one with index `from` on.
async fn page_of(
    (new, old): (&Block, Option<&Block>),
    tree: TreeId,
    groups: &[u64],
    from: u64,
) -> Result<ChangesPage> {
    let level = new.group_level(tree);
    let (mut leaves, mut time_slice) = (Vec::new(), TimeSlice::new());
    for (step, groups) in groups.chunks(LEAVES_PER_STEP >> level).enumerate() {
        if leaves.len() + LEAVES_PER_STEP > CHANGES_PAGE_LEAVES || step == STEPS_PER_PAGE {
            return Ok(ChangesPage { leaves, next: Some(LeafIndex(groups[0] << level)) });
        }
        let changed = changed_in((new, old), tree, groups).await?;
        leaves.extend(changed.into_iter().filter(|(index, _)| index.0 >= from));
        time_slice.yield_if_due().await;
    }
    Ok(ChangesPage { leaves, next: None })
}

async fn changed_in(
    (new, old): (&Block, Option<&Block>),
    tree: TreeId,
    groups: &[u64],
) -> Result<TreeChanges> {
    let (level, old_size) = (new.group_level(tree), old.map_or(0, |old| old.size(tree)));
    // Only a map's old leaves change in any other way than by being linked to a new one.
    let before = match old.filter(|_| new.hasher(tree).kind() == TreeKind::IndexedMap) {
        Some(old) => {
            let existing = groups.partition_point(|group| group << level < old_size);
            leaves_of(old, tree, &groups[..existing]).await?
        }
        None => Vec::new(),
    };
    let indices = groups.iter().flat_map(|group| group << level..(group + 1) << level);
    let after = indices.zip(leaves_of(new, tree, groups).await?).enumerate();
    let changed = after.filter(|(at, (index, leaf))| match before.get(*at) {
        _ if *index >= old_size => *leaf != Leaf::EMPTY,
        Some(before) => leaf != before,
        None => leaf.next_index.0 >= old_size,
    });
    Ok(changed.map(|(_, (index, leaf))| (LeafIndex(index), leaf)).collect())
}

async fn leaves_of(block: &Block, tree: TreeId, groups: &[u64]) -> Result<Vec<Leaf>> {
    let mut leaves = vec![Leaf::EMPTY; groups.len() << block.group_level(tree)];
    let read = block.groups(tree, groups, |at, group| group.copy_to(&mut leaves, at)).await;
    block.if_still_valid(read).map(|()| leaves)
}

impl Inner {
    /// More than a page of the groups that the block wrote, from the one with index `from` on.
    async fn groups_written(&self, block: &Block, tree: TreeId, from: u64) -> Result<Vec<u64>> {
        let (number, level) = (block.header.number, block.group_level(tree));
        if number.0 == 0 {
            let all = from >> level..block.size(tree).div_ceil(1 << level);
            return Ok(all.take((STEPS_PER_PAGE + 1) * (LEAVES_PER_STEP >> level)).collect());
        }
        let layer = self.storage.layer_set.load().layers.get(&number).cloned();
        let span = self.archived.as_ref().and_then(|it| it.archive.span_with_layer(number));
        let mut groups = match (layer, span) {
            (Some(layer), _) => layer.positions(tree)?,
            (None, Some(span)) => span.positions(number, tree).await?,
            (None, None) => {
                return Err(Code::BlockPruned.because(format!("block {number} has been pruned")));
            }
        };
        groups.drain(..groups.partition_point(|group| *group < from >> level));
        Ok(groups)
    }
}
