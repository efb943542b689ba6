//! What a stopped server lacks of the old blocks that its cluster's log lists.

use crate::schema::position::Position;
use forkwood_store::{
    BlockSet, Stock, Store,
    superblock::{History, Superblock},
};
use forkwood_trees::Result;
use std::path::Path;

#[derive(Default)]
pub struct MissingHistory {
    /// The old blocks that the server has had, and lacks.
    pub own: BlockSet,
    /// Those that the other archives may have.
    pub of_others: BlockSet,
}

/// `store` is opened from `dir`. A backup misses nothing, since it has a record of its own.
pub async fn missing_history(dir: &Path, store: &Store) -> Result<MissingHistory> {
    let (Superblock { server, history, .. }, stamp) =
        (Superblock::of_directory(dir)?, store.stamp());
    let id = server.map(|it| it.id);
    let Some(id) = id.filter(|_| !stamp.is_empty()) else { return Ok(MissingHistory::default()) };
    let position = Position::from_stamp(&stamp)?;
    let window = BlockSet::since(store.chain().oldest.number);
    let old = async |blocks: BlockSet| {
        let stock = Stock { blocks: blocks.without(&window), ..Stock::default() };
        store.canonical_among(stock).await.map(|it| it.blocks)
    };
    let mut own = BlockSet::default();
    if position.archives.contains(&id) && history != History::Ended {
        let shown = store.inventory().await?;
        own = position.may_have(id, Some(&shown)).blocks.without(&shown.possible.blocks);
    }
    let others = position.archives.iter().filter(|other| **other != id);
    let of_others =
        others.fold(Stock::default(), |all, it| all.with(&position.may_have(*it, None)));
    Ok(MissingHistory { own: old(own).await?, of_others: old(of_others.blocks).await? })
}
