//! Running bulk work on threads of its own, so that it gives way to short requests and still gets
//! on.
//!
//! | Work | Threads that it may have | Gives its core up |
//! |---|---|---|
//! | The commit path, and work that other forks wait for | All | Never |
//! | Work that they will soon wait for, which is *hurried* | Three quarters, and idle cores that no other wants | After each slice |
//! | A client's other bulk work, which is *background* work | One, and more while cores are idle | After each slice |
//! | That of a fork which has the server to itself | All | After each slice |
//!
//! No thread's priority is lowered, and a job gives way only between slices, when it holds no lock.

use crate::SLICE;
use crate::work::fair_queue::QUANTUM_NS;
use crate::work::pool::Pool;
use crate::work::{Job, Work};
use async_task::{Builder, Task};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

const QUANTUM: Duration = Duration::from_nanos(QUANTUM_NS);

static POOL: LazyLock<&Pool> = LazyLock::new(Pool::start);

/// Starts `job` at once. Dropping the result cancels it.
pub(crate) fn spawn<T: Send + 'static>(work: Arc<Work>, job: impl Job<T>) -> Task<T> {
    let job = in_quanta(work.clone(), job);
    let queue = move |job| POOL.push(work.clone(), job);
    let (runnable, task) = Builder::new().propagate_panic(true).spawn(|()| job, queue);
    runnable.schedule();
    task
}

/// Counts one more request that waits for `work`, whose queued jobs then leave the background.
pub(crate) fn add_follower(work: &Arc<Work>) {
    if work.followers.fetch_add(1, Relaxed) == 0 && work.is_bulk() {
        POOL.promote(work);
    }
}

pub(crate) fn hurry(work: &Arc<Work>) {
    work.is_hurried.store(true, Relaxed);
    POOL.promote(work);
}

async fn in_quanta<T>(work: Arc<Work>, job: impl Job<T>) -> T {
    let mut job = pin!(job);
    poll_fn(|cx| {
        let mut used = Duration::ZERO;
        let polled = loop {
            let started = Instant::now();
            let (polled, ended) = work.slice(|| job.as_mut().poll(cx));
            let took = ended - started;
            used += took;
            if polled.is_ready() || took < SLICE {
                break polled;
            }
            if !work.is_awaited() {
                offer_core(ended);
            }
            if used >= QUANTUM {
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

/// Lets any other thread have this core, which the kernel would leave with this one for
/// milliseconds. This thread then keeps it for as long as the others did, up to a quantum.
fn offer_core(now: Instant) {
    thread_local! {
        static NEXT_OFFER: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    if NEXT_OFFER.get().is_none_or(|next| now >= next) {
        std::thread::yield_now();
        let back = Instant::now();
        NEXT_OFFER.set(Some(back + (back - now).min(QUANTUM)));
    }
}

/// Needs no timer of the caller's runtime, which an embedding program may not have.
pub(crate) fn rest(span: Duration) -> impl Future<Output = ()> {
    POOL.sleep(span)
}
