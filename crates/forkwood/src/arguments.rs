//! Options that several subcommands share.

use anyhow::{Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use forkwood_access::target::connect;
use forkwood_aztec::SOCKET_HISTORY_BLOCKS;
use forkwood_client::{Client, read_settings};
use forkwood_cluster::layout::Holding;
use forkwood_server::Role;
use forkwood_store::{DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
use forkwood_trees::{ExtentLevel, Genesis, HashFunction, Seed};
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The client config that names the cluster and holds your credentials
    #[arg(long, env = "FORKWOOD_CLUSTER", value_name = "CLIENT.TOML")]
    cluster: PathBuf,
}

impl ClusterArg {
    pub async fn connect(&self) -> Result<Client> {
        connect(&self.cluster).await
    }

    /// The cluster's directory, if the config is in it.
    pub fn layout(&self) -> Option<forkwood_cluster::layout::Layout> {
        forkwood_cluster::layout::Layout::around(&self.cluster)
    }
}

/// For a command that has `--cluster`, and otherwise works on a state that it deletes afterwards.
#[derive(clap::Args)]
pub struct TemporaryArg {
    /// Use a temporary state, even though FORKWOOD_CLUSTER is set
    #[arg(long, conflicts_with = "cluster")]
    temporary: bool,
}

impl TemporaryArg {
    /// Ends the process if the user may expect the variable's cluster. To take that unasked would be
    /// worse than to ignore it, since a trial's blocks would stay on a real chain.
    pub fn exit_unless_meant(&self) {
        let named = std::env::var_os("FORKWOOD_CLUSTER").filter(|config| !config.is_empty());
        if let (Some(config), false) = (named, self.temporary) {
            let choices = format!(
                "FORKWOOD_CLUSTER is set, but this command changes a cluster only if it is named. \
                 Give `--cluster {}`, or `--temporary` for a state that is deleted afterwards\n",
                config.display()
            );
            clap::Error::raw(clap::error::ErrorKind::MissingRequiredArgument, choices).exit();
        }
    }
}

#[derive(clap::Args)]
pub struct GenesisArgs {
    /// Built-in trees [default for a new state: ledgerline]
    #[arg(long, value_parser = Genesis::PROFILES)]
    profile: Option<String>,
    /// The hash of the built-in trees [default for a new state: poseidon2]
    #[arg(long, value_parser = hash_function(), conflicts_with = "genesis")]
    hash: Option<HashFunction>,
    /// A file that describes your own trees
    #[arg(long, value_name = "GENESIS.TOML", conflicts_with = "profile")]
    genesis: Option<PathBuf>,
}

impl GenesisArgs {
    pub fn or_default(&self) -> Result<Genesis> {
        let by_default = || Genesis::default().with_hash(self.hash.unwrap_or_default());
        Ok(self.given()?.unwrap_or_else(by_default))
    }

    /// With `leaves` generated leaves, if there are any.
    pub fn seeded(&self, leaves: Option<u64>) -> Result<Genesis> {
        let mut genesis = self.or_default()?;
        if let Some(leaves) = leaves {
            genesis.seed = (leaves > 0).then_some(Seed { seed: 1, leaves });
        }
        Ok(genesis)
    }

    /// An existing state keeps its trees, so asking for others would give unexpected roots.
    pub fn check(&self, existing: &Genesis) -> Result<()> {
        let given = self.given()?;
        if let Some(asked) = given.as_ref().map(Genesis::hash).or(self.hash) {
            let has = existing.hash();
            ensure!(has == asked, "this state has the hash {has}, and not {asked}");
        }
        if let Some(given) = given {
            let (has, asked) = (&existing.name, &given.name);
            ensure!(
                existing.serves(&given),
                "this state has the trees and padding of {has:?}, not those asked for ({asked:?})"
            );
        }
        Ok(())
    }

    fn given(&self) -> Result<Option<Genesis>> {
        if let Some(file) = &self.genesis {
            return read_genesis(file).map(Some);
        }
        let profile = self.profile.as_deref().map(Genesis::profile).transpose()?;
        Ok(profile.map(|profile| profile.with_hash(self.hash.unwrap_or_default())))
    }
}

pub fn hash_function() -> impl TypedValueParser<Value = HashFunction> {
    PossibleValuesParser::new(HashFunction::ALL.map(HashFunction::name))
        .try_map(|name| name.parse())
}

pub fn read_genesis(file: &Path) -> Result<Genesis> {
    Ok(read_settings(file, Genesis::validate)?)
}

/// A block that leaves the window is final, and Aztec may unwind an unproven epoch of 384 blocks.
pub fn default_history_blocks(genesis: &Genesis) -> u64 {
    match genesis.name.as_str() {
        "aztec-5" | "aztec-6" => SOCKET_HISTORY_BLOCKS,
        name if name.starts_with("aztec") => 512,
        _ => DEFAULT_HISTORY_BLOCKS,
    }
}

pub fn history_blocks() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(u64).range(1..=MAX_HISTORY_BLOCKS)
}

#[derive(clap::Args)]
pub struct Confirmation {
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

impl Confirmation {
    /// Shows `consequence`, and succeeds only if the user then types `word` or gave `--yes`.
    pub fn ask(&self, consequence: &str, word: &str) -> Result<()> {
        self.ask_on(std::io::stderr(), consequence, word)
    }

    fn ask_on(&self, mut screen: impl Write, consequence: &str, word: &str) -> Result<()> {
        writeln!(screen, "{consequence}")?;
        if self.yes {
            return Ok(());
        }
        write!(screen, "Type {word:?} to go on: ")?;
        let mut typed = String::new();
        std::io::stdin().read_line(&mut typed)?;
        if typed.trim() != word {
            bail!("not confirmed, so nothing has changed (--yes confirms in a script)");
        }
        Ok(())
    }

    /// [`Self::ask`], but only of a person. Scripts have always run these commands without `--yes`.
    pub fn ask_at_a_terminal(&self, consequence: &str, word: &str) -> Result<()> {
        if !std::io::stdin().is_terminal() {
            return Ok(());
        }
        // Errors may go to a file or a pipe, where nobody would see the question.
        match std::fs::File::options().write(true).open("/dev/tty") {
            Ok(terminal) => self.ask_on(terminal, consequence, word),
            Err(_) => self.ask(consequence, word),
        }
    }
}

/// What a server that joins is to hold.
#[derive(clap::Args)]
pub struct HoldingArgs {
    /// Make it a holder, which keeps extents of the state and takes no clients
    #[arg(long, conflicts_with_all = ["voter", "archive"])]
    pub holder: bool,
    /// A holder's failure zone. Without --holder, the server is a holder besides its other role
    #[arg(long, value_name = "NAME", conflicts_with = "archive")]
    pub zone: Option<String>,
    /// Make it an archive, which keeps every block. It copies the history of any other archive
    #[arg(long, conflicts_with = "voter")]
    archive: bool,
}

impl HoldingArgs {
    pub fn role(&self, is_voter: bool) -> Role {
        match (is_voter, self.holder) {
            (true, _) => Role::Voter,
            (_, true) => Role::Holder,
            _ => Role::Follower,
        }
    }
}

pub fn extent_level(text: &str) -> Result<ExtentLevel> {
    Ok(text.parse::<u8>()?.try_into()?)
}

impl From<HoldingArgs> for Holding {
    fn from(HoldingArgs { zone, archive, .. }: HoldingArgs) -> Self {
        Self { zone, archive }
    }
}
