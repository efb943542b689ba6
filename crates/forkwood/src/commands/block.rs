//! `forkwood tip` and `forkwood block`.

use crate::{arguments::ClusterArg, output, script::reply::Trees};
use anyhow::{Context, Result};
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Field, Genesis, Header, HeaderKey, Height, TreeState};
use serde_json::json;

#[derive(clap::Args)]
pub struct TipArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Go on showing the tip as it changes
    #[arg(long)]
    watch: bool,
    /// Print one JSON object a block
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The block's number
    #[arg(group = "which")]
    number: Option<u64>,
    /// Show the block that is canonical at this height
    #[arg(long, group = "which")]
    height: Option<u64>,
    /// Show the newest canonical block with this metadata, or with these as its first 32 bytes
    #[arg(long, group = "which", value_name = "0x..", value_parser = parse_metadata)]
    metadata: Option<HeaderKey>,
    /// Show the newest canonical block in which `--tree` has this root
    #[arg(long, group = "which", value_name = "0x..", requires = "tree")]
    root: Option<Field>,
    /// The tree of `--root`
    #[arg(long, conflicts_with_all = ["number", "height", "metadata"])]
    tree: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl TipArgs {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        if !self.watch {
            return show(&client.tip().await?, true, client.genesis(), self.json);
        }
        let mut tips = client.subscribe_tip();
        loop {
            show(&tips.next().await?, true, client.genesis(), self.json)?;
        }
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let key = match self.tree.zip(self.root) {
            Some((tree, root)) => Some(HeaderKey::Root(client.genesis().tree_named(&tree)?, root)),
            None => self.metadata,
        };
        let header = match (self.number, key) {
            (_, Some(key)) => client.find_header(&key).await?,
            (Some(number), _) => client.header(BlockNumber(number)).await?,
            _ => client.canonical_at(Height(self.height.expect("clap requires one"))).await?,
        };
        show(&header, is_canonical(&client, &header).await?, client.genesis(), self.json)
    }
}

fn parse_metadata(text: &str) -> Result<HeaderKey> {
    let digits = text.strip_prefix("0x").context("it must be 0x and hex digits")?;
    Ok(HeaderKey::Metadata(hex::decode(digits)?))
}

pub async fn is_canonical(client: &Client, block: &Header) -> Result<bool> {
    match client.canonical_at(block.height).await {
        Err(above_the_tip) if above_the_tip.code == Code::BlockNotFound => Ok(false),
        canonical => Ok(canonical?.number == block.number),
    }
}

fn show(header: &Header, canonical: bool, genesis: &Genesis, as_json: bool) -> Result<()> {
    let Header { number, parent, height, trees, metadata } = header;
    let metadata = format!("0x{}", hex::encode(metadata));
    if as_json {
        let trees = Trees::new(trees, genesis);
        return output::json(&json!({
            "block": number, "parent": parent, "height": height, "canonical": canonical,
            "metadata": metadata, "trees": trees,
        }));
    }
    let place = if canonical { "canonical" } else { "dropped by a rewind" };
    output::line(format_args!("Block {number}: height {height}, parent {parent}, {place}"))?;
    if !header.metadata.is_empty() {
        output::line(format_args!("Metadata: {metadata}"))?;
    }
    show_trees(trees, genesis)
}

pub fn show_trees(trees: &[TreeState], genesis: &Genesis) -> Result<()> {
    let rows = genesis.trees.iter().zip(trees);
    let rows =
        rows.map(|(spec, t)| vec![spec.name.clone(), t.size.to_string(), t.root.to_string()]);
    output::table(&["TREE", "SIZE", "ROOT"], rows)
}
