//! A backup that is written in shares and followed under load and faults has the cluster's chain.

use crate::rig::{PROGRAM, Rig, seeded};
use anyhow::{Context, Result, ensure};
use forkwood_chaos::{nemesis::Fault, probe::eventually};
use forkwood_cluster::local::LocalOptions;
use forkwood_store::{Options, Store};
use forkwood_trees::{BlockNumber, Code};
use std::{path::Path, process::Stdio, time::Duration};
use tokio::process::Command;

/// Gives all that it printed, as the error if it fails.
async fn forkwood(dir: &Path, line: &str) -> forkwood_trees::Result<String> {
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).current_dir(dir).stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(said) } else { Err(Code::Unavailable.because(said)) }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_block_of_a_spread_cluster_is_restored_as_it_was_committed() -> Result<()> {
    let rig = Rig::with_reserve(LocalOptions { holders: 3, ..seeded(20_000) }, 0).await?;
    let (load, scratch) = (rig.usual_load(), tempfile::tempdir()?);
    let (dir, config) = (scratch.path(), rig.cluster.client_config_path());
    // As a service that is restarted whenever it ends.
    let serve = async |share| -> Result<()> {
        let line =
            format!("backup --cluster {} --to b --follow --share {share}/2", config.display());
        while let Err(error) = forkwood(dir, &line).await {
            println!("share {share}: {}", error.message);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        std::future::pending().await
    };
    let faults = async {
        rig.inflict(Fault::BRIEF, 6).await?;
        rig.heal()?;
        eventually(|| forkwood(dir, "verify --data b")).await?;
        rig.inflict(Fault::BRIEF, 10).await?;
        rig.heal()?;
        rig.another_rewind().await?;
        rig.more_blocks(2).await?;
        let tip = eventually(|| rig.probe.client().tip()).await?.number;
        let line = format!("restore --from b --block {tip} --data d");
        eventually(|| forkwood(dir, &line)).await.map(|_| tip).context("it is never covered")
    };
    let tip = tokio::select! {
        tip = faults => tip?,
        _never = futures::future::try_join(serve(1), serve(2)) => unreachable!(),
    };
    forkwood(dir, "verify --data d").await?;
    let restored = Store::open(&dir.join("d"), Options::default())?;
    ensure!(restored.tip().number == tip);
    for block in (0..=tip.0).map(BlockNumber) {
        let header = eventually(|| rig.probe.client().header(block)).await?;
        ensure!(*restored.header(block)? == header, "block {block} differs");
    }
    ensure!(rig.finish(load).await?.rewinds > 0);
    Ok(())
}
