//! Work that starts now and may be waited for later, by any number of requests.

use crate::single_flight::PriorityInheritance;
use crate::work::bulk;
use crate::work::{Job, Share, Work};
use futures::FutureExt;
use futures::future::Shared;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// A job on the bulk threads. It is cancelled when the last clone is dropped.
#[derive(Clone)]
pub struct Background<T> {
    work: Arc<Work>,
    outcome: Shared<async_task::Task<T>>,
}

impl Background<()> {
    /// Starts hurried work that the current request does not wait for, at its client's expense.
    pub fn detach_hurried(job: impl Job<()>) {
        let work = Work::new(Some(Share::current()), true);
        work.is_hurried.store(true, Relaxed);
        work.start(job);
    }
}

impl<T: Clone + Send + 'static> Background<T> {
    /// Without a `share` the job counts as the commit path's.
    pub fn start(share: Option<Share>, job: impl Job<T>) -> Self {
        Self::of(Work::new(share, true), job)
    }

    /// For a job that only saves the current client later work. No request queues behind it.
    pub fn start_optional(job: impl Job<T>) -> Self {
        Self::of(Work::optional(Share::current()), job)
    }

    fn of(work: Arc<Work>, job: impl Job<T>) -> Self {
        Self { outcome: bulk::spawn(work.clone(), job).shared(), work }
    }

    /// Gives the job, to its end, most of the bulk threads however full the machine is.
    pub fn hurry(&self) {
        bulk::hurry(&self.work);
    }

    /// Waits for the result. Meanwhile the job has the priority of work that others wait for.
    pub async fn wait(&self) -> T {
        let _inheritance = PriorityInheritance::to(self.work.clone());
        self.outcome.clone().await
    }

    /// Waits without changing the job's priority.
    pub async fn until_done(&self) -> T {
        self.outcome.clone().await
    }

    pub fn finished(&self) -> Option<T> {
        self.outcome.clone().now_or_never()
    }
}
