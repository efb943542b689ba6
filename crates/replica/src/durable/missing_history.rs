//! What a stopped server lacks of the old blocks that its cluster's log lists.

use crate::schema::position::Position;
use forkwood_store::{BlockSet, Inspected, Stock, Store, superblock::History};
use forkwood_trees::Result;
use std::path::Path;

#[derive(Default)]
pub struct MissingHistory {
    /// The old blocks that the server has had, and lacks.
    pub own: BlockSet,
    /// Those that the other archives may have.
    pub of_others: BlockSet,
}

/// `store` is opened from `dir`. Only a server's log can list single blocks. A backup has a record
/// of its own for those.
pub async fn missing_history(dir: &Path, store: &Store) -> Result<MissingHistory> {
    let (found, stamp) = (Inspected::of(dir)?, store.stamp());
    let (mut own, mut of_others) = <(BlockSet, BlockSet)>::default();
    if found.has_lost_history()? {
        own = BlockSet::since(Default::default());
    }
    if let Some(id) = found.superblock.server.map(|it| it.id).filter(|_| !stamp.is_empty()) {
        let position = Position::from_stamp(&stamp)?;
        if position.archives.contains(&id) && found.superblock.history != History::Ended {
            let shown = store.inventory().await?;
            own = position.may_have(id, Some(&shown)).blocks.without(&shown.possible.blocks);
        }
        for other in position.archives.iter().filter(|other| **other != id) {
            of_others = of_others.with(&position.may_have(*other, None).blocks);
        }
    }
    let window = BlockSet::since(store.chain().oldest.number);
    let old = async |blocks: BlockSet| {
        let stock = Stock { blocks: blocks.without(&window), ..Stock::default() };
        store.canonical_among(stock).await.map(|it| it.blocks)
    };
    Ok(MissingHistory { own: old(own).await?, of_others: old(of_others).await? })
}
