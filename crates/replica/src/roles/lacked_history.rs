//! What an archive must have before it says that it is ready.

use crate::{roles::voter::inventory_of, state::node::Node};
use forkwood_store::{BlockSet, Stock};
use forkwood_trees::{Code, Result};
use futures::future::join_all;
use std::time::Duration;

/// An archive that takes longer counts as silent.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Says what this archive has yet to copy or repair. The log tells what the others have, so one
/// counts even while it is silent, though only from the first block that this one has ever had.
pub async fn describe(node: &Node) -> Result<Option<String>> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let Some(own) = position.registry.histories_of(node.me.id) else { return Ok(None) };
    let shown = store.inventory().await?;
    let Some(summary) = store.archive() else { return Ok(None) };
    // What its spans have yet to get is in its store.
    let coming = BlockSet::from_iter(summary.blocks).with(&BlockSet::after(shown.tip));
    let has = Stock {
        blocks: shown.sound.blocks.with(&coming.without(&shown.intake.written)),
        orders: shown.possible.orders.with(&BlockSet::after(shown.tip)),
    };
    let damaged = shown.possible.blocks.without(&has.blocks);
    let had = own.stock();
    let since_first = had.blocks.first().map(BlockSet::since).unwrap_or_default();

    let due_from = async |id| {
        let mut kept = position.registry.histories_of(id).unwrap_or_default().present();
        // One that has yet to speak may have anything, but is awaited only for what this one has lost.
        if kept.is_empty() {
            kept = had.without(&had.without(&position.may_have(id, None)));
        }
        let blocks = kept.blocks.within(&since_first);
        let mut due = Stock { orders: kept.orders.within(&blocks.with_parents()), blocks };
        if kept.blocks.without(&has.blocks).is_empty() {
            return (due, None);
        }
        let answer = tokio::time::timeout(ANSWER_TIMEOUT, inventory_of(node, id)).await;
        let Ok(Ok(theirs)) = answer else {
            let is_awaited = !due.blocks.without(&has.blocks).is_empty();
            return (due, is_awaited.then_some(id));
        };
        // Two whose repairs have failed must not wait for each other.
        if summary.fault.is_some() {
            due.blocks = due.blocks.without(&damaged.without(&theirs.sound.blocks));
        }
        // Its disk may be too small for what it has never had.
        if summary.fault.as_ref().is_none_or(|it| it.code != Code::Storage) {
            due.blocks = due.blocks.with(&theirs.sound.blocks);
        }
        (due, None)
    };
    let others = position.possible_archives().into_iter().filter(|id| *id != node.me.id);
    let dues = join_all(others.map(due_from)).await;
    let due: Stock = dues.iter().map(|(due, _)| due).sum();
    let lacked = store.canonical_among(due.beyond(&has)).await?;
    let what = match lacked.blocks.first() {
        _ if lacked.is_empty() => return Ok(None),
        Some(block) => format!("old blocks, such as block {block},"),
        None => format!("the witnesses of {}", lacked.orders),
    };
    let silent = dues.iter().find_map(|(_, silent)| *silent);
    let way_out = |id| format!("; server {id} may have some and is silent, so start or remove it");
    let way_out = silent.map(way_out).unwrap_or_default();
    Ok(Some(format!("it has yet to copy {what} from another archive{way_out}")))
}
