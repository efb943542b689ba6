//! How long requests and slots take, as this server sees them.

use super::{histogram::Histogram, time_split::TimeSplit};
use forkwood_trees::{BlockNumber, Header, Op, Read};
use parking_lot::Mutex;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// Stands in `unwritten_tip` once the tip's slot has started.
const NO_BLOCK: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Timings {
    /// An answer waits for its whole request, so a request counts under each kind that it holds.
    pub read: Histogram,
    pub write: Histogram,
    pub roots: Histogram,
    pub open: Histogram,
    pub commit: Histogram,
    /// From the first write to a fork of the tip, until a child of that tip is applied.
    pub slot: Histogram,
    pub split: TimeSplit,
    /// Spares every later write the lock below.
    unwritten_tip: AtomicU64,
    first_write: Mutex<Option<(BlockNumber, Instant)>>,
}

/// The kinds of op that a request holds.
#[derive(Default)]
pub(crate) struct Kinds {
    reads: bool,
    roots: bool,
    writes: bool,
}

impl Kinds {
    pub fn of(ops: &[Op]) -> Self {
        let mut kinds = Self::default();
        for op in ops {
            match op {
                Op::Read(Read::Roots) => kinds.roots = true,
                Op::Read(_) => kinds.reads = true,
                _ => kinds.writes = true,
            }
        }
        kinds
    }
}

impl Timings {
    /// Call it when a request on a fork of `base` has run.
    pub fn ran_on_fork(&self, base: BlockNumber, kinds: Kinds, started: Instant, ended: Instant) {
        let Kinds { reads, roots, writes } = kinds;
        let time = ended - started;
        for (has, histogram) in [(reads, &self.read), (roots, &self.roots), (writes, &self.write)] {
            if has {
                histogram.observe(time);
            }
        }
        if writes && self.unwritten_tip.load(Relaxed) == base.0 {
            let mut first_write = self.first_write.lock();
            if self.unwritten_tip.compare_exchange(base.0, NO_BLOCK, Relaxed, Relaxed).is_ok() {
                *first_write = Some((base, started));
            }
        }
    }

    /// Gives the time of the slot that this tip ends, if this server had a part in it.
    pub(crate) fn tip_changed(&self, tip: &Header) -> Option<Duration> {
        let mut first_write = self.first_write.lock();
        self.unwritten_tip.store(tip.number.0, Relaxed);
        let ends_it = |(base, _): &(BlockNumber, _)| *base == tip.parent && *base != tip.number;
        let time = first_write.take().filter(ends_it)?.1.elapsed();
        self.slot.observe(time);
        Some(time)
    }
}
