//! Staging: linking, writing and indexing a published block's layer before its commit, which then
//! only renames the file and swaps the window's index. The block's number is a guess, and a wrong
//! one only wastes the file.

use crate::adopt::{TreeChange, Written};
use crate::block::Block;
use crate::drafts::{Draft, Drafts, Staged};
use crate::view::View;
use crate::weight::Weight;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::layer::frame::Records;
use forkwood_state::layer::links::{self, ParentTree};
use forkwood_state::layer::write::{TreeBody, TreePlan};
use forkwood_trees::{BlockNumber, Code, Result, TreeId, TreeState};
use futures::channel::mpsc;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryFutureExt};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// A commit does without the file rather than wait for a disk that hangs.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// The parts that have come meanwhile are written together, up to about 30 MB.
const PARTS_PER_WRITE: usize = 32;

/// One tree on its way to a staged file.
struct Coming {
    plan: TreePlan,
    records: mpsc::UnboundedReceiver<Records>,
    body: oneshot::Receiver<TreeBody>,
}

impl View {
    /// Stages `draft`, which leads from this view's block, if that block is the tip.
    pub async fn stage(&self, draft: &Draft) {
        let whole = |body: &TreeBody| {
            let ((written, records), (has_made, made)) = (mpsc::unbounded(), oneshot::channel());
            drop((written.unbounded_send(body.records()), has_made.send(body.clone())));
            Coming { plan: body.plan(), records, body: made }
        };
        if let Some(staged) = self.stage_if_tip(draft.bodies.iter().map(whole).collect()).await {
            *draft.staged.lock() = Some(staged);
        }
    }

    /// The draft of `changes`, one for each tree, which is staged.
    pub(crate) async fn stage_changes(&self, changes: Vec<Arc<TreeChange>>) -> Draft {
        let plans = changes.iter().map(|change| change.plan()).collect();
        let make = |tree: TreeId, written| {
            changes[tree.at()].clone().body(Some(written)).map(Ok::<_, Infallible>)
        };
        let Ok(draft) = self.stage_as_made(plans, make).await;
        draft
    }

    /// The draft of the bodies that `make` gives, which must add each of their parts to [`Written`].
    /// It is linked meanwhile, and each tree is indexed as soon as it is whole.
    pub(crate) async fn stage_as_made<E, Making: Future<Output = Result<TreeBody, E>>>(
        &self,
        plans: Vec<TreePlan>,
        mut make: impl FnMut(TreeId, Written) -> Making,
    ) -> Result<Draft, E> {
        let (mut making, mut coming) = (Vec::new(), Vec::new());
        for (tree, plan) in self.block.forest.trees().zip(plans) {
            let ((written, records), (has_made, made)) = (mpsc::unbounded(), oneshot::channel());
            making.push(make(tree, Written(written.clone())).inspect_ok(move |body| {
                written.close_channel();
                drop(has_made.send(body.clone()));
            }));
            coming.push(Coming { plan, records, body: made });
        }
        let drafting = async { Ok(Draft::new(try_join_all(making).await?).await) };
        let (draft, staged) = futures::try_join!(drafting, self.stage_if_tip(coming).map(Ok))?;
        Ok(Draft { staged: staged.into(), ..draft })
    }

    async fn stage_if_tip(&self, trees: Vec<Coming>) -> Option<Staged> {
        let number = self.next_number_if_tip()?;
        let place = self.block.forest.drafts.place_to_stage()?;
        // The commit will meet the same error, or do without the file.
        let note = |error: &_| tracing::debug!(%error, "a published block's layer was not staged");
        stage(&self.block, number, trees, place.into()).await.inspect_err(note).ok()
    }
}

async fn stage(
    parent: &Arc<Block>,
    number: BlockNumber,
    trees: Vec<Coming>,
    place: Arc<OwnedSemaphorePermit>,
) -> Result<Staged> {
    let (plans, bodies): (Vec<_>, Vec<_>) =
        trees.into_iter().map(|it| (it.plan, (it.records, it.body))).unzip();
    let (forest, bytes) = (&parent.forest, plans.iter().map(TreePlan::disk_bytes).sum());
    if !forest.drafts.can_spare(bytes) {
        return Err(Code::Storage.because("the disk has no room to spare"));
    }
    let (states, positions): (Vec<_>, _) =
        plans.iter().map(|it| (it.state(), it.positions.clone())).unzip();
    let links = parent.if_still_valid(link(parent, number, &states, positions).await)?;
    let disk = &Writes {
        drafts: &forest.drafts,
        place: Arc::downgrade(&place),
        weight: Weight::of(bytes),
    };
    let (files, numbers) = (forest.layer_files.clone(), (number, parent.header.number));
    let file = Arc::new(disk.write(move || files.stage(numbers, &plans, &links, place)).await?);
    let write_tree = async |(tree, (records, body)): (TreeId, (_, oneshot::Receiver<TreeBody>))| {
        let writing = async {
            let mut batches = StreamExt::ready_chunks(records, PARTS_PER_WRITE);
            while let Some(batch) = batches.next().await {
                let (file, batch): (_, Vec<Records>) = (file.clone(), batch);
                disk.write(move || batch.iter().try_for_each(|it| file.write_records(tree, it)))
                    .await?;
            }
            Ok(())
        };
        let indexing = async {
            let body = body.await.map_err(|_| Code::Unavailable.because("it was not made"))?;
            let (forest, layer, file) = (forest.clone(), file.layer().clone(), file.clone());
            disk.write(move || file.write_lists(tree, &body)).await?;
            let keys = layer.key_count(tree);
            sched::run_by_cost(keys, move || forest.window_keys(tree).prepare(&layer)).await
        };
        futures::try_join!(writing, indexing).map(|((), keys)| keys)
    };
    let keys = try_join_all(forest.trees().zip(bodies).map(write_tree)).await?;
    Ok(Staged { file: Arc::into_inner(file).expect("its writes have ended"), keys })
}

/// The writes to one staged file. Each keeps the file's place to its end, whether or not anybody
/// waits for it.
struct Writes<'a> {
    drafts: &'a Drafts,
    place: Weak<OwnedSemaphorePermit>,
    weight: Weight,
}

impl Writes<'_> {
    async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let written = sched::timeout(self.weight.stretch(WRITE_TIMEOUT), sched::off_thread(write));
        written.await.ok_or_else(|| {
            self.drafts.stage_none_while(self.place.clone());
            Code::Storage.because("the disk is too slow")
        })?
    }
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
