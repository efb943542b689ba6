//! Remembers which commits a refusal must not call lost.

use forkwood_trees::AttemptId;
use parking_lot::Mutex;
use std::collections::VecDeque;

/// The newest attempts that this server has sent on without learning their verdict.
#[derive(Default)]
pub struct Unsettled(Mutex<VecDeque<AttemptId>>);

impl Unsettled {
    const MOST: usize = 4096;

    pub fn contains(&self, attempt: AttemptId) -> bool {
        self.0.lock().contains(&attempt)
    }

    pub fn add(&self, attempt: AttemptId) {
        let mut attempts = self.0.lock();
        attempts.truncate(Self::MOST - 1);
        attempts.push_front(attempt);
    }
}
