//! The leaves that each block changed, a page at a time.

use crate::{Inner, Store};
use forkwood_forks::block::Block;
use forkwood_sched::{Share, TimeSlice};
use forkwood_state::archive::Span;
use forkwood_trees::{BlockNumber, ChangesPage, Code, Error};
use forkwood_trees::{Leaf, LeafIndex, Result, TreeChanges, TreeId, TreeKind};
use std::sync::Arc;

/// The most leaves on one page.
pub const CHANGES_PAGE_LEAVES: usize = 16_384;
const LEAVES_PER_STEP: usize = 512;
/// Bounds the work of a page whose groups have few changes each.
const STEPS_PER_PAGE: usize = 128;

impl Store {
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
        self.load(block).await?;
        let new = self.inner.view(Some(block))?.block;
        self.load(new.header.parent).await?;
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
            let written = new.if_still_valid(inner.groups_written(&new, tree, from.0).await)?;
            page_of((&new, old.as_deref()), tree, &written, from.0).await
        };
        share.run(Box::pin(page)).await
    }
}

/// Groups that a block wrote, ascending.
struct Written {
    groups: Vec<u64>,
    /// If only the archive has the block's layer: its span, and the first group's place in that
    /// layer.
    archived: Option<(Arc<Span>, usize)>,
}

/// `written` are the groups of `new` from the one with index `from` on.
async fn page_of(
    (new, old): (&Block, Option<&Block>),
    tree: TreeId,
    written: &Written,
    from: u64,
) -> Result<ChangesPage> {
    let level = new.group_level(tree);
    let groups_per_step = LEAVES_PER_STEP >> level;
    let (mut leaves, mut time_slice) = (Vec::new(), TimeSlice::new());
    for (step, groups) in written.groups.chunks(groups_per_step).enumerate() {
        if leaves.len() + LEAVES_PER_STEP > CHANGES_PAGE_LEAVES || step == STEPS_PER_PAGE {
            return Ok(ChangesPage { leaves, next: Some(LeafIndex(groups[0] << level)) });
        }
        let after = match &written.archived {
            Some((span, first)) => {
                let mut leaves = vec![Leaf::EMPTY; groups.len() << level];
                let tree = span.tree_at(&new.header, tree);
                let first = first + step * groups_per_step;
                let read =
                    tree.written_groups(first as u32, groups, |at, it| it.copy_to(&mut leaves, at));
                read.await.map(|()| leaves)?
            }
            None => leaves_of(new, tree, groups).await?,
        };
        let changed = changed_in((new, old), tree, groups, after).await?;
        leaves.extend(changed.into_iter().filter(|(index, _)| index.0 >= from));
        time_slice.yield_if_due().await;
    }
    Ok(ChangesPage { leaves, next: None })
}

/// `after` are the leaves of `groups` at `new`.
async fn changed_in(
    (new, old): (&Block, Option<&Block>),
    tree: TreeId,
    groups: &[u64],
    after: Vec<Leaf>,
) -> Result<TreeChanges> {
    let level = new.group_level(tree);
    let old_size = old.map_or(0, |old| old.size(tree));
    // Only a map's old leaves change in any other way than by being linked to a new one.
    let before = match old.filter(|_| new.hasher(tree).kind() == TreeKind::IndexedMap) {
        Some(old) => {
            let existing = groups.partition_point(|group| group << level < old_size);
            leaves_of(old, tree, &groups[..existing]).await?
        }
        None => Vec::new(),
    };
    let indices = groups.iter().flat_map(|group| group << level..(group + 1) << level);
    let after = indices.zip(after).enumerate();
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
    async fn groups_written(&self, block: &Block, tree: TreeId, from: u64) -> Result<Written> {
        let (number, level) = (block.header.number, block.group_level(tree));
        if number.0 == 0 {
            let all = from >> level..block.size(tree).div_ceil(1 << level);
            let groups = all.take((STEPS_PER_PAGE + 1) * (LEAVES_PER_STEP >> level)).collect();
            return Ok(Written { groups, archived: None });
        }
        let layer = self.forest.layer_set.load().layers.get(&number).cloned();
        let span = self.archived.as_ref().and_then(|it| it.archive.span_with_layer(number));
        let (mut groups, span) = match (layer, span) {
            (Some(layer), _) => (layer.positions(tree)?, None),
            (None, Some(span)) => (span.positions(number, tree).await?, Some(span)),
            (None, None) => {
                return Err(Code::BlockPruned.because(format!("block {number} has been pruned")));
            }
        };
        let first = groups.drain(..groups.partition_point(|group| *group < from >> level)).len();
        Ok(Written { groups, archived: span.map(|span| (span, first)) })
    }
}
