//! A backup's record of its old blocks and witnesses, since a listing cannot show what has gone.

use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::Disk;
use forkwood_store::{BlockSet, Inspected, Options, Stock, Store};
use std::path::Path;

const FILE: &str = "backup-inventory.json";
/// Lists the files of a backup's copy as they were when it was first followed.
pub const FOLLOWED_FILES: &str = "followed-files.json";

/// Records what the finished copy in `dir` has.
pub async fn write(dir: &Path, options: &Options) -> Result<()> {
    let store = Store::open(dir, options.clone())?;
    let Stock { blocks, orders } = store.inventory().await?.possible;
    // The later ones are in its layers, and a rewind of the copy may drop them.
    let blocks = blocks.without(&BlockSet::after(store.chain().oldest.number));
    Ok(options.disk.write_note(&dir.join(FILE), &serde_json::to_vec(&Stock { blocks, orders })?)?)
}

/// Nothing for a server's data, or for a backup from before release 0.5.0.
pub fn read(dir: &Path) -> Result<Stock> {
    let path = dir.join(FILE);
    if Inspected::of(dir)?.is_a_servers() {
        return Ok(Stock::default());
    }
    let Some(json) = Disk::read_only().read_note(&path)? else { return Ok(Stock::default()) };
    serde_json::from_slice(&json).with_context(|| format!("{} is damaged", path.display()))
}

/// Fails if the backup in `dir` has lost any of that.
pub async fn check(dir: &Path) -> Result<()> {
    let recorded = read(dir)?;
    if recorded.is_empty() {
        return Ok(());
    }
    let store = Store::open_as_donor(dir, reading())?;
    let mut has = store.inventory().await?.possible;
    has.blocks.extend(BlockSet::since(store.chain().oldest.number).ranges());
    let lost = store.canonical_among(recorded.beyond(&has)).await?;
    let cure = format!("to go on without them, delete its file `{FILE}`");
    ensure!(lost.blocks.is_empty(), "it has lost {}; {cure}", lost.blocks);
    ensure!(lost.orders.is_empty(), "it has lost the witnesses of {}; {cure}", lost.orders);
    Ok(())
}
