//! The store as a library, with no server: two forks race, and the chain outlives the process.
//!
//!     cargo run --example embedded -- DIR

use forkwood_store::{DEFAULT_HISTORY_BLOCKS, Options, Store};
use forkwood_trees::{Field, Genesis, Read, TreeId, Write};
use std::{error::Error, path::PathBuf};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let dir = PathBuf::from(std::env::args().nth(1).ok_or("usage: embedded DIR")?);
    let options = Options::default();
    if !Store::exists(&dir) {
        Store::create(&dir, &Genesis::default(), DEFAULT_HISTORY_BLOCKS, &options, &|_| ())?;
    }
    let store = Store::open(&dir, options)?;
    let before = store.tip().number;

    let note = |value: u64| Write::default().with(TreeId::NOTES, [Field::from(value)]);
    let (mut winner, mut loser) = (store.fork(None)?, store.fork(None)?);
    winner.run_one(note(1)).await?;
    loser.run_one(note(2)).await?;

    let block = store.commit(&mut winner, Vec::new()).await?;
    println!("block {} is on disk", block.number);
    let refusal = store.commit(&mut loser, Vec::new()).await.expect_err("the tip has moved");
    println!("the other fork is refused: {refusal}");

    // The earlier block still reads as it did.
    for number in [before, block.number] {
        let answer = store.snapshot(number)?.read(&[Read::Sizes]).await.remove(0)?;
        println!("block {number}: {answer:?}");
    }
    Ok(())
}
