//! A block builder: executes transfers on a fork of the tip, commits it, and prints the proposal
//! that `validator` checks.
//!
//!     cargo run --example builder -- client.toml > proposal.json

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::Code;
use rollup::{Proposal, Transfer, execute};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: builder CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;

    loop {
        let (view, transfers) = (ExecutorView::open(&client, None).await?, mempool());
        // A few round trips, however many transfers there are. No read below waits for a server.
        view.dry_run(&transfers, execute).await?;
        for (number, transfer) in transfers.iter().enumerate() {
            if !execute(view.clone(), transfer).await? {
                eprintln!("transfer {number} has failed");
            }
        }
        let (keys, roots) = (view.publish_keys(), view.publish().await?);
        let proposal = Proposal { base: view.base().number, transfers, roots, keys };

        // A real builder would send the proposal now, and wait for the validators' votes.
        let verdict = loop {
            match view.commit(b"built by the example".to_vec()).await {
                // No majority answered in time. Asking again never commits twice.
                Err(error) if error.code == Code::OutcomeUnknown => eprintln!("{error}"),
                verdict => break verdict,
            }
        };
        match verdict {
            Ok(block) => {
                eprintln!("committed block {}", block.number);
                println!("{}", serde_json::to_string(&proposal)?);
                return Ok(());
            }
            Err(error) if error.code == Code::StaleBase => eprintln!("building again: {error}"),
            Err(error) => return Err(error.into()),
        }
    }
}

/// The second transfer can be paid only after the first, and the third is a double spend.
fn mempool() -> Vec<Transfer> {
    vec![
        Transfer::new(0x1001, 0xa11, 0xb0b, 60),
        Transfer::new(0x1002, 0xb0b, 0xca1, 150),
        Transfer::new(0x1001, 0xa11, 0xca1, 5),
    ]
}
