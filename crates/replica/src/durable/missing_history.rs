//! What a stopped server lacks of the old blocks that its cluster's log lists.

use crate::schema::position::Position;
use forkwood_store::{BlockSet, Inspected, Stock, Store, superblock::History};
use forkwood_trees::Result;
use std::path::Path;

/// The old blocks that the `store` in `dir` has had, and lacks. Only a server's log can list single
/// blocks. A backup has a record of its own for those.
pub async fn missing_history(dir: &Path, store: &Store) -> Result<BlockSet> {
    let (found, stamp) = (Inspected::of(dir)?, store.stamp());
    let mut own = BlockSet::default();
    if found.has_lost_history()? {
        own = BlockSet::since(Default::default());
    }
    if let Some(id) = found.superblock.server.map(|it| it.id).filter(|_| !stamp.is_empty()) {
        let position = Position::from_stamp(&stamp)?;
        if position.archives.contains(&id) && found.superblock.history != History::Ended {
            let shown = store.inventory().await?;
            own = position.may_have(id, Some(&shown)).blocks.without(&shown.possible.blocks);
        }
    }
    let blocks = own.without(&BlockSet::since(store.chain().oldest.number));
    Ok(store.canonical_among(Stock { blocks, ..Stock::default() }).await?.blocks)
}
