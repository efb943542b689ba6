//! The threads for bulk work, one a core. They serve the commit path first and then the client that
//! has had least, and they leave their cores to any other thread while short requests are coming.

use super::work::{Job, Work, since_epoch_ns};
use super::{CORES, SLICE};
use async_task::{Builder, Runnable, Task};
use parking_lot::{Condvar, Mutex};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Once};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// A job keeps its thread, and so its caches, for this long before it queues again.
const QUANTUM: Duration = Duration::from_millis(2);
/// After a short request, more are expected for this long. Without any, bulk work competes with
/// other programs on equal terms.
const COURTESY_NS: u64 = 50_000_000;

static MODE: LazyLock<String> =
    LazyLock::new(|| std::env::var("FORKWOOD_BULK").unwrap_or_default());
static QUEUE: Mutex<Queue<Runnable>> = Mutex::new(Queue::new());
static QUEUED: Condvar = Condvar::new();
static NOTIFY: tokio::sync::Notify = tokio::sync::Notify::const_new();
static COURTEOUS_UNTIL_NS: AtomicU64 = AtomicU64::new(0);

/// Start-time fair queueing. Each client has a clock that runs while it is served, and a client
/// that was away rejoins at the present, so it can save nothing up.
struct Queue<T> {
    waiting: BTreeMap<(u64, u64), T>,
    arrivals: u64,
    now_ns: u64,
}

impl<T> Queue<T> {
    const fn new() -> Self {
        Self { waiting: BTreeMap::new(), arrivals: 0, now_ns: 1 }
    }

    /// A job without a clock goes first.
    fn push(&mut self, clock_ns: Option<&AtomicU64>, job: T) {
        let start = clock_ns.map(|clock| clock.fetch_max(self.now_ns, Relaxed).max(self.now_ns));
        self.arrivals += 1;
        self.waiting.insert((start.unwrap_or(0), self.arrivals), job);
    }

    fn pop(&mut self) -> Option<T> {
        let ((start_ns, _), job) = self.waiting.pop_first()?;
        self.now_ns = self.now_ns.max(start_ns);
        Some(job)
    }
}

/// Starts `job` at once. Dropping the result cancels it.
pub(super) fn spawn<T: Send + 'static>(work: Arc<Work>, job: impl Job<T>) -> Task<T> {
    static THREADS: Once = Once::new();
    THREADS.call_once(|| {
        for _ in 0..*CORES {
            if *MODE == "runtime" {
                tokio::spawn(serve_in_runtime());
                continue;
            }
            let thread = std::thread::Builder::new().name("bulk".into());
            thread.spawn(serve).expect("a thread can be started");
        }
    });
    let queue = {
        let work = work.clone();
        move |job| {
            QUEUE.lock().push(work.bulk_clock_ns(), job);
            QUEUED.notify_one();
            if *MODE == "runtime" {
                NOTIFY.notify_one();
            }
        }
    };
    let job = in_quanta(work, Handle::current(), job);
    let (runnable, task) = Builder::new().propagate_panic(true).spawn(|()| job, queue);
    runnable.schedule();
    task
}

async fn serve_in_runtime() {
    loop {
        let job = QUEUE.lock().pop();
        match job {
            Some(job) => drop(job.run()),
            None => NOTIFY.notified().await,
        }
        tokio::task::yield_now().await;
    }
}

fn serve() {
    loop {
        let mut queue = QUEUE.lock();
        match queue.pop() {
            Some(job) => {
                drop(queue);
                job.run();
            }
            None => QUEUED.wait(&mut queue),
        }
    }
}

async fn in_quanta<T>(work: Arc<Work>, runtime: Handle, job: impl Job<T>) -> T {
    let mut job = pin!(job);
    poll_fn(|cx| {
        let _runtime = runtime.enter();
        let mut used = Duration::ZERO;
        let polled = loop {
            let started = Instant::now();
            let (polled, ended) = work.slice(|| job.as_mut().poll(cx));
            used += ended - started;
            if !work.is_awaited() && MODE.is_empty() {
                give_way(ended);
            }
            let is_waiting = ended - started < SLICE;
            if polled.is_ready() || is_waiting || used >= QUANTUM || *MODE == "runtime" {
                break polled;
            }
        };
        if let Some(clock) = work.bulk_clock_ns() {
            clock.fetch_add((used.min(2 * QUANTUM) / work.weight()).as_nanos() as u64, Relaxed);
        }
        polled
    })
    .await
}

/// The kernel would let this thread keep its core for milliseconds, whatever its `nice`. Between
/// two slices it also holds no lock that the next thread could need.
fn give_way(now: Instant) {
    if since_epoch_ns(now) < COURTEOUS_UNTIL_NS.load(Relaxed) {
        std::thread::yield_now();
    }
}

pub(super) fn note_short_work(now: Instant) {
    let until_ns = since_epoch_ns(now) + COURTESY_NS;
    // Mostly a read, so that the cores do not fight over the cache line.
    if COURTEOUS_UNTIL_NS.load(Relaxed) + COURTESY_NS / 2 < until_ns {
        COURTEOUS_UNTIL_NS.store(until_ns, Relaxed);
    }
}
