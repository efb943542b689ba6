//! Running another server's publication, so that forks here can follow it and its layer is ready.

use super::extension::Earlier;
use super::payload::decode_proof;
use super::timing::Step;
use super::transfer::Transfer;
use super::{Content, Publication, gone};
use crate::adopt::tree_body;
use crate::block::Groups;
use crate::drafts::Draft;
use crate::proof::prove_trail;
use crate::trail::{Cursor, StepList, TrailedBlock};
use crate::view::{View, decode_steps};
use forkwood_sched as sched;
use forkwood_state::layer::write::TreeBody;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::{FutureExt, future::BoxFuture, future::Shared};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type StepsByTree = Arc<Vec<StepList>>;

/// Adds one to `runs` if it succeeds.
pub(super) async fn run(
    view: View,
    publication: Arc<Publication>,
    earlier: Option<Earlier>,
    transfer: Arc<Transfer>,
    runs: Arc<AtomicU64>,
) -> Result<Arc<Draft>> {
    let (block, trees) = (&view.block, &publication.announcement.trees);
    let forest = block.forest.clone();
    let encoded = publication.steps.clone().ok_or_else(gone)?;
    let steps = async move {
        let bytes = encoded.wait().await?;
        let decode =
            sched::run_by_cost(bytes.len() / 256, move || decode_steps(&forest.genesis, &bytes));
        decode.await.map(Arc::new)
    };
    let steps = steps.boxed().shared();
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
    let bodies = opened.into_iter().map(|(end, run)| run.body(end)).collect();
    let bodies = sched::in_parallel(bodies).await;
    let bodies = bodies.inspect_err(|error| {
        tracing::warn!(%error, base = %block.header.number, "a published block was not run");
    })?;
    publication.is_checked.send_replace(true);
    // The base may have been dropped meanwhile, so only the ways that were taken can tell.
    let is_proved = bodies.iter().all(|(_, is_proved)| *is_proved);
    let bodies = bodies.into_iter().map(|(body, _)| body).collect();
    let draft = Arc::new(Draft { is_proved, ..Draft::new(bodies).await });
    publication.timing.ended(Step::LayerMade);
    view.stage(&draft, trees).await;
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
    steps: Shared<BoxFuture<'static, Result<StepsByTree>>>,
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

    /// The tree's part of the layer, and whether all its old records were proved against a root.
    async fn body(self, opened: Option<Cursor>) -> Result<(TreeBody, bool)> {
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
        Ok((tree_body(block, end, state, old).await, is_proved))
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
            prove_trail(block, end, end.read_proof(block, None).await?).await?;
            return Err(unsound("steps that do not give its root"));
        }
        Ok(())
    }

    /// [`TreeRun::on_own_base`] from the origin's multiproof, without reading the base. Nothing
    /// of that is used before it has hashed to the base's root.
    async fn on_proof(&self) -> Result<(Cursor, Arc<Groups>)> {
        let Self { ref block, tree, .. } = *self;
        let start = self.start();
        let known = start.proved();
        let content = if known.is_some() { Content::NewProof(tree) } else { Content::Proof(tree) };
        let bytes = self.transfer.clone().fetch(content).await?;
        let proof = decode_proof(block.hasher(tree).kind(), bytes).await?;
        let timing = &self.publication.timing;
        timing.ended(Step::ProofFetched);
        let proved = proof.verify(block, tree).await;
        let proved =
            proved.ok_or_else(|| unsound("records that do not hash to the base's root"))?;
        let proved = Arc::new(proved.with(known).await);
        timing.ended(Step::ProofChecked);
        let steps = self.steps.clone().await?;
        let end = start.run_on_proof(block, &steps[tree.at()], &proved).await?;
        let mut end = end.ok_or_else(|| unsound("too few leaves"))?;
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
