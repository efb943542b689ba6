//! `forkwood admin`: changes to a running cluster's servers and settings.

use super::{init::Address, settings, status::Versions};
use crate::arguments::{ClusterArg, Confirmation, history_blocks};
use crate::{output, window};
use anyhow::{Context, Result, ensure};
use forkwood_access::progress;
use forkwood_client::proto::{Losses, Replacement};
use forkwood_client::wire::verdict_or_unknown;
use forkwood_client::{AdminCommand, Client, Server};
use forkwood_store::ClusterVersion;
use forkwood_trees::{Code, Error};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// How long a drain waits beyond a lease, by when every abandoned fork has ended.
const DRAIN_GRACE: Duration = Duration::from_secs(20);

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
        /// Do not move the old voter's data off first, which leaves it with one copy fewer
        #[arg(long)]
        drop_copies: bool,
        /// Go on though no other archive has the old voter's old blocks, which are then lost
        #[arg(long)]
        drop_history: bool,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Take a server out of the cluster, once its extents have moved to others
    Remove {
        id: u64,
        /// Do not move its data off first, which leaves it with one copy fewer
        #[arg(long)]
        drop_copies: bool,
        /// Go on though no other archive has its old blocks, which are then lost
        #[arg(long)]
        drop_history: bool,
        /// Take back a removal whose extents are still moving
        #[arg(long, conflicts_with_all = ["drop_copies", "drop_history"])]
        cancel: bool,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Make another voter the leader
    HandOver {
        /// [default: the voter that is furthest ahead]
        id: Option<u64>,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Check that the chain can do without a server, and wait until its forks have ended
    Drain {
        id: u64,
        /// Return at once
        #[arg(long)]
        no_wait: bool,
        /// Go on though the chain halts while the server is stopped
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Put a drained server back in service
    Undrain {
        id: u64,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Change settings or limits on every server, with no restart. KEY=default takes a limit back
    Set {
        #[arg(required = true, value_name = "KEY=VALUE", value_parser = settings::key_and_value)]
        settings: Vec<(String, String)>,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Show the cluster's settings, and the limits that each server goes by
    Settings {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Have every server refuse an identity, for good
    Revoke {
        /// The common name in its certificate, such as validator-17 or node-4
        name: String,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        confirmation: Confirmation,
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
    /// Raise the cluster's version, once every server runs the new program. None can then go back
    FinishUpgrade {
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
            Self::ReplaceVoter {
                old_id,
                new_id,
                address,
                drop_copies,
                drop_history,
                cluster,
                confirmation,
            } => {
                let change = Replacement { old: old_id, new: Some(voter(new_id, address)) };
                let losses = Losses { copies: drop_copies, history: drop_history };
                confirmation.ask_at_a_terminal(&cost_of_removal(old_id, losses), "replace")?;
                let command = AdminCommand::ReplaceVoter(change);
                take_out(&cluster.connect().await?, old_id, command, losses).await?;
                format!("Server {new_id} has replaced server {old_id}.")
            }
            Self::Remove { id, cancel: true, cluster, .. } => {
                send(&cluster.connect().await?, AdminCommand::Reinstate(id)).await?;
                format!("Server {id} stays a holder.")
            }
            Self::Remove { id, drop_copies, drop_history, cluster, confirmation, .. } => {
                let losses = Losses { copies: drop_copies, history: drop_history };
                confirmation.ask_at_a_terminal(&cost_of_removal(id, losses), "remove")?;
                take_out(&cluster.connect().await?, id, AdminCommand::RemoveServer(id), losses)
                    .await?;
                format!("Server {id} is out of the cluster, and can be stopped.")
            }
            Self::HandOver { id, cluster } => {
                send(&cluster.connect().await?, AdminCommand::HandOver(id.unwrap_or(0))).await?;
                "The leadership has been handed over.".to_owned()
            }
            Self::Drain { id, no_wait, force, cluster } => {
                drain(&cluster.connect().await?, id, no_wait, force).await?
            }
            Self::Undrain { id, cluster } => {
                let client = cluster.connect().await?;
                match takes_forks(&client, id) {
                    true => send(&client.on(id), AdminCommand::Drain(false)).await?,
                    false => send(&client, AdminCommand::CancelStop(id)).await?,
                }
                format!("Server {id} is in service again.")
            }
            Self::Set { settings, cluster, confirmation } => {
                settings::set(&cluster.connect().await?, settings, &confirmation).await?
            }
            Self::Settings { json, cluster } => {
                return settings::show(&cluster.connect().await?, json).await;
            }
            Self::Revoke { name, cluster, confirmation } => {
                let consequence = format!("Every server will refuse {name:?}, for good.");
                confirmation.ask_at_a_terminal(&consequence, "revoke")?;
                send(&cluster.connect().await?, AdminCommand::Revoke(name.clone())).await?;
                let layout = cluster.layout().context("this config is not in it");
                if let Err(why) = layout.and_then(|it| it.note_revoked(&name)) {
                    eprintln!(
                        "Take a backup that has this revocation. The authority's directory has no \
                         record of it: {why:#}"
                    );
                }
                format!("{name:?} is revoked.")
            }
            Self::History { blocks, cluster, confirmation } => {
                let client = cluster.connect().await?;
                confirmation
                    .ask(&window::consequence(&client.overview().await, blocks), "prune")?;
                send(&client, AdminCommand::SetHistoryBlocks(blocks)).await?;
                format!("The last {blocks} block(s) stay readable.")
            }
            Self::FinishUpgrade { cluster, confirmation } => {
                finish_upgrade(&cluster.connect().await?, &confirmation).await?
            }
            Self::Lost { ids, cluster, confirmation } => {
                let (voter, command) = cluster.connect().await?.prepare_lost(&ids).await?;
                let consequence = format!(
                    "The other voters go on without {ids:?}. That loses no block, unless so many \
                     of them were put back from older copies that, with {ids:?}, they are no \
                     minority. In that case use `forkwood restore`. Block numbers leap by a \
                     multiple of 2^32, so programs must keep them in 64 bits."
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

async fn finish_upgrade(client: &Client, confirmation: &Confirmation) -> Result<String> {
    let Versions { version, newest_version, .. } = Versions::of(&client.leaders_overview().await?);
    if newest_version <= version {
        return Ok(format!(
            "The cluster is at version {version}, and no server supports a later one."
        ));
    }
    let consequence = format!(
        "The cluster goes from version {version} to {newest_version}, for good. Servers, mirrors and \
         backups then need Forkwood {} or later, and only an earlier backup leads back.",
        ClusterVersion(newest_version).release()
    );
    confirmation.ask(&consequence, "finish")?;
    send(client, AdminCommand::RaiseClusterVersion(newest_version)).await?;
    Ok(format!("The cluster is at version {newest_version}."))
}

fn cost_of_removal(id: u64, losses: Losses) -> String {
    let copies = if losses.copies { " Its copies of the state are given up." } else { "" };
    let history = if losses.history { " Old blocks that only it has are lost." } else { "" };
    format!("Server {id} leaves for good, and its name is revoked.{copies}{history}")
}

/// Sends a command by which `leaver` goes, once its extents have moved to others.
pub async fn take_out(
    client: &Client,
    leaver: u64,
    command: AdminCommand,
    losses: Losses,
) -> Result<()> {
    let mut told = None;
    if !losses.copies {
        let progress = |left| {
            if told.is_none() {
                eprintln!("The move goes on if this is interrupted. Repeat the command to finish.");
            }
            if told.replace(left) != Some(left) {
                eprintln!("Server {leaver} has {left} extent(s) left.");
            }
        };
        client.retire(leaver, progress).await?;
    }
    let outcome = send_accepting(client, command, losses).await;
    if told.is_none() {
        return outcome;
    }
    let error = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Error>());
    if error.is_some_and(|error| error.code == Code::InvalidArgument) {
        send(client, AdminCommand::Reinstate(leaver)).await.map_err(after_a_change)?;
    }
    outcome.map_err(after_a_change)
}

/// Once one step of a command has taken effect, the failure of another must not say that none has.
fn after_a_change(error: anyhow::Error) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, |error| verdict_or_unknown(error).into())
}

fn takes_forks(client: &Client, id: u64) -> bool {
    client.servers().iter().any(|server| server.id == id)
}

async fn drain(client: &Client, id: u64, no_wait: bool, force: bool) -> Result<String> {
    let overview = client.overview().await;
    let row = overview.server(id).with_context(|| format!("server {id} is not a member"))?;
    // Until the holders have taken the base over, any fork server may have parts of it.
    let may_have_parts = overview.spread.iter().any(|it| it.floor.unwrap_or_default().quorum == 0);
    let is_archive = row.status.as_ref().is_some_and(|it| !it.archived.is_empty());
    let prepare = async || {
        let needs_check =
            !force && (row.voter || row.holder.is_some() || may_have_parts || is_archive);
        // A server that only holds gets its mark from the leader.
        if !needs_check && !row.only_holds {
            return Ok(());
        }
        let prepared = async {
            client.leaders_overview().await?;
            let losses = Losses { copies: force, history: false };
            send_accepting(client, AdminCommand::PrepareStop(id), losses).await
        };
        prepared.await.with_context(|| match force {
            true => format!("server {id} is not marked, so other drains may still count on it"),
            false => format!("server {id} must not stop (--force overrides)"),
        })
    };
    prepare().await?;
    if row.only_holds {
        return Ok(format!("Server {id} can be stopped."));
    }
    let server = client.on(id);
    send(&server, AdminCommand::Drain(true)).await?;
    // Of two drains at once, at least one now sees the other.
    if let Err(refusal) = prepare().await {
        send(&server, AdminCommand::Drain(false)).await.map_err(after_a_change)?;
        return Err(refusal);
    }
    let forks = match no_wait {
        true => server.status_of(id).await.map(|status| status.forks).map_err(Into::into),
        false => drained(&server, id).await,
    };
    let forks = forks.map_err(after_a_change)?;
    Ok(format!("Server {id} takes no new forks, and has {forks} left."))
}

async fn send(client: &Client, command: AdminCommand) -> Result<()> {
    send_accepting(client, command, Losses::default()).await
}

async fn send_accepting(client: &Client, command: AdminCommand, losses: Losses) -> Result<()> {
    let _waiting = progress::spinner("Waiting for the cluster");
    Ok(client.administer_accepting(command, losses).await?)
}

async fn drained(server: &Client, id: u64) -> Result<u64> {
    let (waiting, started) = (progress::spinner(""), Instant::now());
    let limits = server.status_of(id).await?.limits.unwrap_or_default().in_effect;
    let lease = Duration::from_millis(limits.get("lease_ms").map_or(Ok(0), |ms| ms.parse())?);
    loop {
        let forks = server.forks_on(id).await?;
        if forks.is_empty() {
            return Ok(0);
        }
        let owners = BTreeSet::from_iter(forks.iter().map(|fork| fork.owner.as_str()));
        let left = format!("{} fork(s) of {}", forks.len(), Vec::from_iter(owners).join(", "));
        ensure!(
            started.elapsed() < lease + DRAIN_GRACE,
            "server {id} takes no new forks, but still has {left}. Have them closed and repeat \
             this, or stop the server all the same, which ends them"
        );
        waiting.set_message(format!("Waiting for {left}"));
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
