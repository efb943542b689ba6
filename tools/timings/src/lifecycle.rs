//! What an operator waits for: seeding, restarts, catching up and `verify`.

use super::{Blocks, Figure, Setup, accepted, timed};
use anyhow::{Result, ensure};
use forkwood_bench::Workload;
use forkwood_client::Client;
use forkwood_cluster::local::LocalCluster;
use forkwood_trees::{BlockNumber, ServerId};
use std::{path::Path, process::Stdio, time::Duration};

const MISSED_BLOCKS: u64 = 10;
/// The server that is stopped and started.
const SERVER: u64 = 3;

pub async fn run(setup: &Setup, dir: &Path, history_blocks: u64) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let mut record = |what: &str, time| figures.push(Figure::median(what, vec![time]));
    let (time, cluster) = timed(setup.cluster(dir, history_blocks)).await?;
    record("seeding and starting three servers", time);
    let client = Client::connect(&cluster.client_config()?).await?;
    let mut blocks = Blocks::new(setup, Workload::default(), "lifecycle")?;
    let mut commit = async |count| {
        let mut tip = BlockNumber(0);
        for _ in 0..count {
            let fork = client.fork(None).await?;
            accepted(fork.submit(vec![blocks.next_write(fork.base().number, setup.txs)]).await)?;
            tip = fork.commit(Vec::new()).await?.number;
        }
        anyhow::Ok(tip)
    };
    let (time, tip) = timed(commit(history_blocks + MISSED_BLOCKS)).await?;
    record("a block, executed and committed back to back", time / tip.0 as u32);

    record("stopping a server", timed(cluster.stop(ServerId(SERVER))).await?.0);
    record("restart after a stop", start(&cluster, &client, tip).await?);
    cluster.kill(ServerId(SERVER)).await?;
    record("restart after a kill", start(&cluster, &client, tip).await?);
    cluster.stop(ServerId(SERVER)).await?;
    let tip = commit(MISSED_BLOCKS).await?;
    record(
        &format!("restart, {MISSED_BLOCKS} blocks behind"),
        start(&cluster, &client, tip).await?,
    );
    cluster.stop(ServerId(SERVER)).await?;
    std::fs::remove_dir_all(cluster.data_dir(ServerId(SERVER)))?;
    record("restart with an empty disk", start(&cluster, &client, tip).await?);
    cluster.down().await?;
    record("restart of the whole cluster", timed(cluster.up()).await?.0);

    cluster.down().await?;
    let mut verify = tokio::process::Command::new(std::env::current_exe()?);
    verify
        .arg("verify")
        .arg("--data")
        .arg(cluster.data_dir(ServerId(SERVER)))
        .stdout(Stdio::null());
    let (time, status) = timed(async { Ok(verify.kill_on_drop(true).status().await?) }).await?;
    ensure!(status.success(), "the copied state does not verify");
    record("verify", time);
    Ok(figures)
}

/// The time until the server can fork the tip.
async fn start(cluster: &LocalCluster, client: &Client, tip: BlockNumber) -> Result<Duration> {
    let started = async {
        cluster.up().await?;
        client.on(SERVER).fork(Some(tip)).await?;
        Ok(())
    };
    Ok(timed(started).await?.0)
}
