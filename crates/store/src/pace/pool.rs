//! Threads, one a core, that serve the commit path first and then the client that has had least.

use super::cores;
use async_task::Runnable;
use parking_lot::{Condvar, Mutex};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::time::Sleep;

thread_local! {
    static IS_IN_POOL: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct Pool {
    queue: Mutex<Queue<Runnable>>,
    queued: Condvar,
    /// For the jobs' timers and blocking calls.
    runtime: Runtime,
}

impl Pool {
    /// The threads last as long as the process.
    pub fn start() -> &'static Self {
        let name = "bulk";
        let started = "a thread can be started";
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name(name).enable_time().build();
        let (queue, queued) = Default::default();
        let pool = &*Box::leak(Box::new(Self { queue, queued, runtime: runtime.expect(started) }));
        for _ in 0..cores() {
            let thread = std::thread::Builder::new().name(name.into());
            thread.spawn(|| pool.serve()).expect(started);
        }
        pool
    }

    /// `clock_ns` is that of the job's client, which the job advances as it runs.
    pub fn push(&self, clock_ns: Option<&AtomicU64>, job: Runnable) {
        self.queue.lock().push(clock_ns, job);
        self.queued.notify_one();
    }

    pub fn sleep(&self, span: Duration) -> Sleep {
        let _runtime = self.runtime.enter();
        tokio::time::sleep(span)
    }

    pub fn serves_this_thread() -> bool {
        IS_IN_POOL.get()
    }

    fn serve(&self) {
        IS_IN_POOL.set(true);
        let _runtime = self.runtime.enter();
        loop {
            let mut queue = self.queue.lock();
            match queue.pop() {
                Some(job) => {
                    drop(queue);
                    job.run();
                }
                None => self.queued.wait(&mut queue),
            }
        }
    }
}

/// Start-time fair queueing. Each client has a clock that runs while it is served, and a client
/// that was away rejoins at the present, so it can save nothing up.
pub(super) struct Queue<T> {
    /// By start time, then by arrival.
    waiting: BTreeMap<(Option<u64>, u64), T>,
    arrivals: u64,
    now_ns: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), arrivals: 0, now_ns: 0 }
    }
}

impl<T> Queue<T> {
    /// A job without a clock goes first.
    pub fn push(&mut self, clock_ns: Option<&AtomicU64>, job: T) {
        let start = clock_ns.map(|clock| clock.fetch_max(self.now_ns, Relaxed).max(self.now_ns));
        self.arrivals += 1;
        self.waiting.insert((start, self.arrivals), job);
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((start_ns, _), job) = self.waiting.pop_first()?;
        self.now_ns = self.now_ns.max(start_ns.unwrap_or(0));
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `turns` jobs that each queue again, and counts them by client.
    fn serve(queue: &mut Queue<usize>, clocks: &[AtomicU64; 2], turns: usize) -> [usize; 2] {
        let mut served = [0; 2];
        for _ in 0..turns {
            let client = queue.pop().unwrap();
            served[client] += 1;
            clocks[client].fetch_add(1000, Relaxed);
            queue.push(Some(&clocks[client]), client);
        }
        served
    }

    #[test]
    fn a_client_gains_nothing_by_more_jobs_or_by_having_been_away() {
        let (mut queue, clocks) = (Queue::default(), <[AtomicU64; 2]>::default());
        (0..10).for_each(|_| queue.push(Some(&clocks[0]), 0));
        assert_eq!(serve(&mut queue, &clocks, 1000), [1000, 0]);
        queue.push(Some(&clocks[1]), 1);
        let served = serve(&mut queue, &clocks, 1000);
        assert!(served[0].abs_diff(served[1]) <= 20, "{served:?}");
    }

    #[test]
    fn the_commit_path_goes_before_every_client() {
        let mut queue = Queue::default();
        queue.push(Some(&AtomicU64::new(0)), "client");
        queue.push(None, "commit");
        assert_eq!([queue.pop(), queue.pop(), queue.pop()], [Some("commit"), Some("client"), None]);
    }
}
