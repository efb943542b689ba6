//! Learns how many entries cover everything acknowledged so far, once for all who ask meanwhile.
//!
//! The leader confirms that it still leads with a round of heartbeats, so no clock is trusted.
//! A voter asks the leader, and a follower its relay, which batches it with its own askers.

use crate::{
    Role,
    node::Node,
    peer::{Lane, Request},
    relay,
};
use forkwood_trees::{Code, Error, Result};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::{Notify, watch};

const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Barrier {
    rounds_begun: AtomicU64,
    /// The last round that succeeded, and its count. Each asker holds a receiver.
    answered: watch::Sender<(u64, u64)>,
    asked: Notify,
    /// Since when every round has failed, and why the last did.
    failing: Mutex<Option<(Instant, Error)>>,
}

impl Barrier {
    /// Waits for as long as there is no majority.
    pub async fn count(&self) -> u64 {
        let mut answers = self.answered.subscribe();
        // A round that is under way may have missed something acknowledged a moment ago.
        let too_old = self.rounds_begun.load(Ordering::SeqCst);
        self.asked.notify_one();
        let answer = answers.wait_for(|(round, _)| *round > too_old).await;
        answer.expect("the sender is part of this barrier").1
    }

    /// Why the tip cannot be confirmed here, if that has been so for `limit`.
    pub fn lasting_failure(&self, limit: Duration) -> Option<String> {
        let failing = self.failing.lock();
        let (_, error) = failing.as_ref().filter(|(since, _)| since.elapsed() > limit)?;
        Some(format!("it cannot confirm the tip: {}", error.message))
    }
}

/// Runs the rounds.
pub async fn run(node: Arc<Node>) {
    let barrier = &node.barrier;
    loop {
        barrier.asked.notified().await;
        // After a failure it goes on unasked, to learn when the server is ready again.
        while barrier.answered.receiver_count() > 0 || barrier.failing.lock().is_some() {
            let round = barrier.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
            match ask(&node).await {
                Ok(count) => {
                    *barrier.failing.lock() = None;
                    barrier.answered.send_replace((round, count));
                    break;
                }
                Err(error) => {
                    let mut failing = barrier.failing.lock();
                    let since = failing.take().map_or_else(Instant::now, |(since, _)| since);
                    *failing = Some((since, error));
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

async fn ask(node: &Node) -> Result<u64> {
    let call = async |to, leader_only| {
        node.links.call(to, Lane::Control, &Request::Barrier { leader_only }, PATIENCE * 2).await
    };
    if node.me.role == Role::Follower {
        return call(relay::choose(node)?, false).await;
    }
    let leader = node.leader_other_than(None).await;
    if leader.node_id == node.me.id {
        return node.run()?.confirmed_count().await;
    }
    tokio::select! {
        count = call(leader.node_id, true) => count,
        _ = node.leader_other_than(Some(leader)) => Err(Code::Unavailable.because("a new leader")),
    }
}

pub async fn answer(node: &Node, leader_only: bool) -> Result<u64> {
    // Two voters that each took the other for the leader would otherwise wait on each other.
    if leader_only && node.leader_id() != Some(node.me.id) {
        return Err(Code::Unavailable.because(format!("server {} does not lead", node.me.id)));
    }
    node.within(PATIENCE, async { Ok(node.barrier.count().await) }).await
}
