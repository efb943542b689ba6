//! Memory that counts against the budget for all forks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Some bytes on a store's meter for forks, until this is dropped.
pub struct Charge {
    meter: Arc<AtomicU64>,
    bytes: u64,
}

impl Charge {
    pub(super) fn new(meter: &Arc<AtomicU64>, bytes: u64) -> Self {
        meter.fetch_add(bytes, Relaxed);
        Self { meter: meter.clone(), bytes }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.meter.fetch_sub(self.bytes, Relaxed);
    }
}
