//! What a server counts and times as it works.

mod events;
pub(crate) mod histogram;
pub(crate) mod time_split;
mod timings;

pub(crate) use events::{Refusals, Throttle};
pub(crate) use time_split::Stages;
pub(crate) use timings::{Kinds, Timings};

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

#[derive(Default)]
pub(crate) struct Counters {
    pub reads: AtomicU64,
    /// Every op that is not a read.
    pub writes: AtomicU64,
    pub digests_missed: AtomicU64,
    pub forks_opened: AtomicU64,
    pub forks_resumed: AtomicU64,
    pub forks_lost: AtomicU64,
    /// Dropped half way, since nobody would get their answers.
    pub requests_stopped: AtomicU64,
    pub witnesses_made: AtomicU64,
    pub witnesses_sent: AtomicU64,
    /// Calls that were refused because this server was behind.
    pub calls_sent_on: AtomicU64,
    pub refusals: Arc<Refusals>,
    pub slow_request_lines: Throttle,
    pub lost_fork_lines: Throttle,
}

impl Counters {
    pub fn count_ops(&self, reads: usize, writes: usize) {
        self.reads.fetch_add(reads as u64, Relaxed);
        self.writes.fetch_add(writes as u64, Relaxed);
    }
}
