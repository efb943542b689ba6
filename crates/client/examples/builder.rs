//! A block builder: executes transfers on a fork of the tip, publishes it, and prints the proposal
//! that `validator` checks and `committer` commits. The role `proposer` is enough for it.
//!
//!     cargo run --example builder -- client.toml > proposal.json

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use rollup::{Proposal, Transfer, execute};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: builder CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;

    let (view, transfers) = (ExecutorView::open(&client, None).await?, mempool());
    // A few round trips, however many transfers there are. No read below waits for a server.
    view.dry_run(&transfers, execute).await?;
    for (number, transfer) in transfers.iter().enumerate() {
        if !execute(view.clone(), transfer).await? {
            eprintln!("transfer {number} has failed");
        }
    }
    let (keys, sealed) = (view.publish_keys(), view.seal().await?);
    // Until this call the block is the builder's secret.
    client.publish_proposal(sealed.id).await?;

    let (id, base, roots) = (sealed.id, view.base().number, sealed.trees);
    println!("{}", serde_json::to_string(&Proposal { id, base, transfers, roots, keys })?);
    Ok(())
}

/// The second transfer can be paid only after the first, and the third is a double spend.
fn mempool() -> Vec<Transfer> {
    vec![
        Transfer::new(0x1001, 0xa11, 0xb0b, 60),
        Transfer::new(0x1002, 0xb0b, 0xca1, 150),
        Transfer::new(0x1001, 0xa11, 0xca1, 5),
    ]
}
