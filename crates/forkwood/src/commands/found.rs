//! `forkwood found`: a founding server's state, from its config and a genesis.

use crate::arguments::{default_history_blocks, history_blocks, read_genesis};
use crate::{output, progress};
use anyhow::{Context, Result, ensure};
use forkwood_cluster::layout;
use forkwood_server::ServerConfig;
use forkwood_store::Store;
use forkwood_store::load::{Seeded, StripeRoots, load_spread};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The server's config
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
    /// The same on every founding server [default: genesis.toml beside the config]
    #[arg(long, value_name = "GENESIS.TOML")]
    genesis: Option<PathBuf>,
    /// How many blocks stay readable; the same on every founding server [default: 256; Aztec: 512]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let config = ServerConfig::load(&self.config)?;
        let beside_config = || self.config.with_file_name(layout::GENESIS_FILE);
        let mut genesis = read_genesis(&self.genesis.unwrap_or_else(beside_config))?;
        let (id, dir) = (config.id, config.data_dir.display());
        // A restored or imported store is founded as it is.
        if Store::exists(&config.data_dir) {
            let store = Store::open(&config.data_dir, config.store_options())?;
            let (held, kept) = (store.genesis(), store.chain().history_blocks);
            ensure!(held.trees == genesis.trees, "{dir} has other trees, those of {:?}", held.name);
            let as_asked = self.history_blocks.is_none_or(|asked| asked == kept);
            ensure!(as_asked, "{dir} has --history-blocks {kept}");
            genesis = held.clone();
        }
        let history_blocks = self.history_blocks.unwrap_or(default_history_blocks(&genesis));
        let bar = progress::seeding(&genesis);
        let progress = |leaves| bar.set_position(leaves);
        let roots = self.config.with_file_name(layout::ROOTS_FILE);
        if roots.exists() && !Store::exists(&config.data_dir) {
            let known = StripeRoots::from_bytes(&std::fs::read(&roots)?, &genesis);
            let source =
                Seeded::new(&genesis)?.knowing(known.with_context(|| roots.display().to_string())?);
            let options = config.store_options();
            let spread = config.spread.as_ref();
            Store::create_with(&config.data_dir, &genesis, history_blocks, &options, |base| {
                load_spread(&options.disk, base, &genesis, &source, spread, &progress)
            })?;
        }
        forkwood_server::found(&config, &genesis, history_blocks, &progress)?;
        drop(bar);
        output::line(format_args!(
            "Server {id} is founded in {dir}. Start it with `forkwood serve`."
        ))
    }
}
