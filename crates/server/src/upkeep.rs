//! The server's chores: ending lost forks, holding clients to their shares, reporting health.

use crate::{forks::Signal, load, node::Node, service::Service};
use forkwood_client::proto::forkwood_server::ForkwoodServer;
use forkwood_replica::Phase;
use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::Instant;
use tonic::server::NamedService;
use tonic_health::{ServingStatus, server::HealthReporter};

const PERIOD: Duration = Duration::from_millis(100);

pub(crate) async fn run(node: Arc<Node>, health: HealthReporter) {
    let mut reported = None;
    loop {
        node.memory.sample();
        node.forks.load.sample_speed();
        sweep_forks(&node);
        node.writes.forget_old();
        if node.replica.status().phase != Phase::Serving {
            node.lag.note(Instant::now());
        }
        let is_ready = node.is_ready();
        if reported.replace(is_ready) != Some(is_ready) {
            let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
            for service in ["", ForkwoodServer::<Service>::NAME] {
                health.set_service_status(service, status).await;
            }
        }
        tokio::time::sleep(PERIOD).await;
    }
}

fn sweep_forks(node: &Node) {
    let forks = node.forks.all();
    let mut bytes_by_owner = HashMap::new();
    // A copy of the state starts only when the old store's forks are gone.
    let store_is_gone = node.replica.watch_store().borrow().is_none();
    for fork in &forks {
        if store_is_gone {
            fork.watcher.revoke("its server has stopped, or must copy the state from a peer");
        }
        fork.busy.set(fork.watcher.idle() < load::busy_span(node.lease));
        if let Some(why) = fork.watcher.lost() {
            // With its mailbox full, the session is told at the next sweep.
            let _ = fork.signals.try_send(Signal::Lost(why));
        }
        let owner = bytes_by_owner.entry(&fork.owner.name).or_insert((&fork.owner, 0));
        owner.1 += fork.watcher.bytes();
    }
    // A fork's bytes count what it shares with others, so they alone would overstate a client's.
    let sizes = &node.budgets.sizes;
    let share_bytes = sizes.forks_budget_bytes / 100 * sizes.share_percent;
    let most_bytes = bytes_by_owner.values().map(|(_, bytes)| *bytes).max().unwrap_or(0);
    let is_over = |bytes| {
        let takes_too_much = bytes > share_bytes
            && node.replica.store().is_ok_and(|store| store.stats().fork_bytes > share_bytes);
        takes_too_much || (node.memory.is_short() && bytes > 0 && bytes == most_bytes)
    };
    for (owner, bytes) in bytes_by_owner.into_values() {
        owner.forks_are_too_large.store(is_over(bytes), Relaxed);
    }
}
