//! A base grows onto more holders under load, while servers and the command itself are killed.

use crate::rig::{CLUSTERS, PROGRAM, seeded};
use anyhow::{Result, ensure};
use forkwood_chaos::{
    audit,
    check::check,
    history::{Recorder, read_histories},
    load::{Load, Workload},
    probe::{Identities, Probe, RETRY_PAUSE},
};
use forkwood_client::Client;
use forkwood_cluster::local::LocalCluster;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{path::Path, process::Stdio, sync::Arc, time::Duration};
use tempfile::TempDir;
use tokio::{process::Command, time::sleep};

const INTERRUPTIONS: u32 = 3;
const GROWTH_TIMEOUT: Duration = Duration::from_secs(180);

/// The servers that `cluster grow` starts outlive it, and would outlive a failed test.
struct StopsOnDrop<'a>(&'a Path);

impl Drop for StopsOnDrop<'_> {
    fn drop(&mut self) {
        let mut down = std::process::Command::new(PROGRAM);
        drop(down.args(["cluster", "down", "--dir"]).arg(self.0).output());
    }
}

async fn grow_by_three(cluster: &LocalCluster, dir: &Path, rng: &mut StdRng) -> Result<()> {
    let unfinished = dir.join("growing.toml");
    let mut grow = Command::new(PROGRAM);
    grow.args(["cluster", "grow", "--holders", "3", "--dir"]).arg(dir);
    grow.stdout(Stdio::null()).kill_on_drop(true);
    for _ in 0..INTERRUPTIONS {
        let mut growing = grow.spawn()?;
        while !unfinished.exists() && growing.try_wait()?.is_none() {
            sleep(RETRY_PAUSE / 10).await;
        }
        sleep(Duration::from_millis(rng.random_range(0..1500))).await;
        growing.kill().await?;
        let servers = cluster.servers();
        cluster.kill(*servers.choose(rng).expect("the cluster has servers")).await?;
        servers.into_iter().try_for_each(|id| cluster.start(id))?;
        if !unfinished.exists() {
            return Ok(());
        }
    }
    let status = tokio::time::timeout(GROWTH_TIMEOUT, grow.status()).await??;
    ensure!(status.success(), "the growth ended with {status}");
    Ok(())
}

/// The test starts each server again that it has killed, and so does the command.
fn ensure_none_crashed(cluster: &LocalCluster) -> Result<()> {
    for id in cluster.servers() {
        let log = std::fs::read_to_string(cluster.log_path(id))?;
        // A server that both of them start at once is refused the second time.
        let is_failure = |line: &&str| {
            line.contains("panicked")
                || line.starts_with("error:") && !line.contains("is already running")
        };
        ensure!(log.lines().find(is_failure).is_none(), "server {id} has failed:\n{log}");
        ensure!(cluster.pid(id).is_some(), "server {id} has stopped");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_base_is_spread_and_spread_further_through_kills() -> Result<()> {
    let _turn = CLUSTERS.acquire().await?;
    let mut temporary = TempDir::with_prefix("forkwood-faults-")?;
    temporary.disable_cleanup(true);
    let dir = &temporary.path().to_owned();
    println!("the logs and the history are in {}", dir.display());
    let cluster = LocalCluster::create(dir, Path::new(PROGRAM), &seeded(60_000), &|_| ())?;
    let stops = StopsOnDrop(dir);
    for id in cluster.servers() {
        // One pin holds back every fold of a spread base.
        cluster.edit_config(id, |config| {
            (config.limits.lease_ms, config.limits.pin_deadline_ms) = (Some(4000), Some(4000));
        })?;
    }
    cluster.up().await?;
    let (admin, history) = (Client::connect(&cluster.client_config()?).await?, dir.join("history"));
    let identities = Identities { admin, committers: Vec::new(), readers: Vec::new() };
    let probe = Probe::new(identities, Arc::new(Recorder::create(&history, 0)?));
    let start = audit::start(&probe).await?;
    let load = Load::start(&probe, &start, Workload::default());

    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..2 {
        grow_by_three(&cluster, dir, rng).await?;
        ensure_none_crashed(&cluster)?;
        cluster.up().await?;
        probe.refresh_servers().await?;
    }
    load.stop().await;
    audit::finish(&probe, &start).await;
    let statuses = probe.client().status().await.into_iter();
    let parts = statuses.map(|(_, status)| Ok(status?.parts.len())).collect::<Result<Vec<_>>>()?;
    assert_eq!(parts, [0, 0, 0, 2, 2, 2, 2, 2, 2]);

    drop(stops);
    for id in cluster.servers() {
        let mut verify = Command::new(PROGRAM);
        let output = verify.args(["verify", "--data"]).arg(cluster.data_dir(id)).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    probe.recorder().flush()?;
    let report = check(&read_histories(&[history])?, Duration::ZERO)?;
    ensure!(report.passed(), "{report}");
    temporary.disable_cleanup(false);
    Ok(())
}
