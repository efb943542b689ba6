//! `forkwood leaf`, and the look-up that `forkwood proof` shares with it.

use crate::{arguments::ClusterArg, output, script::reply::LeafJson};
use anyhow::{Context, Result};
use forkwood_client::Fork;
use forkwood_trees::{BlockNumber, Field, Leaf, LeafIndex, TreeId, TreeSpec};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The tree's name
    tree: String,
    /// The leaf's index
    #[arg(required_unless_present = "key")]
    index: Option<u64>,
    /// Look the leaf up by its key, or in an append-only tree by its value
    #[arg(long, conflicts_with = "index", value_name = "0x..")]
    key: Option<Field>,
    /// Read at this block [default: the tip]
    #[arg(long, value_name = "N")]
    block: Option<u64>,
}

/// A leaf, and the pinned snapshot that it was read in.
pub struct Found {
    pub snapshot: Fork,
    pub tree: TreeId,
    pub spec: TreeSpec,
    pub index: LeafIndex,
    pub leaf: Leaf,
    /// The key that was asked for, if the tree lacks it. The leaf is then its low leaf.
    pub absent: Option<Field>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Found { snapshot, tree, spec, index, leaf, absent } = self.look_up().await?;
        let block = snapshot.base().number;
        let added_in = snapshot.leaf_block(tree, vec![index]).await;
        snapshot.close().await;
        if let Some(key) = absent {
            anyhow::bail!("{} lacks {key} at block {block}; its low leaf is {index}", spec.name);
        }
        let leaf = LeafJson::new(leaf, spec.kind);
        let added_in = added_in?.pop().flatten();
        let shown = json!({"block": block, "index": index, "added_in": added_in, "leaf": leaf});
        output::line(format_args!("{shown:#}"))
    }

    pub async fn look_up(&self) -> Result<Found> {
        let client = self.cluster.connect().await?;
        let tree = client.genesis().tree_named(&self.tree)?;
        let spec = client.genesis().tree(tree)?.clone();
        let snapshot = client.fork(self.block.map(BlockNumber)).await?;
        let (name, block) = (&self.tree, snapshot.base().number);
        let (index, absent) = match self.key {
            None => (LeafIndex(self.index.expect("clap requires one")), None),
            Some(key) if spec.kind.is_indexed() => {
                let low = snapshot.low_leaf(tree, key).await?;
                (low.index, (!low.present).then_some(key))
            }
            Some(value) => {
                let found = snapshot.find(tree, vec![value], LeafIndex(0)).await?.pop().flatten();
                (found.with_context(|| format!("{name} lacks {value} at block {block}"))?, None)
            }
        };
        let size = snapshot.base().trees[tree.at()].size;
        let past_the_size = || format!("{name} has only {size} leaves at block {block}");
        let leaf = snapshot.leaf(tree, index).await?.with_context(past_the_size)?;
        Ok(Found { snapshot, tree, spec, index, leaf, absent })
    }
}
