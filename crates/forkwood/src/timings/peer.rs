//! The work on which Aztec's world state was measured, over the client on three servers.
//!
//! A block is 8,000 transactions; 70% of its public writes go to existing slots, with Zipf
//! popularity. Requests are generated before the clock starts, and encoded after it has.

use super::{Blocks, Figure, Setup, accepted, timed};
use anyhow::Result;
use forkwood_bench::data::{Dice, Origin, process_cpu};
use forkwood_bench::{Percentiles, Workload};
use forkwood_client::{Client, Fork};
use forkwood_server::local::LocalCluster;
use forkwood_trees::{BlockNumber, Field, HashKernel, LeafIndex, Op, Read, TreeId};
use futures::future::try_join_all;
use std::{path::Path, sync::Arc, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const TXS_A_WRITE: u64 = 20;
/// The server whose forks are measured.
const SERVER: u64 = 1;
const DEEP_REWIND: u32 = 32;
const PACED_GAP: Duration = Duration::from_micros(1250);
/// Flat out, this many forks each keep two requests of this many paths in flight.
const FLAT_OUT: (u32, usize) = (32, 128);

struct Peer<'a> {
    setup: &'a Setup,
    /// Of each throughput or latency measurement.
    duration: Duration,
    cluster: LocalCluster,
    client: Client,
    blocks: Blocks,
    figures: Vec<Figure>,
}

pub async fn run(setup: &Setup, dir: &Path, duration: Duration) -> Result<Vec<Figure>> {
    let cluster = setup.cluster(dir, 256).await?;
    let client = Client::connect(&cluster.client_config()?).await?;
    let blocks = Blocks::new(setup, workload(), "peer")?;
    let mut peer = Peer { setup, duration, cluster, client, blocks, figures: vec![one_hash()] };
    // In a fresh process and with no cache, so that all growth is the forks' and none is hidden.
    peer.restart_on(16, Some(0)).await?;
    peer.fork_memory().await?;
    peer.restart_on(16, None).await?;
    peer.execution("").await?;
    peer.path_reads("").await?;
    peer.paths_beside_writers("").await?;
    peer.restart_on(16, Some(0)).await?;
    peer.path_reads(", no hash cache").await?;
    peer.restart_on(1, None).await?;
    peer.execution(", one-core server").await?;
    peer.paths_beside_writers(", one-core server").await?;
    peer.restart_on(16, None).await?;
    peer.chain().await?;
    Ok(peer.figures)
}

fn workload() -> Workload {
    Workload { update_share: 0.7, key_skew: 1.0, ..Workload::default() }
}

fn one_hash() -> Figure {
    let (kernel, pairs) = (HashKernel::in_use(), vec![[[1; 32]; 2]; 1024]);
    let mut hashes = vec![[0; 32]; pairs.len()];
    let mut time_batch = || {
        let started = Instant::now();
        kernel.hash_batch(&pairs, std::hint::black_box(&mut hashes));
        started.elapsed()
    };
    let batch_ms = Percentiles::of((0..50).map(|_| time_batch())).p50;
    Figure::new(format!("a hash in a batch, {kernel:?} kernel"), batch_ms * 1e6 / 1024.0, "ns")
}

