//! Sharing the cores: all work runs in slices, and bulk work gives way to the rest.
//!
//! A request starts on the runtime's thread that received it, and takes turns there with the other
//! requests. If it turns out long, it moves with its parallel jobs to the threads of [`bulk`].

mod bulk;
mod turn;
mod work;

pub(crate) use turn::Turn;
pub use work::Share;

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use work::{Job, Work};

const SLICE: Duration = Duration::from_micros(200);
/// Things waiting to be freed. No budget counts them any more.
const MAX_DISCARDED: usize = 256;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// The cores on which no request is running just now. Bulk work does not count, as it gives way.
pub(crate) fn idle_cores() -> usize {
    CORES.saturating_sub(Work::running())
}

/// Keeps long work within its slices.
#[derive(Default)]
pub struct Pace {
    /// Only for work outside a request. All parts of a request share the slice of its poll.
    own_end: Option<Instant>,
}

impl Pace {
    pub fn new() -> Self {
        Self::default()
    }

    /// Lets other work run if this slice is used up. Call it before each small step.
    pub async fn breathe(&mut self) {
        let now = Instant::now();
        if now >= Work::end_of_slice().unwrap_or_else(|| *self.own_end.get_or_insert(now + SLICE)) {
            tokio::task::yield_now().await;
            self.own_end = None;
        }
    }
}

/// Runs jobs of a few milliseconds each on every core, as part of the current request. Outside one
/// they count as the commit path's. Results keep their order.
pub(crate) async fn in_parallel<T, E>(jobs: Vec<impl Job<Result<T, E>>>) -> Result<Vec<T>, E>
where
    T: Send + 'static,
    E: Send + 'static,
{
    if jobs.len() <= 1 {
        return try_join_all(jobs).await;
    }
    let work = Work::current_or_own();
    let mut results = Vec::with_capacity(jobs.len());
    let mut running = stream::FuturesOrdered::new();
    for job in jobs {
        if running.len() == 2 * *CORES {
            results.extend(running.try_next().await?);
        }
        running.push_back(match work.is_bulk() {
            true => bulk::spawn(work.clone(), job).left_future(),
            false => joined(tokio::spawn(work.clone().run(job))).right_future(),
        });
    }
    while let Some(result) = running.next().await {
        results.push(result?);
    }
    Ok(results)
}

/// Runs a few pieces of one request side by side if a core is idle, and otherwise in place.
/// Waking a core costs about 50 µs, so each should take several times that.
#[allow(dead_code, reason = "the read and hash paths are about to use it")]
pub(crate) async fn on_idle_cores<T, E>(pieces: Vec<impl Job<Result<T, E>>>) -> Result<Vec<T>, E>
where
    T: Send + 'static,
    E: Send + 'static,
{
    if idle_cores() == 0 { try_join_all(pieces).await } else { in_parallel(pieces).await }
}

/// Starts work that the current request does not wait for, at its client's expense.
pub(crate) fn spawn(job: impl Job<()>) {
    tokio::spawn(Work::current_or_own().run(job));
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
