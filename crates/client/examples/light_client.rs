//! A light client: learns whether nullifiers are spent, trusting only a root.
//!
//!     cargo run --example light_client -- client.toml 0x1001 0x1004

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{Field, Genesis, TreeHasher, TreeId, Witness};
use std::error::Error;

const TREE: TreeId = TreeId::NULLIFIERS;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let config = arguments.next().ok_or("usage: light_client CLIENT.TOML NULLIFIER...")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;

    // A real light client has the block and its root from the rollup's contract, not from here.
    let header = client.tip().await?;
    let (block, root) = (header.number, header.trees[TREE.at()].root);
    let hasher = TreeHasher::new(Genesis::profile("ledgerline")?.tree(TREE)?);

    let snapshot = client.fork(Some(block)).await?;
    for key in arguments {
        let key: Field = key.parse()?;
        let index = snapshot.low_leaf(TREE, key).await?.index;
        let (leaf, path) = (snapshot.leaf(TREE, index), snapshot.path(TREE, index));
        let witness = Witness { index, leaf: leaf.await?.ok_or("no leaf")?, path: path.await? };
        if witness.proves_membership(&hasher, root, key) {
            println!("{key} is spent at block {block}");
        } else if witness.proves_non_membership(&hasher, root, key) {
            println!("{key} is not spent at block {block}");
        } else {
            return Err(format!("the server's proof for {key} is false").into());
        }
    }
    snapshot.close().await;
    Ok(())
}
