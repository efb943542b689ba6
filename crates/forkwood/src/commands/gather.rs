//! `forkwood gather`: the roots of a seed, from the holders that are being founded.

use crate::arguments::read_genesis;
use crate::{output, signals};
use anyhow::Result;
use forkwood_cluster::layout::{GENESIS_FILE, ROOTS_FILE};
use forkwood_server::ServerConfig;
use std::{cell::Cell, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The config of a founder on the host that `init --gather-at` named
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let config = ServerConfig::load(&self.config)?;
        let genesis = read_genesis(&self.config.with_file_name(GENESIS_FILE))?;
        let first = forkwood_access::setup::first_holders(&self.config, &config)?;
        let (file, shown) = (self.config.with_file_name(ROOTS_FILE), Cell::new(None));
        let progress = |agreed, all| {
            let end = if agreed == all { " Stop this once every server is founded." } else { "" };
            if shown.replace(Some(agreed)) != Some(agreed) {
                let line = format!("The holders agree on {agreed} of {all} extents.{end}");
                let _unless_nobody_reads = output::line(line);
            }
        };
        tokio::select! {
            () = signals::stop_request()? => Ok(()),
            failure = forkwood_cluster::gather(&config, (&genesis, &first), &file, progress) => match failure? {},
        }
    }
}
