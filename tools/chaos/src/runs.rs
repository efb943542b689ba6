//! Whole runs: on a local cluster with faults, or on a cluster whose faults someone else makes.

use crate::{
    audit,
    check::Report,
    history::Recorder,
    load::{Load, Workload},
    nemesis::{Fault, Nemesis, RESERVE},
    probe::{Identities, Probe, eventually},
    testbed::Testbed,
};
use anyhow::{Context, Result};
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::local::LocalOptions;
use forkwood_server::ServerConfig;
use forkwood_trees::{Field, TreeId, Write};
use futures::{FutureExt, future::try_join_all};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

/// The log is kept so short that a server which was away for long has to copy the state.
const LOG_KEEP_BYTES: u64 = 256 << 10;
/// One pin or silent server holds back every fold of a spread base. With the default lease and
/// deadline, the faults would come faster than those end, and would meet hardly any folds.
const SPREAD_LEASE_MS: u64 = 4000;
/// With the default deadline, the load's pins would stop nearly all folds. No block would then be
/// in an archive alone, and a copy of the state would leave it no gap.
const ARCHIVE_PIN_MS: u64 = 2000;
/// By default only a base of several gigabytes folds in batches. This many bytes for each
/// transaction of a block make a batch of a few layers.
const FOLD_BATCH_BYTES_PER_TX: u64 = 32 << 10;
/// A run of this length must have reached the code that [`Options::required_counters`] names.
const LONG_RUN: Duration = Duration::from_secs(60);
const LARGE_BLOCK_TXS: u64 = 1000;
/// This many keys overfill the top level of a holder's key index, with one more for each
/// [`SEEDED_LEAVES_PER_KEY`]. Their fold must then merge, however few keys the load adds.
const TOP_LEVEL_KEYS: u64 = 40_960;
const SEEDED_LEAVES_PER_KEY: u64 = 80;

pub struct Options {
    pub cluster: LocalOptions,
    /// Its seed also draws the faults.
    pub workload: Workload,
    pub duration: Duration,
    pub faults: Vec<Fault>,
    /// As in [`Nemesis`], like the next.
    pub longest_ms: u64,
    pub late_holders: u64,
    pub has_mirror: bool,
    /// A further client's program and arguments, or nothing.
    pub guest: Vec<String>,
    /// A later `forkwood`. Each start draws it or the first for two thirds of the time. Then all get
    /// it, and the version is raised among the faults.
    pub next_program: Option<PathBuf>,
}

/// The sizes that a seed draws, so that different seeds reach different code.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub txs_per_block: u64,
    pub history_blocks: u64,
    pub voters: u64,
    pub followers: u64,
    pub parts: u64,
    pub archives: u64,
    pub holders: u64,
    pub late_holders: u64,
}

impl Shape {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let mut one_of = |values: &[u64]| *values.choose(rng).expect("no list below is empty");
        let voters = one_of(&[3, 3, 4, 5]);
        let shape = Self {
            voters,
            txs_per_block: one_of(&[4, 12, 12, 100, LARGE_BLOCK_TXS, LARGE_BLOCK_TXS]),
            history_blocks: one_of(&[3, 8, 8, 40]),
            followers: one_of(&[0, 1, 2]),
            parts: if voters == 3 { one_of(&[1, 2, 2, 3]) } else { one_of(&[1, 1, 1, 2]) },
            archives: one_of(&[0, 0, 1, 2]),
            holders: 0,
            late_holders: 0,
        };
        let holders = if shape.parts > 1 { one_of(&[3, 4, 6]) } else { 0 };
        match one_of(&[0, 0, 1, 2]) {
            0 => Self { parts: 1, holders, ..shape },
            1 => Self { parts: 1, late_holders: holders, ..shape },
            _ => shape,
        }
    }
}

impl Options {
    fn has_holders(&self) -> bool {
        self.cluster.parts > 1 || self.cluster.holders + self.late_holders > 0
    }

    /// Runs with smaller blocks are left their small trees.
    fn must_merge_keys(&self) -> bool {
        self.duration >= LONG_RUN && self.workload.txs_per_block >= LARGE_BLOCK_TXS
    }

    fn required_counters(&self) -> Vec<String> {
        let counters = [
            ("blocks_adopted", true),
            ("blocks_pulled", true),
            ("folded_bytes", true),
            ("previews", true),
            ("key_merges", self.must_merge_keys()),
        ];
        let required = counters.into_iter().filter(|&(_, due)| due && self.duration >= LONG_RUN);
        required.map(|(name, _)| name.into()).collect()
    }
}

/// Lets a spread base fold between the faults.
pub fn shorten_leases(config: &mut ServerConfig) {
    config.limits.lease_ms = Some(SPREAD_LEASE_MS);
    config.limits.pin_deadline_ms = Some(SPREAD_LEASE_MS);
}

