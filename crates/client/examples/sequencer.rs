//! A pipelined sequencer: it builds each block on the one before, and commits two blocks behind.
//!
//!     cargo run --example sequencer -- client.toml

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{Code, Field, ProposalId, TreeId, Write};
use std::{collections::VecDeque, error::Error};

const BLOCKS_AHEAD: usize = 2;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: sequencer CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;

    // One fork lasts for the whole run: after each seal it goes on with the next block.
    let (fork, mut pending) = (client.fork(None).await?, VecDeque::new());
    for slot in 1..=10 {
        fork.write(Write::default().with(TreeId::NOTES, [Field::from(slot)])).await?;
        let proposal = fork.seal().await?;
        // From here on validators and the next leader can call `fork_proposal`, on any server.
        client.publish_proposal(proposal.id).await?;
        println!("proposed {} at height {}", proposal.id, proposal.height);
        pending.push_back(proposal.id);

        // A real chain commits what its consensus has decided, in a task of its own.
        if let Some(oldest) = pending.drain(..pending.len().saturating_sub(BLOCKS_AHEAD)).next() {
            commit(&client, oldest).await?;
        }
    }
    for proposal in pending {
        commit(&client, proposal).await?;
    }
    Ok(())
}

/// After `stale_base` another block has won, and all that is pending must be built again on it.
async fn commit(client: &Client, proposal: ProposalId) -> forkwood_trees::Result<()> {
    loop {
        match client.commit_proposal(proposal, Vec::new()).await {
            // No majority answered in time. Asking again never commits twice.
            Err(error) if error.code == Code::OutcomeUnknown => eprintln!("{error}"),
            verdict => {
                return verdict.map(|block| println!("{proposal} is block {}", block.number));
            }
        }
    }
}
