//! Staging: linking, writing and indexing a published block's layer before its commit, which then
//! only renames the file and swaps the window's index. The block's number is a guess, and a wrong
//! one only wastes the file.

use crate::block::Block;
use crate::drafts::{Draft, Staged};
use crate::view::View;
use crate::weight::Weight;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::layer::links::{self, ParentTree};
use forkwood_state::layer::write;
use forkwood_trees::{BlockNumber, Code, Result, TreeId, TreeState};
use futures::future::try_join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;

/// A commit does without the file rather than wait for a disk that hangs.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

impl View {
    /// Stages `draft`, which leads from this view's block to `trees`, if that block is the tip.
    pub async fn stage(&self, draft: &Draft, trees: &[TreeState]) {
        let Some(number) = self.next_number_if_tip() else { return };
        let Some(place) = self.block.forest.drafts.place_to_stage() else { return };
        match stage(&self.block, number, draft, trees, place).await {
            Ok(staged) => *draft.staged.lock() = Some(staged),
            // The commit will meet the same error, or do without the file.
            Err(error) => tracing::debug!(%error, "a published block's layer was not staged"),
        }
    }
}

async fn stage(
    parent: &Arc<Block>,
    number: BlockNumber,
    draft: &Draft,
    trees: &[TreeState],
    place: OwnedSemaphorePermit,
) -> Result<Staged> {
    let mut pieces = write::body_of(number, parent.header.number, &draft.bodies);
    pieces.extend(parent.if_still_valid(link(parent, number, trees, draft.positions()).await)?);
    let bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
    if !parent.forest.drafts.can_spare(bytes) {
        return Err(Code::Storage.because("the disk has no room to spare"));
    }
    let files = parent.forest.layer_files.clone();
    // The write keeps its place to its end, whether or not anybody waits for it.
    let place = Arc::new(place);
    let writing = Arc::downgrade(&place);
    let written = sched::off_thread(move || files.stage(number, &pieces, place));
    let file = sched::timeout(Weight::of(bytes).stretch(WRITE_TIMEOUT), written)
        .await
        .ok_or_else(|| {
            parent.forest.drafts.stage_none_while(writing);
            Code::Storage.because("the disk is too slow")
        })??;
    let index_tree = |tree: TreeId| {
        let (forest, layer) = (parent.forest.clone(), file.layer().clone());
        sched::run_by_cost(layer.key_count(tree), move || forest.window_keys(tree).prepare(&layer))
    };
    let keys = try_join_all(parent.forest.trees().map(index_tree)).await?;
    Ok(Staged { file, keys })
}

/// The links of a new layer that changes the groups at `positions`, one piece for each tree.
pub async fn link(
    parent: &Arc<Block>,
    number: BlockNumber,
    trees: &[TreeState],
    positions: Vec<Vec<u64>>,
) -> Result<Vec<Bytes>> {
    let link_tree = |(tree, positions): (TreeId, Vec<u64>)| {
        let (parent, size) = (parent.clone(), trees[tree.at()].size);
        sched::run_by_cost(16 * positions.len(), move || {
            let layer_set = parent.forest.layer_set.load_full();
            let children = |place| layer_set.children(tree, place);
            let kind = parent.hasher(tree).kind();
            let parent = ParentTree { root: parent.root(tree), size: parent.size(tree), children };
            links::link(number, tree, kind, size, positions, parent).map(Bytes::from)
        })
    };
    try_join_all(parent.forest.trees().zip(positions).map(link_tree)).await
}
