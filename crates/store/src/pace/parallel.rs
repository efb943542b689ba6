//! Spreading one request's jobs over the cores.
//!
//! The request works through its jobs itself, and helpers take from the same list when they get a
//! core. So it never waits for a helper to start, and on a full machine it counts as one.

use super::bulk::{self, GIVEN_FOR_ONE_KEPT, Place, Role};
use super::work::{Job, Work};
use super::{Pace, cores, idle_cores};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// The rest of a longer time was spent waiting.
const LONGEST_JOB: Duration = Duration::from_millis(4);

type List = Mutex<std::vec::IntoIter<BoxFuture<'static, ()>>>;

/// Runs jobs of up to a few milliseconds each on every core that can be had. Outside a request they
/// count as the commit path's. Results keep their order.
pub(crate) fn in_parallel<T, E>(
    jobs: Vec<impl Job<Result<T, E>>>,
) -> BoxFuture<'static, Result<Vec<T>, E>>
where
    T: Send + 'static,
    E: Send + 'static,
{
    if jobs.len() <= 1 {
        return try_join_all(jobs).boxed();
    }
    let (jobs, results): (Vec<_>, Vec<_>) = jobs.into_iter().map(with_result).unzip();
    Box::pin(async {
        tokio::select! {
            biased;
            never = work_through(jobs) => match never {},
            results = try_join_all(results) => results,
        }
    })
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

async fn work_through(jobs: Vec<BoxFuture<'static, ()>>) -> Infallible {
    // More than the cores, since a job may wait for a disk or another server.
    let helpers = jobs.len().min(2 * cores()) - 1;
    let (work, list) = (Work::current_or_own(), Arc::new(Mutex::new(jobs.into_iter())));
    for _ in 0..helpers {
        work.start(Role::Helper, help(work.clone(), Arc::downgrade(&list)));
    }
    if !work.is_bulk() {
        // Tokio keeps the newest task for this thread, where no idle one could take it.
        tokio::spawn(async {});
    }
    do_own_part(work, list).await
}

/// The list goes when its request fails or is dropped.
async fn help(work: Arc<Work>, list: Weak<List>) {
    let (mut pace, next) = (Pace::new(), move || list.upgrade()?.lock().next());
    while bulk::place_of_helpers(&work) != Place::Nowhere
        && let Some(job) = next()
    {
        job.await;
        pace.breathe().await;
    }
}

/// Beside helpers on spare threads it mostly rests, as it would keep a core from looking free.
async fn do_own_part(work: Arc<Work>, list: Arc<List>) -> Infallible {
    let (mut pace, next) = (Pace::new(), || list.lock().next());
    while let Some(job) = next() {
        let started = Instant::now();
        job.await;
        match bulk::place_of_helpers(&work) {
            Place::Spare => {
                bulk::rest(started.elapsed().min(LONGEST_JOB) * GIVEN_FOR_ONE_KEPT).await
            }
            _ => pace.breathe().await,
        }
    }
    std::future::pending().await
}

/// Parts a job from its result, or its panic.
fn with_result<T: Send + 'static>(job: impl Job<T>) -> (BoxFuture<'static, ()>, impl Job<T>) {
    let (done, result) = oneshot::channel();
    let job = AssertUnwindSafe(job).catch_unwind().map(|outcome| drop(done.send(outcome)));
    let result = async {
        match result.await {
            Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            // Only a runtime that is shutting down drops a helper, and the request is next.
            Err(_) => std::future::pending().await,
        }
    };
    (job.boxed(), result)
}
