//! An orderly stop: the server makes way, outwaits its forks, and closes its files in a set time.

use crate::{
    running::load_reports::report_load,
    state::{forks::LiveFork, node::Node},
};
use forkwood_trees::{Code, Error, Result};
use std::{sync::Arc, time::Duration};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

/// The end of the set time, or half of a short one, is for closing the files.
const CLOSING: Duration = Duration::from_millis(2500);
/// For the forks that are in mid-slot, once it waits for no others.
const LAST_SLOT: Duration = Duration::from_secs(6);
const CHECK_FORKS_EVERY: Duration = Duration::from_millis(20);
const CHECK_PEERS_EVERY: Duration = Duration::from_millis(250);
const MAKE_WAY_EVERY: Duration = Duration::from_secs(1);

/// Runs `stop` within the set time. To leave it unfinished is as safe as a crash.
pub(crate) async fn in_time(
    limit: Duration,
    control: &Handle,
    stop: impl Future<Output = ()> + Send + 'static,
) -> Result<()> {
    // Not on the forks' threads, which a disk that hangs may all hold.
    let overdue = control.spawn(async move { sleep(limit).await });
    let mut stop = Box::pin(stop);
    tokio::select! {
        biased;
        () = &mut stop => return Ok(()),
        _ = overdue => {}
    }
    // It may hold the last of the store, whose drop waits for the disk.
    tokio::task::spawn_blocking(move || drop(stop));
    Err(unfinished_stop(limit))
}

/// Why a server has ended without closing its files.
pub fn unfinished_stop(limit: Duration) -> Error {
    Code::Unavailable.because(format!(
        "it did not finish stopping within {limit:?}, so its disk may hang; its next start \
         recovers as after a crash"
    ))
}

/// Takes no new forks, and returns once the server is not needed, or its time is nearly up. It
/// votes and serves extents as before.
pub(crate) async fn wind_down(node: &Node) {
    node.replica.begin_to_stop();
    node.set_draining(true);
    report_load(node);
    let limit = node.config.stop_timeout();
    let patience = limit - CLOSING.min(limit / 2);
    let waited = async {
        tokio::select! {
            biased;
            () = until_needless(node) => {}
            _ = node.replica.stopped() => {}
            // The replica's shutdown has its own try, so a server that waits for nothing needs none.
            never = async { sleep(CHECK_FORKS_EVERY).await; keep_making_way(node).await } => never,
        }
    };
    let _or_the_time_is_up = timeout(patience, waited).await;
    match node.forks.all().len() {
        0 => tracing::info!("stopping"),
        forks => tracing::warn!(forks, "stopping with forks that are still open"),
    }
}

async fn keep_making_way(node: &Node) {
    loop {
        node.replica.make_way().await;
        sleep(MAKE_WAY_EVERY).await;
    }
}

async fn until_needless(node: &Node) {
    let in_order = async {
        tokio::select! {
            biased;
            () = until_forks_have_ended(node) => {}
            () = until_no_other_stays(node) => {}
        }
        while node.can_serve() && node.replica.stands_in().await {
            sleep(CHECK_PEERS_EVERY).await;
        }
    };
    let _or_the_time_is_up = timeout(node.config.stop_wait(), in_order).await;
    let started = Instant::now();
    let in_mid_slot = |fork: &Arc<LiveFork>| fork.watcher.idle() < node.config.busy_span();
    while started.elapsed() < LAST_SLOT && node.forks.all().iter().any(in_mid_slot) {
        sleep(CHECK_FORKS_EVERY).await;
    }
}

async fn until_forks_have_ended(node: &Node) {
    while !node.forks.close_if_empty() {
        sleep(CHECK_FORKS_EVERY).await;
    }
}

/// From then on, to wait for an idle fork would keep every client from a new one.
async fn until_no_other_stays(node: &Node) {
    while node.replica.another_stays().await {
        sleep(CHECK_PEERS_EVERY).await;
    }
}

#[tokio::test]
async fn an_overdue_stop_does_not_wait_for_the_drop_of_what_it_holds() {
    struct Hung(std::sync::mpsc::Receiver<()>);
    impl Drop for Hung {
        fn drop(&mut self) {
            let _until_the_disk_wakes = self.0.recv_timeout(Duration::from_secs(60));
        }
    }
    let (wake, woken) = std::sync::mpsc::channel();
    let stop = async move {
        let _store = Hung(woken);
        std::future::pending().await
    };
    let stopped = in_time(Duration::ZERO, &Handle::current(), stop).await;
    assert_eq!(stopped, Err(unfinished_stop(Duration::ZERO)));
    wake.send(()).expect("the drop has yet to end");
}
