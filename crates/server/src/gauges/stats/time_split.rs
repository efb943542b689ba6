//! Where the time of forks' requests goes, for their clients and for the metrics.

use forkwood_proto::proto::Timing;
use forkwood_store::Timeline;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// When a request reached each stage before the store.
#[derive(Clone, Copy)]
pub(crate) struct Stages {
    /// When its last byte was read, or when the request before it ended, if that was later.
    pub arrived: Instant,
    /// When its fork's task took it up.
    pub taken: Instant,
    pub memory_wait: Duration,
}

impl Stages {
    pub fn timing(&self, timeline: &Timeline, ended: Instant) -> Timing {
        let ns = |time: Duration| time.as_nanos() as u64;
        let split = timeline.split(ended);
        Timing {
            total_ns: ns(ended - self.arrived),
            core_wait_ns: ns(self.taken - self.arrived + split.core_wait),
            memory_wait_ns: ns(self.memory_wait),
            lookups_ns: ns(split.lookups),
            disk_ns: ns(split.disk),
            hashing_ns: ns(split.hashing),
            holders_ns: ns(split.holders),
            holder_rounds: split.rounds.count,
            to_leave_ns: ns(split.rounds.to_leave),
            at_holder_ns: ns(split.rounds.at_holder),
        }
    }
}

/// The parts that do not overlap, by their label in the metrics.
pub(crate) const PARTS: [&str; 9] = [
    "core_wait",
    "memory_wait",
    "lookups",
    "disk",
    "hashing",
    "holder_queue",
    "holder_flight",
    "holder_work",
    "decoding",
];

/// The sum over all requests.
#[derive(Default)]
pub(crate) struct TimeSplit {
    parts_ns: [AtomicU64; PARTS.len()],
    pub requests: AtomicU64,
    pub holder_rounds: AtomicU64,
}

impl TimeSplit {
    pub fn add(&self, timing: &Timing) {
        let [to_leave_ns, in_flight_ns, at_holder_ns] = timing.holder_parts_ns();
        let parts_ns = [
            timing.core_wait_ns,
            timing.memory_wait_ns,
            timing.lookups_ns,
            timing.disk_ns,
            timing.hashing_ns,
            to_leave_ns,
            in_flight_ns,
            at_holder_ns,
            timing.decoding_ns(),
        ];
        let counts = [(&self.requests, 1), (&self.holder_rounds, timing.holder_rounds)];
        for (sum, more) in self.parts_ns.iter().zip(parts_ns).chain(counts) {
            if more > 0 {
                sum.fetch_add(more, Relaxed);
            }
        }
    }

    pub(crate) fn parts_s(&self) -> impl Iterator<Item = f64> {
        self.parts_ns.iter().map(|ns| ns.load(Relaxed) as f64 / 1e9)
    }
}
