//! Spreading one request's jobs over the cores.
//!
//! The request works through its jobs itself, and helpers take from the same list when they get a
//! core. So it never waits for a helper to start, and on a full machine it counts as one.

use crate::work::{Job, Work};
use crate::{TimeSlice, cores, idle_cores};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, Weak};
use tokio::sync::oneshot;

type Results<T, E> = BoxFuture<'static, Result<Vec<T>, E>>;
type List = Mutex<std::vec::IntoIter<BoxFuture<'static, ()>>>;

/// Runs jobs of up to a few milliseconds each on every core that can be had. Outside a request they
/// count as the commit path's. Results keep their order.
pub fn in_parallel<T, E>(jobs: Vec<impl Job<Result<T, E>>>) -> Results<T, E>
where
    T: Send + 'static,
    E: Send + 'static,
{
    if jobs.len() <= 1 {
        return try_join_all(jobs).boxed();
    }
    let (jobs, results): (Vec<_>, Vec<_>) = jobs.into_iter().map(with_result).unzip();
    Box::pin(async move {
        tokio::select! {
            biased;
            never = work_through(jobs) => match never {},
            results = try_join_all(results) => results,
        }
    })
}

/// Runs a few pieces of one request side by side if there is room, and otherwise in place.
/// Waking a core costs about 50 µs, so each should take several times that.
pub fn on_idle_cores<T, E>(pieces: Vec<impl Job<Result<T, E>>>) -> Results<T, E>
where
    T: Send + 'static,
    E: Send + 'static,
{
    if idle_cores() > 0 || Work::current_or_own().is_awaited() {
        in_parallel(pieces)
    } else {
        try_join_all(pieces).boxed()
    }
}

/// Starts a piece of the current request at once, while this thread goes on with another. Dropping
/// the result cancels it.
pub fn on_another_core<T: Send + 'static>(piece: impl Job<T>) -> impl Job<T> {
    let (work, (piece, result)) = (Work::current_or_own(), with_result(piece));
    work.start(piece);
    let_others_steal(&work);
    result
}

/// Tokio keeps the newest task for this thread, where no idle one could take it.
fn let_others_steal(work: &Work) {
    if !work.is_bulk() {
        tokio::spawn(async {});
    }
}

async fn work_through(jobs: Vec<BoxFuture<'static, ()>>) -> Infallible {
    // More than the cores, since a job may wait for a disk or another server.
    let helpers = jobs.len().min(2 * cores()) - 1;
    let work = Work::current_or_own();
    let list = Arc::new(Mutex::new(jobs.into_iter()));
    for _ in 0..helpers {
        work.start(help(Arc::downgrade(&list)));
    }
    let_others_steal(&work);
    help(Arc::downgrade(&list)).await;
    std::future::pending().await
}

/// The list goes when its request fails or is dropped.
async fn help(list: Weak<List>) {
    let mut time_slice = TimeSlice::new();
    let next = move || list.upgrade()?.lock().next();
    while let Some(job) = next() {
        job.await;
        time_slice.yield_if_due().await;
    }
}

/// Parts a job from its result, or its panic. The job stops once nobody waits for that.
fn with_result<T: Send + 'static>(job: impl Job<T>) -> (BoxFuture<'static, ()>, impl Job<T>) {
    let (mut done, result) = oneshot::channel();
    let job = async move {
        tokio::select! {
            biased;
            () = done.closed() => {}
            outcome = AssertUnwindSafe(job).catch_unwind() => drop(done.send(outcome)),
        }
    };
    let result = async {
        match result.await {
            Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            // Only a runtime that is shutting down drops a helper, and the request is next.
            Err(_) => std::future::pending().await,
        }
    };
    (job.boxed(), result)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::Barrier;

    #[tokio::test]
    async fn results_keep_the_order_of_their_jobs() {
        let job = |number: u32| async move {
            for _ in 0..number % 5 {
                tokio::task::yield_now().await;
            }
            Ok::<_, ()>(number)
        };
        assert_eq!(in_parallel((0..500).map(job).collect()).await, Ok((0..500).collect()));
    }

    #[tokio::test]
    async fn an_error_ends_the_wait_for_the_other_jobs() {
        let job = |fails| async move { if fails { Err(7) } else { std::future::pending().await } };
        assert_eq!(in_parallel::<(), _>(vec![job(false), job(true)]).await, Err(7));
    }

    #[tokio::test]
    async fn jobs_that_helpers_have_begun_stop_with_their_request() {
        let (begun, mut jobs) = tokio::sync::mpsc::unbounded_channel();
        let endless = |begun: tokio::sync::mpsc::UnboundedSender<()>| async move {
            begun.send(()).unwrap();
            std::future::pending::<Result<(), ()>>().await
        };
        tokio::select! {
            _ = in_parallel(vec![endless(begun.clone()), endless(begun)]) => unreachable!(),
            _ = async { (jobs.recv().await, jobs.recv().await) } => {}
        }
        assert_eq!(jobs.recv().await, None);
    }

    #[tokio::test]
    #[should_panic(expected = "in a helper")]
    async fn a_helper_s_panic_reaches_the_request() {
        let both = Arc::new(Barrier::new(2));
        let caller = std::thread::current().id();
        let job = |both: Arc<Barrier>| async move {
            both.wait().await;
            assert_eq!(std::thread::current().id(), caller, "in a helper");
            Ok::<_, ()>(())
        };
        let _ = in_parallel(vec![job(both.clone()), job(both)]).await;
    }
}
