//! `forkwood chaos`: load and faults, a recorded history, and its check.

use crate::output;
use anyhow::{Result, ensure};
use forkwood_chaos::{
    Options,
    check::{Report, check},
    history::read_histories,
    load::Workload,
    nemesis::Fault,
    testbed::HISTORY_FILE,
};
use forkwood_client::ClientConfig;
use forkwood_server::local::LocalOptions;
use forkwood_trees::{Genesis, Seed};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Args {
    /// Fixes the data and the schedule of faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For how long to run the load
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u64).range(2..))]
    slot_ms: u64,
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    txs_per_block: u64,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    local: Local,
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
    #[arg(long, default_value_t = 3)]
    voters: u64,
    #[arg(long, default_value_t = 0)]
    followers: u64,
    /// How many servers share one copy of the base
    #[arg(long, default_value_t = 1)]
    parts: u64,
    #[arg(long, default_value_t = 8)]
    history_blocks: u64,
    /// Seed the state with this many leaves
    #[arg(long, default_value_t = 20_000)]
    leaves: u64,
    /// The kinds of fault to draw from
    #[arg(long, value_delimiter = ',', num_args = 0.., default_values_t = Fault::ALL.to_vec())]
    faults: Vec<Fault>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A cluster whose faults you make")]
struct Elsewhere {
    /// Only run the load, on this test cluster, and record it. Commits junk and rewinds
    #[arg(long, value_name = "CLIENT.TOML", requires = "record")]
    cluster: Option<PathBuf>,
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
        let Elsewhere { cluster, record, host, check: histories, clock_error_ms } = &self.elsewhere;
        let duration = Duration::from_secs(self.seconds);
        let workload = Workload {
            seed: self.seed ^ u64::from(*host) << 48,
            slot_period: Duration::from_millis(self.slot_ms),
            txs_per_block: self.txs_per_block,
            ..Workload::default()
        };
        let report = if let (Some(cluster), Some(history)) = (cluster, record) {
            let cluster = ClientConfig::load(cluster)?;
            forkwood_chaos::record(&cluster, history, (*host).into(), workload, duration).await?;
            eprintln!(
                "recorded, and not yet checked: forkwood chaos --check {}",
                history.display()
            );
            return Ok(());
        } else if histories.is_empty() {
            self.local.run(workload, duration).await?
        } else {
            check(&read_histories(histories)?, Duration::from_millis(*clock_error_ms))?
        };
        if self.json { output::json(&report) } else { output::line(&report) }?;
        ensure!(report.passed(), "the history breaks the guarantees");
        Ok(())
    }
}

impl Local {
    async fn run(self, workload: Workload, duration: Duration) -> Result<Report> {
        let Self { dir, voters, followers, parts, history_blocks, leaves, faults } = self;
        ensure!(voters >= 3, "faults need at least three voters");
        let seed = workload.seed;
        let genesis = Genesis { seed: Some(Seed { seed: 1, leaves }), ..Genesis::default() };
        let cluster = LocalOptions { voters, followers, parts, genesis, history_blocks };
        let options = Options { cluster, workload, duration, faults };
        let mut temporary = tempfile::TempDir::with_prefix("forkwood-chaos-")?;
        let path = dir.clone().unwrap_or_else(|| temporary.path().into());
        let log = |line: &str| eprintln!("{line}");
        let report = forkwood_chaos::run(&std::env::current_exe()?, &path, &options, &log).await;
        if !report.as_ref().is_ok_and(Report::passed) {
            temporary.disable_cleanup(dir.is_none());
            eprintln!("seed {seed} failed; the logs and {HISTORY_FILE} are in {}", path.display());
        }
        report
    }
}
