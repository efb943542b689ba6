//! Carries out a holder's orders: releasing, folding and fetching, side by side. It also reads the
//! extents that it has found.

use super::{fold_turns::FoldTurns, node::HolderNode};
use crate::durable::watched;
use forkwood_control::{Fetch, Have, Orders};
use forkwood_store::{Condition, ExtentReport, Floor};
use forkwood_trees::{ExtentId, Result, TreeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// An extent that a repair has put aside is served again at the next fold, even with no new block.
const IDLE_FOLD_PERIOD: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<HolderNode>) {
    let fetched = Notify::new();
    tokio::join!(release(&node), fold(&node, &fetched), fetch(&node, &fetched), read(&node));
}

/// What the planner is told of an extent.
pub fn have(report: &ExtentReport) -> Have {
    match report.condition {
        Condition::Serving if report.damage.is_none() => Have::Whole { folded: report.block },
        Condition::Partial | Condition::Joining => Have::Partial { pulled: report.block },
        Condition::Foreign | Condition::Unconfirmed => Have::Foreign,
        Condition::Serving | Condition::Unusable(_) => Have::Unusable,
    }
}

async fn orders_where(node: &HolderNode, mut holds: impl FnMut(&Orders) -> bool) -> Orders {
    let found = watched::until(&node.orders, |orders| orders.as_ref().is_some_and(&mut holds));
    found.await.expect("it has waited for some")
}

/// Returns whether it went well, after a pause if not.
async fn went_well(duty: &str, outcome: Result<()>) -> bool {
    if let Err(error) = &outcome {
        tracing::info!(%error, "{duty} failed; trying again");
        sleep(RETRY_PAUSE).await;
    }
    outcome.is_ok()
}

/// Its first orders come with its twins, from which it repairs what it meets.
async fn read(node: &HolderNode) {
    orders_where(node, |_| true).await;
    loop {
        if went_well("a reading", async { node.store()?.read_extents().await }.await).await {
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn release(node: &HolderNode) {
    loop {
        let orders = orders_where(node, |it| it.version > node.stamp.lock().version).await;
        let released = async {
            for &extent in &orders.release {
                node.store()?.release(extent).await?;
            }
            let seen = *node.seen.lock();
            node.save(|stamp| (stamp.version, stamp.obeyed) = (orders.version, seen)).await
        };
        node.releasing.lock().begin(Instant::now());
        match went_well("a release", released.await).await {
            true => node.releasing.lock().end(),
            false => node.releasing.lock().fail(Instant::now()),
        }
    }
}

async fn fold(node: &HolderNode, fetched: &Notify) {
    let (mut turns, mut recorded) = (FoldTurns::default(), None);
    loop {
        let fold_to = orders_where(node, |_| true).await.floor.fold_to;
        let keys = node.store().map_or(0, |store| store.keys_searched());
        let wait = turns.wait_before(fold_to, keys, Instant::now(), rand::random());
        let is_urgent = |now: &Orders| !now.has_slack || now.floor.fold_to != fold_to;
        let _or_its_turn_has_come = timeout(wait, orders_where(node, is_urgent)).await;
        let orders = orders_where(node, |_| true).await;
        node.folding.lock().begin(Instant::now());
        if recorded != Some(orders.floor.fold_to) {
            // It is only evidence for the voters, so a fold goes on without it.
            let seen = *node.seen.lock();
            let saved = node.save(|stamp| stamp.obeyed = seen).await;
            recorded = saved.is_ok().then_some(orders.floor.fold_to);
        }
        if went_well("a fold", async { node.store()?.follow(floor(&orders)).await }.await).await {
            node.folding.lock().end();
            tokio::select! {
                _ = orders_where(node, |now| now.floor != orders.floor) => {}
                _ = timeout(IDLE_FOLD_PERIOD, fetched.notified()) => {}
            }
        } else {
            node.folding.lock().fail(Instant::now());
        }
    }
}

async fn fetch(node: &HolderNode, fetched: &Notify) {
    let mut last = None;
    loop {
        let orders = orders_where(node, |_| true).await;
        let Some(Fetch { extent, donors }) = next_fetch(node, &orders) else {
            node.fetching.lock().end();
            expect(node, BTreeSet::new(), fetched);
            let changed = orders_where(node, |now| *now != orders);
            // What it lacks can change while its orders do not.
            let patience = if orders.fetch.is_empty() { Duration::MAX } else { RETRY_PAUSE };
            let _or_it_looks_again = timeout(patience, changed).await;
            continue;
        };
        if last.replace(extent) == Some(extent) {
            sleep(RETRY_PAUSE).await;
        }
        node.fetching.lock().begin(Instant::now());
        let is_superseded = |now: &Orders| {
            now.fetch != orders.fetch && next_fetch(node, now).is_none_or(|it| it.extent != extent)
        };
        let urgency = donors.len();
        let taken = tokio::select! {
            taken = async { node.store()?.take(extent, floor(&orders), donors).await } => taken,
            _ = orders_where(node, is_superseded) => continue,
        };
        if went_well("a fetch", taken).await {
            node.fetching.lock().end();
            let orders = orders_where(node, |_| true).await;
            let coming = fetched_extents(node, &orders).map(|it| orders.coming_trees(&it, urgency));
            expect(node, coming.unwrap_or_default(), fetched);
            fetched.notify_one();
        } else {
            expect(node, BTreeSet::new(), fetched);
            node.fetching.lock().fail(Instant::now());
        }
    }
}

/// What has waited for other extents to come is indexed at the next fold.
fn expect(node: &HolderNode, trees: BTreeSet<TreeId>, fetched: &Notify) {
    if node.store().is_ok_and(|store| store.expect_more_of(trees)) {
        fetched.notify_one();
    }
}

fn next_fetch(node: &HolderNode, orders: &Orders) -> Option<Fetch> {
    orders.next_fetch(&fetched_extents(node, orders)?).cloned()
}

/// `None` if there is nothing to fetch.
fn fetched_extents(node: &HolderNode, orders: &Orders) -> Option<BTreeMap<ExtentId, Have>> {
    // One that is all here needs only the next fold.
    let fetched = |it: &ExtentReport| match it.condition {
        Condition::Joining => Have::Whole { folded: it.block },
        _ => have(it),
    };
    let all = node.store().ok().filter(|_| !orders.fetch.is_empty())?.extents();
    Some(all.iter().map(|it| (it.extent, fetched(it))).collect())
}

fn floor(orders: &Orders) -> Floor {
    Floor { fold_to: orders.floor.fold_to, drop_to: orders.floor.drop_to }
}
