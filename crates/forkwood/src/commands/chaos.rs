//! `forkwood chaos`: load and faults, a recorded history, and its check.

use crate::output;
use anyhow::{Result, ensure};
use forkwood_chaos::{
    Configs, Options, Shape,
    check::{Report, check},
    damage::Damage,
    history::read_histories,
    load::Workload,
    nemesis::{BRIEF_MS, Fault},
    testbed::HISTORY_FILE,
    trials::{Summary, Trials},
};
use forkwood_client::ClientConfig;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{Genesis, HashFunction, Seed};
use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(clap::Args)]
pub struct Args {
    /// Fixes the data, the schedule of faults, and every size that is not given
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For how long to run the load
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// [default: 80, and more for large blocks]
    #[arg(long, value_parser = clap::value_parser!(u64).range(2..))]
    slot_ms: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    txs_per_block: Option<u64>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    local: Local,
    #[command(flatten)]
    disks: Disks,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A local cluster")]
#[group(conflicts_with_all = ["cluster", "check"])]
struct Local {
    /// Keep the cluster's files and the history here. A failed run's are always kept
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long)]
    voters: Option<u64>,
    #[arg(long)]
    followers: Option<u64>,
    /// With --trials, each trial damages the history of one of them
    #[arg(long)]
    archives: Option<u64>,
    /// Run a mirror too, which meets the faults and serves a third of the readers
    #[arg(long)]
    mirror: bool,
    /// Also squash sub-blocks that set slots back, add the fault lose-layer, and check that all
    /// servers store the same layers
    #[arg(long)]
    set_backs: bool,
    /// Run this client too, and check its calls. It gets a CLIENT.TOML as its last argument
    #[arg(long, value_name = "COMMAND", num_args = 1..)]
    guest: Vec<String>,
    /// Restart servers with this later `forkwood` or this one at random, and at last raise the version
    #[arg(long, value_name = "FILE")]
    next_program: Option<PathBuf>,
    /// How many servers share one copy of the state
    #[arg(long)]
    parts: Option<u64>,
    /// Further servers that only hold extents
    #[arg(long)]
    holders: Option<u64>,
    /// Begin with whole bases, and start this many holders after a third of the time
    #[arg(long, conflicts_with_all = ["parts", "holders"])]
    late_holders: Option<u64>,
    /// How many holders keep each extent at first
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    copies: Option<u8>,
    #[arg(long)]
    history_blocks: Option<u64>,
    /// Seed the state with this many leaves
    #[arg(long, default_value_t = 20_000)]
    leaves: u64,
    /// With any but poseidon2, the keys take all 32 bytes
    #[arg(long, value_parser = crate::arguments::hash_function(), default_value_t)]
    hash: HashFunction,
    /// The kinds of fault to draw from
    #[arg(long, value_delimiter = ',', num_args = 0.., default_values_t = Fault::ALL.to_vec())]
    faults: Vec<Fault>,
    /// One round in four holds its faults for half of this or more, to outlast the servers' timers
    #[arg(long, default_value_t = 12_000, value_parser = clap::value_parser!(u64).range(BRIEF_MS..))]
    longest_fault_ms: u64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Trials of bad disks")]
struct Disks {
    /// Run this many short trials, with seeds from --seed on. Each damages one server's disk
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..), conflicts_with_all = [
        "cluster", "check", "seconds", "slot_ms", "txs_per_block", "voters", "followers", "parts",
        "history_blocks", "leaves", "faults", "longest_fault_ms", "holders", "late_holders", "copies",
        "mirror", "set_backs", "guest", "next_program",
    ])]
    trials: Option<u64>,
    /// The kinds of damage to draw from
    #[arg(long, value_delimiter = ',', requires = "trials", default_values_t = Damage::ALL.to_vec())]
    damage: Vec<Damage>,
    /// How many clusters run trials at once [default: one for each core]
    #[arg(long, requires = "trials")]
    at_once: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A cluster whose faults you make")]
