//! `forkwood mirror`: the config and certificates of a mirror, for whoever is to run it.

use super::init::{Address, listen_where_reachable};
use crate::output;
use anyhow::Result;
use forkwood_client::ClientConfig;
use forkwood_cluster::layout::{Layout, SERVER_FILE};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// HOST or HOST:PORT, as your own clients reach the mirror [default port: 7400]
    address: Address,
    /// The config that the cluster's operator has issued to you, with the role mirror
    #[arg(long, value_name = "CLIENT.TOML")]
    of: PathBuf,
    /// Where to write. Keep it safe: it holds the key that issues your clients' certificates
    #[arg(long)]
    dir: PathBuf,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (layout, upstream) = (Layout::new(&self.dir)?, ClientConfig::load(&self.of)?);
        let (id, client) =
            layout.write_mirror(&upstream, self.address.0, listen_where_reachable).await?;
        output::line(format_args!(
            "Run: forkwood serve --config {}\n\
             Copy only that file's directory to the mirror's host.\n\
             Read with --cluster {}, and give each validator an identity of its own:\n  \
             forkwood issue client NAME --role reader --dir {}",
            layout.server_dir(id).join(SERVER_FILE).display(),
            client.display(),
            self.dir.display()
        ))
    }
}
