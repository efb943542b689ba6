//! The last line of defence: what a server does when its memory runs short in spite of the budgets.

use forkwood_client::wire::Broken;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

const STALL: Duration = Duration::from_millis(500);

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
        self.used_bytes.load(Relaxed) > self.total_bytes / 100 * 85
    }

    /// For waits during which a stream is not read, so that its requests pile up. When memory is
    /// short, a stream that stalls is given up, which frees them. Its fork can still be resumed.
    pub async fn unless_short<T>(&self, wait: impl Future<Output = T>) -> Result<T, Broken> {
        let mut wait = std::pin::pin!(wait);
        loop {
            tokio::select! {
                biased;
                done = &mut wait => return Ok(done),
                // In a block, so that a wait that is over at once sets up no timer.
                () = async { tokio::time::sleep(STALL).await } => if self.is_short() {
                    return Err(Broken::Transport("the server is short of memory".into()));
                },
            }
        }
    }
}
