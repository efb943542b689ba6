//! How full the whole machine is, since other servers and clients may share its cores.

use crate::{since_epoch_ns, work::pool};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use sysinfo::{CpuRefreshKind, RefreshKind, System};

/// A sample takes a few microseconds.
const SAMPLE_EVERY_NS: u64 = 1_000_000;

/// All of the machine's cores, and not just this process's, because the kernel counts threads on
/// all.
static CORES: LazyLock<usize> = LazyLock::new(|| {
    let cpus = RefreshKind::nothing().with_cpu(CpuRefreshKind::nothing());
    System::new_with_specifics(cpus).cpus().len()
});

/// The cores that had nothing to run a moment ago but this process's background work, or any number
/// if the system does not say.
pub(crate) fn idle_cores() -> usize {
    static NEXT_SAMPLE_NS: AtomicU64 = AtomicU64::new(0);
    static IDLE: AtomicUsize = AtomicUsize::new(usize::MAX);
    let now_ns = since_epoch_ns(Instant::now());
    let claim = |next| (next <= now_ns).then_some(now_ns + SAMPLE_EVERY_NS);
    if NEXT_SAMPLE_NS.fetch_update(Relaxed, Relaxed, claim).is_ok()
        && let Some(runnable) = sample()
    {
        IDLE.store((*CORES + pool::background_threads()).saturating_sub(runnable), Relaxed);
    }
    IDLE.load(Relaxed)
}

/// A request may be waiting, and opening the file takes several times as long as reading it.
fn sample() -> Option<usize> {
    static LOADS: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/loadavg").ok());
    let mut loads = [0; 128];
    let length = LOADS.as_ref()?.read_at(&mut loads, 0).ok()?;
    runnable_threads(str::from_utf8(&loads[..length]).ok()?)
}

fn runnable_threads(loads: &str) -> Option<usize> {
    loads.split([' ', '/']).nth(3)?.parse().ok()
}

#[test]
fn the_runnable_threads_follow_the_three_averages() {
    assert_eq!(runnable_threads("3.95 17.69 39.83 12/1406 20540\n"), Some(12));
    assert_eq!(runnable_threads(""), None);
}
