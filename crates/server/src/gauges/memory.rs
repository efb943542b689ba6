//! How much memory the server really uses, for its status and as a check on the account.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Above this, the allocator gives back at once what is free.
const RELEASE_PERCENT: u64 = 60;
/// A server with less than this can fill it between two samples, so it never keeps free memory.
const SMALL_BYTES: u64 = 1 << 30;
/// Above this, the account shrinks by the excess, which readers feel first.
const SHORT_PERCENT: u64 = 90;
/// Above this, not even a committer gets a new fork.
const EXHAUSTED_PERCENT: u64 = 97;

/// The process's own memory. Mapped files are left out, as the kernel takes those back at will.
pub(crate) struct Memory {
    pub total_bytes: u64,
    pub used_bytes: AtomicU64,
    pub peak_bytes: AtomicU64,
    release: Option<fn()>,
}

impl Memory {
    pub fn new(total_bytes: u64, release: Option<fn()>) -> Self {
        Self { total_bytes, used_bytes: 0.into(), peak_bytes: 0.into(), release }
    }

    /// It may block for milliseconds.
    pub fn sample(&self) {
        self.measure();
        if let Some(release) = self.release
            && (self.total_bytes < SMALL_BYTES
                || self.bytes_above(RELEASE_PERCENT).is_some()
                || self.crowds_out_the_page_cache())
        {
            release();
            self.measure();
        }
    }

    /// Stays at zero where there is no `/proc`.
    pub fn measure(&self) {
        let bytes = kernel_bytes("/proc/self/status", "RssAnon:").unwrap_or(0);
        self.used_bytes.store(bytes, Relaxed);
        self.peak_bytes.fetch_max(bytes, Relaxed);
    }

    /// Under load, about half of what the process uses is free memory that the allocator keeps.
    fn crowds_out_the_page_cache(&self) -> bool {
        let is_small = |left| left < self.used_bytes.load(Relaxed) / 2;
        kernel_bytes("/proc/meminfo", "MemAvailable:").is_some_and(is_small)
    }

    pub fn excess_bytes(&self) -> Option<u64> {
        self.bytes_above(SHORT_PERCENT)
    }

    pub fn is_exhausted(&self) -> bool {
        self.bytes_above(EXHAUSTED_PERCENT).is_some()
    }

    fn bytes_above(&self, percent: u64) -> Option<u64> {
        self.used_bytes.load(Relaxed).checked_sub(self.total_bytes / 100 * percent)
    }
}

/// The size on the line of a file of `/proc` that starts with `label`.
fn kernel_bytes(path: &str, label: &str) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(1024 * line.trim_end_matches("kB").trim().parse::<u64>().ok()?)
}