impl Peer<'_> {
    async fn fork_memory(&mut self) -> Result<()> {
        let shared = self.block_in_steps(BlockNumber(0));
        let mut held = vec![self.executed(&shared).await?];
        for (company, forks) in [
            ("alone, first 8", 8),
            ("beside others that hold the same", 100),
            ("alone, next 24", 24),
        ] {
            let before = self.memory().await?;
            for _ in 0..forks {
                let own = company.starts_with("alone").then(|| self.block_in_steps(BlockNumber(0)));
                held.push(self.executed(own.as_ref().unwrap_or(&shared)).await?);
            }
            let after = self.memory().await?;
            for (place, how) in ["resident", "as the server counts it"].into_iter().enumerate() {
                let megabytes = (after[place] - before[place]) / 1e6 / f64::from(forks);
                let what = format!("memory of a fork that holds a block {company}, {how}");
                self.figures.push(Figure::new(what, megabytes, "MB"));
            }
        }
        let mut times = Vec::new();
        for _ in 0..300 {
            let (time, fork) = timed(async { Ok(self.fork().await?) }).await?;
            times.push(time);
            held.push(fork);
        }
        self.figures.push(Figure::median("creating a fork", times));
        futures::future::join_all(held.into_iter().map(Fork::close)).await;
        Ok(())
    }

    async fn execution(&mut self, variant: &str) -> Result<()> {
        for (what, at_once) in
            [("a block as 400 writes and 4,000 reads", false), ("one batch and its roots", true)]
        {
            let (mut walls, mut cpus) = (Vec::new(), Vec::new());
            for _ in 0..self.setup.repeats {
                let steps = match at_once {
                    true => vec![self.block_at_once(BlockNumber(0))],
                    false => self.block_in_steps(BlockNumber(0)),
                };
                let cpu_before = self.cpu().await?;
                let (wall, fork) = timed(self.executed(&steps)).await?;
                cpus.push(self.cpu().await? - cpu_before);
                walls.push(wall);
                fork.close().await;
            }
            self.figures.push(Figure::median(format!("{what}, wall{variant}"), walls));
            let what = format!("{what}, CPU of server and client{variant}");
            self.figures.push(Figure::median(what, cpus));
        }
        Ok(())
    }

    async fn chain(&mut self) -> Result<()> {
        let (mut commits, mut wholes, mut rewinds) = (Vec::new(), Vec::new(), Vec::new());
        let mut chain = vec![BlockNumber(0)];
        for _ in 0..DEEP_REWIND + self.setup.repeats {
            let block = [self.block_at_once(chain[chain.len() - 1])];
            let (execution, fork) = timed(self.executed(&block)).await?;
            let (commit, header) = timed(async { Ok(fork.commit(Vec::new()).await?) }).await?;
            commits.push(commit);
            wholes.push(execution + commit);
            chain.push(header.number);
            // Slots are apart, so a commit does not wait for the writes that the last one left.
            sleep(Duration::from_millis(200)).await;
        }
        for depth in (0..self.setup.repeats).map(|_| 1).chain([DEEP_REWIND as usize]) {
            let from = chain[chain.len() - 1];
            chain.truncate(chain.len() - depth);
            let rewind = async { Ok(self.client.rewind(from, chain[chain.len() - 1]).await?) };
            rewinds.push(timed(rewind).await?.0);
        }
        let deep = rewinds.split_off(rewinds.len() - 1);
        self.figures.extend([
            Figure::median("committing a fork's block on three servers", commits),
            Figure::median("executing a block and committing it", wholes),
            Figure::median("rewinding a block", rewinds),
            Figure::median(format!("rewinding {DEEP_REWIND} blocks at once"), deep),
        ]);
        Ok(())
    }

    async fn path_reads(&mut self, variant: &str) -> Result<()> {
        for (load, (forks, paths)) in
            [("64 in flight on one fork", (1, 32)), ("flat out", FLAT_OUT)]
        {
            let mut readers = JoinSet::new();
            let (started, end) = (Instant::now(), Instant::now() + self.duration);
            for _ in 0..forks {
                let client = Client::connect(&self.cluster.client_config()?).await?;
                let fork = Arc::new(client.on(SERVER).fork(None).await?);
                for _ in 0..2 {
                    let (fork, mut dice) = (fork.clone(), Dice::new(self.blocks.dice.word()));
                    readers.spawn(async move {
                        let mut read = 0;
                        while Instant::now() < end {
                            let reads = (0..paths).map(|_| random_path(&fork, &mut dice)).collect();
                            read += accepted(fork.submit(reads).await)?.len();
                        }
                        anyhow::Ok(read)
                    });
                }
            }
            let read = readers.join_all().await.into_iter().sum::<Result<usize>>()?;
            let per_s = read as f64 / started.elapsed().as_secs_f64();
            let what = format!("path reads on 16 cores, {load}{variant}");
            self.figures.push(Figure::new(what, per_s, "/s"));
        }
        Ok(())
    }

    async fn paths_beside_writers(&mut self, variant: &str) -> Result<()> {
        let mut writers = JoinSet::new();
        for _ in 0..4 {
            let client = Client::connect(&self.cluster.client_config()?).await?.on(SERVER);
            let name = self.blocks.dice.word().to_string();
            let (mut blocks, txs) = (Blocks::new(self.setup, workload(), &name)?, self.setup.txs);
            let end = Instant::now() + self.duration;
            writers.spawn(async move {
                while Instant::now() < end {
                    let fork = client.fork(None).await?;
                    let write = blocks.next_write(fork.base().number, txs);
                    accepted(fork.submit(vec![write, Read::Roots.into()]).await)?;
                }
                anyhow::Ok(())
            });
        }
        let (quiet, mut reads) = (self.fork().await?, Vec::new());
        let (mut due, end) = (Instant::now(), Instant::now() + self.duration);
        while due < end {
            sleep_until(due).await;
            // From when it is sent, as for Aztec: the timer's own lateness is a millisecond.
            let sent = Instant::now();
            let answers = quiet.submit(vec![random_path(&quiet, &mut self.blocks.dice)]);
            reads
                .push(tokio::spawn(async move { accepted(answers.await).map(|_| sent.elapsed()) }));
            due += PACED_GAP;
        }
        let waits = try_join_all(reads).await?.into_iter().collect::<Result<Vec<_>>>()?;
        writers.join_all().await.into_iter().collect::<Result<()>>()?;
        let Percentiles { p50, p99, .. } = Percentiles::of(waits);
        for (rank, ms) in [("p50", p50), ("p99", p99)] {
            let what = format!("{rank} of a path read beside four bulk writers{variant}");
            self.figures.push(Figure::new(what, ms, "ms"));
        }
        Ok(())
    }

    fn block_at_once(&mut self, base: BlockNumber) -> Vec<Op> {
        vec![self.blocks.next_write(base, self.setup.txs), Read::Roots.into()]
    }

    fn block_in_steps(&mut self, base: BlockNumber) -> Vec<Vec<Op>> {
        let recipe = self.blocks.next(base, self.setup.txs);
        let Blocks { origin, dice, .. } = &mut self.blocks;
        let step = |first: u64| {
            let write = recipe.write(origin, first..recipe.txs.min(first + TXS_A_WRITE));
            [write.into()].into_iter().chain(ten_reads(origin, dice).map(Op::Read)).collect()
        };
        let steps = (0..recipe.txs).step_by(TXS_A_WRITE as usize).map(step);
        steps.chain([vec![Read::Roots.into()]]).collect()
    }

    async fn fork(&self) -> forkwood_trees::Result<Fork> {
        self.client.on(SERVER).fork(None).await
    }

    async fn executed(&self, steps: &[Vec<Op>]) -> Result<Fork> {
        let fork = self.fork().await?;
        for step in steps {
            accepted(fork.submit(step.clone()).await)?;
        }
        Ok(fork)
    }

    async fn cpu(&self) -> Result<Duration> {
        Ok(process_cpu() + Duration::from_secs_f64(self.client.status_of(SERVER).await?.cpu_s))
    }

    /// The server's anonymous resident bytes, and those that it charges to forks.
    async fn memory(&self) -> Result<[f64; 2]> {
        // The server samples its memory ten times a second.
        sleep(Duration::from_millis(300)).await;
        let status = self.client.status_of(SERVER).await?;
        Ok([status.memory_bytes as f64, status.fork_bytes as f64])
    }

    /// Restarts the measured server on at most this many cores.
    async fn restart_on(&mut self, cores: usize, hash_cache_bytes: Option<u64>) -> Result<()> {
        self.cluster.stop(SERVER).await?;
        self.cluster
            .edit_config(SERVER, |config| config.limits.hash_cache_bytes = hash_cache_bytes)?;
        on_cores(cores, || self.cluster.start(SERVER))?;
        self.cluster.up().await?;
        self.client = Client::connect(&self.cluster.client_config()?).await?;
        Ok(())
    }
}

