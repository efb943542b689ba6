//! `forkwood backup`.

mod board;
mod copy;
mod follow;
mod history;
mod servers;
mod share;

use crate::arguments::ClusterArg;
use crate::shares::{self, Place};
use anyhow::{Context, Result};
use forkwood_client::Client;
use forkwood_replica::backup::BackupRequest;
use forkwood_store::{Contents, Inspected};
use servers::{REPORT_PERIOD, refresh_servers, tell_voters};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A new directory, or that of a backup that was cut short or is to be followed
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    #[command(flatten)]
    choice: history::Choice,
    /// After the copy, add each new block until the command is stopped
    #[arg(long)]
    follow: bool,
    /// Write only the Kth of N shares, to DIR/share-K-of-N. All N commands run at once, on any
    /// machines, and their DIRs have the same last name. The first has the chain, and any log
    #[arg(long, value_name = "K/N")]
    share: Option<Place>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let path = std::path::absolute(&self.to)?;
        let name = path.file_name().context("--to must end with the backup's name")?;
        let name = name.to_string_lossy();
        let copy = async || match self.share {
            Some(place) => share::write(&client, (&self.to, &name), place, self.choice).await,
            None => copy::copy(&client, &self.to, self.choice).await,
        };
        if !self.follow || self.share.is_some_and(|place| place.share > 1) {
            return copy().await;
        }
        let dir = match self.share {
            Some(place) => place.dir_in(&self.to),
            None => shares::in_or_itself(&self.to)?.swap_remove(0),
        };
        if !is_complete(&dir)? {
            tokio::select! {
                copied = copy() => copied?,
                never = hold_logs(&client) => never,
                never = async { loop { refresh_servers(&client).await; } } => never,
            }
        }
        follow::follow(&self.cluster, &client, &dir, &name).await
    }
}

fn is_complete(dir: &Path) -> Result<bool> {
    let found = Inspected::of(dir)?;
    Ok(found.contents == Contents::Store && found.unfinished.is_none())
}

/// Checking a large copy can take longer than the logs last.
async fn hold_logs<T>(client: &Client) -> T {
    loop {
        tell_voters::<()>(client, &BackupRequest::HoldLog).await;
        tokio::time::sleep(REPORT_PERIOD).await;
    }
}
