//! Whether a new cluster's holders have room for its state, and what would.

use anyhow::{Result, bail};
use forkwood_control::{Capacity, FirstHolders};
use forkwood_store::load::Seeded;
use forkwood_trees::{BlockNumber, Genesis};
use std::fmt;

const GB: u64 = 1_000_000_000;
const GIB: u64 = 1 << 30;

/// What each holder has.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// What is free for its data.
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl Machine {
    /// Has `first` deal a holder only what fits such a machine. If the state then does not fit, it
    /// says what would.
    pub fn limit(self, first: &mut FirstHolders, only_hold: bool, genesis: &Genesis) -> Result<()> {
        let extent_bytes = Capacity::memory_per_extent(first.extent_level);
        let quarters = Capacity::memory_quarters(only_hold);
        let extents = (self.memory_bytes / 4 * quarters / extent_bytes).try_into();
        let (disk_bytes, sizes) = (self.disk_bytes, Seeded::new(genesis)?.sizes());
        first.capacity = Some(Capacity { disk_bytes, extents: extents.unwrap_or(u32::MAX) });
        let Err(error) = first.map(genesis, BlockNumber(0), &sizes) else { return Ok(()) };
        let larger = first.capacity_for(genesis, &sizes)?;
        let memory_bytes = (u64::from(larger.extents) * extent_bytes).div_ceil(quarters) * 4;
        let larger = Self {
            disk_bytes: larger.disk_bytes,
            memory_bytes: memory_bytes.max(self.memory_bytes),
        };
        let more = first.holders_for(genesis, &sizes).map(|it| format!("{it} such holders, or "));
        bail!(
            "with {self} each, {}. It takes {}{} with {larger}",
            error.message,
            more.unwrap_or_default(),
            first.holders.len()
        )
    }
}

impl fmt::Display for Machine {
    /// Rounded up.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rounded = |bytes: u64, unit: u64| (bytes as f64 / unit as f64 * 1000.0).ceil() / 1000.0;
        let (disk, memory) = (rounded(self.disk_bytes, GB), rounded(self.memory_bytes, GIB));
        write!(f, "{disk} GB of disk and {memory} GiB of memory")
    }
}
