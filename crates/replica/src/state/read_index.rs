//! Learns how many entries cover everything acknowledged so far, once for all who ask meanwhile.

use crate::schema::consensus::LogId;
use forkwood_trees::{Error, Result};
use parking_lot::Mutex;
use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};
use tokio::sync::{Notify, watch};

const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ReadIndex {
    rounds_begun: AtomicU64,
    /// The last round that succeeded, and its entry. Each asker holds a receiver.
    answered: watch::Sender<(u64, Option<LogId>)>,
    asked: Notify,
    succeeded: Notify,
    /// Since when every round has failed, and why the last did.
    failing: Mutex<Option<(Instant, Error)>>,
}

impl ReadIndex {
    /// Waits for as long as there is no majority.
    pub async fn count(&self) -> u64 {
        self.entry().await.index + 1
    }

    /// The last of those entries.
    pub async fn entry(&self) -> LogId {
        let mut answers = self.answered.subscribe();
        // A round that is under way may have missed something acknowledged a moment ago.
        let too_old = self.rounds_begun.load(Ordering::SeqCst);
        self.asked.notify_one();
        let answer = answers.wait_for(|(round, _)| *round > too_old).await;
        answer.expect("the sender is part of this read index").1.expect("a round has succeeded")
    }

    /// Returns once a round that another has asked for succeeds.
    pub async fn overhear(&self) {
        self.succeeded.notified().await;
    }

    /// Runs a round whenever someone waits for one. `ask` learns the entry.
    pub async fn serve<F: Future<Output = Result<LogId>>>(&self, ask: impl Fn() -> F) {
        loop {
            self.asked.notified().await;
            // After a failure it goes on unasked, to learn when the server is ready again.
            while self.answered.receiver_count() > 0 || self.failing.lock().is_some() {
                let round = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
                match ask().await {
                    Ok(entry) => {
                        *self.failing.lock() = None;
                        self.answered.send_replace((round, Some(entry)));
                        self.succeeded.notify_waiters();
                        break;
                    }
                    Err(error) => {
                        let mut failing = self.failing.lock();
                        let since = failing.take().map_or_else(Instant::now, |(since, _)| since);
                        *failing = Some((since, error));
                    }
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Why the tip cannot be confirmed here, if that has been so for `limit`.
    pub fn lasting_failure(&self, limit: Duration) -> Option<String> {
        let failing = self.failing.lock();
        let (_, error) = failing.as_ref().filter(|(since, _)| since.elapsed() > limit)?;
        Some(format!("it cannot confirm the tip: {}", error.message))
    }
}
