//! `forkwood serve` and `forkwood found`: one server, from its config.

use crate::arguments::{history_blocks, read_genesis};
use crate::{output, progress, signals};
use anyhow::Result;
use forkwood_server::local::pid_file::PidFile;
use forkwood_server::{ServerConfig, layout};
use forkwood_store::DEFAULT_HISTORY_BLOCKS;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The server's config
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
    /// Stop when standard input ends, as it does when a parent process dies
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
}

#[derive(clap::Args)]
pub struct FoundArgs {
    /// The server's config
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
    /// The same on every founding server [default: genesis.toml beside the config]
    #[arg(long, value_name = "GENESIS.TOML")]
    genesis: Option<PathBuf>,
    /// How many blocks stay readable; the same on every founding server
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    #[arg(default_value_t = DEFAULT_HISTORY_BLOCKS)]
    history_blocks: u64,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let config = ServerConfig::load(&self.config)?;
        let signalled = signals::stop_request()?;
        let _pid_file = config.pid_file.as_deref().map(PidFile::claim).transpose()?;
        let orphaned = async {
            if !self.stop_with_stdin {
                return std::future::pending().await;
            }
            let _ = tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await;
        };
        let stop = async {
            tokio::select! {
                () = signalled => {}
                () = orphaned => {}
            }
        };
        Ok(forkwood_server::serve(config, stop).await?)
    }
}

impl FoundArgs {
    pub fn run(self) -> Result<()> {
        let config = ServerConfig::load(&self.config)?;
        let beside_config = || self.config.with_file_name(layout::GENESIS_FILE);
        let genesis = read_genesis(&self.genesis.unwrap_or_else(beside_config))?;
        let bar = progress::seeding(&genesis);
        forkwood_server::found(&config, &genesis, self.history_blocks, &|leaves| {
            bar.set_position(leaves)
        })?;
        drop(bar);
        let (id, dir) = (config.id, config.data_dir.display());
        output::line(format_args!(
            "Server {id} is founded in {dir}. Start it with `forkwood serve`."
        ))
    }
}
