//! Commits `builder`'s proposal by its id, once consensus has decided for it. Of the three programs
//! only this one needs the role `committer`.
//!
//!     cargo run --example committer -- client.toml < proposal.json

mod rollup;

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{Code, ExpectedRoots};
use rollup::Proposal;
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: committer CLIENT.TOML < PROPOSAL")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    let Proposal { id, roots, .. } = serde_json::from_reader(std::io::stdin().lock())?;

    // The validators voted for the roots. That the id has those is only the builder's word.
    let agreed = ExpectedRoots::of(&roots);
    loop {
        match client.commit_proposal_expecting(id, b"the votes".to_vec(), agreed.clone()).await {
            // No majority answered in time. Asking again never commits twice.
            Err(error) if error.code == Code::OutcomeUnknown => eprintln!("{error}"),
            // After `stale_base` another block has won, and the builder starts again.
            verdict => break println!("committed block {}", verdict?.number),
        }
    }
    Ok(())
}
