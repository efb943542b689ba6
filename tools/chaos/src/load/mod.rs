//! The slot workload, with reorgs, racing commits, held forks and history readers.

mod actors;
mod execution;
mod guest;
mod last_copy;
mod pipeline;
mod sealing;
mod set_backs;
mod slot;
mod sub_blocks;

pub use crate::traffic::Traffic;
use crate::{
    audit::Start,
    probe::{Probe, RecordedFork, TIMEOUT},
    traffic,
};
use forkwood_trees::{BlockNumber, ExtentLevel};
use parking_lot::Mutex;
use rand::Rng;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{process::Command, sync::watch, task::JoinSet, time::MissedTickBehavior};

/// Rounds of one kind that may overlap, so that one frozen server does not halt the load.
const OVERLAP: usize = 12;
/// On a slow machine the slots overlap, and the tip has moved before any rewind arrives. So after
/// this many reorgs in a row have lost, no slot starts until one has not.
const MOST_LOST_REORGS: u64 = 8;
const LONGEST_TURN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Workload {
    pub seed: u64,
    pub slot_period: Duration,
    pub txs_per_block: u64,
    pub builders: u32,
    pub validators: u32,
    /// Forks that stay open and are used now and then. Past this many, a random one is closed.
    pub held_forks: usize,
    /// A held fork is also closed once this many blocks are newer than its base.
    pub held_blocks: u64,
    /// Forks that stay open and are never used again.
    pub abandoned_forks: usize,
    pub slots_per_reorg: Option<u32>,
    /// Whether the builders take turns with one whose sub-blocks set slots back.
    pub has_set_backs: bool,
}

impl Workload {
    /// Extents so small that new ones keep coming, but only every few blocks.
    pub fn extent_level(&self) -> ExtentLevel {
        let leaves =
            (64 * self.txs_per_block).clamp(ExtentLevel::MIN.leaves(), ExtentLevel::MAX.leaves());
        (leaves.ilog2() as u8).try_into().expect("it is clamped")
    }

    /// Leaves a few cores enough time for blocks of this size.
    pub fn slot_period_for(txs_per_block: u64) -> Duration {
        Self::default().slot_period.max(Duration::from_micros(500 * txs_per_block))
    }
}

impl Default for Workload {
    /// Small, frequent blocks: the faults then meet many commits, rewinds and folds.
    fn default() -> Self {
        Self {
            seed: 1,
            slot_period: Duration::from_millis(80),
            txs_per_block: 12,
            builders: 2,
            validators: 4,
            held_forks: 24,
            held_blocks: u64::MAX,
            abandoned_forks: 24,
            slots_per_reorg: Some(8),
            has_set_backs: false,
        }
    }
}

struct Shared {
    probe: Probe,
    workload: Workload,
    start: BlockNumber,
    history_blocks: u64,
    plans: AtomicU64,
    lost_reorgs: AtomicU64,
    slots_wait_until: Mutex<Instant>,
    /// Locked while sub-blocks that set slots back need the tip to themselves.
    setting_back: tokio::sync::RwLock<()>,
    held: Mutex<VecDeque<RecordedFork>>,
    abandoned: Mutex<VecDeque<RecordedFork>>,
}

/// A running workload. Dropping it abandons the calls under way, so call [`Load::stop`].
pub struct Load {
    shared: Arc<Shared>,
    stopping: watch::Sender<bool>,
    actors: JoinSet<()>,
}

impl Load {
    pub fn start(probe: &Probe, start: &Start, workload: Workload) -> Self {
        let period = workload.slot_period;
        let reorgs = workload.slots_per_reorg;
        let held_forks = workload.held_forks as u32;
        let shared = Arc::new(Shared {
            probe: probe.clone(),
            workload,
            start: start.block,
            history_blocks: start.history_blocks,
            plans: 0.into(),
            lost_reorgs: 0.into(),
            slots_wait_until: Instant::now().into(),
            setting_back: Default::default(),
            held: Mutex::default(),
            abandoned: Mutex::default(),
        });
        let mut load = Self { shared, stopping: watch::Sender::new(false), actors: JoinSet::new() };
        load.every(period, async |shared| {
            if !shared.rewinds_starve() && Instant::now() >= *shared.slots_wait_until.lock() {
                slot::run(shared).await;
            }
        });
        load.every(period / 2, actors::read_history);
        load.every(period / (1 + held_forks / 200), actors::use_held_fork);
        load.every(period * 4, actors::build_through_losses);
        load.every(period * 3, execution::run);
        load.every(period * 6 + period / 3, pipeline::run);
        load.every(period * 11, last_copy::run);
        load.every(period, actors::ask_for_tips);
        if load.shared.workload.has_set_backs {
            load.set_back_every(period * 4);
        }
        for &archive in &start.archives {
            load.every(period, move |shared| actors::read_archive(shared, archive));
        }
        if let Some(slots) = reorgs {
            // Off the slots' beat, so that rewinds land at every moment of a slot.
            load.every(period * slots + period / 7, actors::reorg);
        }
        for server in probe.each_server().into_iter().chain(probe.on_mirror()) {
            load.until_stopped(async move { server.follow_tips().await });
        }
        let reader = probe.as_reader(&mut rand::rng());
        for indexer in reader.on_mirror().into_iter().chain([reader]) {
            load.until_stopped(async move { indexer.follow_events().await });
        }
        load
    }

