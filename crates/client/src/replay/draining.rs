//! Leaving a server that is draining. The fork is made again elsewhere between two calls.

use super::ReplayableFork;
use forkwood_trees::Op;
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// A call waits for the move, and there may be no other server that takes forks.
const OPEN_TIMEOUT: Duration = Duration::from_millis(500);
const FILL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl ReplayableFork {
    pub(super) fn is_due_to_leave(&self) -> bool {
        let secrets = &self.client.cluster.proposals;
        self.fork.0.link.is_draining.load(Relaxed)
            && self.is_in_step()
            && self.tried_to_leave.is_none_or(|at| at.elapsed() > RETRY_PAUSE)
            && self.client.links().len() > 1
            // No other server has such a parent, and validators wait for one that has published.
            && !self.proposal().is_some_and(|parent| secrets.is_secret(parent.id))
            && !self.record.changes.iter().flatten().any(|op| matches!(op, Op::Publish))
    }

    /// Comes before a call that has not been sent. Whatever fails leaves the fork where it is.
    pub(super) async fn leave_if_drained(&mut self) {
        if self.is_due_to_leave() {
            self.tried_to_leave = Some(Instant::now());
            Box::pin(self.leave()).await;
        }
    }

    async fn leave(&mut self) {
        let opened = timeout(OPEN_TIMEOUT, self.record.open(&self.client, &self.base)).await;
        if let Ok(Ok(fork)) = opened
            && let Ok(Ok(())) = timeout(FILL_TIMEOUT, self.record.fill(&fork)).await
        {
            self.move_to(fork);
        }
    }
}