/// Runs load and faults on a new cluster in `dir`. `program` is the `forkwood` binary.
pub async fn run(
    program: &Path,
    dir: &Path,
    options: &Options,
    log: &(dyn Fn(&str) + Sync),
) -> Result<Report> {
    let &Options {
        ref cluster, ref workload, duration, ref faults, longest_ms, late_holders, ..
    } = options;
    let reserve = if options.has_holders() { RESERVE + late_holders } else { 0 };
    let configure = |config: &mut ServerConfig| {
        config.log_keep_bytes = Some(LOG_KEEP_BYTES);
        if options.has_holders() {
            shorten_leases(config);
        }
        if cluster.archives > 0 {
            config.limits.pin_deadline_ms.get_or_insert(ARCHIVE_PIN_MS);
        }
        if config.id.0.is_multiple_of(2) {
            config.limits.fold_batch_bytes = Some(FOLD_BATCH_BYTES_PER_TX * workload.txs_per_block);
        }
    };
    let mut testbed = Testbed::with_reserve(program, dir, cluster, reserve, configure).await?;
    if options.has_mirror {
        testbed.add_mirror(configure).await?;
    }
    testbed.required_counters = options.required_counters();
    if options.must_merge_keys() {
        let seeded = cluster.genesis.seed.map_or(0, |seed| seed.leaves);
        let count = TOP_LEVEL_KEYS + seeded / SEEDED_LEAVES_PER_KEY;
        for holder in 0..cluster.parts.max((cluster.holders + late_holders).div_ceil(3)) {
            let keys = (1..=count).map(|key| Field::from_noise(holder << 32 | key));
            let write = Write::default().with(TreeId::NULLIFIERS, keys);
            eventually(|| testbed.probe.commit(vec![write.clone().into()])).await?;
        }
    }
    let mut load = testbed.load(workload.clone());
    if let [program, arguments @ ..] = &options.guest[..] {
        let mut guest = tokio::process::Command::new(program);
        guest.args(arguments).arg(testbed.write_guests_config()?);
        load.host(guest);
    }
    let nemesis =
        Nemesis { testbed: &testbed, seed: workload.seed, faults, longest_ms, late_holders, log };
    let rounds = async {
        match &options.next_program {
            Some(next) => upgrade(&nemesis, next, duration).await?,
            None => nemesis.run(duration).await?,
        }
        if faults.is_empty() { Ok(()) } else { nemesis.heal_only_a_majority().await }
    };
    let ran = tokio::select! {
        ran = rounds => ran,
        never = testbed.watch_coverage() => match never {},
        never = testbed.compare_layers(), if workload.has_set_backs => match never {},
    };
    if let Err(error) = ran {
        testbed.probe.stuck(format!("{error:#}"));
    }
    log("auditing every server, and checking the history");
    testbed.finish(load).await
}

async fn upgrade(nemesis: &Nemesis<'_>, next: &Path, duration: Duration) -> Result<()> {
    let testbed = nemesis.testbed;
    testbed.begin_upgrade(next.into(), nemesis.seed);
    nemesis.run(duration * 2 / 3).await?;
    testbed.finish_roll().await?;
    let mut raised = pin!(testbed.raise_version().map(|()| (nemesis.log)("the version is raised")));
    let later = Nemesis { seed: !nemesis.seed, late_holders: 0, ..*nemesis };
    let mut rounds = pin!(later.run(duration / 3));
    tokio::select! {
        () = &mut raised => return rounds.await,
        ran = &mut rounds => ran?,
    }
    testbed.become_whole().await?;
    tokio::time::timeout(LONG_RUN, raised).await.context("the version cannot be raised")
}

/// The client configs with which [`record`] acts.
pub struct Configs {
    pub admin: ClientConfig,
    pub committers: Vec<ClientConfig>,
    pub proposers: Vec<ClientConfig>,
    pub readers: Vec<ClientConfig>,
}

/// Runs the load on an existing cluster, audits it, and writes the history. Several hosts may do
/// this at once, each with a number and a seed of its own.
pub async fn record(
    configs: &Configs,
    history: &Path,
    host: u32,
    workload: Workload,
    duration: Duration,
) -> Result<()> {
    let connect = |config| eventually(move || Client::connect(config));
    let identities = Identities {
        admin: connect(&configs.admin).await?,
        committers: try_join_all(configs.committers.iter().map(connect)).await?,
        proposers: try_join_all(configs.proposers.iter().map(connect)).await?,
        readers: try_join_all(configs.readers.iter().map(connect)).await?,
    };
    let probe = Probe::new(identities, Arc::new(Recorder::create(history, host)?));
    let start = audit::start(&probe).await?;
    let load = Load::start(&probe, &start, workload);
    tokio::time::sleep(duration).await;
    load.stop().await;
    audit::finish(&probe, &start).await;
    probe.recorder().flush()
}
