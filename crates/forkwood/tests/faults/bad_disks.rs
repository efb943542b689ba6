//! Stale, misplaced and missing content is never served or committed, and its server heals.

use crate::rig::{CLUSTERS, PROGRAM, Rig, seeded};
use anyhow::{Result, ensure};
use forkwood_chaos::{damage::Damage, trials::Trials};
use forkwood_cluster::local::LocalOptions;
use std::ops::Range;
use tempfile::TempDir;

async fn trials(seeds: Range<u64>, archives: u64) -> Result<()> {
    let _turn = CLUSTERS.acquire().await?;
    let mut dir = TempDir::with_prefix("forkwood-faults-")?;
    dir.disable_cleanup(true);
    println!("the logs and the history are in {}", dir.path().display());
    let (program, damages, count) = (PROGRAM.into(), Damage::ALL.into(), seeds.end - seeds.start);
    let trials = Trials {
        program,
        dir: dir.path().into(),
        seeds,
        damages,
        archives,
        hash: Default::default(),
        at_once: 1,
    };
    let summary = trials.run(|_| ()).await?;
    ensure!(summary.passed() && summary.trials == count, "{summary}");
    dir.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_whole_base() -> Result<()> {
    trials(0..20, 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_spread_base() -> Result<()> {
    trials(25..40, 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_history_of_one_of_two_archives() -> Result<()> {
    trials(0..12, 2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_keep_the_only_copy_when_their_own_files_are_damaged_or_missing() -> Result<()> {
    let rig = Rig::new(LocalOptions { holders: 2, copies: Some(1), ..seeded(5000) }).await?;
    for (id, is_missing) in rig.members().holders.into_iter().zip([false, true]) {
        rig.cluster.kill(id).await?;
        let file = rig.cluster.data_dir(id).join("extents/holder");
        if is_missing { std::fs::remove_file(file) } else { std::fs::write(file, "damaged") }?;
    }
    rig.finish(None).await.map(drop)
}
