//! Whether a fork server holds all that the log says it keeps, in a way that will last.
//!
//! Whoever replaces one disk after the other goes on at that word.

use crate::{Role, roles::voter::inventory_of, state::node::Node};
use forkwood_store::{BlockSet, Stock, Store};
use forkwood_trees::{Code, Result};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// An archive that takes longer counts as silent.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const UNCOMPARED: &str = "it has yet to compare its history with the other archives'";
const MOUNT_OR_GIVE_UP: &str =
    "mount its volume, or give that history up with `forkwood adopt --no-history`";

/// Why it does not. Of a server that also holds, that role has a word of its own.
pub fn lack(node: &Node) -> Option<String> {
    let store = node.applier.store().ok().filter(|_| !node.config.store.mirror);
    let Some(store) = store else { return node.config.store.disk.hang() };
    let found = || node.progress.lock().lacked_history.clone().unwrap_or(Some(UNCOMPARED.into()));
    (store.doubt())
        .or_else(|| lacked_layers(node, &store))
        .or_else(|| keeps_a_history(node).then(found)?)
}

/// Once the base is spread, the blocks after the floor are saved only as the voters' layers. A former
/// archive has folded them away, and no emptied voter could get them from it.
fn lacked_layers(node: &Node, store: &Store) -> Option<String> {
    let position = node.applier.position();
    let is_relied_on = position.map.is_spread() && node.me.role == Role::Voter;
    let lacked = position.lacked_layers(store).filter(|_| is_relied_on)?;
    Some(format!("it lacks the layers of {lacked}, and the holders have yet to fold those"))
}

/// A config does not say: a voter's cannot, and an emptied disk has forgotten.
fn keeps_a_history(node: &Node) -> bool {
    let registry = &node.applier.position().registry;
    registry.histories.contains_key(&node.me.id)
        || registry.archived_from.contains_key(&node.me.id)
        || node.applier.store().is_ok_and(|it| it.is_archive())
}

/// Keeps the comparison fresh. What was found of one store says nothing of the next.
pub async fn keep_comparing(node: Arc<Node>) {
    let mut stores = node.applier.store.subscribe();
    loop {
        tokio::select! {
            _ = stores.changed() => node.progress.lock().lacked_history = None,
            () = compare(&node) => {}
        }
    }
}

async fn compare(node: &Node) {
    let has_no_doubt = || node.applier.store().is_ok_and(|it| it.doubt().is_none());
    if !(keeps_a_history(node) && has_no_doubt() && node.progress.lock().current) {
        node.progress.lock().lacked_history = None;
        return sleep(RETRY_PAUSE).await;
    }
    node.applier.reach(node.read_index.count().await).await;
    let lack = lacked_history(node).await.unwrap_or_else(|error| Some(error.message));
    // What was found while there is a doubt is not to outlast that.
    let found = has_no_doubt().then_some(lack);
    node.progress.lock().lacked_history = found;
    sleep(PERIOD).await;
}

/// Says what this server has yet to copy or repair. The log tells what the others have, so one
/// counts even while it is silent, though only from the first block that this one has ever had.
async fn lacked_history(node: &Node) -> Result<Option<String>> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let own = position.registry.histories_of(node.me.id).unwrap_or_default();
    // The inventory comes last, so that it has any span that the summary has.
    let (tip, summary) = (store.tip().number, store.archive());
    let shown = store.sure_inventory().await?;
    let (ranges, fault) = summary.map(|it| (it.blocks, it.fault)).unwrap_or_default();
    // What its spans have yet to get is in its store.
    let coming = BlockSet::from_iter(ranges).with(&BlockSet::after(tip));
    let has = Stock {
        blocks: shown.sound.blocks.with(&coming.without(&shown.intake.written)),
        orders: shown.possible.orders.with(&BlockSet::after(shown.tip)),
    };
    let damaged = shown.possible.blocks.without(&has.blocks);
    // The log may have yet to hear of what it has just copied.
    let had = own.stock().with(&shown.possible);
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
            let why = || format!("server {id} may have some and is silent, so start or remove it");
            return (due, is_awaited.then(why));
        };
        if theirs.history.is_none() && !due.blocks.without(&has.blocks).is_empty() {
            return (due, Some(format!("server {id} runs without its own, so {MOUNT_OR_GIVE_UP}")));
        }
        // Two whose repairs have failed must not wait for each other.
        if fault.is_some() {
            due.blocks = due.blocks.without(&damaged.without(&theirs.sound.blocks));
        }
        // Its disk may be too small for what it has never had.
        if fault.as_ref().is_none_or(|it| it.code != Code::Storage) {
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
    if shown.history.is_none() {
        return Ok(Some(format!("it has had a history, and runs without it; {MOUNT_OR_GIVE_UP}")));
    }
    let way_out = dues.into_iter().find_map(|(_, way_out)| way_out);
    let way_out = way_out.map(|it| format!("; {it}")).unwrap_or_default();
    Ok(Some(format!("it has yet to copy {what} from another archive{way_out}")))
}
