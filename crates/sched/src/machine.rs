//! How full the whole machine is, since other servers and clients may share its cores.

use crate::{since_epoch_ns, work::pool};
use parking_lot::Mutex;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use sysinfo::{CpuRefreshKind, RefreshKind, System};

/// A sample takes a few microseconds.
const SAMPLE_EVERY_NS: u64 = 1_000_000;
/// A machine has room if it was idle for this share of that span. The kernel tells the time in
/// hundredths of a second.
const ROOM_SHARE: f64 = 1.0 / 3.0;
const ROOM_SPAN_NS: u64 = 100_000_000;

/// A request may be waiting, and opening such a file takes several times as long as reading it.
type KernelFile = LazyLock<Option<File>>;

/// All of the machine's cores, and not just this process's, because the kernel counts threads on
/// all.
static CORES: LazyLock<usize> = LazyLock::new(|| {
    let cpus = RefreshKind::nothing().with_cpu(CpuRefreshKind::nothing());
    System::new_with_specifics(cpus).cpus().len()
});

/// The cores that had nothing to run a moment ago but this process's background work, or any number
/// if the system does not say.
pub(crate) fn idle_cores() -> usize {
    static LOADS: KernelFile = LazyLock::new(|| File::open("/proc/loadavg").ok());
    static NEXT_SAMPLE_NS: AtomicU64 = AtomicU64::new(0);
    static IDLE: AtomicUsize = AtomicUsize::new(usize::MAX);
    if is_due(&NEXT_SAMPLE_NS, SAMPLE_EVERY_NS)
        && let Some(runnable) = sample(&LOADS, runnable_threads)
    {
        IDLE.store((*CORES + pool::background_threads()).saturating_sub(runnable), Relaxed);
    }
    IDLE.load(Relaxed)
}

/// Whether the machine's cores have lately been idle for some of the time. A request looks at the
/// moment at which its own client, its replies and its helpers run, so on a few cores
/// [`idle_cores`] often finds none in a machine that is half idle.
pub(crate) fn has_had_room() -> bool {
    static UPTIME: KernelFile = LazyLock::new(|| File::open("/proc/uptime").ok());
    static NEXT_SAMPLE_NS: AtomicU64 = AtomicU64::new(0);
    static LAST: Mutex<Option<Times>> = Mutex::new(None);
    static HAS_ROOM: AtomicBool = AtomicBool::new(false);
    if is_due(&NEXT_SAMPLE_NS, ROOM_SPAN_NS)
        && let Some(now) = sample(&UPTIME, Times::parse)
        && let Some(last) = LAST.lock().replace(now)
    {
        HAS_ROOM.store(now.had_room_since(last, *CORES), Relaxed);
    }
    HAS_ROOM.load(Relaxed)
}

/// Since the machine started.
#[derive(Clone, Copy)]
struct Times {
    up_s: f64,
    /// Summed over its cores.
    idle_s: f64,
}

impl Times {
    fn parse(uptime: &str) -> Option<Self> {
        let (up, idle) = uptime.trim().split_once(' ')?;
        Some(Self { up_s: up.parse().ok()?, idle_s: idle.parse().ok()? })
    }

    fn had_room_since(self, last: Self, cores: usize) -> bool {
        self.idle_s - last.idle_s > ROOM_SHARE * cores as f64 * (self.up_s - last.up_s)
    }
}

/// True for one caller in each period.
fn is_due(next_ns: &AtomicU64, period_ns: u64) -> bool {
    let now_ns = since_epoch_ns(Instant::now());
    let claim = |next| (next <= now_ns).then_some(now_ns + period_ns);
    next_ns.fetch_update(Relaxed, Relaxed, claim).is_ok()
}

fn sample<T>(file: &KernelFile, parse: fn(&str) -> Option<T>) -> Option<T> {
    let mut line = [0; 128];
    let length = file.as_ref()?.read_at(&mut line, 0).ok()?;
    parse(str::from_utf8(&line[..length]).ok()?)
}

fn runnable_threads(loads: &str) -> Option<usize> {
    loads.split([' ', '/']).nth(3)?.parse().ok()
}

#[test]
fn the_runnable_threads_follow_the_three_averages() {
    assert_eq!(runnable_threads("3.95 17.69 39.83 12/1406 20540\n"), Some(12));
    assert_eq!(runnable_threads(""), None);
}

#[test]
fn a_machine_has_room_by_its_idle_time_since_the_last_sample() {
    let at = |uptime| Times::parse(uptime).unwrap();
    let last = at("900.00 3000.00\n");
    assert!(at("900.10 3000.15\n").had_room_since(last, 4));
    assert!(!at("900.10 3000.12\n").had_room_since(last, 4));
    assert!(!at("900.10 3000.15\n").had_room_since(last, 32));
    // Some sandboxes count no idle time.
    assert!(!at("900.10 0.00\n").had_room_since(at("900.00 0.00\n"), 4));
    assert!(Times::parse("").is_none());
}
