//! Sharing the cores: all work runs in slices, and bulk work gives way to the rest.
//!
//! A request starts on the runtime's thread that received it, and takes turns there with the other
//! requests. If it turns out long, it and its parallel jobs move to the threads of `bulk`.
//!
//! | Modules | Job |
//! |---|---|
//! | `work`, `machine` | Whose work a thread is doing, and which job each bulk thread takes next |
//! | `parallel`, `task`, `single_flight` | Spreading work over the cores, and sharing its result |
//! | `threads`, `give_way`, `discard` | Background threads, which yield to requests |
//! | `syncs`, `hang` | Waiting for the disk |
//! | `workers`, `woken` | Runtimes for the tasks that must not queue behind requests, and cheap polls |

mod discard;
mod give_way;
mod hang;
mod machine;
mod parallel;
mod single_flight;
mod syncs;
mod task;
mod threads;
mod woken;
mod work;
mod workers;

pub use discard::{discard, discard_in_pieces};
pub use give_way::{give_way, is_serving, note_message, pages_at_once};
pub use hang::unless_reads_hang;
pub use parallel::{in_parallel, on_another_core, on_idle_cores};
pub use single_flight::SingleFlight;
pub use syncs::sync_together;
pub use task::Background;
pub use threads::{Threads, rest};
pub use woken::when_woken;
pub use work::Share;
pub use work::timeline::{HolderRounds, Phase, TimeSplit, Timeline, enter, wait_for_pages};
pub use workers::{Lanes, Workers};

use forkwood_trees::HashKernel;
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use work::{Job, Work, bulk};

const SLICE: Duration = Duration::from_micros(200);
/// With any kernel, this many hashes are bulk work.
const LONG_STEP_HASHES: usize = 32_768;

static CORES: OnceLock<usize> = OnceLock::new();
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Has the stores of this process plan for fewer cores than it has. Call it before opening any.
pub fn use_cores(cores: usize) {
    let cores = *CORES.get_or_init(|| cores.max(1));
    let _unless_it_has_begun = rayon::ThreadPoolBuilder::new().num_threads(cores).build_global();
}

fn cores() -> usize {
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

fn since_epoch_ns(time: Instant) -> u64 {
    time.saturating_duration_since(*EPOCH).as_nanos() as u64
}

/// The cores that a request's optional work may take just now: those that run no short request, if
/// the machine has that many idle or has lately had room, or if its fork is alone on this server.
/// Cores on background work count as idle, since that gives way.
///
/// Tests set `FORKWOOD_IDLE_CORES` to a number, so that what they cover does not depend on the load.
pub fn idle_cores() -> usize {
    static FORCED: LazyLock<Option<usize>> =
        LazyLock::new(|| std::env::var("FORKWOOD_IDLE_CORES").ok()?.parse().ok());
    if let Some(cores) = *FORCED {
        return cores;
    }
    match machine::has_had_room() || Work::is_current_alone() {
        true => cores().saturating_sub(Work::running()),
        false => cores_idle_now(),
    }
}

/// [`idle_cores`] for background work, which would fill any room, and so must give way at once.
fn cores_idle_now() -> usize {
    cores().saturating_sub(Work::running()).min(machine::idle_cores())
}

/// Whose work this thread is doing, as a number. It is 0 for the store's own.
pub fn current_client_id() -> usize {
    Work::current().map_or(0, |work| work.client_id())
}

/// Keeps long work within its slices.
#[derive(Default)]
pub struct TimeSlice {
    /// Only for work outside a request. All parts of a request share the slice of its poll.
    own_end: Option<Instant>,
}

impl TimeSlice {
    /// The first slice starts with the first [`TimeSlice::yield_if_due`].
    pub fn new() -> Self {
        Self::default()
    }

    /// Lets other work run if this slice is used up. Call it before each small step.
    pub async fn yield_if_due(&mut self) {
        let now = Instant::now();
        if now >= Work::end_of_slice().unwrap_or_else(|| *self.own_end.get_or_insert(now + SLICE)) {
            tokio::task::yield_now().await;
            self.own_end = None;
        }
    }
}

/// `None` if `work` is not done after `limit`. It needs no timer of the caller's runtime.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = async { bulk::rest(limit).await } => None,
    }
}

/// Starts work that the current request does not wait for, at its client's expense.
pub fn spawn(job: impl Job<()>) {
    Work::current_or_own().start(job);
}

/// Runs `job` with all that it starts, which is about this many `hashes`. If they are many, they
/// go after shorter work, the request's own too, and before later steps of their size.
pub async fn hash_in_turn<T: Send + 'static>(hashes: usize, job: impl Job<T>) -> T {
    if hashes < LONG_STEP_HASHES {
        return job.await;
    }
    // With its reads, on a busy core. A step that overruns its cost loses its turn.
    let hash_ns = if HashKernel::in_use() == HashKernel::Ifma16 { 1500 } else { 6000 };
    bulk::spawn(Work::current_or_own().long_step(hashes as u64 * hash_ns), job).await
}

/// Runs work that blocks, or that cannot be sliced, on a thread of its own. It starts at once.
pub fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    joined(tokio::task::spawn_blocking(work))
}

/// [`off_thread`] for a few reads of the disk, which count as hung if they last.
pub fn read_off_thread<T: Send + 'static>(
    read: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    joined(forkwood_disk::spawn_batch(&tokio::runtime::Handle::current(), |_| read()))
}

/// Runs work on `items` things that cannot be sliced: in place if it fits in a slice or so, and
/// in the queue for bulk work if in a few. Threads of their own would each hold a core for as long
/// as the kernel lets them, one after another.
pub async fn run_by_cost<T: Send + 'static>(
    items: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match items {
        ..=4096 => work(),
        4097..=65_536 => bulk::spawn(Work::current_or_own(), async { work() }).await,
        _ => off_thread(work).await,
    }
}

async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Only a runtime that is shutting down cancels a task, and it is about to drop this one.
        Err(Err(_)) => std::future::pending().await,
    }
}
