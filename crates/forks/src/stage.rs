//! Staging: linking, writing and indexing a published block's layer before its commit, which then
//! only renames the file and swaps the window's index. The block's number is a guess, and a wrong
//! one only wastes the file.

use crate::adopt::TreeChange;
use crate::block::Block;
use crate::drafts::{Draft, Staged};
use crate::view::View;
use crate::weight::Weight;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::layer::links::{self, ParentTree};
use forkwood_state::layer::write::{self, TreeBody};
use forkwood_trees::{BlockNumber, Code, Error, Result, TreeId, TreeState};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;

/// A commit does without the file rather than wait for a disk that hangs.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// A layer that has a place to be staged, and its links.
struct Linked {
    number: BlockNumber,
    links: Vec<Bytes>,
    place: OwnedSemaphorePermit,
}

impl View {
    /// Stages `draft`, which leads from this view's block to `trees`, if that block is the tip.
    pub async fn stage(&self, draft: &Draft, trees: &[TreeState]) {
        let linked = self.link_if_tip(trees, draft.positions()).await;
        self.stage_linked(draft, linked).await;
    }

    /// The draft of `changes`, one for each tree, which is staged.
    pub(crate) async fn stage_changes(
        &self,
        trees: &[TreeState],
        changes: Vec<Arc<TreeChange>>,
    ) -> Draft {
        let positions = changes.iter().map(|it| it.frame.positions().to_vec()).collect();
        let bodies = join_all(changes.into_iter().map(TreeChange::body)).map(Ok::<_, Infallible>);
        let Ok(draft) = self.stage_as_made(trees, positions, bodies).await;
        draft
    }

    /// The draft of `bodies`, which is staged. Its links need only the `positions` of their groups,
    /// and so are made meanwhile.
    pub(crate) async fn stage_as_made<E>(
        &self,
        trees: &[TreeState],
        positions: Vec<Vec<u64>>,
        bodies: impl Future<Output = Result<Vec<TreeBody>, E>>,
    ) -> Result<Draft, E> {
        let linking = self.link_if_tip(trees, positions).map(Ok);
        let (linked, draft) =
            futures::try_join!(linking, async { Ok(Draft::new(bodies.await?).await) })?;
        self.stage_linked(&draft, linked).await;
        Ok(draft)
    }

    async fn link_if_tip(&self, trees: &[TreeState], positions: Vec<Vec<u64>>) -> Option<Linked> {
        let number = self.next_number_if_tip()?;
        let place = self.block.forest.drafts.place_to_stage()?;
        let links = self.block.if_still_valid(link(&self.block, number, trees, positions).await);
        Some(Linked { number, links: links.inspect_err(not_staged).ok()?, place })
    }

    async fn stage_linked(&self, draft: &Draft, linked: Option<Linked>) {
        if let Some(linked) = linked
            && let Ok(staged) = stage(&self.block, draft, linked).await.inspect_err(not_staged)
        {
            *draft.staged.lock() = Some(staged);
        }
    }
}

/// The commit will meet the same error, or do without the file.
fn not_staged(error: &Error) {
    tracing::debug!(%error, "a published block's layer was not staged");
}

async fn stage(parent: &Arc<Block>, draft: &Draft, linked: Linked) -> Result<Staged> {
    let Linked { number, links, place } = linked;
    let mut pieces = write::body_of(number, parent.header.number, &draft.bodies);
    pieces.extend(links);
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