/// Runs `spawn` on the first cores that this process may use. A child inherits that limit.
#[cfg(target_os = "linux")]
fn on_cores(cores: usize, spawn: impl FnOnce() -> Result<()>) -> Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let usable = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    usable.take(cores).for_each(|core| chosen.set(core));
    sched_setaffinity(None, &chosen)?;
    let spawned = spawn();
    sched_setaffinity(None, &allowed)?;
    spawned
}

#[cfg(not(target_os = "linux"))]
fn on_cores(_: usize, _: impl FnOnce() -> Result<()>) -> Result<()> {
    anyhow::bail!("these timings need Linux, to hold a server to a number of cores")
}

fn ten_reads(origin: &Origin, dice: &mut Dice) -> impl Iterator<Item = Read> + use<> {
    const NOTES: TreeId = TreeId::NOTES;
    const NULLIFIERS: TreeId = TreeId::NULLIFIERS;
    const PUBLIC_DATA: TreeId = TreeId::PUBLIC_DATA;
    let lows = [NULLIFIERS, NULLIFIERS, PUBLIC_DATA, PUBLIC_DATA]
        .map(|tree| Read::LowLeaf { tree, key: Field::from_noise(dice.word()) });
    let mut index = |tree| LeafIndex(dice.below(origin.seeded(tree).size()));
    let leaves =
        [NOTES, NULLIFIERS, PUBLIC_DATA].map(|tree| Read::Leaf { tree, index: index(tree) });
    let paths = [NOTES, NULLIFIERS].map(|tree| Read::Path { tree, index: index(tree) });
    let values = vec![origin.seeded(NOTES).key(index(NOTES))];
    let find = Read::Find { tree: NOTES, values, from: LeafIndex(0) };
    lows.into_iter().chain(leaves).chain(paths).chain([find])
}

fn random_path(fork: &Fork, dice: &mut Dice) -> Op {
    let tree = if dice.chance(0.5) { TreeId::NOTES } else { TreeId::NULLIFIERS };
    Read::Path { tree, index: LeafIndex(dice.below(fork.base().trees[tree.at()].size)) }.into()
}
