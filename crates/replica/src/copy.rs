//! Replaces the store with a copy of a peer's, when it is missing, too far behind or beyond repair.

use crate::{
    ServerId, lifecycle,
    node::{Node, blocking},
    peer::{Health, Lane, Request, StorePeers},
    relay,
};
use forkwood_trees::{Code, Result};
use futures::future::join_all;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// The store gets this long to repair damage in place, which is far cheaper.
const REPAIR_PATIENCE: Duration = Duration::from_secs(15);
const PING_PATIENCE: Duration = Duration::from_millis(500);
/// A voter keeps its log for this long after it is asked to.
pub const HOLD: Duration = Duration::from_secs(10);
/// How long after its copy a server may go on asking, if it cannot catch up.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(600);

pub async fn run(node: Arc<Node>) {
    let mut damaged_since = None;
    loop {
        sleep(CHECK_EVERY).await;
        damaged_since = node.damage().and(damaged_since.or(Some(Instant::now())));
        let needed = match node.machine.store() {
            Err(_) => *node.machine.wanted.borrow() > 0,
            Ok(_) if damaged_since.is_some_and(|since| since.elapsed() > REPAIR_PATIENCE) => true,
            // With a spread base: no peer has the layer, and the parts have folded past it.
            Ok(_) if node.machine.trouble().is_some_and(|e| e.code == Code::BlockPruned) => true,
            Ok(_) => std::mem::take(&mut node.progress.lock().too_far_behind),
        };
        if !needed {
            continue;
        }
        let result = tokio::select! {
            result = copy(&node) => result,
            never = hold_logs(&node) => never,
        };
        let Err(error) = result else {
            let node = node.clone();
            node.clone().spawn(async move { hold_logs_until_current(&node).await });
            continue;
        };
        // Its settings do not fit the cluster, and no second try would.
        if error.code == Code::InvalidArgument {
            return node.halt(error);
        }
        let how = format!("it must copy the state, but cannot yet: {}", error.message);
        let mut progress = node.progress.lock();
        if node.machine.store().is_err() && progress.copying.replace(how.clone()) != Some(how) {
            tracing::warn!(%error, "the state copy will be tried again");
        }
    }
}

async fn copy(node: &Arc<Node>) -> Result<()> {
    let donor = choose_donor(node).await?;
    node.progress.lock().copying = Some(format!("it is copying the state from server {donor}"));
    let old = {
        let _turn = node.machine.turn.lock().await;
        node.machine.discard()
    };
    blocking(move || drop(old)).await?;

    let (config, counter) = (&node.config, node.clone());
    let fetched = move |bytes| counter.progress.lock().copied_bytes += bytes;
    let peers = StorePeers::new(node);
    forkwood_store::copy_state(&config.data_dir, &config.store, peers, donor, fetched).await?;
    lifecycle::open_store(node).await?;
    tracing::info!(donor, applied = node.machine.applied(), "copied the state");
    let mut progress = node.progress.lock();
    (progress.copying, progress.too_far_behind) = (None, false);
    Ok(())
}

/// The nearest peer that is current, or else the one that is furthest. Never a damaged one: two
/// servers might each give up their state for the other's.
async fn choose_donor(node: &Node) -> Result<ServerId> {
    let ask = |id| async move {
        let health = node.links.call(id, Lane::Control, &Request::Ping, PING_PATIENCE).await;
        health.map(|health: Health| (id, health))
    };
    let answers = join_all(relay::upstream(node).into_iter().map(ask)).await;
    let own = node.machine.applied().max(1);
    let sound = || answers.iter().flatten().filter(|(_, h)| !h.damaged && h.applied >= own);
    let current = sound().find(|(_, health)| health.in_touch);
    let donor = current.or_else(|| sound().max_by_key(|(_, health)| health.applied));
    donor.map(|(id, _)| *id).ok_or_else(|| {
        let refusal = answers.iter().find_map(|answer| answer.as_ref().err());
        let refusal = refusal.map_or(String::new(), |error| format!("; {}", error.message));
        Code::Unavailable.because(format!("no peer offers a sound state{refusal}"))
    })
}

/// Without this, a copy that took longer than the log lasts would be followed by another.
async fn hold_logs<T>(node: &Node) -> T {
    loop {
        let position = node.machine.position();
        let is_voter =
            |id: &ServerId| position.is_voter(*id) || node.config.voter_ids().any(|v| v == *id);
        // A voter that does not answer is not one to get entries from.
        let hold = |id| node.links.call::<()>(id, Lane::Control, &Request::HoldLog, PING_PATIENCE);
        join_all(relay::upstream(node).into_iter().filter(is_voter).map(hold)).await;
        sleep(HOLD / 10).await;
    }
}

async fn hold_logs_until_current(node: &Node) {
    let current = async { node.machine.reach(node.barrier.count().await).await };
    tokio::select! {
        _ = tokio::time::timeout(LONGEST_CATCH_UP, current) => {}
        never = hold_logs(node) => never,
    }
}
