//! Running another server's publication, so that forks here can follow it and its layer is ready.

use super::extension::Earlier;
use super::opening::{self, Opened};
use super::payload::{OldLeaves, decode_old_leaves};
use super::timing::Step;
use super::transfer::{Coming, Transfer};
use super::{Content, Publication, gone};
use crate::adopt::TreeChange;
use crate::block::Groups;
use crate::digests::Digests;
use crate::drafts::Draft;
use crate::forest::coming_leaves::{LowLeaves, fingerprints};
use crate::trail::{Cursor, StepList, TrailedBlock};
use crate::view::{View, decode_steps};
use forkwood_sched as sched;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, try_join_all};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Steps = Shared<BoxFuture<'static, Result<Arc<Vec<StepList>>>>>;
type Opening = Shared<BoxFuture<'static, Result<Vec<Opened>>>>;
/// By tree, the old leaves, and the digest of the new ones that hash to the announced root.
pub(super) type FetchingOld = Shared<BoxFuture<'static, Result<Vec<(Arc<LowLeaves>, u64)>>>>;

fn decoded_steps(view: &View, publication: &Publication) -> Result<Steps> {
    let (forest, encoded) =
        (view.block.forest.clone(), publication.steps.clone().ok_or_else(gone)?);
    let steps = async move {
        let bytes = encoded.wait().await?;
        let decode =
            sched::run_by_cost(bytes.len() / 256, move || decode_steps(&forest.genesis, &bytes));
        decode.await.map(Arc::new)
    };
    Ok(steps.boxed().shared())
}

/// Starts to fetch the old leaves, each share of which its sender has checked.
pub(super) fn fetch_old_leaves(
    view: &View,
    publication: &Publication,
    transfer: &Arc<Transfer>,
) -> FetchingOld {
    let (block, timing) = (view.block.bare.clone(), publication.timing.clone());
    let coming = transfer.clone().shares(Content::OldLeaves);
    let fetching = async move {
        let decode = async |coming: Coming| decode_old_leaves(&block, &coming.bytes().await?);
        let shares = try_join_all(coming.into_iter().map(decode)).await?;
        timing.ended(Step::ProofFetched);
        let mut trees = Vec::from_iter(block.forest.trees().map(|_| OldLeaves::default()));
        for (tree, more) in shares.into_iter().flatten() {
            let tree = &mut trees[tree.at()];
            tree.leaves.extend(more.leaves);
            tree.new_digest = tree.new_digest.wrapping_add(more.new_digest);
        }
        let index =
            async |it: OldLeaves| (Arc::new(LowLeaves::new(it.leaves).await), it.new_digest);
        Ok(join_all(trees.into_iter().map(index)).await)
    };
    fetching.boxed().shared()
}

/// Runs the steps on the `old` leaves, and hashes nothing. They open only if they give the leaves
/// that the checkers have hashed to the announced roots. Returns false, and opens nothing, if a fork
/// has meanwhile shown that the block must be hashed after all.
pub(super) async fn open_vouched(
    view: &View,
    publication: &Publication,
    old: FetchingOld,
) -> Result<bool> {
    let (trees, timing) = (&publication.announcement.trees, &publication.timing);
    let bringer = publication.bringer.lock().take();
    let decoding = decoded_steps(view, publication)?;
    let naming = async {
        let steps = decoding.await?;
        if let Some(bringer) = bringer.clone() {
            let (steps, count) = (steps.clone(), steps.iter().map(|it| it.keys().len()).sum());
            let written = move || Vec::from_iter(steps.iter().map(|it| fingerprints(it.keys())));
            bringer.written.send_replace(Some(sched::run_by_cost(count, written).await));
        }
        Ok(steps)
    };
    let bringing = async {
        let old = old.await?;
        let leaves = Vec::from_iter(old.iter().map(|(leaves, _)| leaves.clone()));
        bringer.iter().for_each(|bringer| drop(bringer.leaves.send_replace(Some(leaves.clone()))));
        publication.bringer.lock().clone_from(&bringer);
        Ok::<_, Error>(old)
    };
    let (old, steps) = futures::try_join!(bringing, naming)?;
    let run_tree = |(mut end, (old, checked)): (Cursor, (Arc<LowLeaves>, u64))| {
        let (block, steps, state) = (view.block.clone(), steps.clone(), trees[end.tree.at()]);
        async move {
            let steps = &steps[end.tree.at()];
            if steps.len() > 0 {
                let run = end.run_on_leaves(&block, steps, old).await?;
                end = run.ok_or_else(|| unsound("too few leaves"))?;
            }
            let leaves = end.net_changes(0).await.into_iter().map(|it| (it.index, it.leaf));
            match Digests::of_new(leaves, state) == checked {
                true => Ok(end),
                false => Err(unsound("steps that do not give the leaves that were checked")),
            }
        }
    };
    let ends = sched::in_parallel(view.cursors.iter().cloned().zip(old).map(run_tree).collect());
    let ends = ends.await?;
    timing.ended(Step::StepsRun);
    if publication.is_to_be_hashed.load(Relaxed) {
        return Ok(false);
    }
    if !ends.iter().map(|end| end.size).eq(trees.iter().map(|state| state.size)) {
        return Err(unsound("steps that do not give its sizes"));
    }
    for end in ends.iter().filter(|end| end.count > 0) {
        end.vouch_for(trees[end.tree.at()].root);
        end.open_to_all(&view.block);
    }
    publication.ends.send_replace(ends);
    timing.ended(Step::Opened);
    Ok(true)
}

