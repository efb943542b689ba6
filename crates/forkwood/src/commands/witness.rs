//! `forkwood witness`: saves a block's witness from a cluster, or checks one with no server.

use super::block::is_canonical;
use crate::arguments::{ClusterArg, GenesisArgs};
use crate::{output, script::reply::Trees};
use anyhow::{Context, Result, ensure};
use forkwood_access::target::connect;
use forkwood_client::verifier_memory_bytes;
use forkwood_trees::{BlockNumber, Field, Genesis, ProposalId, TreeState};
use forkwood_trees::{WitnessOf, WitnessRequest};
use forkwood_witness::{Claim, MAX_WITNESS_BYTES, Replay};
use serde::Serialize;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save a block's witness, with its writes
    Get(Get),
    /// Check that a witness's writes lead from its first roots to its last. Exits 1 if not
    Check(Check),
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The block's number [default: the tip]
    #[arg(long, value_name = "N")]
    block: Option<u64>,
    /// A published proposal, in place of a block
    #[arg(long, value_name = "ID", conflicts_with = "block")]
    proposal: Option<ProposalId>,
    /// Further keys to prove, as JSON: {"public_data": ["0x1f", ...], ...}
    #[arg(long, value_name = "KEYS.JSON")]
    keys: Option<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
}

#[derive(clap::Args)]
pub struct Check {
    /// What `forkwood witness get` has saved
    file: PathBuf,
    /// Print the roots and sizes `before` and `after` as JSON
    #[arg(long)]
    json: bool,
    /// Also require the roots to be those of this canonical block and its parent, on `--cluster`
    #[arg(long, value_name = "N", requires = "cluster")]
    block: Option<u64>,
    /// The cluster whose headers you trust
    #[arg(long, value_name = "CLIENT.TOML", requires = "block")]
    cluster: Option<PathBuf>,
    /// The trees that you trust, unless `--cluster` has them
    #[command(flatten)]
    genesis: GenesisArgs,
}

#[derive(Serialize)]
struct Checked {
    /// The name of the trees by whose rules it is valid.
    genesis: String,
    /// The block whose headers it was checked against. Without one, the roots are its own claim.
    block: Option<u64>,
    before: Trees,
    after: Trees,
    bytes: usize,
    leaves: u64,
    siblings: u64,
    items: u64,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Get(get) => get.run().await,
            Self::Check(check) => check.run().await,
        }
    }
}

impl Get {
    async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let of = match (self.proposal, self.block) {
            (Some(id), _) => WitnessOf::Proposal(id),
            (_, Some(block)) => WitnessOf::Block(BlockNumber(block)),
            _ => WitnessOf::Block(client.tip().await?.number),
        };
        let mut request = WitnessRequest::from(of);
        if let Some(file) = &self.keys {
            let name = || file.display().to_string();
            let text = std::fs::read_to_string(file).with_context(name)?;
            let lists: BTreeMap<String, Vec<Field>> =
                serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(name)?;
            for (tree, keys) in lists {
                let tree = client.genesis().tree_named(&tree).with_context(name)?;
                request.reads.push((tree, keys.into()));
            }
        }
        let witness = client.witness(&request).await?;
        let Claim { leaves, items, .. } = Claim::read(&witness)?;
        std::fs::write(&self.to, &witness).with_context(|| self.to.display().to_string())?;
        let (of, bytes, items) = (request.of.place(), witness.len(), items.unwrap_or(0));
        eprintln!("Saved the witness of {of}: {bytes} bytes, {leaves} old leaves, {items} writes");
        Ok(())
    }
}

impl Check {
    async fn run(self) -> Result<()> {
        let name = || self.file.display().to_string();
        let witness = read_witness(&self.file).with_context(name)?;
        let claim = Claim::read(&witness).with_context(name)?;
        let (genesis, [before, after]) = self.trusted(&claim).await?;
        let replayed = Replay::start_within(&witness, &genesis, &before, verifier_memory_bytes())
            .and_then(Replay::finish);
        let by_rules = || format!("{}, by the trees of {:?}", name(), genesis.name);
        ensure!(
            replayed.with_context(by_rules)? == after,
            "{} leads to another block's roots",
            name()
        );

        let Claim { leaves, siblings, .. } = claim;
        let (bytes, items) = (witness.len(), claim.items.unwrap_or(0));
        if self.json {
            let [before, after] = [before, after].map(|states| Trees::new(&states, &genesis));
            let (genesis, block) = (genesis.name, self.block);
            return output::json(&Checked {
                genesis,
                block,
                before,
                after,
                bytes,
                leaves,
                siblings,
                items,
            });
        }
        let compared = match self.block {
            Some(block) => format!("They are those of block {block} and its parent"),
            None => "They are its own claim, so compare them with headers that you trust".into(),
        };
        output::line(format_args!(
            "Valid: in the trees of {:?}, its {items} writes lead between these roots. {compared}.",
            genesis.name
        ))?;
        let rows = genesis.iter().flat_map(|(tree, spec)| {
            [("before", before[tree.at()]), ("after", after[tree.at()])].map(|(when, state)| {
                vec![spec.name.clone(), when.into(), state.root.to_string(), state.size.to_string()]
            })
        });
        output::table(&["TREE", "", "ROOT", "SIZE"], rows)
    }

    /// The trees and the two states to check against. The states may be the claim's, since they are
    /// shown. The trees never are: by other rules, other writes are valid between the same roots.
    async fn trusted(&self, claim: &Claim) -> Result<(Genesis, [Vec<TreeState>; 2])> {
        let Some((config, block)) = self.cluster.as_ref().zip(self.block) else {
            let genesis = self.genesis.or_default()?;
            return Ok((genesis, [claim.before.clone(), claim.after.clone()]));
        };
        let client = connect(config).await?;
        self.genesis.check(client.genesis())?;
        let header = client.header(BlockNumber(block)).await?;
        ensure!(is_canonical(&client, &header).await?, "a rewind has dropped block {block}");
        Ok((client.genesis().clone(), [client.header(header.parent).await?.trees, header.trees]))
    }
}

/// A longer file is cut one byte past the limit, which the verifier then refuses.
fn read_witness(file: &Path) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    std::fs::File::open(file)?.take(MAX_WITNESS_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}
