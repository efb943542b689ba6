//! The one meaning of "ready", for `/ready`, the status, the metric and gRPC's health.
//!
//! A ready server serves, and has all that it is meant to keep, so the next one may be stopped. It
//! is a word to operators only: a server that is not ready still answers whatever it can.

use crate::state::node::Node;
use forkwood_disk::hung_read;
use forkwood_replica::Phase;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// How long a server may take to prove that it is caught up.
const TIP_TIMEOUT: Duration = Duration::from_millis(900);
const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Keeps the check of the tip fresh, whether or not anyone probes.
pub(crate) async fn run(node: Arc<Node>) {
    loop {
        node.check_tip().await;
        let is_current = node.tip_failure.lock().is_none() && node.can_serve();
        sleep(if is_current { PERIOD } else { RETRY_PAUSE }).await;
    }
}

impl Node {
    pub fn is_ready(&self) -> bool {
        self.takes_forks() && self.lack().is_none()
    }

    /// What peers and clients go by. Each call bounds the lag for itself, and none needs this
    /// server's own extents.
    pub fn takes_forks(&self) -> bool {
        self.can_serve() && !self.draining.load(Relaxed)
    }

    pub fn can_serve(&self) -> bool {
        hung_read().is_none() && self.replica.status().phase == Phase::Serving
    }

    /// Why it is not ready, even if it takes forks.
    pub fn lack(&self) -> Option<String> {
        let tip_failure = self.tip_failure.lock().clone();
        tip_failure.or_else(|| self.replica.lack())
    }

    /// The phase tells only after a while that a server is cut off, and never that it lags. So it
    /// must also get through the barrier that a fork of the tip does.
    pub async fn check_tip(&self) {
        let failure = match timeout(TIP_TIMEOUT, self.replica.current()).await {
            Ok(store) => store.err().map(|error| error.message),
            Err(_) => Some("it is behind, or cannot confirm the tip with a majority".into()),
        };
        *self.tip_failure.lock() = failure;
    }
}
