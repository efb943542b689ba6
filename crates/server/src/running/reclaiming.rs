//! The task that takes memory back from clients, a round at a time.

use crate::{admission::reclaim, state::node::Node};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const PERIOD: Duration = Duration::from_millis(100);
/// The pause between rounds while claims wait, so that counting takes a small part of one core.
const SHORTEST_PERIOD: Duration = Duration::from_millis(10);

pub(crate) async fn run(node: Arc<Node>) {
    let round = |node: &Node| {
        node.witnesses.sweep(&node.admission);
        let store = node.replica.store().ok();
        reclaim::round(&node.admission, &node.memory, store, || node.forks.all())
    };
    let mut _open_accounts;
    loop {
        _open_accounts = node.off_thread(round).await;
        sleep(SHORTEST_PERIOD).await;
        if node.admission.waiters() == 0 {
            let _ = timeout(PERIOD - SHORTEST_PERIOD, node.admission.pressure.notified()).await;
        }
    }
}
