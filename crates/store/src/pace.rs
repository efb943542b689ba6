//! Sharing the runtime's threads: long work runs in slices, and bulk work gives way to the rest.

use futures::{StreamExt, TryStreamExt, stream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

const SLICE: Duration = Duration::from_micros(200);
/// Work that has had this many slices is bulk work.
const SHORT_SLICES: u32 = 24;
/// Things waiting to be freed. No budget counts them any more.
const MAX_DISCARDED: usize = 256;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// Bulk work passes here, first come first served, before each slice. However much of it there
/// is, a thread then has about one bulk slice queued, which is all that a read can wait behind.
/// A place is held only across a yield, never across a wait, so it cannot deadlock.
static TURNSTILE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*CORES));

tokio::task_local! {
    static IN_BULK_TASK: ();
}

static BUSY: AtomicUsize = AtomicUsize::new(0);

/// Counts one piece of work as under way, so that optional work can stay out of its way.
pub(crate) struct Busy(());

impl Busy {
    pub fn new() -> Self {
        BUSY.fetch_add(1, Relaxed);
        Self(())
    }

    pub fn if_a_core_is_idle() -> Option<Self> {
        (BUSY.load(Relaxed) < *CORES).then(Self::new)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        BUSY.fetch_sub(1, Relaxed);
    }
}

/// The clock of one piece of work.
pub(crate) struct Pace {
    slice_start: Instant,
    slices: u32,
}

impl Pace {
    pub fn new() -> Self {
        Self { slice_start: Instant::now(), slices: 0 }
    }

    /// Lets other work run if this slice is used up. Call it before each small step.
    pub async fn breathe(&mut self) {
        if self.slice_start.elapsed() >= SLICE {
            self.slices += 1;
            give_way(self.slices > SHORT_SLICES || IN_BULK_TASK.try_with(|()| ()).is_ok()).await;
            self.slice_start = Instant::now();
        }
    }
}

async fn give_way(bulk: bool) {
    let _place = if bulk { Some(TURNSTILE.acquire().await) } else { None };
    tokio::task::yield_now().await;
}

/// Runs jobs of a few milliseconds each as bulk work on every core. Results keep their order.
pub(crate) async fn in_parallel<T, E, Job>(jobs: Vec<Job>) -> Result<Vec<T>, E>
where
    T: Send + 'static,
    E: Send + 'static,
    Job: Future<Output = Result<T, E>> + Send + 'static,
{
    if jobs.len() <= 1 {
        return futures::future::try_join_all(jobs).await;
    }
    let mut results = Vec::with_capacity(jobs.len());
    let mut running = stream::FuturesOrdered::new();
    for job in jobs {
        if running.len() == 2 * *CORES {
            results.extend(running.try_next().await?);
        }
        running.push_back(joined(tokio::spawn(IN_BULK_TASK.scope((), async {
            give_way(true).await;
            job.await
        }))));
    }
    while let Some(result) = running.next().await {
        results.push(result?);
    }
    Ok(results)
}

/// Runs work that blocks, or that cannot be sliced, on a thread of its own. It starts at once.
pub(crate) fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    joined(tokio::task::spawn_blocking(work))
}

/// Runs work on `items` things in place if that fits in a slice or so, and otherwise off thread.
pub(crate) async fn sized<T: Send + 'static>(
    items: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if items <= 4096 { work() } else { off_thread(work).await }
}

async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Only a runtime that is shutting down cancels a task, and it is about to drop this one.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Frees something large on another thread, or here if that one has fallen behind.
pub(crate) fn discard(garbage: impl Send + 'static) {
    static BIN: LazyLock<mpsc::SyncSender<Box<dyn Send>>> = LazyLock::new(|| {
        let (bin, garbage) = mpsc::sync_channel(MAX_DISCARDED);
        let thread = std::thread::Builder::new().name("discard".into());
        thread.spawn(|| garbage.into_iter().for_each(drop)).expect("a thread can be started");
        bin
    });
    // Never waiting also lets that thread discard what it finds inside the garbage.
    let _freed_here_if_refused = BIN.try_send(Box::new(garbage));
}
