//! The old blocks and the witnesses that servers may have, which no removal may shed and no backup may lack unasked.

use crate::{Losses, state::node::Node};
use forkwood_store::peers::{Lane, READS_TIMEOUT, Request, decode, encode};
use forkwood_store::{BlockSet, Inventory, Stock, Store};
use forkwood_trees::{Code, Result, ServerId};
use futures::future::join_all;

/// Fails unless the `staying` are known to have all that `leaver` may have, or that is `accepted`.
pub async fn check(
    node: &Node,
    leaver: ServerId,
    staying: Vec<ServerId>,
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
    let (answer, others) = tokio::join!(ask(leaver), join_all(staying.into_iter().map(ask)));
    // One that does not answer is not counted on. Nor is what any but an archive has from before
    // the window, since its next fold deletes that.
    let archives = others.iter().flatten().filter(|it| it.history.is_some());
    let kept: Stock = archives.map(|it| &it.sound).chain([&window]).sum();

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
    if id == node.me.id {
        return node.applier.store()?.inventory().await;
    }
    let asked = node.links.ask_store(id, Lane::Reads, encode(&Request::Inventory));
    decode(&node.within(READS_TIMEOUT, asked).await?)
}
