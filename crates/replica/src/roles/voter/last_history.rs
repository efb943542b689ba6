//! The old blocks and the witnesses that servers may have, which no removal may shed and no backup may lack unasked.

use crate::{Losses, state::node::Node};
use forkwood_store::peers::{Lane, READS_TIMEOUT, Request, decode, encode};
use forkwood_store::{BlockSet, Inventory, Stock, Store};
use forkwood_trees::{Code, Result, ServerId};
use futures::{FutureExt, future::join_all};
use serde::de::DeserializeOwned;
use std::time::{Duration, Instant};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// An archive that has only just started gets this long to answer.
const PATIENCE: Duration = Duration::from_secs(5);

/// If `id` may have a history, has every other archive read all of its own, however long that takes.
/// Returns those that have. Only they are to be counted on.
pub async fn have_twins_read(node: &Node, id: ServerId) -> Vec<ServerId> {
    let read = async |twin| {
        let (mut anew, mut heard_at) = (true, Instant::now());
        while heard_at.elapsed() < PATIENCE {
            match ask(node, twin, Request::ReadHistory { anew }).await {
                Ok(true) => return Some(twin),
                Ok(false) => (anew, heard_at) = (false, Instant::now()),
                Err(_) => {}
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
        None
    };
    let position = node.applier.position();
    let may_archive = position.possible_archives().contains(&id);
    let twins = position.archives.iter().filter(|it| may_archive && **it != id);
    join_all(twins.copied().map(read)).await.into_iter().flatten().collect()
}

/// What will last on these archives. One that does not answer is not counted on.
async fn lasting_on(node: &Node, archives: impl Iterator<Item = &ServerId>) -> Stock {
    join_all(archives.map(|id| ask(node, *id, Request::Lasting))).await.iter().flatten().sum()
}

/// Fails while the `twins` that have been read need this server to repair what they have.
pub async fn check_may_stop(node: &Node, id: ServerId, twins: &[ServerId]) -> Result<()> {
    if twins.is_empty() {
        return Ok(());
    }
    let store = node.applier.store()?;
    let window = window_of(&store);
    let had = join_all(twins.iter().map(|it| inventory_of(node, *it))).await;
    let had: Stock = had.iter().flatten().map(|it| &it.possible).sum();
    let unsafe_there = had.without(&window).without(&lasting_on(node, twins.iter()).await);
    if unsafe_there.is_empty() {
        return Ok(());
    }
    let own = lasting_on(node, [id].iter()).await;
    let blocks = unsafe_there.blocks.within(&own.blocks);
    let orders = unsafe_there.orders.within(&own.orders);
    let only_here = store.canonical_among(Stock { blocks, orders }).await?;
    let what = match only_here.blocks.first() {
        _ if only_here.is_empty() => return Ok(()),
        Some(block) => format!("old blocks, such as block {block}"),
        None => format!("the witnesses of {}", only_here.orders),
    };
    Err(Code::InvalidArgument.because(format!(
        "server {id} has the only sound copy of {what}; wait until another archive has repaired \
         its own"
    )))
}

/// Fails unless the `staying` are known to have all that `leaver` may have, or that is `accepted`.
/// Of their histories, only those count that have been `read`.
pub async fn check(
    node: &Node,
    leaver: ServerId,
    staying: Vec<ServerId>,
    read: &[ServerId],
    accepted: Losses,
) -> Result<()> {
    let position = node.applier.position();
    // A follower may have been given a history since it last said so.
    let may_archive =
        position.followers.contains_key(&leaver) || position.possible_archives().contains(&leaver);
    if accepted.history || position.only_holds(leaver) {
        return Ok(());
    }
    let store = node.applier.store()?;
    let (window, ask) = (window_of(&store), |id| inventory_of(node, id));
    // Nobody need wait for a dead voter's answer.
    if !may_archive && staying.contains(&node.me.id) {
        let own = store.inventory().await;
        if lacking(&window, own.iter()).is_empty() {
            return Ok(());
        }
    }
    let archives = lasting_on(node, read.iter().filter(|it| staying.contains(it)));
    let (answer, others, lasting) =
        tokio::join!(ask(leaver), join_all(staying.iter().copied().map(ask)), archives);
    let kept = lasting.with(&window);

    let mut lost = position.may_have(leaver, answer.as_ref().ok()).beyond(&kept);
    if let Ok(shown) = &answer {
        let only_there = lacking(&window, others.iter().flatten()).within(&shown.possible.orders);
        lost.orders.extend(only_there.ranges());
    }
    let lost = store.canonical_among(lost).await?;
    let has = match answer {
        _ if lost.is_empty() => return Ok(()),
        Err(_) => "does not answer, and may have",
        Ok(shown) if lost.without(&shown.possible).is_empty() => "has",
        Ok(_) => "has had, maybe on a volume that is not mounted now,",
    };
    let what = match lost.blocks.first() {
        Some(block) => {
            format!("old blocks that no other sound archive shows, such as block {block}")
        }
        None => format!("the witnesses of {}, which no other server is known to keep", lost.orders),
    };
    Err(Code::InvalidArgument.because(format!(
        "server {leaver} {has} {what}; wait until another has copied them, or give them up for \
         good with --drop-history"
    )))
}

/// All that the archives may have from before the window.
pub async fn archived(node: &Node) -> Result<Stock> {
    node.applier.reach(node.read_index.count().await).await;
    node.applier.until(|position| position.unnamed_archives(&node.config).is_empty()).await;
    let (store, position) = (node.applier.store()?, &node.applier.position());
    let ask = async |id| position.may_have(id, inventory_of(node, id).await.as_ref().ok());
    let window = window_of(&store);
    let all: Stock = join_all(position.possible_archives().into_iter().map(ask)).await.iter().sum();
    store.canonical_among(all.beyond(&window)).await
}

fn window_of(store: &Store) -> Stock {
    let oldest = store.chain().oldest.number;
    Stock { blocks: BlockSet::since(oldest), orders: BlockSet::after(oldest) }
}

/// The orders of the window that none of these stores has, or gets with the blocks that are to come.
fn lacking<'a>(window: &Stock, stores: impl Iterator<Item = &'a Inventory>) -> BlockSet {
    let without = |left: BlockSet, store: &Inventory| {
        left.without(&store.sound.orders).without(&BlockSet::after(store.tip))
    };
    stores.fold(window.orders.clone(), without)
}

pub async fn inventory_of(node: &Node, id: ServerId) -> Result<Inventory> {
    ask(node, id, Request::Inventory).await
}

async fn ask<T: DeserializeOwned>(node: &Node, id: ServerId, request: Request) -> Result<T> {
    let asked = async {
        match id == node.me.id {
            true => node.applier.store()?.answer(encode(&request)).boxed().await,
            false => node.links.ask_store(id, Lane::Reads, encode(&request)).await,
        }
    };
    decode(&node.within(READS_TIMEOUT, asked).await?)
}
