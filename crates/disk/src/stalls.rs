//! Noticing reads and writes that hang. They give no error and cannot be interrupted, so only the time tells.
//!
//! A batch of reads may rightly take any time on a slow disk. So what is timed is each of its steps.

use crate::page_read::Arrival;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// One read that has lasted this long is taken to hang.
pub const READ_HANG: Duration = Duration::from_secs(8);
/// The same for one write, sync or change of a name.
const WRITE_HANG: Duration = Duration::from_secs(4);
const RESTING: u64 = u64::MAX;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
/// By their addresses.
static READERS: Mutex<BTreeMap<usize, Arc<Step>>> = Mutex::new(BTreeMap::new());

struct Step {
    began_ms: AtomicU64,
    /// It waits for a thread, which is no stall while the batches that have one get on.
    is_queued: AtomicBool,
    is_of_a_batch: bool,
    /// The page that it waits for. Once that is here, it waits only for a core, which is no stall.
    awaited: Mutex<Option<Arrival>>,
}

/// Work that may wait for the disk. It counts for [`longest_stall`] until it is dropped.
pub struct Reader(Arc<Step>);

impl Reader {
    /// For a thread whose short jobs touch mapped pages. It begins at rest.
    pub fn of_thread() -> Self {
        Self::new(RESTING, false)
    }

    pub(crate) fn of_batch() -> Self {
        Self::new(now_ms(), true)
    }

    fn new(began_ms: u64, is_of_a_batch: bool) -> Self {
        let (is_queued, awaited) = Default::default();
        let step = Arc::new(Step { began_ms: began_ms.into(), is_queued, is_of_a_batch, awaited });
        READERS.lock().insert(Arc::as_ptr(&step).addr(), step.clone());
        Self(step)
    }

    /// Begins something that a sound disk ends soon, such as one read.
    pub fn step(&self) {
        self.0.began_ms.store(now_ms(), Relaxed);
    }

    /// A step that ends as the page arrives, however much later its caller is polled.
    pub(crate) async fn wait_for(&self, arrival: &Arrival) {
        if !arrival.initialized() {
            self.step();
            *self.0.awaited.lock() = Some(arrival.clone());
            arrival.wait().await;
        }
    }

    pub fn rest(&self) {
        self.0.began_ms.store(RESTING, Relaxed);
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        READERS.lock().remove(&Arc::as_ptr(&self.0).addr());
    }
}

/// Runs a batch of reads on one of the runtime's blocking threads.
pub fn spawn_batch<T: Send + 'static>(
    runtime: &Handle,
    read: impl FnOnce(&Reader) -> T + Send + 'static,
) -> JoinHandle<T> {
    let reader = Reader::of_batch();
    reader.0.is_queued.store(true, Relaxed);
    runtime.spawn_blocking(move || {
        reader.step();
        reader.0.is_queued.store(false, Relaxed);
        read(&reader)
    })
}

/// The longest that any read of this process has been waited for so far, of those under way.
pub fn longest_stall() -> Duration {
    let readers = READERS.lock();
    let is_queued = |step: &Step| step.is_queued.load(Relaxed);
    let has_a_thread = readers.values().any(|step| step.is_of_a_batch && !is_queued(step));
    let counted = readers.values().filter(|step| !(has_a_thread && is_queued(step)));
    let counted =
        counted.filter(|step| step.awaited.lock().as_ref().is_none_or(|it| !it.initialized()));
    let oldest_ms = counted.map(|step| step.began_ms.load(Relaxed)).min().unwrap_or(RESTING);
    Duration::from_millis(now_ms().saturating_sub(oldest_ms))
}

/// What keeps this process's servers from being ready, if a read hangs.
pub fn hung_read() -> Option<String> {
    (longest_stall() >= READ_HANG).then(|| "a read of its disk hangs".into())
}

/// When each of one disk's changes that are under way began, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Writes(Mutex<Vec<Instant>>);

/// A change is under way until this is dropped.
struct Write<'a>(&'a Writes, Instant);

impl Writes {
    pub fn begin(&self) -> impl Sized {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.push(now);
        Write(self, now)
    }

    pub fn overdue(&self) -> Option<Duration> {
        self.0.lock().first()?.elapsed().checked_sub(WRITE_HANG)
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        let place = all.iter().position(|began| *began == self.1);
        all.remove(place.expect("each change is listed until it ends"));
    }
}

fn now_ms() -> u64 {
    EPOCH.elapsed().as_millis() as u64
}
