//! A validator: executes `builder`'s proposal again on a fork of its own, and compares the roots.
//!
//!     cargo run --example validator -- client.toml < proposal.json

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use rollup::{Proposal, execute};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: validator CLIENT.TOML < PROPOSAL")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    client.expect_no_building();
    let Proposal { base, transfers, roots, keys, .. } =
        serde_json::from_reader(std::io::stdin().lock())?;

    // Named by number, the base is right even if the tip has moved on.
    let view = ExecutorView::open(&client, Some(base)).await?;
    view.load(&keys).await;
    let mut relies_on_list = true;
    for (at, transfer) in transfers.iter().enumerate() {
        // Each key that the builder has left out would take a round trip of its own.
        if relies_on_list && view.fetches().misses > 0 {
            view.dry_run(&transfers[at..], execute).await?;
            relies_on_list = false;
        }
        execute(view.clone(), transfer).await?;
    }
    if view.roots().await? != roots {
        return Err("the proposal's roots are wrong".into());
    }
    println!("the proposal on block {base} is valid");
    Ok(())
}