struct Elsewhere {
    /// Only run the load, on this test cluster, and record it. Commits junk and rewinds
    #[arg(long, value_name = "CLIENT.TOML", requires = "record")]
    cluster: Option<PathBuf>,
    /// Build blocks as these identities, and not as the admin of --cluster
    #[arg(long, value_name = "CLIENT.TOML", num_args = 1.., requires = "cluster")]
    committers: Vec<PathBuf>,
    /// Also build as these identities, which have the role proposer and must fail to commit
    #[arg(long, value_name = "CLIENT.TOML", num_args = 1.., requires = "cluster")]
    proposers: Vec<PathBuf>,
    /// Validate and read as these identities
    #[arg(long, value_name = "CLIENT.TOML", num_args = 1.., requires = "cluster")]
    readers: Vec<PathBuf>,
    /// The history file to create
    #[arg(long, value_name = "FILE", requires = "cluster")]
    record: Option<PathBuf>,
    /// A different number on each host that records at the same time
    #[arg(long, default_value_t = 0, requires = "cluster")]
    host: u16,
    /// Only check these histories, which must be all that the cluster's clients recorded
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "cluster")]
    check: Vec<PathBuf>,
    /// By how much the clocks of two hosts may differ
    #[arg(long, default_value_t = 100, requires = "check")]
    clock_error_ms: u64,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Elsewhere { cluster, record, check: histories, clock_error_ms, .. } = &self.elsewhere;
        if let Some(count) = self.disks.trials {
            return self.run_trials(count).await;
        }
        if let (Some(cluster), Some(history)) = (cluster, record) {
            return self.record(cluster, history).await;
        }
        let report = match histories.is_empty() {
            true => self.run_locally().await?,
            false => check(&read_histories(histories)?, Duration::from_millis(*clock_error_ms))?,
        };
        if self.json { output::json(&report) } else { output::line(&report) }?;
        ensure!(report.passed(), "the history breaks the guarantees");
        Ok(())
    }

    fn workload(&self) -> Workload {
        let seed = self.seed ^ u64::from(self.elsewhere.host) << 48;
        let txs_per_block = self.txs_per_block.unwrap_or(Shape::draw(seed).txs_per_block);
        let slot_period = self.slot_ms.map(Duration::from_millis);
        let slot_period = slot_period.unwrap_or(Workload::slot_period_for(txs_per_block));
        let has_set_backs = self.local.set_backs;
        Workload { seed, slot_period, txs_per_block, has_set_backs, ..Workload::default() }
    }

    async fn record(&self, admin: &Path, history: &Path) -> Result<()> {
        let Elsewhere { committers, proposers, readers, host, .. } = &self.elsewhere;
        let load_all =
            |paths: &[PathBuf]| paths.iter().map(ClientConfig::load).collect::<Result<_, _>>();
        let configs = Configs {
            admin: ClientConfig::load(admin)?,
            committers: load_all(committers)?,
            proposers: load_all(proposers)?,
            readers: load_all(readers)?,
        };
        let duration = Duration::from_secs(self.seconds);
        forkwood_chaos::record(&configs, history, (*host).into(), self.workload(), duration)
            .await?;
        eprintln!("recorded, and not yet checked: forkwood chaos --check {}", history.display());
        Ok(())
    }

    async fn run_locally(&self) -> Result<Report> {
        let local = &self.local;
        let mut drawn = Shape::draw(self.seed);
        if local.parts.or(local.holders).or(local.late_holders).is_some() {
            (drawn.parts, drawn.holders, drawn.late_holders) = (1, 0, 0);
        }
        let late_holders = local.late_holders.unwrap_or(drawn.late_holders);
        let workload = self.workload();
        let seed = Some(Seed { seed: 1, leaves: local.leaves });
        let parts = local.parts.unwrap_or(drawn.parts);
        let cluster = LocalOptions {
            voters: local.voters.unwrap_or(drawn.voters),
            followers: local.followers.unwrap_or(drawn.followers),
            archives: local.archives.unwrap_or(drawn.archives),
            parts,
            holders: local.holders.unwrap_or(drawn.holders),
            // The holders are drawn for three copies, however many voters there are.
            copies: local.copies.or((parts == 1).then_some(3)),
            extent_level: Some(workload.extent_level()),
            history_blocks: local.history_blocks.unwrap_or(drawn.history_blocks),
            genesis: Genesis { seed, ..Genesis::default() }.with_hash(local.hash),
        };
        let LocalOptions { voters, followers, archives, parts, holders, history_blocks, .. } =
            cluster;
        let spread = match late_holders {
            0 => format!("--parts {parts} --holders {holders}"),
            _ => format!("--late-holders {late_holders}"),
        };
        ensure!(voters >= 3, "faults need at least three voters");
        eprintln!(
            "--voters {voters} --followers {followers} --archives {archives} {spread} \
             --history-blocks {history_blocks} --txs-per-block {}",
            workload.txs_per_block
        );
        let duration = Duration::from_secs(self.seconds);
        let (mut faults, longest_ms) = (local.faults.clone(), local.longest_fault_ms);
        if local.set_backs {
            // About every third round.
            faults.extend(std::iter::repeat_n(Fault::LoseLayer, 1 + faults.len() / 2));
        }
        let options = Options {
            cluster,
            workload,
            duration,
            faults,
            longest_ms,
            late_holders,
            has_mirror: local.mirror,
            guest: local.guest.clone(),
            next_program: local.next_program.clone(),
        };
        let program = std::env::current_exe()?;
        let run = async |dir: &Path| forkwood_chaos::run(&program, dir, &options, &log).await;
        self.in_directory(run, Report::passed).await
    }

    async fn run_trials(&self, count: u64) -> Result<()> {
        let cores = std::thread::available_parallelism()?.get();
        let run = async |dir: &Path| {
            let trials = Trials {
                program: std::env::current_exe()?,
                dir: dir.into(),
                seeds: self.seed..self.seed.saturating_add(count),
                damages: self.disks.damage.clone(),
                archives: self.local.archives.unwrap_or(0),
                hash: self.local.hash,
                at_once: self.disks.at_once.map_or(cores, NonZeroUsize::get),
            };
            trials.run(log).await
        };
        let summary = self.in_directory(run, Summary::passed).await?;
        if self.json { output::json(&summary) } else { output::line(&summary) }?;
        ensure!(summary.passed(), "a trial broke the guarantees");
        Ok(())
    }

    /// Runs in `--dir`, or in a temporary directory that stays if the run fails.
    async fn in_directory<T>(
        &self,
        run: impl AsyncFnOnce(&Path) -> Result<T>,
        passed: fn(&T) -> bool,
    ) -> Result<T> {
        let mut temporary = tempfile::TempDir::with_prefix("forkwood-chaos-")?;
        let dir = self.local.dir.clone().unwrap_or_else(|| temporary.path().into());
        let ended = run(&dir).await;
        if !ended.as_ref().is_ok_and(passed) {
            temporary.disable_cleanup(self.local.dir.is_none());
            eprintln!("the run failed; the logs and {HISTORY_FILE} are in {}", dir.display());
        }
        ended
    }
}

fn log(line: &str) {
    eprintln!("{line}");
}
