//! What a stopped server lacks of the old blocks that its cluster's log lists for it.

use crate::schema::position::Position;
use forkwood_store::{BlockSet, ENDED_HISTORY, Inspected, Stock, Store};
use forkwood_trees::Result;
use std::path::Path;

/// The old blocks that the server of `dir` has had, and that `store`, which is opened from there,
/// lacks. Nothing for a backup.
pub async fn missing_history(dir: &Path, store: &Store) -> Result<BlockSet> {
    let (id, stamp) = (Inspected::of(dir)?.server_id(), store.stamp());
    let Some(id) = id.filter(|_| !stamp.is_empty()) else { return Ok(BlockSet::default()) };
    let position = Position::from_stamp(&stamp)?;
    if !position.archives.contains(&id) || dir.join(ENDED_HISTORY).try_exists()? {
        return Ok(BlockSet::default());
    }
    let shown = store.inventory().await?;
    let had = position.may_have(id, Some(&shown)).blocks;
    let window = BlockSet::since(store.chain().oldest.number);
    let blocks = had.without(&shown.possible.blocks).without(&window);
    Ok(store.canonical_among(Stock { blocks, ..Stock::default() }).await?.blocks)
}