/// Runs the steps and hashes them. Adds one to `runs` if it succeeds.
pub(super) async fn run(
    view: View,
    publication: Arc<Publication>,
    earlier: Option<Earlier>,
    transfer: Arc<Transfer>,
    runs: Arc<AtomicU64>,
) -> Result<Arc<Draft>> {
    let (block, trees) = (&view.block, &publication.announcement.trees);
    let steps = decoded_steps(&view, &publication)?;
    let mut starts = view.cursors.clone();
    if let Some(earlier) = earlier {
        for start in &mut starts {
            *start = earlier.clone().checked_end(&view, start.tree).await.unwrap_or(start.clone());
        }
    }
    // No fork may follow what goes on from before a failed proof.
    for start in starts.iter_mut().filter(|it| block.trails[it.tree.at()].has_discarded(it)) {
        *start = Cursor::start(block, start.tree);
    }
    let opening = fetch_opening(block.clone(), publication.clone(), transfer, starts.clone());
    let opening = opening.boxed().shared();
    let open_tree = |start: Cursor| {
        let tree = start.tree;
        let run = TreeRun {
            block: block.clone(),
            tree,
            start,
            state: trees[tree.at()],
            steps: steps.clone(),
            publication: publication.clone(),
            opening: opening.clone(),
        };
        async move { Ok::<_, Infallible>((run.open_on_own_base().await, run)) }
    };
    // Validators repeat the look-ups and the hashing until their trees are open, so that goes
    // first.
    let Ok(opened) = sched::in_parallel(starts.into_iter().map(open_tree).collect()).await;
    drop(opening);
    let changes = opened.into_iter().map(|(end, run)| run.change(end)).collect();
    let changes = sched::in_parallel(changes).await;
    sched::discard(publication.stage.send_replace(Vec::new()));
    let changes = changes.inspect_err(|error| {
        tracing::warn!(%error, base = %block.header.number, "a published block was not run");
    })?;
    publication.is_checked.send_replace(true);
    // The base may have been dropped meanwhile, so only the ways that were taken can tell.
    let is_proved = changes.iter().all(|(_, is_proved)| *is_proved);
    let changes = changes.into_iter().map(|(change, _)| change).collect();
    let draft = Arc::new(Draft { is_proved, ..view.stage_changes(changes).await });
    publication.timing.ended(Step::LayerStaged);
    runs.fetch_add(1, Relaxed);
    Ok(draft)
}

/// A tree whose start has its proof needs only what is new, if all do.
async fn fetch_opening(
    block: Arc<TrailedBlock>,
    publication: Arc<Publication>,
    transfer: Arc<Transfer>,
    starts: Vec<Cursor>,
) -> Result<Vec<Opened>> {
    let is_known =
        |it: &Cursor| it.proved().is_some() && !block.trails[it.tree.at()].has_discarded(it);
    let goes_on =
        starts.iter().any(is_known) && starts.iter().all(|it| it.count == 0 || is_known(it));
    let start = |end: Cursor| match goes_on {
        true => Opened { proved: end.proved(), end },
        false => Opened { end: Cursor::start(&block, end.tree), proved: None },
    };
    let trees = starts.into_iter().map(start).collect();
    let slices =
        transfer.slices(if goes_on { Content::NewOpening } else { Content::Opening }).await?;
    let timing = publication.timing.clone();
    opening::receive(block, publication, trees, slices)
        .await
        .inspect(|_| timing.ended(Step::ProofFetched))
}

