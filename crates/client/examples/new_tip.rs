//! Moving work to a new tip, after another builder's block has won.
//!
//!     cargo run --example new_tip -- client.toml
//!
//! Sending the same writes again would silently overwrite what the winner changed. So a builder
//! compares the keys that it read with the winner's changes, and executes again if any are shared.

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView, KeyList};
use forkwood_trees::{BlockNumber, Code, Field, Result, TreeId};
use rollup::{Transfer, execute};
use std::{collections::HashSet, error::Error};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: new_tip CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    let transfers =
        [Transfer::new(0x3001, 0xa13, 0xb0d, 60), Transfer::new(0x3002, 0xca3, 0xda3, 5)];

    let mut view = ExecutorView::open(&client, None).await?;
    execute_all(&view, &transfers).await?;

    // Meanwhile a rival spends from the first account, and commits first.
    let rival = ExecutorView::open(&client, None).await?;
    execute_all(&rival, &[Transfer::new(0x3003, 0xa13, 0xea3, 70)]).await?;
    rival.commit(Vec::new()).await?;

    loop {
        match view.commit(Vec::new()).await {
            Err(error) if error.code == Code::StaleBase => {}
            verdict => break println!("committed block {}", verdict?.number),
        }
        let (moved, read) = (ExecutorView::open(&client, None).await?, view.keys_read());
        match changed_since(&client, view.base().number, moved.base().number, &read).await? {
            Some(keys) => {
                println!("{} of the {} keys read have changed", keys.len(), read.key_count())
            }
            None => println!("a rewind has dropped the base"),
        }
        // Only transactions that read such a key, or what those write, can come out differently.
        // A builder with a slow VM would reuse the others' results. These are quick to run.
        moved.dry_run(&transfers, execute).await?;
        execute_all(&moved, &transfers).await?;
        view = moved;
    }
    Ok(())
}

/// Those of `read` whose leaves differ between two blocks. `None` unless `tip` descends from `base`.
async fn changed_since(
    client: &Client,
    base: BlockNumber,
    mut tip: BlockNumber,
    read: &KeyList,
) -> Result<Option<HashSet<(TreeId, Field)>>> {
    let mut shared = HashSet::new();
    while tip > base {
        let changes = client.changes(tip).await?;
        for (tree, keys) in &read.0 {
            let changed: HashSet<_> = changes[tree.at()].iter().map(|(_, leaf)| leaf.key).collect();
            shared.extend(keys.iter().filter(|key| changed.contains(key)).map(|key| (*tree, *key)));
        }
        tip = client.header(tip).await?.parent;
    }
    Ok((tip == base).then_some(shared))
}

async fn execute_all(view: &ExecutorView, transfers: &[Transfer]) -> Result<()> {
    for transfer in transfers {
        let outcome = if execute(view.clone(), transfer).await? { "is paid" } else { "fails" };
        println!("on block {}, a transfer of {} {outcome}", view.base().number, transfer.amount);
    }
    Ok(())
}
