//! The work on which Aztec's world state was measured, over the client on three servers.
//!
//! A block is 8,000 transactions; 70% of its public writes go to existing slots, with Zipf
//! popularity. Requests are generated before the clock starts, and encoded after it has.

mod paths;
mod requests;

use super::{Blocks, Figure, Setup, accepted, on_cores, timed};
use anyhow::Result;
use forkwood_bench::{Percentiles, Workload, data::process_cpu};
use forkwood_client::{Client, Fork};
use forkwood_cluster::local::LocalCluster;
use forkwood_trees::{BlockNumber, HashKernel, Op, ServerId};
use std::{path::Path, time::Duration};
use tokio::time::{Instant, sleep};

/// The server whose forks are measured.
const SERVER: u64 = 1;
const DEEP_REWIND: u32 = 32;

struct Suite<'a> {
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
    let mut suite = Suite { setup, duration, cluster, client, blocks, figures: vec![one_hash()] };
    // In a fresh process and with no cache, so that all growth is the forks' and none is hidden.
    suite.restart_on(16, Some(0)).await?;
    suite.fork_memory().await?;
    suite.restart_on(16, None).await?;
    suite.execution("").await?;
    suite.path_reads("").await?;
    suite.paths_beside_writers("").await?;
    suite.restart_on(16, Some(0)).await?;
    suite.path_reads(", no hash cache").await?;
    suite.restart_on(1, None).await?;
    suite.execution(", one-core server").await?;
    suite.paths_beside_writers(", one-core server").await?;
    suite.restart_on(16, None).await?;
    suite.chain().await?;
    Ok(suite.figures)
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

impl Suite<'_> {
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
        let mut commits = Vec::new();
        let mut wholes = Vec::new();
        let mut rewinds = Vec::new();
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
        self.cluster.stop(ServerId(SERVER)).await?;
        self.cluster.edit_config(ServerId(SERVER), |config| {
            config.limits.hash_cache_bytes = hash_cache_bytes
        })?;
        on_cores(cores, || self.cluster.start(ServerId(SERVER)))?;
        self.cluster.up().await?;
        self.client = Client::connect(&self.cluster.client_config()?).await?;
        Ok(())
    }
}