struct TreeRun {
    block: Arc<TrailedBlock>,
    tree: TreeId,
    /// The end of the publication that this one extends, or else the start of the trail.
    start: Cursor,
    /// What the steps must lead to.
    state: TreeState,
    steps: Steps,
    publication: Arc<Publication>,
    /// It is fetched when a tree first needs it.
    opening: Opening,
}

impl TreeRun {
    /// Steps can also lead back to the base's state.
    async fn has_no_steps(&self) -> bool {
        self.state == self.block.header.trees[self.tree.at()]
            && self.steps.clone().await.is_ok_and(|steps| steps[self.tree.at()].len() == 0)
    }

    /// Takes the steps on a whole base, lets forks follow them, and gives their end.
    async fn open_on_own_base(&self) -> Option<Cursor> {
        if !self.block.forest.base.searches_alone() || self.has_no_steps().await {
            return None;
        }
        let steps = self.steps.clone().await.ok()?;
        let end = self.start.run_on_block(&self.block, &steps[self.tree.at()]).await.ok()?;
        self.publication.timing.ended(Step::StepsRun);
        self.open(&end);
        Some(end)
    }

    /// What the steps change, and whether all its old records were proved against a root.
    async fn change(self, opened: Option<Cursor>) -> Result<(Arc<TreeChange>, bool)> {
        let Self { ref block, tree, state, .. } = self;
        let ((end, old), is_proved) = if self.has_no_steps().await {
            let end = Cursor::start(block, tree);
            self.keep(&end);
            ((end, Arc::default()), true)
        } else if let Some(end) = opened
            && let Ok(run) = self.on_own_base(end).await
        {
            (run, false)
        } else {
            (self.on_proof().await?, true)
        };
        Ok((TreeChange::new(block, &end, state, old).await, is_proved))
    }

    /// Gives the hashed end of the steps, and the groups that they touch as the block has them.
    async fn on_own_base(&self, mut end: Cursor) -> Result<(Cursor, Arc<Groups>)> {
        let block = &self.block;
        let unhashed = end.clone();
        let old =
            async { block.read_groups(self.tree, unhashed.touched_groups(block).await).await };
        let hashing = async { self.check_root(&mut end).await.map(|()| self.finish(&end)) };
        let (hashed, old) = futures::join!(hashing, old);
        hashed?;
        Ok((end, old?))
    }

    /// If the root differs, hashing it has this server's disk proved or disproved.
    async fn check_root(&self, end: &mut Cursor) -> Result<()> {
        match end.state(&self.block).await? == self.state {
            true => Ok(()),
            false => Err(unsound("steps that do not give its root")),
        }
    }

    /// [`TreeRun::on_own_base`] from groups and siblings that other servers have proved.
    async fn on_proof(&self) -> Result<(Cursor, Arc<Groups>)> {
        let Self { ref block, tree, .. } = *self;
        let (mut trees, steps) = futures::try_join!(self.opening.clone(), self.steps.clone())?;
        let Opened { mut end, proved } =
            trees.swap_remove(tree.at()).run(block, &steps[tree.at()]).await?;
        let proved = proved.expect("steps are run on a proof");
        self.publication.timing.ended(Step::StepsRun);
        if end.touched_groups(block).await != proved.groups.positions {
            return Err(unsound("other groups than its steps touch"));
        }
        self.open(&end);
        self.check_root(&mut end).await?;
        self.finish(&end);
        Ok((end, proved.groups.clone()))
    }

    /// Lets forks follow the steps. The announced root need not be checked first: a fork follows
    /// only steps that it takes itself, and gets what it would have worked out from the base.
    fn open(&self, end: &Cursor) {
        end.announce_root(self.state.root);
        end.open_to_all(&self.block);
        self.publication.timing.ended(Step::Opened);
        // An extension may be about to go on from the hashed end of an earlier run.
        if !*self.publication.is_checked.borrow() {
            self.keep(end);
        }
    }

    /// Keeps the segment and its last hashes for as long as the publication.
    fn finish(&self, end: &Cursor) {
        end.keep_point();
        self.publication.timing.ended(Step::Hashed);
        self.keep(end);
    }

    fn keep(&self, end: &Cursor) {
        self.publication.ends.send_modify(|ends| {
            ends.retain(|other| other.tree != end.tree);
            ends.push(end.clone());
        });
    }
}

fn unsound(what: &str) -> Error {
    Code::Corrupt.because(format!("the publisher's server sent {what}"))
}
