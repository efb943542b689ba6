//! Checking sampled answers, by executing their blocks again on a reference.
//!
//! The reference needs no copy of the state. It asks the cluster for the leaves and paths that a
//! block touches in its base, checks that they hash to the base's roots, and goes on from there.
//!
//! A base that will not outlive the run is read while it lasts. All else waits until the slots have
//! ended, the hashing above all, so that it takes none of their time.

mod base;
mod case;
mod plain;
mod pool;
mod sponge;
mod spot;
mod tree;

pub use spot::spot_check;

use crate::recipe::{Origin, Recipe, STATE_TREES};
use crate::{WARM_UP_SLOTS, Workload, rng::SeededRng, sample::Sample, tally::Tally};
use base::Base;
use case::Case;
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use parking_lot::Mutex;
use pool::Pool;
use serde::Serialize;
use std::sync::Arc;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Blocks are executed again until they hold this many leaves, which takes some seconds. The last
/// window has that much. Each slot before it has its even share of as much again.
const LEAF_BUDGET: u64 = 200_000;
/// Counted against the budget for each block, however small.
const MIN_LEAVES_PER_BLOCK: u64 = 1000;
/// An audit of fewer answers proves nothing, unless the run had hardly more.
const LEAST_ANSWERS: u64 = 100;
/// A longer window counts as this long, which bounds the samples that wait.
const LONGEST_WINDOW: u64 = 256;

/// How much the reference checked.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Audited {
    /// The checked samples, and the values that the reference read to execute transfers.
    pub answers: u64,
    /// The answers that the clients kept for the audit, and those of them that it did not check.
    pub samples: u64,
    pub samples_unchecked: u64,
    /// Blocks, committed or not, and past states that the checked answers came from.
    pub views: u64,
    /// Those whose base was read during the run.
    pub views_read_early: u64,
    /// Views that were picked, but whose base had been pruned, or was out of reach during the run.
    pub views_unreadable: u64,
    /// Why other views could not be checked. Each fails the run.
    pub failures: Vec<String>,
    /// The run fails with fewer `answers`.
    pub least_answers: u64,
    /// Leaves of new blocks that were proved against their roots, over all servers.
    pub spot_checked_leaves: u64,
}

pub struct Auditor {
    client: Client,
    workload: Workload,
    origin: Arc<Origin>,
    window: u64,
    pool: Mutex<Pool>,
    progress: watch::Sender<Progress>,
    slots_ended: CancellationToken,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    slots: u64,
    /// The newest block that a slot has committed.
    tip: u64,
}

/// What has been read so far.
#[derive(Default)]
pub struct Gathered {
    unchecked: Vec<Case>,
    samples: u64,
    audited: Audited,
}

impl Auditor {
    pub fn new(client: Client, workload: Workload, origin: Arc<Origin>, window: u64) -> Arc<Self> {
        Arc::new(Self {
            pool: Pool::new(SeededRng::new(workload.seed).named("audit")).into(),
            client,
            workload,
            origin,
            window: window.min(LONGEST_WINDOW),
            progress: <_>::default(),
            slots_ended: <_>::default(),
        })
    }

    pub fn add(&self, samples: Vec<Sample>) {
        self.pool.lock().add(samples);
    }

    pub fn note_committed(&self, recipe: &Recipe) {
        self.pool.lock().note_committed(recipe);
    }

    /// A slot has ended, with this block.
    pub fn note_slot(&self, block: Option<BlockNumber>) {
        self.progress.send_modify(|it| {
            (it.slots, it.tip) = (it.slots + 1, it.tip.max(block.map_or(0, |block| block.0)));
        });
        let oldest = (self.progress.borrow().tip + 1).saturating_sub(self.window);
        self.pool.lock().forget_bases_before(BlockNumber(oldest));
    }

    pub fn note_slots_ended(&self) {
        self.slots_ended.cancel();
    }

