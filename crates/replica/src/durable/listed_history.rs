//! The old blocks and the witnesses that stopped stores' logs list for their cluster's archives.

use crate::schema::position::Position;
use forkwood_store::superblock::{History, Place, Superblock};
use forkwood_store::{BlockSet, Inspected, Inventory, Stock, Store};
use forkwood_trees::{BlockNumber, Result, ServerId};
use std::path::Path;

/// It has no end, since an archive may have gone on after a log was stopped.
#[derive(Default)]
pub struct ListedHistory {
    /// What the servers' logs list.
    pub by_servers: Stock,
    /// What the logs listed when backups or restores were made, which have left out only as much as
    /// their operators allowed.
    pub by_copies: BlockSet,
}

/// A source that is a server's data.
struct Server {
    id: ServerId,
    has_ended: bool,
    shown: Inventory,
}

/// Each store is opened from its directory.
pub async fn listed_history(sources: &[(&Path, &Store)]) -> Result<ListedHistory> {
    let (mut servers, mut witnessed) = (Vec::new(), BlockSet::default());
    for (dir, store) in sources {
        let (superblock, shown) = (Inspected::of(dir)?.superblock, store.inventory().await?);
        let firsts = [shown.possible.orders.first(), first_order(dir, store)?];
        witnessed.extend(firsts.into_iter().flatten().map(|it| it..=BlockNumber(u64::MAX)));
        let has_ended = superblock.history == History::Ended;
        servers.extend(superblock.server.map(|it| Server { id: it.id, has_ended, shown }));
    }
    let mut listed = ListedHistory::default();
    for (dir, store) in sources.iter().filter(|(_, store)| !store.stamp().is_empty()) {
        let position = Position::from_stamp(&store.stamp())?;
        let each = position.archives.iter().map(|id| of_archive(&position, *id, &servers));
        let stock: Stock = Vec::from_iter(each).iter().sum();
        match Inspected::of(dir)?.is_a_servers() {
            true => listed.by_servers = listed.by_servers.with(&stock),
            false => listed.by_copies = listed.by_copies.with(&stock.blocks),
        }
    }
    // A log may not know that the first blocks are from a release that kept no witnesses.
    listed.by_servers.orders = listed.by_servers.orders.within(&witnessed);
    Ok(listed)
}

/// An archive's own data corrects the log about blocks, but only up to its tip: it may be an old copy.
fn of_archive(position: &Position, id: ServerId, servers: &[Server]) -> Stock {
    let logged = position.may_have(id, None);
    let Some(own) = servers.iter().filter(|it| it.id == id).max_by_key(|it| it.shown.tip) else {
        return logged;
    };
    if own.has_ended {
        return Stock::default();
    }
    let later = logged.blocks.within(&BlockSet::after(own.shown.tip));
    Stock { blocks: position.may_have(id, Some(&own.shown)).blocks.with(&later), ..logged }
}

/// The witnesses that a stopped archive had when it last told its log, or has been given since. It
/// is none once an operator has accepted its gaps, and until it has run again.
pub fn listed_witnesses(dir: &Path, store: &Store) -> Result<BlockSet> {
    let (server, stamp) = (Inspected::of(dir)?.superblock.server, store.stamp());
    let (Some(server), Some(first), false) = (server, first_order(dir, store)?, stamp.is_empty())
    else {
        return Ok(BlockSet::default());
    };
    let histories = Position::from_stamp(&stamp)?.registry.histories_of(server.id);
    Ok(histories.unwrap_or_default().present().orders.within(&BlockSet::since(first)))
}

fn first_order(dir: &Path, store: &Store) -> Result<Option<BlockNumber>> {
    let history = store.is_archive().then(|| Superblock::of(dir, Place::History)).transpose()?;
    Ok(history.flatten().and_then(|it| it.first_order))
}
