//! How many forks are at work, by which builders choose a server.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

pub(crate) struct Load {
    pub cores: u64,
    busy_forks: Arc<AtomicU64>,
}

/// One fork's part in the count. It counts from before the fork opens, because all of a slot's
/// builders ask in the same instant.
pub(crate) struct Busy {
    busy_forks: Arc<AtomicU64>,
    is_counted: AtomicBool,
    /// Whether the fork's last request ended by asking for the roots, as a finished block's does.
    has_finished: AtomicBool,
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
        let percent = |busy: u64| 100 * busy / self.cores;
        let has_room = |busy| too_busy_percent.is_none_or(|limit| percent(busy) < limit.max(1));
        let admit = |busy| has_room(busy).then_some(busy + 1);
        match self.busy_forks.fetch_update(Relaxed, Relaxed, admit) {
            Ok(_) => Ok(Busy {
                busy_forks: self.busy_forks.clone(),
                is_counted: true.into(),
                has_finished: false.into(),
            }),
            Err(busy) => Err(percent(busy)),
        }
    }
}

impl Busy {
    /// Finished forks that are held would hide the next slot's builders, which are far fewer.
    pub fn ran(&self, has_finished: bool) {
        self.has_finished.store(has_finished, Relaxed);
        self.set(true);
    }

    pub fn set(&self, was_used_lately: bool) {
        let is_busy = was_used_lately && !self.has_finished.load(Relaxed);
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
