//! Bulk work on the threads that serve requests, where it takes turns with them slice by slice.

use super::pool::Queue;
use async_task::Runnable;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use tokio::runtime::Handle;

/// Shares a runtime's threads between clients. However many jobs their bulk work has, only one a
/// thread is runnable, and those go to the client that has had least.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    runtime: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: Queue<Runnable>,
    drivers: usize,
}

impl Scheduler {
    /// Runs bulk work as tasks of `runtime`, at most one for each of its worker threads.
    pub fn new(runtime: Handle) -> Self {
        Self(Arc::new(Shared { runtime, state: Mutex::default() }))
    }

    /// `clock_ns` is that of the job's client, which the job advances as it runs.
    pub(super) fn push(&self, clock_ns: Option<&AtomicU64>, job: Runnable) {
        let mut state = self.0.state.lock();
        state.queue.push(clock_ns, job);
        if state.drivers < self.0.runtime.metrics().num_workers() {
            state.drivers += 1;
            drop(state);
            self.0.runtime.spawn(self.clone().drive());
        }
    }

    async fn drive(self) {
        while let Some(job) = self.pop_or_retire() {
            job.run();
            tokio::task::yield_now().await;
        }
    }

    fn pop_or_retire(&self) -> Option<Runnable> {
        let mut state = self.0.state.lock();
        let job = state.queue.pop();
        state.drivers -= usize::from(job.is_none());
        job
    }
}
