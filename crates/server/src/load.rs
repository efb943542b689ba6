//! How many forks are at work and how fast the cores are, by which clients choose a server.

use forkwood_trees::HashKernel;
use rustix::time::{ClockId, clock_gettime};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// One hash on a fast core that has its hardware to itself. Only ratios between servers matter.
const FAST_HASH_NS: u64 = 800;
const TIMED_HASHES: usize = 64;
/// The hash's time follows about this many of the latest samples.
const SAMPLES: u64 = 32;

pub(crate) struct Load {
    pub cores: u64,
    /// Virtual machines of one kind differ by up to 2 times, with what else runs on their hosts.
    pub hash_ns: AtomicU64,
    busy_forks: Arc<AtomicU64>,
}

/// One fork's part in the count. It counts from before the fork opens, because all of a slot's
/// builders ask in the same instant.
pub(crate) struct Busy {
    busy_forks: Arc<AtomicU64>,
    is_counted: AtomicBool,
    /// Its last request ended by asking for the roots, as a finished block's does.
    has_finished: AtomicBool,
}

impl Default for Load {
    fn default() -> Self {
        let cores = tokio::runtime::Handle::current().metrics().num_workers() as u64;
        Self { cores, hash_ns: FAST_HASH_NS.into(), busy_forks: Arc::default() }
    }
}

impl Load {
    /// Counts a new fork, or turns it away with the busy forks for every 100 cores. On slow cores
    /// each fork counts for more, and so does the one that asks.
    pub fn begin(&self, too_busy_percent: Option<u64>) -> Result<Busy, u64> {
        let weight_percent = self.weight_percent();
        let percent = |busy: u64| ((busy + 1) * weight_percent - 100) / self.cores;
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

    /// The work that the cores can do, where a fast one is 100.
    pub fn capacity(&self) -> u64 {
        self.cores * 100 * 100 / self.weight_percent()
    }

    fn weight_percent(&self) -> u64 {
        (100 * self.hash_ns.load(Relaxed) / FAST_HASH_NS).max(100)
    }

    /// Times a few hashes, if forks are at work: an idle machine is faster than it will be.
    pub fn sample_speed(&self) {
        if self.busy_forks.load(Relaxed) == 0 {
            return;
        }
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (started, mut hashes) = (cpu(), [[0; 32]; TIMED_HASHES]);
        HashKernel::in_use().hash_batch(&[[[0; 32]; 2]; TIMED_HASHES], &mut hashes);
        std::hint::black_box(hashes);
        let (sample, mean) = ((cpu() - started).as_nanos() as u64, self.hash_ns.load(Relaxed));
        // A pause of the whole machine can count as this thread's time.
        let sample = (sample / TIMED_HASHES as u64).min(4 * mean);
        self.hash_ns.store((mean * (SAMPLES - 1) + sample) / SAMPLES, Relaxed);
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