    /// Adds a client in another process.
    pub fn host(&mut self, guest: Command) {
        let (probe, stopping) = (self.shared.probe.clone(), self.stopping.subscribe());
        self.actors.spawn(async move {
            if let Err(error) = guest::host(&probe, guest, stopping).await {
                probe.stuck(format!("the guest failed: {error:#}"));
            }
        });
    }

    /// Waits for the calls under way, which needs a cluster that works.
    pub async fn stop(mut self) {
        self.stopping.send_replace(true);
        let ended = async { while self.actors.join_next().await.is_some() {} };
        if tokio::time::timeout(2 * TIMEOUT, ended).await.is_err() {
            self.shared.probe.stuck("calls were still unanswered long after the load had stopped");
        }
    }

    fn until_stopped(&mut self, actor: impl Future<Output = ()> + Send + 'static) {
        let mut stopping = self.stopping.subscribe();
        self.actors.spawn(async move {
            tokio::select! {
                () = actor => {}
                _ = stopping.changed() => {}
            }
        });
    }

    /// No other round starts during one of these, unless a fault holds it up.
    fn set_back_every(&mut self, pause: Duration) {
        let (shared, stopping) = (self.shared.clone(), self.stopping.subscribe());
        self.actors.spawn(async move {
            while !*stopping.borrow() {
                tokio::time::sleep(pause).await;
                let turn = shared.setting_back.write().await;
                let mut round = std::pin::pin!(set_backs::run(&shared));
                if tokio::time::timeout(LONGEST_TURN, &mut round).await.is_err() {
                    drop(turn);
                    round.await;
                }
            }
        });
    }

    fn every<F>(&mut self, period: Duration, round: impl Fn(Arc<Shared>) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let shared = self.shared.clone();
        let stopping = self.stopping.subscribe();
        self.actors.spawn(async move {
            let mut clock = tokio::time::interval(period);
            let mut rounds = JoinSet::new();
            clock.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while !*stopping.borrow() {
                while rounds.try_join_next().is_some() {}
                if rounds.len() < OVERLAP && shared.setting_back.try_read().is_ok() {
                    rounds.spawn(round(shared.clone()));
                }
                clock.tick().await;
            }
            rounds.join_all().await;
        });
    }
}

impl Shared {
    fn rewinds_starve(&self) -> bool {
        self.lost_reorgs.load(Ordering::Relaxed) >= MOST_LOST_REORGS
    }

    fn traffic(&self) -> Traffic {
        let hash = self.probe.client().genesis().hash();
        Traffic::for_hash(hash, self.workload.seed, self.plans.fetch_add(1, Ordering::Relaxed))
    }

    /// Closes, keeps or abandons a fork that has done its work.
    fn hold(&self, traffic: &mut Traffic, fork: RecordedFork) {
        match traffic.rng.random_range(0..10) {
            0..=2 => self.keep(traffic, fork),
            3 => {
                let mut abandoned = self.abandoned.lock();
                abandoned.push_front(fork);
                abandoned.truncate(self.workload.abandoned_forks);
            }
            _ => {}
        }
    }

    fn keep(&self, traffic: &mut Traffic, fork: RecordedFork) {
        let age = self.probe.newest_seen().serial().saturating_sub(fork.base().number.serial());
        let mut held = self.held.lock();
        held.extend((u64::from(age) < self.workload.held_blocks).then_some(fork));
        if held.len() > self.workload.held_forks {
            let at = traffic.rng.random_range(0..held.len());
            held.remove(at);
        }
    }
}
