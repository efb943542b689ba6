//! Keeps a server that has been away out of service until it has caught up.

use crate::state::{node::Node, presence::Presence};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Longer than between a server's checks of its readiness, whose confirmations do as well.
const ASK_AFTER: Duration = Duration::from_millis(1200);
/// A server is back once it applies all that is committed this soon.
const PROMPT: Duration = Duration::from_millis(150);
/// One in service may lack this many entries, and is then worth waiting for.
const CLOSE_ENTRIES: u64 = 2;
/// After this many passes in a row that were no shorter, it is as close as it can get. One alone
/// may have met another absence.
const MOST_PASSES_IN_VAIN: u32 = 2;

pub async fn run(node: Arc<Node>) {
    loop {
        if !matches!(node.presence(), Presence::Since(_)) {
            close_in(&node).await;
        }
        node.presence.send_replace(Presence::Since(std::time::Instant::now()));
        let ask = async {
            sleep(ASK_AFTER).await;
            node.read_index.count().await
        };
        tokio::select! {
            () = node.read_index.overhear() => {}
            _ = ask => {}
        }
    }
}

/// Each pass applies what was committed during the one before.
async fn close_in(node: &Node) {
    let (began, first) = (Instant::now(), node.applier.applied());
    let (mut last_pass, mut in_vain) = (Duration::MAX, 0);
    while in_vain < MOST_PASSES_IN_VAIN {
        let (count, asked) = (node.read_index.count().await, Instant::now());
        let is_close = node.presence() == Presence::Away
            && node.progress.lock().has_joined
            && node.applier.applied() + CLOSE_ENTRIES >= count;
        if is_close || timeout(PROMPT, node.applier.reach(count)).await.is_ok() {
            break;
        }
        node.presence.send_replace(Presence::Returning);
        node.applier.reach(count).await;
        in_vain = if asked.elapsed() < last_pass / 10 * 9 { 0 } else { in_vain + 1 };
        last_pass = asked.elapsed();
    }
    if node.presence() == Presence::Returning {
        let (entries, took) = (node.applier.applied().saturating_sub(first), began.elapsed());
        tracing::info!(entries, ?took, "caught up after an absence");
    }
}
