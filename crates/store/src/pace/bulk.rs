//! Running bulk work so that it gives way to short requests, and still always gets on.
//!
//! | While short requests are coming | Threads | Gives way |
//! |---|---|---|
//! | The commit path, and work that other forks wait for | `bulk` | Never |
//! | A bulk request itself, which takes locks that others need | `bulk` | After each slice |
//! | Its helpers, which only read and hash | `spare` | At once: they run on idle cores only |
//!
//! At other times all of it runs on the `bulk` threads, on equal terms with other programs.

use super::pool::Pool;
use super::work::{Job, Work};
use super::{SLICE, discard::BIN, since_epoch_ns};
use async_task::{Builder, Task};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// A job keeps its thread, and so its caches, for this long before it queues again.
const QUANTUM: Duration = Duration::from_millis(2);
/// After a short request more are expected for this long, here or at a server on the same cores.
const SHORT_WORK_SPAN: Duration = Duration::from_secs(1);
/// A slice that takes this long on a spare thread has starved, and has held its request up.
const STARVED_SLICE: Duration = Duration::from_millis(100);
/// Requests then do without helpers for this many times as long.
const STARVED_SPANS: u32 = 4;
/// Bulk work that gives way still has a core for one part of the time, to this many given away.
pub(super) const GIVEN_FOR_ONE_KEPT: u32 = 7;

static BULK: LazyLock<&Pool> = LazyLock::new(|| Pool::start("bulk", || ()));
static SPARE: LazyLock<&Pool> = LazyLock::new(|| {
    // Or a spare thread might start it, and pass on its priority.
    LazyLock::force(&BIN);
    Pool::start("spare", run_on_idle_cores_only)
});
static SHORT_WORK: Lately = Lately(AtomicU64::new(0));
static STARVED: Lately = Lately(AtomicU64::new(0));

/// Chooses between the designs that are being compared: `idle`, `threads` or `runtime`.
static MODE: LazyLock<String> =
    LazyLock::new(|| std::env::var("FORKWOOD_BULK").unwrap_or("idle".into()));

fn scheduler_for(work: &Work, role: Role) -> Option<&super::Scheduler> {
    work.scheduler().filter(|_| *MODE == "runtime" && role != Role::Unsliced)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Request,
    Helper,
    Unsliced,
}

/// Starts `job` at once. Dropping the result cancels it.
pub(super) fn spawn<T: Send + 'static>(work: Arc<Work>, role: Role, job: impl Job<T>) -> Task<T> {
    let job = in_quanta(work.clone(), role, job);
    let bulk = *BULK;
    let queue = move |job| {
        if let Some(scheduler) = scheduler_for(&work, role) {
            return scheduler.push(work.bulk_clock_ns(), job);
        }
        let is_spare = role == Role::Helper && place_of_helpers(&work) == Place::Spare;
        if is_spare { *SPARE } else { bulk }.push(work.bulk_clock_ns(), job);
    };
    let (runnable, task) = Builder::new().propagate_panic(true).spawn(|()| job, queue);
    runnable.schedule();
    task
}

async fn in_quanta<T>(work: Arc<Work>, role: Role, job: impl Job<T>) -> T {
    let mut job = pin!(job);
    poll_fn(|cx| {
        let mut used = Duration::ZERO;
        let polled = loop {
            let started = Instant::now();
            let (polled, ended) = work.slice(|| job.as_mut().poll(cx));
            let took = ended - started;
            used += took;
            if role == Role::Helper && took >= STARVED_SLICE {
                STARVED.note(ended, STARVED_SPANS * took);
            }
            if *MODE != "runtime" && gives_way(&work, ended) {
                offer_core(ended);
            }
            let waits = took < SLICE;
            if polled.is_ready() || waits || scheduler_for(&work, role).is_some() || used >= QUANTUM
            {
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

/// Lets any other thread have this core, which the kernel would leave with us for milliseconds.
/// Others that took it for long are made to wait in turn, so that this thread keeps a part.
pub(super) fn offer_core(now: Instant) {
    thread_local! {
        static NEXT_OFFER: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    if NEXT_OFFER.get().is_none_or(|next| now >= next) {
        std::thread::yield_now();
        let back = Instant::now();
        NEXT_OFFER.set(Some(back + ((back - now) / GIVEN_FOR_ONE_KEPT).min(QUANTUM)));
    }
}

fn gives_way(work: &Work, now: Instant) -> bool {
    is_short_work_coming(now) && !work.is_awaited()
}

pub(super) fn is_short_work_coming(now: Instant) -> bool {
    SHORT_WORK.holds(now)
}

#[derive(PartialEq)]
pub(super) enum Place {
    WithTheRequest,
    Spare,
    /// The machine is so full that they would only hold the request up.
    Nowhere,
}

pub(super) fn place_of_helpers(work: &Work) -> Place {
    let now = Instant::now();
    if *MODE != "idle" || !work.is_bulk() || !gives_way(work, now) {
        Place::WithTheRequest
    } else if STARVED.holds(now) {
        Place::Nowhere
    } else {
        Place::Spare
    }
}

/// Needs no timer of the caller's runtime, which an embedding program may not have.
pub(super) fn rest(span: Duration) -> impl Future<Output = ()> {
    BULK.sleep(span)
}

pub(super) fn note_short_work(now: Instant) {
    // Mostly a read, so that the cores do not fight over the cache line.
    if !SHORT_WORK.holds(now + SHORT_WORK_SPAN / 2) {
        SHORT_WORK.note(now, SHORT_WORK_SPAN);
    }
}

/// Something that holds for a while after it was last noted.
struct Lately(AtomicU64);

impl Lately {
    fn note(&self, now: Instant, span: Duration) {
        self.0.fetch_max(since_epoch_ns(now + span), Relaxed);
    }

    fn holds(&self, now: Instant) -> bool {
        since_epoch_ns(now) < self.0.load(Relaxed)
    }
}

/// Unlike a low `nice`, `SCHED_IDLE` has the kernel treat the core as free when it wakes a thread.
/// Without it, spare threads still give way after each slice.
fn run_on_idle_cores_only() {
    #[cfg(target_os = "linux")]
    {
        use thread_priority::{NormalThreadSchedulePolicy::Idle, ThreadPriority};
        let policy = thread_priority::ThreadSchedulePolicy::Normal(Idle);
        let thread = thread_priority::thread_native_id();
        let set = thread_priority::set_thread_priority_and_policy;
        if let Err(error) = set(thread, ThreadPriority::Min, policy) {
            tracing::debug!(%error, "spare threads keep their priority");
        }
    }
}
