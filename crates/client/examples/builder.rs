//! A block builder: executes transactions on a fork of the tip, commits it, and prints the
//! proposal that `validator` checks.
//!
//!     cargo run --example builder -- client.toml > proposal.json

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{Code, Field, Item, TreeId, Write};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: builder CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;

    loop {
        let fork = client.fork(None).await?;
        // A call has its place in the fork's order once it is made, so these share a round trip.
        let results: Vec<_> =
            mempool().into_iter().map(|tx| (fork.write(tx.clone()), tx)).collect();
        let mut included = Vec::new();
        for (result, transaction) in results {
            match result.await {
                Ok(()) => included.push(transaction),
                // A write is atomic, so a double spend leaves nothing behind.
                Err(error) if error.code == Code::DuplicateKey => eprintln!("left out: {error}"),
                Err(error) => return Err(error.into()),
            }
        }
        let proposal = (fork.base().number, included, fork.roots().await?);

        let verdict = loop {
            match fork.commit(b"built by the example".to_vec()).await {
                // No majority answered in time. Asking again never commits twice.
                Err(error) if error.code == Code::OutcomeUnknown => eprintln!("{error}"),
                verdict => break verdict,
            }
        };
        match verdict {
            Ok(block) => {
                eprintln!(
                    "committed block {} with {} transactions",
                    block.number,
                    proposal.1.len()
                );
                println!("{}", serde_json::to_string(&proposal)?);
                return Ok(());
            }
            Err(error) if matches!(error.code, Code::StaleBase | Code::NotCommitted) => {
                eprintln!("building again: {error}");
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// The third transaction spends what the first has spent.
fn mempool() -> [Write; 4] {
    [(1, 0x1001), (2, 0x1002), (3, 0x1001), (4, 0x1003)].map(|(note, nullifier): (u64, u64)| {
        Write::default()
            .with(TreeId::NOTES, [Field::from(note)])
            .with(TreeId::NULLIFIERS, [Field::from(nullifier)])
            .with(TreeId::PUBLIC_DATA, [Item { key: 0x2000.into(), value: note.into() }])
    })
}
