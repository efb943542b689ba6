//! `forkwood export` and `forkwood import`.

use super::block::show_trees;
use crate::arguments::{GenesisArgs, default_history_blocks, history_blocks, read_genesis};
use crate::leaves::{self, GENESIS_FILE, ROOTS_FILE, Roots, import::create_store};
use crate::unfinished::{Unfinished, warn_unless_tidied};
use crate::{output, shares, signals};
use anyhow::Result;
use forkwood_access::target::{Target, connect};
use forkwood_client::read_settings;
use forkwood_store::{Options, Store, Work};
use forkwood_trees::BlockNumber;
use std::path::{Path, PathBuf};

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
    /// How many blocks stay readable [default: 256; Aztec 4: 512; later ones: 2048]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let target = match (&self.cluster, &self.data) {
            (Some(config), _) => Target::Cluster(connect(config).await?),
            (_, dir) => open(dir.as_ref().expect("clap requires one"))?,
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

/// A backup in shares has its chain in the first, and its leaves in all.
fn open(dir: &Path) -> Result<Target> {
    let all = shares::in_or_itself(dir)?;
    if all == [dir] {
        return Ok(Target::unchanged(dir)?);
    }
    Ok(Target::Embedded { store: shares::open(&all)?, replicated: true, _copy: None })
}

impl ImportArgs {
    pub async fn run(self) -> Result<()> {
        let existing =
            |name| Some(self.from.join(name)).filter(|file| forkwood_disk::may_exist(file));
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
        let mut options = Options::default();
        let claim = options.claim(data)?;
        let source = std::path::absolute(&self.from)?.display().to_string();
        if !claim.resume(Work::Import, &source)? {
            claim.inspect()?.check_is_vacant()?;
            claim.begin(Work::Import, &source)?;
        }
        claim.clear()?;
        let scratch = claim.scratch()?;
        let import = {
            let (data, genesis, options) = (data.clone(), genesis.clone(), options.clone());
            let scratch = scratch.path().to_owned();
            move || {
                let (from, expected) = (&self.from, expected.as_ref());
                create_store(from, &genesis, expected, &data, &scratch, history_blocks, &options)
            }
        };
        let imported = async { Ok(tokio::task::spawn_blocking(import).await?) };
        let imported = signals::until_stopped(imported).await?;
        drop(scratch);
        let tidy = || claim.clear().and_then(|()| claim.finish());
        imported.inspect_err(|_| warn_unless_tidied(data, tidy()))?;
        claim.finish()?;
        output::line(match has_roots {
            true => format!("Imported as block 0, with the roots of {ROOTS_FILE}:"),
            false => format!("Imported as block 0. There is no {ROOTS_FILE}, so compare these:"),
        })?;
        show_trees(&Store::open(data, options)?.tip().trees, &genesis)
    }
}
