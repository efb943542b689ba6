//! Start-time fair queueing between clients.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Each client has a clock that runs while it is served, and a client that was away rejoins at the
/// present, so it can save nothing up.
pub(super) struct FairQueue<T> {
    /// By start time, then by arrival.
    waiting: BTreeMap<(Option<u64>, u64), T>,
    arrivals: u64,
    now_ns: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), arrivals: 0, now_ns: 0 }
    }
}

impl<T> FairQueue<T> {
    /// A job without a clock goes first.
    pub fn push(&mut self, clock_ns: Option<&AtomicU64>, job: T) {
        let start = clock_ns.map(|clock| clock.fetch_max(self.now_ns, Relaxed).max(self.now_ns));
        self.arrivals += 1;
        self.waiting.insert((start, self.arrivals), job);
    }

    pub fn has(&self, is_eligible: impl Fn(&T) -> bool) -> bool {
        self.waiting.values().any(is_eligible)
    }

    /// Takes the first job that is eligible.
    pub fn pop(&mut self, is_eligible: impl Fn(&T) -> bool) -> Option<T> {
        let first = self.waiting.first_key_value()?.0.0;
        let (_, job) = self.waiting.extract_if(.., |_, job| is_eligible(job)).next()?;
        // The present is that of the client that has had least, even if it was passed over.
        self.now_ns = self.now_ns.max(first.unwrap_or(0));
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `turns` jobs that each queue again, and counts them by client.
    fn serve(queue: &mut FairQueue<usize>, clocks: &[AtomicU64; 2], turns: usize) -> [usize; 2] {
        let mut served = [0; 2];
        for _ in 0..turns {
            let client = queue.pop(|_| true).unwrap();
            served[client] += 1;
            clocks[client].fetch_add(1000, Relaxed);
            queue.push(Some(&clocks[client]), client);
        }
        served
    }

    #[test]
    fn a_client_gains_nothing_by_more_jobs_or_by_having_been_away() {
        let (mut queue, clocks) = (FairQueue::default(), <[AtomicU64; 2]>::default());
        (0..10).for_each(|_| queue.push(Some(&clocks[0]), 0));
        assert_eq!(serve(&mut queue, &clocks, 1000), [1000, 0]);
        queue.push(Some(&clocks[1]), 1);
        let served = serve(&mut queue, &clocks, 1000);
        assert!(served[0].abs_diff(served[1]) <= 20, "{served:?}");
    }

    #[test]
    fn the_commit_path_goes_before_every_client() {
        let mut queue = FairQueue::default();
        queue.push(Some(&AtomicU64::new(0)), "client");
        queue.push(None, "commit");
        let popped = [(); 3].map(|()| queue.pop(|_| true));
        assert_eq!(popped, [Some("commit"), Some("client"), None]);
    }
}
