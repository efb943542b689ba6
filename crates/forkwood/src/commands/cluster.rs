//! `forkwood cluster`: a cluster of processes on this machine.

use crate::arguments::{
    Confirmation, GenesisArgs, HoldingArgs, default_history_blocks, extent_level, history_blocks,
};
use crate::output;
use anyhow::{Result, ensure};
use forkwood_access::stopped::{first_lacking, history_of};
use forkwood_access::target::connect;
use forkwood_access::{progress, setup};
use forkwood_client::{AdminCommand, Client, Server, ServerStatus, proto::Replacement};
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_trees::{ExtentLevel, ServerId};
use std::env::current_exe;
use std::path::{Path, PathBuf};
use std::time::Duration;

const POLL_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or reopen a cluster on free loopback ports, and return when it serves
    Up(Up),
    /// Stop its servers, also those restarted by hand. The data stays
    Down {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start one more server, and return when it has copied the state and joined
    Add {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
        /// Make it a voter, not a follower
        #[arg(long)]
        voter: bool,
        /// Let it take this voter's place, and stop that one
        #[arg(long, value_name = "ID", requires = "voter")]
        replace: Option<u64>,
        #[command(flatten)]
        holding: HoldingArgs,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

/// A cluster that exists keeps its settings, and refuses options that differ from them.
#[derive(clap::Args)]
pub struct Up {
    /// Where the configs, certificates, logs and data go
    #[arg(long)]
    dir: PathBuf,
    /// Servers that hold the log and elect the leader [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=9))]
    voters: Option<u64>,
    /// Servers that take forks without voting [default: 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=1000))]
    followers: Option<u64>,
    /// Further followers, which keep every block [default: 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=9))]
    archives: Option<u64>,
    /// Above 1, each voter holds a copy of the state together with N - 1 followers [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=256))]
    parts: Option<u64>,
    /// Further servers that only hold. The state is spread over all of them [default: 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=2000))]
    holders: Option<u64>,
    /// How many holders keep each extent, until `admin set` changes that [default: one a voter if there are that many holders, and at least 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    copies: Option<u8>,
    /// An extent has 2 to this power leaves, from 12 to 24 [default: low enough to spread the seed]
    #[arg(long, value_name = "N", value_parser = extent_level)]
    extent_level: Option<ExtentLevel>,
    #[command(flatten)]
    genesis: GenesisArgs,
    /// Seed block 0 with this many generated leaves
    #[arg(long, value_name = "N")]
    leaves: Option<u64>,
    /// How many blocks stay readable [default: 256; Aztec 4: 512; later ones: 2048]
    #[arg(long, value_name = "N", value_parser = history_blocks())]
    history_blocks: Option<u64>,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Up(up) => up.run().await,
            Self::Down { dir } => LocalCluster::open(&dir, &current_exe()?)?.down().await,
            Self::Add { dir, voter, replace, holding, confirmation } => {
                if let Some(old) = replace {
                    let consequence = format!("Server {old} leaves for good.");
                    confirmation.ask_at_a_terminal(&consequence, "replace")?;
                }
                add(&dir, voter, replace, holding).await
            }
        }
    }
}

impl Up {
    async fn run(self) -> Result<()> {
        let reopened = LocalCluster::exists(&self.dir);
        let mut cluster = match reopened {
            true => self.reopen()?,
            false => setup::create_cluster(&self.dir, &self.options()?)?,
        };
        cluster.detach();
        let starting = progress::spinner("Starting the servers");
        let up = cluster.up().await?;
        drop(starting);
        let config = cluster.client_config_path();
        if reopened {
            self.check_history(&connect(&config).await?).await?;
        }
        let servers = up.len();
        if let Some(monitor) = cluster.config(up[0])?.monitor {
            output::line(format_args!("Status page: http://{monitor}/"))?;
        }
        output::line(format_args!("{servers} server(s) are up. Use --cluster {}", config.display()))
    }

    fn options(&self) -> Result<LocalOptions> {
        let default = LocalOptions::default();
        let genesis = self.genesis.seeded(self.leaves)?;
        Ok(LocalOptions {
            voters: self.voters.unwrap_or(default.voters),
            followers: self.followers.unwrap_or(default.followers),
            archives: self.archives.unwrap_or(default.archives),
            parts: self.parts.unwrap_or(default.parts),
            holders: self.holders.unwrap_or(default.holders),
            copies: self.copies,
            extent_level: self.extent_level,
            history_blocks: self.history_blocks.unwrap_or(default_history_blocks(&genesis)),
            genesis,
        })
    }

