//! The subcommands, a file for each or for a few that belong together.

mod admin;
mod adopt;
mod backup;
mod bench;
mod block;
mod chaos;
mod cluster;
mod completions;
mod demo;
mod events;
mod export;
mod forks;
mod found;
mod gather;
mod init;
mod issue;
mod leaf;
mod mirror;
mod proof;
mod restore;
mod rewind;
mod run;
mod serve;
mod settings;
mod status;
mod timings;
pub mod upgrade;
mod verify;
mod witness;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run slots on a temporary cluster of three servers, and show the result
    Demo(demo::Args),
    /// Start and stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one server in the foreground
    Serve(serve::Args),
    /// Run a script of JSON requests on a cluster or an embedded store
    Run(run::Args),
    /// Run a rollup's slots as load, check the answers and report the times
    Bench(bench::Args),
    /// Run load and faults, and check what clients saw against the guarantees
    Chaos(chaos::Args),
    /// Time single operations on a temporary state
    Timings(timings::Args),
    /// Show each server's role, lag, forks, pins and disk
    Status(status::Args),
    /// Show the newest block of the chain
    Tip(block::TipArgs),
    /// Show a block's header
    Block(block::Args),
    /// Follow the chain's commits, rewinds and finalizations, as JSON lines
    Events(events::Args),
    /// List the leaves that a block added or altered, as JSON
    Changes(events::ChangesArgs),
    /// Read a leaf, by index or by key
    Leaf(leaf::Args),
    /// Get or check a proof of membership or non-membership
    #[command(subcommand)]
    Proof(proof::Command),
    /// Save a block's witness, or check one with no server
    #[command(subcommand)]
    Witness(witness::Command),
    /// List the live forks, and who pins which block
    Forks(forks::Args),
    /// Move the tip back to an earlier block
    Rewind(rewind::Args),
    /// Forbid rewinds to below a block
    Finalize(rewind::FinalizeArgs),
    /// Write the configs, genesis and certificates for a list of hosts
    Init(init::Args),
    /// Write the config and certificates of a mirror, which follows a cluster from outside
    Mirror(mirror::Args),
    /// Create a founding server's state, once, before its first start
    Found(found::Args),
    /// Collect and pass on a seed's roots while the servers are founded, after `init --gather-at`
    Gather(gather::Args),
    /// Issue credentials to a client or to a new server
    #[command(subcommand)]
    Issue(issue::Command),
    /// Change a running cluster's servers, leader or history, or revoke an identity
    #[command(subcommand)]
    Admin(admin::Command),
    /// Check every hash, link and index entry of a stopped server against its roots
    Verify(verify::Args),
    /// Bring a stopped server's config and data up from an earlier release
    Upgrade(upgrade::Args),
    /// Vouch for the volumes or the history of a data directory that is refused or doubted
    Adopt(adopt::Args),
    /// Copy a running cluster's state into a directory, verify it, and keep it current
    Backup(backup::Args),
    /// Make a verified data directory from a backup
    Restore(restore::Args),
    /// Write a block's leaves as CSV files
    Export(export::Args),
    /// Make a store from leaves in CSV files
    Import(export::ImportArgs),
    /// Serve the socket through which Aztec's node and VM reach their world state
    #[command(subcommand)]
    Msgpack(forkwood_aztec::Command),
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => args.run().await,
            Self::Cluster(command) => command.run().await,
            Self::Serve(args) => args.run().await,
            Self::Run(args) => args.run().await,
            Self::Bench(args) => args.run().await,
            Self::Chaos(args) => args.run().await,
            Self::Timings(args) => args.run().await,
            Self::Status(args) => args.run().await,
            Self::Tip(args) => args.run().await,
            Self::Block(args) => args.run().await,
            Self::Events(args) => args.run().await,
            Self::Changes(args) => args.run().await,
            Self::Leaf(args) => args.run().await,
            Self::Proof(command) => command.run().await,
            Self::Witness(command) => command.run().await,
            Self::Forks(args) => args.run().await,
            Self::Rewind(args) => args.run().await,
            Self::Finalize(args) => args.run().await,
            Self::Init(args) => args.run().await,
            Self::Mirror(args) => args.run().await,
            Self::Found(args) => args.run().await,
            Self::Gather(args) => args.run().await,
            Self::Issue(command) => command.run().await,
            Self::Admin(command) => command.run().await,
            Self::Verify(args) => args.run().await,
            Self::Upgrade(args) => args.run(),
            Self::Adopt(args) => args.run(),
            Self::Backup(args) => args.run().await,
            Self::Restore(args) => args.run().await,
            Self::Export(args) => args.run().await,
            Self::Import(args) => args.run().await,
            Self::Msgpack(command) => command.run(crate::signals::stop_request()?).await,
            Self::Completions(args) => args.run(),
        }
    }

    pub fn default_log_filter(&self) -> &'static str {
        match self {
            Self::Serve(_) => "warn,forkwood=info,openraft=off",
            _ => "warn",
        }
    }
}
