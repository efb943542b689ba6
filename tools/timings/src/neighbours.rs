//! The slowest answers that a small fork gets beside a neighbour that could stall it.

use super::{Figure, Setup, accepted, on_cores, timed};
use anyhow::Result;
use forkwood_client::{Client, ClientConfig, Fork};
use forkwood_cluster::{
    layout::Layout,
    local::{LocalCluster, LocalOptions},
};
use forkwood_server::credentials::Access;
use forkwood_trees::{Field, Item, LeafIndex, Op, Read, ServerId, TreeId, WitnessKind, Write};
use futures::future::try_join_all;
use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    runtime::{Builder, Runtime},
    task::block_in_place,
    time::{Instant, sleep},
};

const SERVER: u64 = 1;
/// In the spread cluster, a holder of another copy than `SERVER`'s.
const DEAD_HOLDER: u64 = 6;
const PROBES: [&str; 4] = ["1 read", "100 reads", "1,000 reads", "a 64-leaf insert"];
const PROBE_PAUSE: Duration = Duration::from_millis(2);
const LOOPING_INSERTERS: usize = 8;
const FROZEN_FORKS: usize = 128;

pub struct Conditions {
    /// Of each measurement.
    pub duration: Duration,
    pub cores: usize,
    pub memory_bytes: u64,
}

struct Suite<'a> {
    setup: &'a Setup,
    conditions: &'a Conditions,
    dir: PathBuf,
    cluster: LocalCluster,
    figures: Vec<Figure>,
}

pub async fn run(setup: &Setup, dir: &Path, conditions: &Conditions) -> Result<Vec<Figure>> {
    let mut whole = Suite::start(setup, conditions, dir.join("whole"), 1).await?;
    whole.probe("on an idle server").await?;
    whole.beside_inserts().await?;
    whole.beside_a_frozen_client().await?;
    whole.beside_a_full_share().await?;
    whole.cluster.down().await?;

    let mut spread = Suite::start(setup, conditions, dir.join("spread"), 2).await?;
    spread.probe("on an idle spread base").await?;
    spread.cluster.kill(ServerId(DEAD_HOLDER)).await?;
    spread.probe("beside a dead holder").await?;
    whole.figures.append(&mut spread.figures);
    Ok(whole.figures)
}

impl<'a> Suite<'a> {
    async fn start(
        setup: &'a Setup,
        conditions: &'a Conditions,
        dir: PathBuf,
        parts: u64,
    ) -> Result<Self> {
        let local = LocalOptions { parts, ..LocalOptions::default() };
        let cluster = forkwood_access::setup::start_seeded(&dir, setup.seed(), local).await?;
        cluster.stop(ServerId(SERVER)).await?;
        let memory_bytes = Some(conditions.memory_bytes);
        cluster
            .edit_config(ServerId(SERVER), |config| config.limits.memory_bytes = memory_bytes)?;
        on_cores(conditions.cores, || cluster.start(ServerId(SERVER)))?;
        cluster.up().await?;
        Ok(Self { setup, conditions, dir, cluster, figures: Vec::new() })
    }

    async fn probe(&mut self, place: &str) -> Result<()> {
        let client = Client::connect(&self.cluster.client_config()?).await?.on(SERVER);
        let fork = client.fork(None).await?;
        let mut slowest = [Duration::ZERO; PROBES.len()];
        let end = Instant::now() + self.conditions.duration;
        while slowest.contains(&Duration::ZERO) || Instant::now() < end {
            let requests = [reads(&fork, 1), reads(&fork, 100), reads(&fork, 1000), insert(64)];
            for (ops, slowest) in requests.into_iter().zip(&mut slowest) {
                sleep(PROBE_PAUSE).await;
                let (time, _) = timed(async { accepted(fork.submit(ops).await) }).await?;
                *slowest = time.max(*slowest);
            }
        }
        for (probe, time) in PROBES.iter().zip(slowest) {
            let what = format!("slowest of {probe}, {place}");
            self.figures.push(Figure::new(what, time.as_secs_f64() * 1e3, "ms"));
        }
        fork.close().await;
        Ok(())
    }

