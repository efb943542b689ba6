//! `forkwood demo`.

use super::bench::{AUTHORITY_DIR, identities_from};
use crate::{output, signals};
use anyhow::{Context, Result, bail, ensure};
use forkwood_bench::{Execution, Options, Pace, Span, Workload};
use forkwood_client::Client;
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_trees::{Answer, Genesis, Read, Seed, ServerId};
use indicatif::HumanCount;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    /// How many slots to measure, after the warm-up
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    slots: u32,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let cores = std::thread::available_parallelism()?.get().min(32) as u32;
        let workload = sized_workload(cores, self.slots);
        let dir = tempfile::TempDir::with_prefix("forkwood-demo-")?;
        signals::until_stopped(async {
            let leaves = workload.initial_leaves;
            let (count, place) = (HumanCount(leaves), dir.path().display());
            output::line(format_args!("Starting three servers with {count} leaves in {place}"))?;
            let seed = Some(Seed { seed: workload.seed, leaves });
            let genesis = Genesis { seed, ..Genesis::default() };
            let options = LocalOptions { genesis, ..LocalOptions::default() };
            let cluster = forkwood_access::setup::create_cluster(dir.path(), &options)?;
            cluster.up().await?;
            run_slots(&cluster, dir.path(), &workload).await?;
            kill_the_leader(&cluster).await
        })
        .await?;
        dir.close()?;
        output::line(
            "Stopped and cleaned up. `forkwood cluster up --dir DIR` gives you one to keep.",
        )
    }
}

/// The servers and all their clients share these cores. Each slot starts when the last has ended,
/// so a busy machine shows slower slots and not a pile-up.
fn sized_workload(cores: u32, slots: u32) -> Workload {
    let peak = Workload::default();
    Workload {
        slots,
        pace: Pace::Flat,
        execution: Execution::Transfers,
        key_skew: 1.0,
        hold_ms: Span::Exactly(2000),
        initial_leaves: 100_000 * u64::from(cores),
        txs_per_block: Span::Exactly((500 * u64::from(cores)).min(8000)),
        validators: peak.validators * cores / 32,
        builders: cores.div_ceil(4),
        ..peak
    }
}

async fn run_slots(cluster: &LocalCluster, dir: &Path, workload: &Workload) -> Result<()> {
    let Workload { builders, validators, txs_per_block, .. } = workload;
    output::line(format_args!(
        "In each slot {builders} builder(s) each execute {} transfers that depend on each other,\n\
         {validators} validators execute one such block again on their own forks, and it is committed.\n",
        HumanCount(txs_per_block.ends()[0])
    ))?;
    let progress = Arc::new(|line: &str| eprintln!("{line}"));
    let config = cluster.client_config()?;
    let identities = Some(identities_from(&dir.join(AUTHORITY_DIR), &config)?);
    let options = Options { progress, identities, ..Options::default() };
    let report = forkwood_bench::run(workload, &config, &options).await?;
    output::line(format_args!("\n{report}"))?;
    report.failure().map_or(Ok(()), |why| bail!(why))
}

async fn kill_the_leader(cluster: &LocalCluster) -> Result<()> {
    let client = Client::connect(&cluster.client_config()?).await?;
    let saved = client.tip().await?;
    let leader = client.status_of(1).await?.leader.context("the cluster has no leader")?;
    cluster.kill(ServerId(leader)).await?;
    let killed = Instant::now();
    let next = client.fork(None).await?.commit(Vec::new()).await?;
    let (pause_ms, block) = (killed.elapsed().as_millis(), saved.number);
    let roots = client.read(block, vec![Read::Roots]).await.remove(0)?;
    ensure!(roots == Answer::Roots(saved.trees), "block {block} has changed");
    output::line(format_args!(
        "Killed the leader, server {leader}. The others committed block {} after {pause_ms} ms, \
         and block {block} has the same roots.",
        next.number
    ))
}
