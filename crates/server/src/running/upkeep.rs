//! The server's chores: ending lost forks, and reporting health.

use crate::{
    api::service::Service,
    state::{forks::Signal, node::Node},
};
use forkwood_proto::proto::forkwood_server::ForkwoodServer;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;
use tonic::server::NamedService;
use tonic_health::{ServingStatus, server::HealthReporter};

const PERIOD: Duration = Duration::from_millis(100);
/// A timer that is this late is logged, since every request in progress was as late.
const LOGGED_PAUSE: Duration = Duration::from_millis(200);

pub(crate) async fn run(node: Arc<Node>, health: HealthReporter) {
    let mut reported = None;
    loop {
        node.off_thread(|node| {
            sweep_forks(node);
            node.writes.forget_old();
        })
        .await;
        if !node.can_serve() {
            node.lag.note(Instant::now());
        }
        let is_ready = node.is_ready();
        let now = (is_ready, node.takes_forks());
        if reported.replace(now) != Some(now) {
            crate::running::load_reports::report_load(&node);
            let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
            for service in ["", ForkwoodServer::<Service>::NAME] {
                health.set_service_status(service, status).await;
            }
        }
        let due = Instant::now() + PERIOD;
        tokio::time::sleep_until(due).await;
        if due.elapsed() >= LOGGED_PAUSE {
            let late_ms = due.elapsed().as_millis();
            tracing::warn!(late_ms, "the server was paused, or its threads had no core");
        }
    }
}

fn sweep_forks(node: &Node) {
    // A copy of the state starts only when the old store's forks are gone.
    let store_is_gone = node.replica.watch_store().borrow().is_none();
    for fork in node.forks.all() {
        if store_is_gone {
            fork.watcher.revoke("its server has stopped, or must copy the state from a peer");
        } else if node.check_has_caught_up().is_err() {
            fork.watcher.revoke("its server has been removed from the cluster");
        }
        fork.busy.set(fork.watcher.idle() < node.config.busy_span());
        if let Some(why) = fork.watcher.lost() {
            // With its mailbox full, the session is told at the next sweep.
            let _ = fork.signals.try_send(Signal::Lost(why));
        }
    }
}
