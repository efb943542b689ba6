//! A testbed in a directory that is kept if the test fails.

use anyhow::{Result, ensure};
use forkwood_chaos::{
    check::Report,
    damage::files_under,
    load::{Load, Traffic, Workload},
    nemesis::{BRIEF_MS, Fault, Nemesis},
    probe::{Probe, eventually},
    testbed::Testbed,
};
use forkwood_cluster::local::LocalOptions;
use forkwood_server::ServerConfig;
use forkwood_store::Options;
use forkwood_trees::{Code, Genesis, Header, Op, Seed, ServerId};
use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::LazyLock,
    thread::available_parallelism,
    time::Duration,
};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_forkwood");
pub const WINDOW: u64 = 6;

/// A cluster under load keeps about two cores busy. This is for `cargo test`, whose tests share a
/// process. `.config/nextest.toml` has nextest's limit.
pub static CLUSTERS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, |n| n.get().div_ceil(2))));

pub struct Rig {
    testbed: Testbed,
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

impl std::ops::Deref for Rig {
    type Target = Testbed;

    fn deref(&self) -> &Testbed {
        &self.testbed
    }
}

pub fn three_voters() -> LocalOptions {
    LocalOptions { history_blocks: WINDOW, ..LocalOptions::default() }
}

pub fn seeded(leaves: u64) -> LocalOptions {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves }), ..Genesis::default() };
    LocalOptions { genesis, ..three_voters() }
}

impl Rig {
    pub async fn new(options: LocalOptions) -> Result<Self> {
        Self::configured(options, |_| ()).await
    }

    pub async fn configured(
        options: LocalOptions,
        edit: impl Fn(&mut ServerConfig),
    ) -> Result<Self> {
        Self::start(options, 0, edit).await
    }

    /// With short leases, and this many machines that can be started as holders.
    pub async fn with_reserve(options: LocalOptions, reserve: u64) -> Result<Self> {
        Self::start(options, reserve, forkwood_chaos::shorten_leases).await
    }

    async fn start(
        options: LocalOptions,
        reserve: u64,
        edit: impl Fn(&mut ServerConfig),
    ) -> Result<Self> {
        let _turn = CLUSTERS.acquire().await?;
        let mut dir = TempDir::with_prefix("forkwood-faults-")?;
        dir.disable_cleanup(true);
        println!("the logs and the history are in {}", dir.path().display());
        let testbed =
            Testbed::with_reserve(Path::new(PROGRAM), dir.path(), &options, reserve, edit).await?;
        Ok(Self { testbed, dir, _turn })
    }

    pub async fn add_mirror(&mut self) -> Result<ServerId> {
        self.testbed.add_mirror(|_| ()).await
    }

    pub fn usual_load(&self) -> Load {
        self.load(Workload::default())
    }

    pub fn nemesis<'a>(&'a self, faults: &'a [Fault], longest_ms: u64) -> Nemesis<'a> {
        Nemesis {
            testbed: self,
            seed: 1,
            faults,
            longest_ms,
            late_holders: 0,
            log: &|line| println!("{line}"),
        }
    }

    pub async fn inflict(&self, faults: &[Fault], seconds: u64) -> Result<()> {
        self.nemesis(faults, BRIEF_MS).run(Duration::from_secs(seconds)).await
    }

    /// The leader, then the other voters.
    pub async fn voters_by_rank(&self) -> Result<Vec<ServerId>> {
        let nobody = || Code::Unavailable.because("no server leads");
        let leader = eventually(async || self.leader().await.ok_or_else(nobody)).await?;
        let mut voters = self.members().voters;
        voters.sort_by_key(|&id| id != leader);
        Ok(voters)
    }

    /// Waits until the server keeps no more layers than the window and its dropped blocks need.
    pub async fn garbage_is_collected(&self, id: ServerId) -> Result<()> {
        let is_layer =
            |file: &PathBuf| !file.file_name().unwrap().as_bytes().starts_with(b"superblock");
        let dir = self.cluster.data_dir(id).join("layers");
        let collected = async || match files_under(&dir).into_iter().filter(is_layer).count() {
            count if (1..=4 * WINDOW as usize).contains(&count) => Ok(()),
            count => Err(Code::Storage.because(format!("server {id} keeps {count} layers"))),
        };
        // What the load has left behind rightly pins its base until its lease ends.
        let lease_ms = self.cluster.config(id)?.limits.lease_ms;
        let lease = lease_ms.map_or(Options::default().lease, Duration::from_millis);
        let _maybe_pinned = tokio::time::timeout(lease, eventually(collected)).await;
        Ok(eventually(collected).await?)
    }

    /// For a test whose clients are not the rig's own.
    pub fn discard(mut self) {
        self.dir.disable_cleanup(false);
    }

    /// For a test that expects a violation.
    pub async fn report(mut self, load: impl Into<Option<Load>>) -> Result<Report> {
        self.dir.disable_cleanup(false);
        self.testbed.finish(load).await
    }

    pub async fn finish(mut self, load: impl Into<Option<Load>>) -> Result<Report> {
        let report = self.testbed.finish(load).await?;
        ensure!(report.passed(), "{report}");
        self.dir.disable_cleanup(false);
        Ok(report)
    }
}

/// Commits a block of these changes on the tip, however many tries that takes.
pub async fn commit(probe: &Probe, changes: Vec<Op>) -> Result<Header> {
    Ok(eventually(|| probe.commit(changes.clone())).await?)
}

pub fn small_block(number: u64) -> Vec<Op> {
    Traffic::new(99, number).block(8)
}
