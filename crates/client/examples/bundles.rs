//! A builder that tries bundles side by side, each on its own fork of a half-built block.
//!
//!     cargo run --example bundles -- client.toml

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::{ProposalId, Result};
use futures::future::try_join_all;
use rollup::{Transfer, execute};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: bundles CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    // Each bundle spends what the prefix has paid in, and only the second can afford all of it.
    let prefix = [Transfer::new(0x2001, 0xa12, 0xb0c, 90)];
    let bundles = [[150, 80], [120, 70], [200, 10]].map(|[first, second]| {
        [Transfer::new(0x2002, 0xb0c, 0xca2, first), Transfer::new(0x2003, 0xb0c, 0xda2, second)]
    });

    // A fork of a proposal makes a block of its own. So the prefix is sealed on a second view, and
    // `block` stays open. The server does the prefix's work once for both.
    let block = ExecutorView::open(&client, None).await?;
    let scratch = ExecutorView::open(&client, Some(block.base().number)).await?;
    tokio::try_join!(run(&block, &prefix), run(&scratch, &prefix))?;
    // It is never published, so no other identity can see it.
    let half_built = scratch.seal().await?.id;

    let tries = bundles.iter().map(|bundle| try_bundle(&client, half_built, bundle));
    let paid = try_join_all(tries).await?;
    client.release_proposal(half_built).await?;

    let (best, _) = bundles.iter().zip(&paid).max_by_key(|(_, paid)| **paid).ok_or("no bundles")?;
    run(&block, best).await?;
    let committed = block.commit(Vec::new()).await?;
    println!("of bundles that pay {paid:?}, the best is in block {}", committed.number);
    Ok(())
}

async fn try_bundle(client: &Client, prefix: ProposalId, bundle: &[Transfer]) -> Result<u64> {
    run(&ExecutorView::open_proposal(client, prefix).await?, bundle).await
}

/// Gives the sum of the transfers that took place.
async fn run(view: &ExecutorView, transfers: &[Transfer]) -> Result<u64> {
    let mut paid = 0;
    for transfer in transfers {
        paid += if execute(view.clone(), transfer).await? { transfer.amount } else { 0 };
    }
    Ok(paid)
}