    fn reopen(&self) -> Result<LocalCluster> {
        let cluster = LocalCluster::open(&self.dir, &current_exe()?)?;
        let existing = cluster.options()?;
        self.genesis.check(&existing.genesis)?;
        let level = |level: Option<ExtentLevel>| level.map(|it| u64::from(it.get()));
        let settings = [
            ("--voters", self.voters, existing.voters),
            ("--followers", self.followers, existing.followers),
            ("--archives", self.archives, existing.archives),
            ("--parts", self.parts, existing.parts),
            ("--holders", self.holders, existing.holders),
            ("--copies", self.copies.map(u64::from), existing.copies.map_or(0, u64::from)),
            ("--extent-level", level(self.extent_level), level(existing.extent_level).unwrap_or(0)),
            ("--leaves", self.leaves, existing.genesis.seed.map_or(0, |seed| seed.leaves)),
        ];
        let dir = self.dir.display();
        for (option, asked, has) in settings {
            ensure!(asked.is_none_or(|n| n == has), "the cluster in {dir} has {option} {has}");
        }
        Ok(cluster)
    }

    /// The window is replicated state, so only a running cluster can tell it.
    async fn check_history(&self, client: &Client) -> Result<()> {
        let Some(asked) = self.history_blocks else { return Ok(()) };
        let has = client.status_of(client.servers()[0].id).await?.history_blocks;
        ensure!(
            asked == has,
            "the cluster is up, but with --history-blocks {has}; `forkwood admin history` changes it"
        );
        Ok(())
    }
}

async fn add(
    dir: &Path,
    voter: bool,
    replace: Option<u64>,
    mut holding: HoldingArgs,
) -> Result<()> {
    let mut cluster = LocalCluster::open(dir, &current_exe()?)?;
    cluster.detach();
    let client = connect(&cluster.client_config_path()).await?;
    let predecessor = replace.and_then(|old| cluster.config(ServerId(old)).ok()?.holder);
    holding.zone = holding.zone.or(predecessor.map(|it| it.zone));
    let member = match holding.holder && holding.zone.is_none() {
        true => cluster.add_holder()?,
        false => cluster.add(holding.role(voter), &holding.into())?,
    };
    let id = member.id;
    let role = member.role;
    let joining = progress::spinner("Joining");
    cluster.start(id)?;
    if cluster.config(id)?.holder.is_some() && !cluster.only_holds(id) {
        await_place_in_map(&cluster, &client, id).await?;
    }
    let new = Server { id: id.0, address: member.address, voter };
    if let Some(old) = replace {
        let command = AdminCommand::ReplaceVoter(Replacement { old, new: Some(new) });
        super::admin::take_out(&client, old, command, <_>::default()).await?;
        let members = client.refresh_servers().await?.into_iter().map(|it| ServerId(it.id));
        cluster.keep_reachable(&Vec::from_iter(members.filter(|id| id.0 != old)))?;
        cluster.stop(ServerId(old)).await?;
    } else if voter {
        client.administer(AdminCommand::AddVoter(new)).await?;
    }
    cluster.serving(id).await?;
    if cluster.config(id)?.archive {
        await_history(&connect(&cluster.client_config_path()).await?, id.0).await?;
    }
    drop(joining);
    output::line(format_args!("Server {id} has joined as a {role}."))
}

/// Until then its room does not count, so no other holder can leave its extents to it.
async fn await_place_in_map(cluster: &LocalCluster, client: &Client, id: ServerId) -> Result<()> {
    while client.leaders_overview().await?.server(id.0).is_none_or(|row| row.holder.is_none()) {
        let log = cluster.log_path(id);
        ensure!(cluster.pid(id).is_some(), "server {id} has stopped; see {}", log.display());
        tokio::time::sleep(POLL_PAUSE).await;
    }
    Ok(())
}

/// Waits until a new archive, which serves meanwhile, has the blocks of every sound one that answers.
async fn await_history(client: &Client, id: u64) -> Result<()> {
    let is_sound = |status: &ServerStatus| status.counters.get("archive_faults") == Some(&0);
    loop {
        let own = client.status_of(id).await?;
        let others = client.status().await.into_iter().flat_map(|(_, status)| status);
        let has_more =
            |other: ServerStatus| first_lacking(&history_of(&own), &history_of(&other)).is_some();
        if !others.filter(is_sound).any(has_more) {
            return Ok(());
        }
        ensure!(is_sound(&own), "server {id} has joined, but lacks blocks: {}", own.waiting_for);
        tokio::time::sleep(POLL_PAUSE).await;
    }
}
