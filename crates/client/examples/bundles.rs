//! A builder that tries bundles side by side, each on its own branch of a half-built block.
//!
//!     cargo run --example bundles -- client.toml

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::Result;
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

    let half_built = ExecutorView::open(&client, None).await?;
    run(&half_built, &prefix).await?;

    // The branches share what they fetch, and no server hears of their writes.
    let tries = bundles.iter().map(async |bundle| {
        let branch = half_built.branch()?;
        run(&branch, bundle).await.map(|paid| (paid, branch))
    });
    let (paid, branches): (Vec<_>, Vec<_>) = try_join_all(tries).await?.into_iter().unzip();

    let (best, _) =
        branches.iter().zip(&paid).max_by_key(|(_, paid)| **paid).ok_or("no bundles")?;
    let committed = best.commit(Vec::new()).await?;
    println!("of bundles that pay {paid:?}, the best is in block {}", committed.number);
    Ok(())
}

/// Gives the sum of the transfers that took place.
async fn run(view: &ExecutorView, transfers: &[Transfer]) -> Result<u64> {
    let mut paid = 0;
    for transfer in transfers {
        paid += if execute(view.clone(), transfer).await? { transfer.amount } else { 0 };
    }
    Ok(paid)
}
