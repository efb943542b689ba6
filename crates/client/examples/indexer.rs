//! An indexer: keeps the value of every public slot that is written after a block, through rewinds.
//!
//!     cargo run --example indexer -- client.toml 0        # from genesis, for ever
//!     cargo run --example indexer -- client.toml 0 10     # ten events
//!
//! A real one saves each event's cursor together with its tables, and resumes from that.

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{BlockNumber, EventKind, EventsFrom, Field, TreeId};
use std::{
    collections::{BTreeMap, HashMap},
    error::Error,
};

const USAGE: &str = "usage: indexer CLIENT.TOML AFTER_BLOCK [EVENTS]";

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let client = Client::connect(&ClientConfig::load(arguments.next().ok_or(USAGE)?)?).await?;
    let first = BlockNumber(arguments.next().ok_or(USAGE)?.parse()?);
    let count = arguments.next().map_or(Ok(u64::MAX), |count| count.parse())?;

    let mut slots: HashMap<Field, Field> = HashMap::new();
    // What each block that is not final overwrote.
    let mut undo: BTreeMap<BlockNumber, Vec<(Field, Option<Field>)>> = BTreeMap::new();
    let mut events = client.events(EventsFrom::AfterBlock(first)).await?;
    for _ in 0..count {
        let (event, changes) = events.next_with_changes().await?;
        let block = event.block.number;
        let after_block = BlockNumber(block.0 + 1);
        match event.kind {
            EventKind::Committed => {
                let changes = changes.ok_or("a commit comes with its changes")?;
                let leaves = changes[TreeId::PUBLIC_DATA.at()].iter();
                let old = leaves.map(|(_, leaf)| (leaf.key, slots.insert(leaf.key, leaf.value)));
                undo.insert(block, old.collect());
            }
            EventKind::Rewound => {
                for (key, old) in undo.split_off(&after_block).into_values().rev().flatten() {
                    match old {
                        Some(value) => slots.insert(key, value),
                        None => slots.remove(&key),
                    };
                }
            }
            EventKind::Finalized => undo = undo.split_off(&after_block),
        }
        println!("cursor {}: {:?} {block}, {} slots", event.cursor.0, event.kind, slots.len());
    }
    Ok(())
}
