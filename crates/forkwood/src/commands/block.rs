//! `forkwood tip` and `forkwood block`.

use crate::{arguments::ClusterArg, output, script::reply::Trees};
use anyhow::Result;
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Height, TreeState};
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
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The block's number
    #[arg(required_unless_present = "height")]
    number: Option<u64>,
    /// Show the block that is canonical at this height
    #[arg(long, conflicts_with = "number")]
    height: Option<u64>,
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
        let header = match self.number {
            Some(number) => client.header(BlockNumber(number)).await?,
            None => client.canonical_at(Height(self.height.expect("clap requires one"))).await?,
        };
        show(&header, is_canonical(&client, &header).await?, client.genesis(), self.json)
    }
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
