//! `forkwood export` and `forkwood import`.

use super::block::show_trees;
use crate::arguments::{
    GenesisArgs, connect, default_history_blocks, history_blocks, read_genesis,
};
use crate::leaves::{self, GENESIS_FILE, ROOTS_FILE, Roots, import::create_store};
use crate::{output, signals, target::Target, unfinished::Unfinished};
use anyhow::{Context, Result, ensure};
use forkwood_client::read_settings;
use forkwood_disk::Scratch;
use forkwood_store::{Options, Store};
use forkwood_trees::BlockNumber;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Read from the cluster that this client config names
    #[arg(long, value_name = "CLIENT.TOML", required_unless_present = "data")]
    cluster: Option<PathBuf>,
    /// Read from a backup, an embedded store or a stopped server
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    data: Option<PathBuf>,
    /// The block whose leaves to write [default: the tip]
    #[arg(long, value_name = "N")]
    block: Option<u64>,
    /// A new directory, which gets one CSV file a tree
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// A directory with one CSV file a tree, as `export` writes it
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Where the new store goes
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgs,
    /// How many blocks stay readable [default: 256; Aztec: 512]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let target = match (&self.cluster, &self.data) {
            (Some(config), _) => Target::Cluster(connect(config).await?),
            (_, dir) => Target::embedded(dir.as_ref().expect("clap requires one"))?,
        };
        let snapshot = target.fork(self.block.map(BlockNumber)).await?;
        let block = snapshot.base().clone();
        let out = Unfinished::new(&self.to)?;
        let write = leaves::export::write(&snapshot, &block, target.genesis(), out.path());
        signals::until_stopped(write).await?;
        snapshot.close().await;
        out.finish()?;
        output::line(format_args!("Exported block {} to {}", block.number, self.to.display()))?;
        show_trees(&block.trees, target.genesis())
    }
}

impl ImportArgs {
    pub async fn run(self) -> Result<()> {
        ensure!(!Store::exists(&self.data), "{} already holds a store", self.data.display());
        let existing = |name| Some(self.from.join(name)).filter(|file| file.exists());
        let mut genesis = match existing(GENESIS_FILE) {
            Some(file) => read_genesis(&file)?,
            None => self.genesis.or_default()?,
        };
        genesis.seed = None;
        self.genesis.check(&genesis)?;
        let expected: Option<Roots> =
            existing(ROOTS_FILE).map(|f| read_settings(&f, |_| Ok(()))).transpose()?;
        let data = &self.data;
        let history_blocks = self.history_blocks.unwrap_or(default_history_blocks(&genesis));
        let has_roots = expected.is_some();
        let scratch = Scratch::new(data, "import");
        let scratch = scratch.with_context(|| format!("cannot create {}", data.display()))?;
        let import = {
            let data = data.clone();
            let genesis = genesis.clone();
            let scratch = scratch.path().to_owned();
            move || {
                create_store(
                    &self.from,
                    &genesis,
                    expected.as_ref(),
                    &data,
                    &scratch,
                    history_blocks,
                )
            }
        };
        signals::until_stopped(async { tokio::task::spawn_blocking(import).await? }).await?;
        drop(scratch);
        output::line(match has_roots {
            true => format!("Imported as block 0, with the roots of {ROOTS_FILE}:"),
            false => format!("Imported as block 0. There is no {ROOTS_FILE}, so compare these:"),
        })?;
        show_trees(&Store::open(data, Options::default())?.tip().trees, &genesis)
    }
}