    async fn beside_inserts(&mut self) -> Result<()> {
        let neighbours = Neighbours::start(LOOPING_INSERTERS)?;
        let leaves = 5 * self.setup.txs;
        let (stop, stopped) = tokio::sync::watch::channel(());
        let mut inserters = Vec::new();
        for number in 0..LOOPING_INSERTERS {
            let config = self.reader(&format!("inserter-{number}"))?;
            let stopped = stopped.clone();
            inserters.push(neighbours.runtime().spawn(async move {
                let client = Client::connect(&config).await?.on(SERVER);
                let mut inserts = 0;
                while inserts == 0 || stopped.has_changed().is_ok() {
                    accepted(client.fork(None).await?.submit(insert(leaves)).await)?;
                    inserts += 1;
                }
                anyhow::Ok(inserts)
            }));
        }
        let started = Instant::now();
        self.probe("beside eight looping large inserts").await?;
        drop(stop);
        let inserts = try_join_all(inserters).await?.into_iter().sum::<Result<u32>>()?;
        let per_s = f64::from(inserts) / started.elapsed().as_secs_f64();
        self.figures.push(Figure::new("large inserts meanwhile", per_s, "/s"));
        Ok(())
    }

    /// The client's runtime runs only for long enough to send its requests.
    async fn beside_a_frozen_client(&mut self) -> Result<()> {
        let frozen = Neighbours(Some(Builder::new_current_thread().enable_all().build()?));
        let config = self.reader("frozen")?;
        let requests: Vec<_> = (0..FROZEN_FORKS).map(|_| insert(self.setup.txs)).collect();
        let send = async {
            let client = Client::connect(&config).await?.on(SERVER);
            let forks = try_join_all((0..FROZEN_FORKS).map(|_| client.fork(None))).await?;
            let answers: Vec<_> =
                forks.iter().zip(requests).map(|(f, ops)| f.submit(ops)).collect();
            sleep(Duration::from_millis(200)).await;
            anyhow::Ok((forks, answers))
        };
        let _unread = block_in_place(|| frozen.runtime().block_on(send))?;
        self.probe("beside a frozen client").await?;
        self.note_memory("memory of the server with that client").await?;
        // Its forks would outlive it by their lease.
        self.cluster.kill(ServerId(SERVER)).await?;
        on_cores(self.conditions.cores, || self.cluster.start(ServerId(SERVER)))?;
        self.cluster.up().await.map(drop)
    }

    /// The reader holds all that it can get, and goes on asking for more.
    async fn beside_a_full_share(&mut self) -> Result<()> {
        let neighbours = Neighbours::start(1)?;
        let config = self.reader("greedy")?;
        let keys = 5 * self.setup.txs;
        let (is_full, was_refused) = tokio::sync::oneshot::channel();
        neighbours.runtime().spawn(async move {
            let client = Client::connect(&config).await?.on(SERVER);
            let grow = async || {
                let fork = client.fork(None).await?;
                let write = Write::default().with(TreeId::NULLIFIERS, fresh_items(keys));
                accepted(fork.submit(vec![write.into(), Read::Roots.into()]).await).map(|_| fork)
            };
            let mut forks = Vec::new();
            while let Ok(fork) = grow().await {
                forks.push(fork);
            }
            let _ = is_full.send(());
            while client.tip().await.is_ok() {
                forks.extend(grow().await);
                try_join_all(forks.iter().map(Fork::keep_alive)).await?;
            }
            anyhow::Ok(())
        });
        was_refused.await?;
        self.probe("beside a reader at its full share").await?;
        self.note_memory("memory of the server with that reader").await
    }

    async fn note_memory(&mut self, what: &str) -> Result<()> {
        let client = Client::connect(&self.cluster.client_config()?).await?;
        let bytes = client.status_of(SERVER).await?.memory_bytes;
        self.figures.push(Figure::new(what, bytes as f64 / 1e6, "MB"));
        Ok(())
    }

    fn reader(&self, name: &str) -> Result<ClientConfig> {
        let home = self.dir.join("clients").join(name);
        let path = Layout::new(&self.dir)?.write_client(&home, name, Access::Reader, 1)?;
        Ok(ClientConfig::load(path)?)
    }
}

/// A runtime for the neighbours, so that the probe waits for none of their work in this process.
struct Neighbours(Option<Runtime>);

impl Neighbours {
    fn start(threads: usize) -> Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)))
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Neighbours {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

fn reads(fork: &Fork, count: usize) -> Vec<Op> {
    let size = fork.base().trees[TreeId::NOTES.at()].size;
    let read = |_| Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(noise() % size) };
    (0..count).map(read).map(Op::from).collect()
}

fn insert(leaves: u64) -> Vec<Op> {
    let items = fresh_items(leaves).collect();
    vec![Op::Insert { tree: TreeId::NULLIFIERS, items, witness: WitnessKind::Sequential }]
}

fn fresh_items(count: u64) -> impl Iterator<Item = Item> {
    (0..count).map(|_| Field::from_noise(noise()).into())
}

/// Scattered, and never the same twice.
fn noise() -> u64 {
    static DRAWS: AtomicU64 = AtomicU64::new(1);
    DRAWS.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
