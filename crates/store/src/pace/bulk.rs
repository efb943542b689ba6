//! Running bulk work so that it takes turns with short requests, and still always gets on.
//!
//! | Work | Runs on | Keeps its thread for |
//! |---|---|---|
//! | A client's, if its share has a [`super::Scheduler`] | The threads that serve requests | A slice |
//! | The commit path, work that other forks wait for, and all the rest | The `bulk` threads | 2 ms |

use super::SLICE;
use super::pool::Pool;
use super::work::{Job, Work};
use async_task::{Builder, Task};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// A job keeps a bulk thread, and so its caches, for this long before it queues again.
const QUANTUM: Duration = Duration::from_millis(2);

static BULK: LazyLock<&Pool> = LazyLock::new(Pool::start);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    /// A request or one of its jobs, which yields after each slice.
    Request,
    /// It cannot yield, and so must not take a thread from short requests.
    Unsliced,
}

/// Starts `job` at once. Dropping the result cancels it.
pub(super) fn spawn<T: Send + 'static>(work: Arc<Work>, role: Role, job: impl Job<T>) -> Task<T> {
    let job = in_quanta(work.clone(), job);
    let queue = move |job| match work.scheduler().filter(|_| role == Role::Request) {
        Some(scheduler) => scheduler.push(work.bulk_clock_ns(), job),
        None => BULK.push(work.bulk_clock_ns(), job),
    };
    let (runnable, task) = Builder::new().propagate_panic(true).spawn(|()| job, queue);
    runnable.schedule();
    task
}

async fn in_quanta<T>(work: Arc<Work>, job: impl Job<T>) -> T {
    let mut job = pin!(job);
    poll_fn(|cx| {
        let quantum = if Pool::serves_this_thread() { QUANTUM } else { SLICE };
        let mut used = Duration::ZERO;
        let polled = loop {
            let started = Instant::now();
            let (polled, ended) = work.slice(|| job.as_mut().poll(cx));
            let took = ended - started;
            used += took;
            let waits = took < SLICE;
            if polled.is_ready() || waits || used >= quantum {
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

/// Needs no timer of the caller's runtime, which an embedding program may not have.
pub(super) fn rest(span: Duration) -> impl Future<Output = ()> {
    BULK.sleep(span)
}
