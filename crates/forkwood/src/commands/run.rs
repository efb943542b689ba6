//! `forkwood run`.

use crate::arguments::{GenesisArgs, TemporaryArg, history_blocks};
use crate::script;
use anyhow::{Context, Result, ensure};
use forkwood_access::target::{Target, connect};
use forkwood_store::{DEFAULT_HISTORY_BLOCKS, Options, Store};
use std::io::Read;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Run on the cluster that this client config names
    #[arg(long, value_name = "CLIENT.TOML", conflicts_with_all = ["data", "history_blocks"])]
    cluster: Option<PathBuf>,
    /// Run on the store in this directory, and create it if there is none [default: a temporary
    /// one]
    #[arg(long, value_name = "DIR", conflicts_with = "temporary")]
    data: Option<PathBuf>,
    #[command(flatten)]
    temporary: TemporaryArg,
    /// Seal or commit a fork even behind a refused change, for a driver that reads each answer
    #[arg(long, env = "FORKWOOD_KEEP_GOING", value_parser = is_on)]
    keep_going: bool,
    #[command(flatten)]
    genesis: GenesisArgs,
    /// How many blocks a new store keeps readable [default: 256]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
    /// The script: one JSON request a line [default: standard input]
    file: Option<PathBuf>,
}

fn is_on(value: &str) -> Result<bool, &'static str> {
    match value {
        "1" | "true" => Ok(true),
        "" | "0" | "false" => Ok(false),
        _ => Err("it must be 1 or 0"),
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (name, source): (_, Box<dyn Read + Send>) = match &self.file {
            Some(path) if path != "-" => {
                let name = path.display().to_string();
                let file = std::fs::File::open(path).with_context(|| format!("cannot read {name}"));
                (name, Box::new(file?))
            }
            _ => ("stdin".to_owned(), Box::new(std::io::stdin())),
        };
        let mut temporary = None;
        let target = match (&self.cluster, &self.data) {
            (Some(config), _) => Target::Cluster(connect(config).await?),
            (_, Some(dir)) => self.open(dir)?,
            _ => {
                self.temporary.exit_unless_meant();
                self.open(temporary.insert(tempfile::TempDir::with_prefix("forkwood-")?).path())?
            }
        };
        self.genesis.check(target.genesis())?;
        crate::signals::until_stopped(script::run(target, &name, source, self.keep_going)).await
    }

    fn open(&self, dir: &Path) -> Result<Target> {
        let options = Options::default();
        if !Store::exists(dir) {
            let history_blocks = self.history_blocks.unwrap_or(DEFAULT_HISTORY_BLOCKS);
            Store::create(dir, &self.genesis.or_default()?, history_blocks, &options, &|_| ())?;
        }
        let target = Target::embedded(dir)?;
        if let (Target::Embedded { store, .. }, Some(asked)) = (&target, self.history_blocks) {
            let kept = store.chain().history_blocks;
            ensure!(asked == kept, "{} was created with --history-blocks {kept}", dir.display());
        }
        Ok(target)
    }
}
