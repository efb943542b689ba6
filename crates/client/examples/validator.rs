//! A validator: executes `builder`'s proposal again on a fork of its own, and compares the roots.
//!
//!     cargo run --example validator -- client.toml < proposal.json

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{BlockNumber, Code, Op, TreeState, Write};
use std::error::Error;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: validator CLIENT.TOML < PROPOSAL")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    let (base, transactions, claimed): (BlockNumber, Vec<Write>, Vec<TreeState>) =
        serde_json::from_reader(std::io::stdin().lock())?;
    let ops: Vec<Op> = transactions.into_iter().map(Op::from).collect();

    let roots = loop {
        match execute(&client, base, ops.clone()).await {
            // A fork dies with its server. Nothing diverges: start again on another.
            Err(error) if error.code == Code::ForkNotFound => eprintln!("again: {error}"),
            roots => break roots?,
        }
    };
    if roots != claimed {
        return Err("the proposal's roots are wrong".into());
    }
    println!("the proposal on block {base} is valid");
    Ok(())
}

async fn execute(
    client: &Client,
    base: BlockNumber,
    ops: Vec<Op>,
) -> forkwood_trees::Result<Vec<TreeState>> {
    // Named by number, the base is right even if the tip has moved on.
    let fork = client.fork(Some(base)).await?;
    let (written, roots) = (fork.submit(ops), fork.roots());
    written.await.into_iter().try_for_each(|answer| answer.map(drop))?;
    let roots = roots.await;
    fork.close().await;
    roots
}
