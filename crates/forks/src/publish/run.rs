//! Running another server's publication, so that forks here can follow it and its layer is ready.

use super::extension::Earlier;
use super::payload::{decode_old_leaves, decode_proof, malformed};
use super::timing::Step;
use super::transfer::{Coming, Transfer};
use super::{Content, Publication, gone};
use crate::adopt::TreeChange;
use crate::block::{Groups, PartialTree};
use crate::drafts::Draft;
use crate::forest::coming_leaves::LowLeaves;
use crate::proof::prove_trail;
use crate::trail::{Cursor, StepList, TrailedBlock};
use crate::view::{View, decode_steps};
use forkwood_sched as sched;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Steps = Shared<BoxFuture<'static, Result<Arc<Vec<StepList>>>>>;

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

/// Runs the steps on the leaves that the origin sends, and hashes nothing. They open only with the
/// origin's verdict, by which those leaves and the announced roots have been proved. Returns false,
/// and opens nothing, if a fork has meanwhile shown that the block must be hashed after all.
pub(super) async fn open_vouched(
    view: &View,
    publication: &Publication,
    transfer: &Arc<Transfer>,
) -> Result<bool> {
    let (trees, timing) = (&publication.announcement.trees, &publication.timing);
    let bringer = publication.bringer.lock().take();
    let fetching = async {
        let old =
            decode_old_leaves(&view.block, &transfer.clone().fetch(Content::OldLeaves).await?)?;
        timing.ended(Step::ProofFetched);
        Ok::<_, Error>(join_all(old.into_iter().map(|it| LowLeaves::new(it).map(Arc::new))).await)
    };
    let old = fetching.shared();
    let running = async {
        let (old, steps) = futures::try_join!(old.clone(), decoded_steps(view, publication)?)?;
        let run_tree = |(start, old): (Cursor, Arc<LowLeaves>)| {
            let (block, steps) = (view.block.clone(), steps.clone());
            async move {
                let steps = &steps[start.tree.at()];
                if steps.len() == 0 {
                    return Ok(start);
                }
                start
                    .run_on_leaves(&block, steps, old)
                    .await?
                    .ok_or_else(|| unsound("too few leaves"))
            }
        };
        let ends =
            sched::in_parallel(view.cursors.iter().cloned().zip(old).map(run_tree).collect());
        ends.await.inspect(|_| timing.ended(Step::StepsRun))
    };
    let vouching = async {
        let (old, _) = futures::try_join!(old.clone(), transfer.clone().fetch(Content::Verdict))?;
        timing.ended(Step::ProofChecked);
        bringer.iter().for_each(|bringer| drop(bringer.send_replace(Some(old.clone()))));
        *publication.bringer.lock() = bringer;
        Ok(())
    };
    let ((), ends) = futures::try_join!(vouching, running)?;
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
    let open_tree = |start: Cursor| {
        let tree = start.tree;
        let run = TreeRun {
            block: block.clone(),
            tree,
            start,
            state: trees[tree.at()],
            steps: steps.clone(),
            publication: publication.clone(),
            transfer: transfer.clone(),
        };
        async move { Ok::<_, Infallible>((run.open_on_own_base().await, run)) }
    };
    // Validators repeat the look-ups and the hashing until their trees are open, so that goes
    // first.
    let Ok(opened) = sched::in_parallel(starts.into_iter().map(open_tree).collect()).await;
    let changes = opened.into_iter().map(|(end, run)| run.change(end)).collect();
    let changes = sched::in_parallel(changes).await.inspect_err(|error| {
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

struct TreeRun {
    block: Arc<TrailedBlock>,
    tree: TreeId,
    /// The end of the publication that this one extends, or else the start of the trail.
    start: Cursor,
    /// What the steps must lead to.
    state: TreeState,
    steps: Steps,
    publication: Arc<Publication>,
    transfer: Arc<Transfer>,
}

impl TreeRun {
    /// No fork may follow what goes on from before a failed proof.
    fn start(&self) -> Cursor {
        match self.block.trails[self.tree.at()].has_discarded(&self.start) {
            true => Cursor::start(&self.block, self.tree),
            false => self.start.clone(),
        }
    }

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
        let end = self.start().run_on_block(&self.block, &steps[self.tree.at()]).await.ok()?;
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
        let hashing =
            async { self.check_root_on_own_base(&mut end).await.map(|()| self.finish(&end)) };
        let (hashed, old) = futures::join!(hashing, old);
        hashed?;
        Ok((end, old?))
    }

    /// If the root differs, a proof tells whether this disk is to blame. All the block's forks here
    /// are then lost, whether they followed or not.
    async fn check_root_on_own_base(&self, end: &mut Cursor) -> Result<()> {
        let block = &self.block;
        if end.state(block).await? != self.state {
            prove_trail(block, end, end.read_touched(block, None).await?).await?;
            return Err(unsound("steps that do not give its root"));
        }
        Ok(())
    }

    /// [`TreeRun::on_own_base`] from groups and siblings that other servers have proved.
    async fn on_proof(&self) -> Result<(Cursor, Arc<Groups>)> {
        let Self { ref block, tree, .. } = *self;
        let start = self.start();
        let known = start.proved();
        let content = if known.is_some() { Content::NewProof(tree) } else { Content::Proof(tree) };
        let decode = |coming: Coming| {
            let block = block.clone();
            async move { decode_proof(&block, tree, &coming.bytes().await?).ok_or_else(malformed) }
        };
        let coming = self.transfer.clone().slices(content).await?;
        let pieces = sched::in_parallel(coming.into_iter().map(decode).collect()).await?;
        let timing = &self.publication.timing;
        timing.ended(Step::ProofFetched);
        let (size, groups) = (block.size(tree), pieces.iter().map(|it| it.0.positions.len()).sum());
        let proved = sched::run_by_cost(groups, move || PartialTree::of_pieces(size, pieces)).await;
        let proved = Arc::new(proved.with(known).await);
        let (steps, level) = (self.steps.clone().await?, block.group_level(tree));
        let indices = proved.groups.positions.iter().flat_map(|it| it << level..(it + 1) << level);
        let old = Arc::new(
            LowLeaves::new(indices.zip(proved.groups.leaves.iter().copied()).collect()).await,
        );
        let end = start.run_on_leaves(block, &steps[tree.at()], old).await?;
        let mut end = end.ok_or_else(|| unsound("too few leaves"))?;
        end.attach_if_published(&proved);
        timing.ended(Step::StepsRun);
        if end.touched_groups(block).await != proved.groups.positions {
            return Err(unsound("other groups than its steps touch"));
        }
        self.open(&end);
        if end.state(block).await? != self.state {
            return Err(unsound("steps that do not give its root"));
        }
        self.finish(&end);
        Ok((end, proved.groups.clone()))
    }

    /// Lets forks follow the steps. The announced root need not be checked first: a fork follows
    /// only steps that it takes itself, and gets what it would have worked out from the base.
    fn open(&self, end: &Cursor) {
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
