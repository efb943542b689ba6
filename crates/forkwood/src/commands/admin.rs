//! `forkwood admin`: changes to a running cluster's servers and settings.

use super::init::Address;
use crate::arguments::{ClusterArg, Confirmation, history_blocks};
use crate::{output, progress};
use anyhow::Result;
use forkwood_client::proto::{Losses, Replacement};
use forkwood_client::{AdminCommand, Client, Server};
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a running server a voter, once it has caught up
    AddVoter {
        id: u64,
        /// HOST or HOST:PORT
        address: Address,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Swap a voter, dead or alive, for a running server in one change
    ReplaceVoter {
        old_id: u64,
        new_id: u64,
        /// The new server's HOST or HOST:PORT
        address: Address,
        /// Go on though the old voter's parts are left with one copy fewer
        #[arg(long)]
        drop_parts: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Take a voter or a follower out of the cluster
    Remove {
        id: u64,
        /// Go on though its parts are left with one copy fewer
        #[arg(long)]
        drop_parts: bool,
        /// Go on though no other archive has its old blocks, which are then lost
        #[arg(long)]
        drop_history: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Make another voter the leader
    HandOver {
        /// [default: the voter that is furthest ahead]
        id: Option<u64>,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Have a server take no new forks, and wait until it has none
    Drain {
        id: u64,
        /// Return at once
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Have a drained server take forks again
    Undrain {
        id: u64,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Have every server refuse an identity, for good
    Revoke {
        /// The common name in its certificate, such as validator-17 or node-4
        name: String,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Set how many blocks stay readable. Blocks that fall outside become final and are pruned
    History {
        #[arg(value_parser = history_blocks())]
        blocks: u64,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Say that these voters are gone, so that the others stop waiting for them
    Lost {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u64>,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let voter = |id, Address(address)| Server { id, address, voter: true };
        let done = match self {
            Self::AddVoter { id, address, cluster } => {
                send(&cluster.connect().await?, AdminCommand::AddVoter(voter(id, address))).await?;
                format!("Server {id} is a voter.")
            }
            Self::ReplaceVoter { old_id, new_id, address, drop_parts, cluster } => {
                let change = Replacement { old: old_id, new: Some(voter(new_id, address)) };
                let losses = Losses { parts: drop_parts, history: false };
                send_accepting(
                    &cluster.connect().await?,
                    AdminCommand::ReplaceVoter(change),
                    losses,
                )
                .await?;
                format!("Server {new_id} has replaced server {old_id}.")
            }
            Self::Remove { id, drop_parts, drop_history, cluster } => {
                let losses = Losses { parts: drop_parts, history: drop_history };
                send_accepting(&cluster.connect().await?, AdminCommand::RemoveServer(id), losses)
                    .await?;
                format!("Server {id} is out of the cluster, and can be stopped.")
            }
            Self::HandOver { id, cluster } => {
                send(&cluster.connect().await?, AdminCommand::HandOver(id.unwrap_or(0))).await?;
                "The leadership has been handed over.".to_owned()
            }
            Self::Drain { id, no_wait, cluster } => {
                let server = cluster.connect().await?.on(id);
                send(&server, AdminCommand::Drain(true)).await?;
                let forks = if no_wait {
                    server.status_of(id).await?.forks
                } else {
                    drained(&server, id).await?
                };
                format!("Server {id} takes no new forks, and has {forks} left.")
            }
            Self::Undrain { id, cluster } => {
                send(&cluster.connect().await?.on(id), AdminCommand::Drain(false)).await?;
                format!("Server {id} takes forks again.")
            }
            Self::Revoke { name, cluster } => {
                send(&cluster.connect().await?, AdminCommand::Revoke(name.clone())).await?;
                format!("{name:?} is revoked.")
            }
            Self::History { blocks, cluster, confirmation } => {
                let client = cluster.connect().await?;
                let consequence =
                    format!("All but the last {blocks} block(s) become final and unreadable.");
                confirmation.ask(&consequence, "prune")?;
                send(&client, AdminCommand::SetHistoryBlocks(blocks)).await?;
                format!("The last {blocks} block(s) stay readable.")
            }
            Self::Lost { ids, cluster, confirmation } => {
                let (voter, command) = cluster.connect().await?.prepare_lost(&ids).await?;
                let consequence = format!(
                    "The other voters go on without {ids:?}. That loses no block, unless so many \
                     of them were put back from older copies that, with {ids:?}, they are no \
                     minority. In that case use `forkwood restore`."
                );
                confirmation.ask(&consequence, "lost")?;
                send(&voter, command).await?;
                format!(
                    "The other voters no longer wait for {ids:?}, until they next restart. Start \
                     those again, on empty directories if need be, or use `admin replace-voter`."
                )
            }
        };
        output::line(done)
    }
}

async fn send(client: &Client, command: AdminCommand) -> Result<()> {
    send_accepting(client, command, Losses::default()).await
}

async fn send_accepting(client: &Client, command: AdminCommand, losses: Losses) -> Result<()> {
    let _waiting = progress::spinner("Waiting for the cluster");
    Ok(client.administer_accepting(command, losses).await?)
}

async fn drained(server: &Client, id: u64) -> Result<u64> {
    let waiting = progress::spinner("");
    loop {
        match server.status_of(id).await?.forks {
            0 => return Ok(0),
            forks => waiting.set_message(format!("Waiting for {forks} fork(s) to end")),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
