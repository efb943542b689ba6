//! What the parts of a running server share.

use crate::{
    ServerConfig,
    budget::{Account, Budgets},
    credentials::Identity,
    forks::Forks,
    memory::Memory,
    monitor::Timings,
    status::Counters,
    tasks::Tasks,
    writes::RecentWrites,
};
use forkwood_client::wire::Traffic;
use forkwood_replica::Replica;
use forkwood_trees::{Code, Result};
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

pub(crate) struct Node {
    pub config: ServerConfig,
    pub replica: Replica,
    /// The runtime for clients' work. Peers' work runs on the replica's.
    pub runtime: Handle,
    pub budgets: Budgets,
    pub forks: Forks,
    pub writes: Arc<RecentWrites>,
    pub lease: Duration,
    pub forks_budget_bytes: u64,
    pub counters: Counters,
    pub timings: Timings,
    pub monitor_address: SocketAddr,
    pub traffic: Arc<Traffic>,
    pub memory: Memory,
    pub draining: AtomicBool,
    pub started: Instant,
    tasks: Tasks,
}

/// Who makes a call.
#[derive(Clone)]
pub(crate) struct Caller {
    pub identity: Arc<Identity>,
    pub account: Arc<Account>,
}

impl Node {
    pub fn new(
        config: ServerConfig,
        replica: Replica,
        tasks: Tasks,
        monitor_address: SocketAddr,
    ) -> Arc<Self> {
        let (memory, options) = (Memory::new(config.memory_bytes()), config.store_options());
        let write_cache_bytes = (memory.total_bytes / 32).min(256 << 20);
        let write_cache_bytes = config.limits.write_cache_bytes.unwrap_or(write_cache_bytes);
        Arc::new(Self {
            replica,
            runtime: Handle::current(),
            budgets: Budgets::new(&config.limits, memory.total_bytes),
            forks: Forks::default(),
            writes: Arc::new(RecentWrites::new(write_cache_bytes)),
            lease: options.lease,
            forks_budget_bytes: options.forks_budget_bytes,
            counters: Counters::default(),
            timings: Timings::default(),
            monitor_address,
            traffic: Arc::default(),
            memory,
            draining: AtomicBool::new(false),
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

    pub fn check_takes_forks(&self) -> Result<()> {
        if self.draining.load(Relaxed) {
            Err(Code::Unavailable.because(format!("server {} is draining", self.config.id)))
        } else if self.memory.is_short() {
            Err(Code::Overloaded.because(format!("server {} is short of memory", self.config.id)))
        } else {
            Ok(())
        }
    }
}
