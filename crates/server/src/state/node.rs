//! What the parts of a running server share.

use crate::{
    ServerConfig,
    admission::{Account, Admission, Holder},
    gauges::{lag::Lag, memory::Memory, ration::Ration, stats::Counters, stats::Timings},
    settings::credentials::Identity,
    state::{forks::Forks, limiting::Limiter, tasks::Tasks, witness_cache::WitnessCache},
    transport::{
        gate::Gate,
        stream::Decoder,
        writes::{Audience, RecentWrites},
    },
};
use forkwood_proto::wire::{Traffic, off_thread_if_large};
use forkwood_replica::Replica;
use forkwood_store::Share;
use forkwood_trees::{AttemptId, Code, Result};
use parking_lot::Mutex;
use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::runtime::Handle;

pub(crate) struct Node {
    pub config: ServerConfig,
    pub replica: Replica,
    /// `None` without TLS.
    pub gate: Option<Arc<Gate>>,
    /// The runtime for clients' work. Peers' work runs on the replica's.
    pub runtime: Handle,
    /// The runtime of the [`crate::state::tasks::control_threads`].
    pub control: Handle,
    pub admission: Arc<Admission>,
    pub forks: Forks,
    pub writes: Arc<RecentWrites>,
    pub limiter: Arc<Limiter>,
    pub witnesses: WitnessCache,
    pub counters: Counters,
    pub timings: Timings,
    pub monitor_address: SocketAddr,
    pub traffic: Arc<Traffic>,
    pub memory: Memory,
    pub draining: AtomicBool,
    /// The operators' commands that have set `draining`, so that a late copy of one does not.
    pub drains: Mutex<HashSet<AttemptId>>,
    pub lag: Lag,
    /// Why it could not confirm the tip when it last tried.
    pub tip_failure: Mutex<Option<String>>,
    /// These three are as in a [`forkwood_replica::LoadReport`].
    pub probe_us: AtomicU32,
    pub slow_by_us: AtomicU32,
    pub stolen_percent: AtomicU32,
    /// What that adds to a request, while validators should avoid this server for it, or else 0.
    pub avoided_by_us: AtomicU32,
    /// Readers' calls can have a proposal given up, and the chain keeps each such verdict for good.
    pub readers_entries: Ration,
    pub started: Instant,
    tasks: Tasks,
}

/// Who makes a call.
#[derive(Clone)]
pub(crate) struct Caller {
    pub identity: Arc<Identity>,
    pub account: Arc<Account>,
    /// Answers for the connection's calls and queues.
    pub connection: Arc<Holder>,
    pub audience: Audience,
    /// The share of the CPU. Each connection has its own, since many clients may have the same
    /// identity.
    pub cpu: Share,
}

impl Caller {
    /// For a call that says that it builds nothing. It keeps its role, and shares as a reader does.
    pub fn as_validator(&self) -> Self {
        Self { audience: self.audience.as_reader(), ..self.clone() }
    }
}

impl Node {
    pub fn new(
        config: ServerConfig,
        replica: Replica,
        limiter: Arc<Limiter>,
        gate: Option<Arc<Gate>>,
        tasks: Tasks,
        control: Handle,
        monitor_address: SocketAddr,
    ) -> Arc<Self> {
        let memory = Memory::new(config.memory_bytes(), config.release_memory);
        memory.sample();
        Arc::new(Self {
            replica,
            gate,
            runtime: Handle::current(),
            control,
            forks: Forks::default(),
            writes: limiter.writes.clone(),
            admission: limiter.admission.clone(),
            limiter,
            witnesses: WitnessCache::default(),
            counters: Counters::default(),
            timings: Timings::default(),
            monitor_address,
            traffic: Arc::default(),
            memory,
            draining: AtomicBool::new(false),
            drains: Mutex::default(),
            lag: Lag::default(),
            tip_failure: <_>::default(),
            probe_us: 0.into(),
            stolen_percent: 0.into(),
            avoided_by_us: 0.into(),
            slow_by_us: 0.into(),
            readers_entries: Ration::default(),
            started: Instant::now(),
            tasks,
            config,
        })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(runtime, task);
    }

    /// Runs work that blocks, or whose cost grows with the state, away from the forks' threads.
    pub async fn off_thread<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let node = self.clone();
        off_thread_if_large(usize::MAX, move || work(&node)).await
    }

    pub fn decoder(&self) -> Decoder {
        Decoder { replica: self.replica.clone(), writes: self.writes.clone() }
    }

    /// A server that has just started cannot tell whether its caller was revoked meanwhile, nor what
    /// the limits are.
    pub fn check_has_caught_up(&self) -> Result<()> {
        // A mirror's revocations and limits are its owner's.
        if self.replica.has_caught_up() || self.config.mirror.is_some() {
            return Ok(());
        }
        let (id, reason) = (self.config.id, self.replica.status().reason);
        Err(Code::Unavailable.because(format!("server {id} has yet to catch up: {reason}")))
    }

    /// A server that has begun to stop stays drained.
    pub fn set_draining(&self, is_draining: bool) {
        let is_draining = is_draining || self.replica.is_stopping();
        self.draining.store(is_draining, Relaxed);
        self.replica.set_draining(is_draining);
    }

    pub fn check_takes_forks(&self) -> Result<()> {
        if self.draining.load(Relaxed) {
            Err(Code::Unavailable.because(format!("server {} is draining", self.config.id)))
        } else if self.memory.is_exhausted() {
            Err(Code::Overloaded.because(format!("server {} is short of memory", self.config.id)))
        } else {
            Ok(())
        }
    }
}
