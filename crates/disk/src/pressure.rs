//! Chooses between a file's mapping and system calls for scattered reads.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A system call for cached bytes costs about a twentieth of what mapping a cold page does.
const MISS_WEIGHT: u32 = 20;
/// A file goes back to its mapping after at most this many hits.
const MAX_PRESSURE: u32 = 4096;

/// Whether a file's scattered reads have lately missed the cache.
#[derive(Debug, Default)]
pub(crate) struct Pressure(AtomicU32);

impl Pressure {
    #[inline]
    pub fn is_high(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    /// Updates that race may be lost, which only delays a change of mode.
    pub fn note(&self, is_miss: bool) {
        let old = self.0.load(Relaxed);
        let new = if is_miss { MAX_PRESSURE.min(old + MISS_WEIGHT) } else { old.saturating_sub(1) };
        if new != old {
            self.0.store(new, Relaxed);
        }
    }
}
