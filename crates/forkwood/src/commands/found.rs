//! `forkwood found`: a founding server's state, from its config and a genesis.

use crate::arguments::{default_history_blocks, history_blocks, read_genesis};
use crate::{output, recorded};
use anyhow::Result;
use forkwood_access::progress;
use forkwood_cluster::{Gatherer, Seeding, layout};
use forkwood_server::ServerConfig;
use forkwood_store::load::{Seeded, StripeRoots};
use forkwood_store::{Options, Store};
use forkwood_trees::Code;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The server's config
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
    /// The same on every founding server [default: genesis.toml beside the config]
    #[arg(long, value_name = "GENESIS.TOML")]
    genesis: Option<PathBuf>,
    /// How many blocks stay readable; the same on every founding server [default: 256; Aztec 4: 512; later ones: 2048]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let config = ServerConfig::load(&self.config)?;
        crate::shares::check_is_a_store_at_most(&config.data_dir)?;
        if Store::exists(&config.data_dir) {
            forkwood_access::setup::check_is_this_users(&config.data_dir)?;
        }
        forkwood_access::setup::check_may_serve(&config.data_dir)?;
        recorded::check_unfounded(&config.data_dir).await?;
        let beside_config = || self.config.with_file_name(layout::GENESIS_FILE);
        let genesis = read_genesis(&self.genesis.unwrap_or_else(beside_config))?;
        let (id, dir) = (config.id, config.data_dir.display());
        let history_blocks = self.history_blocks.unwrap_or(default_history_blocks(&genesis));
        let (first, member) =
            (forkwood_access::setup::first_holders(&self.config, &config)?, config.member()?);
        let bar = progress::seeding(&genesis);
        let progress = |leaves| bar.set_position(leaves);
        let create = |options: &Options| {
            if first.is_restored {
                return Err(Code::InvalidArgument.because(format!(
                    "{dir} is empty, and this cluster takes the clients of a lost one. Run \
                     `forkwood restore` first. To give them a new chain instead, keep the {} that \
                     `init` wrote, and take `is_restored` out of it",
                    layout::HOLDERS_FILE
                )));
            }
            let roots = self.config.with_file_name(layout::ROOTS_FILE);
            let (mut source, mut gatherer) = (Seeded::new(&genesis)?, None);
            if roots.try_exists()? {
                source = source.knowing(StripeRoots::read(&roots, &genesis)?);
            } else if let Some(address) = &first.gatherer {
                let at = Gatherer { address, config: &config, genesis: &genesis };
                match config.only_holds() {
                    true => gatherer = Some(at),
                    false => source = source.knowing(at.roots()?),
                }
            }
            let seeding = Seeding::new(&genesis, history_blocks, source, &first)?.with(gatherer);
            let share = seeding.share_of(member);
            seeding.create(&share, (&config.data_dir, options), &progress)
        };
        // A restored or imported store is founded as it is.
        let check = |store: &Store| {
            let (held, kept) = (store.genesis(), store.chain().history_blocks);
            let why = if !held.serves(&genesis) {
                format!("{dir} has other trees or padding, those of {:?}", held.name)
            } else if self.history_blocks.is_some_and(|asked| asked != kept) {
                format!("{dir} has --history-blocks {kept}")
            } else if first.is_restored && store.stamp().is_empty() {
                format!(
                    "{dir} has no cluster's data, as after an import, and so lacks the revocations \
                     of the lost cluster whose clients this one takes. Use `forkwood restore`. Or \
                     list the revoked names in the config, keep the {} that `init` wrote, and take \
                     `is_restored` out of it",
                    layout::HOLDERS_FILE
                )
            } else if first.cluster.is_none() && store.tip().height.0 > 0 {
                format!(
                    "{dir} has blocks, and only {} says which servers were restored with it. Put \
                     the one that `init` wrote beside the config",
                    layout::HOLDERS_FILE
                )
            } else {
                return Ok(());
            };
            Err(Code::InvalidArgument.because(why))
        };
        forkwood_server::found_with(&config, first.clone(), create, check)?;
        drop(bar);
        // From now on its log says what it has had.
        config.store_options().disk.remove_all(&config.data_dir.join(recorded::FILE))?;
        output::line(format_args!(
            "Server {id} is founded in {dir}. Start it with `forkwood serve`."
        ))
    }
}