    /// Until the slots have ended, reads views whose bases will have left the window by then.
    pub async fn gather_early(self: Arc<Self>) -> Gathered {
        let all_slots = u64::from(WARM_UP_SLOTS + self.workload.slots);
        let budget_by =
            |slots: u64| LEAF_BUDGET * slots.min(all_slots.saturating_sub(self.window)) / all_slots;
        let (mut gathered, mut progress) = (Gathered::default(), self.progress.subscribe());
        // It saves up for a large view, or small ones would always come first.
        let (mut spent, mut needed) = (0, MIN_LEAVES_PER_BLOCK);
        while !self.slots_ended.is_cancelled() {
            let Progress { slots, tip } = *progress.borrow_and_update();
            let (left, most) = (budget_by(slots), budget_by(all_slots));
            let (left, most) = (left.saturating_sub(spent), most.saturating_sub(spent));
            // The oldest quarter of the window may be gone before a fork can pin it.
            let oldest = (tip + 1 + self.window / 4).saturating_sub(self.window);
            let newest = tip.min((tip + all_slots).saturating_sub(slots + self.window));
            let may_be_paid_for = left >= needed;
            let is_paid_for = |recipe: &Recipe| {
                let cost = cost_of(recipe);
                needed = if cost <= most { cost } else { MIN_LEAVES_PER_BLOCK };
                cost <= left
            };
            let view = match may_be_paid_for {
                true => self.pool.lock().take(oldest..=newest, is_paid_for),
                false => None,
            };
            let Some(view) = view else {
                self.slots_ended.run_until_cancelled(progress.changed()).await;
                continue;
            };
            needed = MIN_LEAVES_PER_BLOCK;
            let (recipe, samples) = (view[0].recipe, view.len());
            let case = async {
                let pin = self.client.fork(Some(recipe.base)).await?;
                self.gather(&Base::Pinned(&pin, &self.slots_ended), view).await
            };
            // Servers may be failing on purpose while the slots run.
            let passing =
                [Code::BlockPruned, Code::ForkNotFound, Code::Unavailable, Code::Overloaded];
            spent += gathered.add(&recipe, samples, case.await, &passing);
        }
        gathered.audited.views_read_early = gathered.audited.views;
        gathered
    }

    /// Checks what was gathered and as much of the last window as the budget allows, and counts the
    /// wrong answers in `tally`.
    pub async fn finish(
        &self,
        mut gathered: Gathered,
        oldest_readable: BlockNumber,
        tally: &mut Tally,
    ) -> Audited {
        let mut spent = 0;
        loop {
            for case in gathered.unchecked.drain(..) {
                case.check().await.into_iter().for_each(|fault| tally.found_wrong(fault));
            }
            let is_paid_for = |_: &Recipe| spent < LEAF_BUDGET;
            let view = self.pool.lock().take(oldest_readable.0..=u64::MAX, is_paid_for);
            let Some(view) = view else { break };
            let (recipe, samples) = (view[0].recipe, view.len());
            let case = async {
                let header = self.client.header(recipe.base).await?;
                self.gather(&Base::Block(&self.client, &header), view).await
            };
            spent += gathered.add(&recipe, samples, case.await, &[Code::BlockPruned]);
        }
        let samples = self.pool.lock().sampled;
        Audited {
            samples,
            samples_unchecked: samples - gathered.samples,
            least_answers: (samples / 2).clamp(1, LEAST_ANSWERS),
            ..gathered.audited
        }
    }

    async fn gather(&self, base: &Base<'_>, view: Vec<Sample>) -> Result<Case> {
        Case::gather((&self.workload, &self.origin), base, view).await
    }
}

impl Gathered {
    /// Gives what the attempt takes from the budget. Only the `excused` errors fail no run.
    fn add(
        &mut self,
        recipe: &Recipe,
        samples: usize,
        case: Result<Case>,
        excused: &[Code],
    ) -> u64 {
        match case {
            Ok(case) => {
                self.samples += samples as u64;
                self.audited.answers += case.answers();
                self.audited.views += 1;
                self.unchecked.push(case);
                cost_of(recipe)
            }
            Err(Error { code, .. }) if excused.contains(&code) => {
                self.audited.views_unreadable += 1;
                MIN_LEAVES_PER_BLOCK / 10
            }
            Err(error) => {
                self.audited.failures.push(format!("block {}: {error}", recipe.base));
                LEAF_BUDGET / 4
            }
        }
    }
}

/// In leaves of the budget.
fn cost_of(recipe: &Recipe) -> u64 {
    let added = STATE_TREES.map(|tree| recipe.leaves_before(tree, recipe.txs));
    added.iter().sum::<u64>().max(MIN_LEAVES_PER_BLOCK)
}
