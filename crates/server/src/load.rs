//! How many forks are at work, by which builders choose a server.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

/// A slow server seems this much busier, so builders come to it only once the others are half full.
const SLOW_PERCENT: u64 = 50;

pub(crate) struct Load {
    pub cores: u64,
    busy_forks: Arc<AtomicU64>,
    is_slow: AtomicBool,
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
        Self { cores, busy_forks: Arc::default(), is_slow: AtomicBool::new(false) }
    }
}

impl Load {
    /// Returns the last setting.
    pub fn set_slow(&self, is_slow: bool) -> bool {
        self.is_slow.swap(is_slow, Relaxed)
    }

    /// Counts a new fork, or turns it away with the busy forks for every 100 cores.
    pub fn begin(&self, too_busy_percent: Option<u64>) -> Result<Busy, u64> {
        let penalty = if self.is_slow.load(Relaxed) { SLOW_PERCENT } else { 0 };
        let percent = |busy: u64| 100 * busy / self.cores + penalty;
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

#[tokio::test]
async fn a_slow_server_turns_builders_away_until_they_settle_for_a_busy_one() {
    let load = Load::default();
    assert!(load.begin(Some(25)).is_ok());
    load.set_slow(true);
    assert_eq!(load.begin(Some(25)).err(), Some(50));
    assert!(load.begin(Some(57)).is_ok() && load.begin(None).is_ok());
}
