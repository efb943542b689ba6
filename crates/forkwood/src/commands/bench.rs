//! `forkwood bench`.

use crate::arguments::{Confirmation, TemporaryArg, hash_function, history_blocks};
use crate::{output, signals::until_stopped};
use anyhow::{Context, Result, bail};
use forkwood_bench::{
    Identities, Identity, Options, Report, Tamper, Team, WARM_UP_SLOTS, Workload, data::Recipe,
};
use forkwood_client::{Client, ClientConfig, TlsFiles, read_settings};
use forkwood_cluster::Authority;
use forkwood_cluster::local::{LocalOptions, is_of_a_local_cluster};
use forkwood_server::credentials::Access;
use forkwood_store::DEFAULT_HISTORY_BLOCKS;
use forkwood_trees::{Answer, Field, Genesis, HashFunction, Seed};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Generous figures for one server's disk, which decide how large a temporary cluster may be.
const BASE_BYTES_PER_LEAF: u64 = 125;
const LAYER_BYTES_PER_LEAF: u64 = 1100;
/// Where a cluster's directory has its authority.
pub const AUTHORITY_DIR: &str = "authority";
/// The clients' certificates must outlast the run. Their keys are deleted when it ends.
const CERTIFICATE_DAYS: u32 = 30;

#[derive(clap::Args)]
pub struct Args {
    /// The workload file [default: the peak of 400 validators and 30 builders]
    #[arg(value_name = "WORKLOAD.TOML")]
    workload: Option<PathBuf>,
    /// Load this cluster: the run commits, rewinds and finalizes generated blocks on its chain
    /// [default: a temporary cluster of three]
    #[arg(long, value_name = "CLIENT.TOML")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    temporary: TemporaryArg,
    /// The cluster's ca.pem and ca.key, with which each client gets an identity and a role of its
    /// own [default: authority/ beside CLIENT.TOML, if it is there]
    #[arg(long, value_name = "DIR", requires = "cluster")]
    authority: Option<PathBuf>,
    /// Override one setting of the workload
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write the report as a page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Record all processes' calls about the chain in this new file, for `forkwood chaos --check`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Also write a line of JSON for each builder and validator in each slot, with its server and its times
    #[arg(long, value_name = "FILE")]
    finishes: Option<PathBuf>,
    /// First commit full blocks until the history window is full, so that folding runs
    #[arg(long)]
    fill_window: bool,
    /// The temporary cluster's history window
    #[arg(long, value_name = "N", value_parser = history_blocks(), conflicts_with = "cluster")]
    #[arg(default_value_t = DEFAULT_HISTORY_BLOCKS)]
    history_blocks: u64,
    /// The temporary cluster's hash
    #[arg(long, value_parser = hash_function(), default_value_t, conflicts_with = "cluster")]
    hash: HashFunction,
    /// Run as one of several processes, which meet at this address of process 0
    #[arg(long, value_name = "HOST:PORT", requires_all = ["cluster", "processes", "process"])]
    meet: Option<String>,
    /// How many processes share the workload
    #[arg(long, value_name = "N", requires = "meet")]
    processes: Option<u32>,
    /// Which of them this one is, from 0. Process 0 keeps the clock and prints the report
    #[arg(long, value_name = "K", requires = "meet")]
    process: Option<u32>,
    /// Falsify each path and balance that a fork returns, to see that the checks notice
    #[arg(long)]
    plant_wrong_answers: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if self.cluster.is_none() {
            self.temporary.exit_unless_meant();
        }
        let (workload, options) = (self.workload()?, self.options()?);
        if let (Some(config), Some(1..)) = (&self.cluster, self.process) {
            let config = ClientConfig::load(config)?;
            return until_stopped(forkwood_bench::assist(&workload, &config, &options)).await;
        }
        // A path that cannot be written is better found before the run than after it.
        write_if_asked(&self.html, "")?;
        write_if_asked(&self.finishes, "")?;
        let report = match &self.cluster {
            Some(path) => {
                let config = ClientConfig::load(path)?;
                // The question blocks, so a signal must end the process meanwhile.
                self.spare_a_real_chain(path, &config).await?;
                until_stopped(forkwood_bench::run(&workload, &config, &options)).await?
            }
            None => until_stopped(self.run_on_temporary_cluster(workload, options)).await?,
        };
        if self.json { output::json(&report) } else { output::line(&report) }?;
        write_if_asked(&self.html, &report.to_html())?;
        let lines = report.finishes.iter().map(|finish| Ok(serde_json::to_string(finish)? + "\n"));
        write_if_asked(&self.finishes, &lines.collect::<Result<String>>()?)?;
        report.failure().map_or(Ok(()), |why| bail!(why))
    }

    /// A run cannot be undone, so it asks unless `cluster up` made the cluster, or that has only
    /// generated leaves. A loopback address may be a tunnel's.
    async fn spare_a_real_chain(&self, path: &Path, config: &ClientConfig) -> Result<()> {
        if is_of_a_local_cluster(path, config) {
            return Ok(());
        }
        let client = Client::connect(config).await?;
        let (tip, genesis) = (client.tip().await?, client.genesis());
        let is_a_seed = tip.number.0 == 0 && genesis.seed.is_some();
        if is_a_seed || Recipe::is_generated(&tip.metadata) {
            return Ok(());
        }
        let whose =
            if tip.number.0 == 0 { "may begin a real chain" } else { "is another client's" };
        let consequence =
            format!("Block {} {whose}. The run would bury it under junk, for good.", tip.number);
        self.confirmation.ask(&consequence, "bury")
    }

    fn workload(&self) -> Result<Workload> {
        let read = |file| read_settings(file, Workload::validate);
        let mut workload = self.workload.as_deref().map(read).transpose()?.unwrap_or_default();
        for assignment in &self.set {
            workload.set(assignment).with_context(|| format!("--set {assignment}"))?;
        }
        workload.validate()?;
        Ok(workload)
    }

    fn options(&self) -> Result<Options> {
        let mut identities = None;
        if let Some(config) = &self.cluster {
            let beside = Some(config.with_file_name(AUTHORITY_DIR)).filter(|dir| dir.exists());
            if let Some(authority) = self.authority.clone().or(beside) {
                identities = Some(identities_from(&authority, &ClientConfig::load(config)?)?);
            }
        }
        let team = self.meet.clone().zip(self.processes.zip(self.process));
        let falsify: Tamper = Arc::new(|answer| match answer {
            Answer::Path(path) => path[0] = Field::from(1),
            // Transfers read no path. All their executors err alike, so only the reference can tell.
            Answer::Values(values) => {
                *values = values.iter().map(|value| value.and(Some(Field::from(1)))).collect();
            }
            _ => {}
        });
        Ok(Options {
            identities,
            fill_window: self.fill_window,
            team: team.map(|(meet, (processes, process))| Team { meet, processes, process }),
            progress: Arc::new(|line| eprintln!("{line}")),
            tamper: self.plant_wrong_answers.then_some(falsify),
            record: self.record.clone(),
            ..Options::default()
        })
    }

    async fn run_on_temporary_cluster(
        &self,
        mut workload: Workload,
        mut options: Options,
    ) -> Result<Report> {
        let dir = tempfile::TempDir::with_prefix("forkwood-")?;
        let genesis = Genesis::default().with_hash(self.hash);
        let local = LocalOptions {
            genesis,
            history_blocks: self.history_blocks,
            ..LocalOptions::default()
        };
        let asked = workload.initial_leaves;
        workload.initial_leaves = asked.min(self.leaves_that_fit(dir.path(), &workload, &local)?);
        let lowered = (workload.initial_leaves < asked).then(|| {
            let leaves = workload.initial_leaves;
            format!(
                "initial_leaves was lowered from {asked} to {leaves}, to fit half of the free disk"
            )
        });
        lowered.iter().for_each(|note| eprintln!("{note}"));
        let seed = Seed { seed: workload.seed, leaves: workload.initial_leaves };
        let cluster = forkwood_access::setup::start_seeded(dir.path(), seed, local).await?;
        let config = cluster.client_config()?;
        options.identities = Some(identities_from(&dir.path().join(AUTHORITY_DIR), &config)?);
        let mut report = forkwood_bench::run(&workload, &config, &options).await?;
        report.notes.extend(lowered);
        Ok(report)
    }

    fn leaves_that_fit(
        &self,
        dir: &Path,
        workload: &Workload,
        local: &LocalOptions,
    ) -> Result<u64> {
        let disk = rustix::fs::statvfs(dir)?;
        let bytes_per_server = disk.f_bavail * disk.f_frsize / 2 / local.voters;
        let slots = u64::from(WARM_UP_SLOTS + workload.slots);
        let layers =
            if self.fill_window { self.history_blocks } else { slots.min(self.history_blocks) };
        let block_leaves =
            (workload.txs_per_block.ends()[1] as f64 * workload.leaves_per_tx()) as u64;
        let layer_bytes = layers * block_leaves * LAYER_BYTES_PER_LEAF;
        Ok(bytes_per_server.saturating_sub(layer_bytes) / BASE_BYTES_PER_LEAF)
    }
}

fn write_if_asked(path: &Option<PathBuf>, text: &str) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// Issues the clients' certificates into a temporary directory. They trust what `config` trusts.
pub fn identities_from(authority: &Path, config: &ClientConfig) -> Result<Identities> {
    let authority = Authority::open(authority)?;
    let trusted =
        config.tls.as_ref().context("a cluster without TLS has no identities")?.ca.clone();
    let dir = tempfile::TempDir::with_prefix("forkwood-identities-")?;
    Ok(Arc::new(move |Identity { name, commits }| {
        let role = if *commits { Access::Committer } else { Access::Reader };
        let TlsFiles { cert, key, .. } =
            authority.issue(dir.path(), name, role, &[], CERTIFICATE_DAYS)?;
        Ok(TlsFiles { ca: trusted.clone(), cert: dir.path().join(cert), key: dir.path().join(key) })
    }))
}
