//! Whole runs: on a local cluster with faults, or on a cluster whose faults someone else makes.

use crate::{
    audit,
    check::Report,
    history::Recorder,
    load::{Load, Workload},
    nemesis::{Fault, Nemesis},
    probe::{Probe, eventually},
    testbed::Testbed,
};
use anyhow::Result;
use forkwood_client::{Client, ClientConfig};
use forkwood_server::local::LocalOptions;
use std::{path::Path, time::Duration};

/// So little that a server which was away for long has to copy the state.
const LOG_KEEP_BYTES: u64 = 256 << 10;
/// One pin or silent server holds back every fold of a spread base. With the default lease and
/// deadline, the faults would come faster than those end, and would meet hardly any folds.
const SPREAD_PATIENCE_MS: u64 = 4000;

pub struct Options {
    pub cluster: LocalOptions,
    /// Its seed also draws the faults.
    pub workload: Workload,
    pub duration: Duration,
    pub faults: Vec<Fault>,
}

/// Runs load and faults on a new cluster in `dir`. `program` is the `forkwood` binary.
pub async fn run(
    program: &Path,
    dir: &Path,
    options: &Options,
    log: &(dyn Fn(&str) + Sync),
) -> Result<Report> {
    let Options { cluster, workload, duration, faults } = options;
    let testbed = Testbed::start(program, dir, cluster, |config| {
        config.log_keep_bytes = Some(LOG_KEEP_BYTES);
        if cluster.parts > 1 {
            config.limits.lease_ms = Some(SPREAD_PATIENCE_MS);
            config.limits.pin_deadline_ms = Some(SPREAD_PATIENCE_MS);
        }
    });
    let testbed = testbed.await?;
    let load = testbed.load(workload.clone());
    let nemesis = Nemesis { testbed: &testbed, seed: workload.seed, faults, log };
    if let Err(error) = nemesis.run(*duration).await {
        testbed.probe.stuck(format!("{error:#}"));
    }
    log("auditing every server, and checking the history");
    testbed.finish(load).await
}

/// Runs the load on an existing cluster, audits it, and writes the history. Several hosts may do
/// this at once, each with a number and a seed of its own.
pub async fn record(
    cluster: &ClientConfig,
    history: &Path,
    host: u32,
    workload: Workload,
    duration: Duration,
) -> Result<()> {
    let client = eventually(|| Client::connect(cluster)).await?;
    let probe = Probe::new(client, Recorder::create(history, host)?);
    let start = audit::start(&probe).await?;
    let load = Load::start(&probe, &start, workload);
    tokio::time::sleep(duration).await;
    load.stop().await;
    audit::finish(&probe, &start).await;
    probe.recorder().flush()
}
