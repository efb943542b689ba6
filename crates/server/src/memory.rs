//! How much memory the server uses, for its status and as a check on what the budgets leave out.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The process's own memory. Mapped files are left out, as the kernel takes those back at will.
pub(crate) struct Memory {
    pub total_bytes: u64,
    pub used_bytes: AtomicU64,
    pub peak_bytes: AtomicU64,
}

impl Memory {
    pub fn new(total_bytes: u64) -> Self {
        let (used_bytes, peak_bytes) = Default::default();
        Self { total_bytes, used_bytes, peak_bytes }
    }

    /// Stays at zero where there is no `/proc`.
    pub fn sample(&self) {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
        let kib = line.and_then(|line| line.trim_end_matches("kB").trim().parse().ok());
        let bytes = 1024 * kib.unwrap_or(0u64);
        self.used_bytes.store(bytes, Relaxed);
        self.peak_bytes.fetch_max(bytes, Relaxed);
    }

    pub fn is_short(&self) -> bool {
        self.is_short_of(0)
    }

    pub fn is_short_of(&self, bytes: u64) -> bool {
        self.used_bytes.load(Relaxed) + bytes > self.total_bytes / 100 * 90
    }
}
