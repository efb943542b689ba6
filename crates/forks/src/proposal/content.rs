//! Reading a proposal: its own changes first, and its parent for the rest.

use super::Sealed;
use crate::block::{Block, Pending, Reading};
use crate::trail::{Beneath, Cursor, Proposed, TrailedBlock};
use crate::view::View;
use arc_swap::ArcSwap;
use forkwood_state::base::fetched::Retained;
use forkwood_state::record::NodeAt;
use forkwood_trees::{Field, Leaf, ProposalId, Result, TreeId};
use std::sync::Arc;

pub(super) struct Content {
    pub id: ProposalId,
    pub source: ArcSwap<Source>,
}

/// Where a proposal's state is read from. Its commit swaps one for another with the same answers.
pub(super) enum Source {
    /// A view of the proposal's parent, with hashed cursors at the end of its writes.
    Sealed { view: View, parent: Option<Arc<Sealed>> },
    /// The block that the proposal became.
    Committed(View),
}

impl Source {
    pub fn view(&self) -> &View {
        match self {
            Self::Sealed { view, .. } | Self::Committed(view) => view,
        }
    }
}

impl Beneath for Source {
    fn block(&self) -> &TrailedBlock {
        &self.view().block
    }

    fn cursor(&self, tree: TreeId) -> &Cursor {
        &self.view().cursors[tree.at()]
    }

    fn check_not_revoked(&self) -> Result<()> {
        self.view().check_not_revoked()
    }
}

impl Content {
    /// The read is checked against the very view that it used, which a commit may have replaced.
    async fn read<T>(&self, read: impl AsyncFnOnce(&View) -> Result<T>) -> Result<T> {
        let source = self.source.load_full();
        let view = source.view();
        let answer = view.block.if_still_valid(read(view).await);
        view.check_not_revoked().and(answer)
    }
}

impl Proposed for Content {
    fn beneath(&self) -> Arc<dyn Beneath> {
        self.source.load_full()
    }
}

impl Pending for Content {
    fn id(&self) -> ProposalId {
        self.id
    }

    fn ground(&self) -> Arc<Block> {
        self.source.load().view().block.ground()
    }

    fn nodes<'a>(&'a self, tree: TreeId, wants: &'a [NodeAt]) -> Reading<'a, Vec<Field>> {
        Box::pin(self.read(async move |view| nodes(view, tree, wants).await))
    }

    fn leaves<'a>(&'a self, tree: TreeId, indices: &'a [u64]) -> Reading<'a, Vec<Leaf>> {
        Box::pin(self.read(async move |view| {
            let leaves = view.tree(tree).leaves(indices).await?.into_iter();
            Ok(leaves
                .map(|leaf| leaf.expect("a block is asked for leaves below its size"))
                .collect())
        }))
    }

    fn group_leaves<'a>(
        &'a self,
        tree: TreeId,
        positions: &'a [u64],
    ) -> Reading<'a, (Vec<Leaf>, Vec<Field>)> {
        Box::pin(self.read(async move |view| group_leaves(view, tree, positions).await))
    }

    fn low_leaves<'a>(&'a self, tree: TreeId, keys: &'a [Field]) -> Reading<'a, Vec<(u64, Leaf)>> {
        Box::pin(self.read(async move |view| view.tree(tree).low_leaves(keys).await))
    }

    fn low_leaves_to_change<'a>(
        &'a self,
        tree: TreeId,
        keys: &'a [Field],
    ) -> Reading<'a, (Vec<(u64, Leaf)>, Retained)> {
        Box::pin(self.read(async move |view| view.tree(tree).low_leaves_to_change(keys).await))
    }

    fn find<'a>(
        &'a self,
        tree: TreeId,
        values: &'a [Field],
        from: u64,
    ) -> Reading<'a, Vec<Option<u64>>> {
        Box::pin(self.read(async move |view| view.tree(tree).find(values, from).await))
    }
}

async fn nodes(view: &View, tree: TreeId, wants: &[NodeAt]) -> Result<Vec<Field>> {
    let cursor = &view.cursors[tree.at()];
    if cursor.count == 0 {
        return view.block.nodes(tree, wants).await;
    }
    let changed = cursor.changed_nodes(view.block.hasher(tree), wants).await;
    let unchanged = wants.iter().zip(&changed).filter(|(_, hash)| hash.is_none());
    let unchanged: Vec<NodeAt> = unchanged.map(|(at, _)| *at).collect();
    let mut older = view.block.nodes(tree, &unchanged).await?.into_iter();
    Ok(changed.into_iter().filter_map(|hash| hash.or_else(|| older.next())).collect())
}

async fn group_leaves(
    view: &View,
    tree: TreeId,
    positions: &[u64],
) -> Result<(Vec<Leaf>, Vec<Field>)> {
    let (mut leaves, mut hashes) = view.block.group_leaves(tree, positions).await?;
    let level = view.block.group_level(tree);
    let indices = positions.iter().flat_map(|group| group << level..(group + 1) << level);
    let logs = view.cursors[tree.at()].logs();
    let changed = indices.enumerate().filter_map(|(place, index)| Some((place, logs.leaf(index)?)));
    let (places, changed): (Vec<usize>, Vec<Leaf>) = changed.unzip();
    drop(logs);
    let changed_hashes = view.block.hasher(tree).leaves(&changed);
    for ((place, leaf), hash) in places.into_iter().zip(changed).zip(changed_hashes) {
        leaves[place] = leaf;
        hashes[place] = hash;
    }
    Ok((leaves, hashes))
}
