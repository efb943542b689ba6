//! `forkwood proof`: gets a proof from a cluster, or checks one.

use super::block::is_canonical;
use super::leaf::{self, Found};
use crate::arguments::GenesisArgs;
use crate::{output, script::reply::WitnessJson};
use anyhow::{Context, Result, ensure};
use forkwood_access::target::connect;
use forkwood_trees::{BlockNumber, Field, TreeHasher, TreeKind, Witness};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a proof that a tree holds a leaf, or that an indexed tree lacks a key
    Get(leaf::Args),
    /// Check a proof against a root that you trust. Exits 0 only if it holds
    Check(Check),
}

#[derive(clap::Args)]
pub struct Check {
    /// The output of `forkwood proof get`
    file: PathBuf,
    /// The tree's root. No server is needed
    #[arg(long, value_name = "0x..", required_unless_present = "cluster", requires = "tree")]
    root: Option<Field>,
    /// The tree that the proof must be of. A root needs it, since each kind hashes its leaves its own way
    #[arg(long, value_name = "NAME")]
    tree: Option<String>,
    /// Take the root from this cluster's header of the proof's block, which must be canonical
    #[arg(long, value_name = "CLIENT.TOML", conflicts_with = "root")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    genesis: GenesisArgs,
}

/// It holds no root: a proof against a root of its own choosing would prove nothing.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proof {
    tree: String,
    block: BlockNumber,
    /// A key that the tree lacks. The witness is then its low leaf's.
    #[serde(skip_serializing_if = "Option::is_none")]
    absent: Option<Field>,
    witness: WitnessJson,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Get(args) => get(args.look_up().await?).await,
            Self::Check(check) => check.run().await,
        }
    }
}

async fn get(Found { snapshot, tree, spec, index, leaf, absent }: Found) -> Result<()> {
    let block = snapshot.base().number;
    let path = snapshot.path(tree, index).await?;
    snapshot.close().await;
    let witness = WitnessJson::new(Witness { index, leaf, path }, spec.kind);
    output::line(serde_json::to_string_pretty(&Proof { tree: spec.name, block, absent, witness })?)
}

impl Check {
    async fn run(self) -> Result<()> {
        let file = || self.file.display().to_string();
        let text = std::fs::read_to_string(&self.file).with_context(file)?;
        let Proof { tree: name, block, absent, witness } =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(file)?;
        if let Some(wanted) = &self.tree {
            ensure!(name == *wanted, "the proof is of {name}, not of {wanted}");
        }
        // Without a cluster nothing confirms the number in the file, so the verdict leaves it out.
        let (genesis, root, place) = match &self.cluster {
            None => {
                (self.genesis.or_default()?, self.root.expect("clap requires one"), String::new())
            }
            Some(config) => {
                let client = connect(config).await?;
                self.genesis.check(client.genesis())?;
                let tree = client.genesis().tree_named(&name)?;
                let header = client.header(block).await?;
                let tip = client.tip().await?.number;
                ensure!(
                    is_canonical(&client, &header).await?,
                    "the proof is of block {block}, which a rewind has dropped from the chain"
                );
                let place = format!(" at block {block} (the tip is {tip})");
                (client.genesis().clone(), header.trees[tree.at()].root, place)
            }
        };
        let spec = genesis.tree(genesis.tree_named(&name)?)?;
        let (hasher, witness) = (TreeHasher::new(spec), Witness::from(witness));
        let Witness { index, leaf, path } = &witness;
        let (levels, height) = (path.len(), spec.height);
        let fits = levels == usize::from(height);
        ensure!(
            fits,
            "the path has {levels} levels, but {name} in {:?} has {height}",
            genesis.name
        );
        let (holds, claim) = match absent {
            Some(key) => {
                (witness.proves_non_membership(&hasher, root, key), format!("lacks {key}"))
            }
            None => {
                let item = match spec.kind {
                    _ if leaf.is_empty() => "nothing".to_owned(),
                    TreeKind::IndexedMap => format!("{} = {}", leaf.key, leaf.value),
                    _ => leaf.key.to_string(),
                };
                (witness.proves_leaf(&hasher, root), format!("holds {item} at index {index}"))
            }
        };
        ensure!(holds, "the proof does NOT show that {name} with root {root} {claim}{place}");
        output::line(format_args!("Valid: {name} with root {root} {claim}{place}"))
    }
}
