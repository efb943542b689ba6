//! How many forks are at work, by which clients choose a server.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// A fork that was used this recently is taken to be in mid-slot. Longer leases mean slower slots.
pub(crate) fn busy_span(lease: Duration) -> Duration {
    Duration::from_secs(1).max(lease / 60)
}

pub(crate) struct Load {
    pub cores: u64,
    busy_forks: Arc<AtomicU64>,
}

/// One fork's part in the count. It counts from before the fork opens, because all of a slot's
/// builders ask in the same instant.
pub(crate) struct Busy {
    busy_forks: Arc<AtomicU64>,
    is_counted: AtomicBool,
}

impl Default for Load {
    fn default() -> Self {
        let cores = tokio::runtime::Handle::current().metrics().num_workers() as u64;
        Self { cores, busy_forks: Arc::default() }
    }
}

impl Load {
    /// Counts a new fork, or turns it away with the busy forks for every 100 cores.
    pub fn begin(&self, too_busy_percent: Option<u64>) -> Result<Busy, u64> {
        let percent = |busy| 100 * busy / self.cores;
        let has_room = |busy| too_busy_percent.is_none_or(|limit| percent(busy) < limit.max(1));
        let admit = |busy| has_room(busy).then_some(busy + 1);
        match self.busy_forks.fetch_update(Relaxed, Relaxed, admit) {
            Ok(_) => Ok(Busy { busy_forks: self.busy_forks.clone(), is_counted: true.into() }),
            Err(busy) => Err(percent(busy)),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.busy_forks.load(Relaxed) == 0
    }
}

impl Busy {
    pub fn set(&self, is_busy: bool) {
        match (self.is_counted.swap(is_busy, Relaxed), is_busy) {
            (false, true) => drop(self.busy_forks.fetch_add(1, Relaxed)),
            (true, false) => drop(self.busy_forks.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.set(false);
    }
}
