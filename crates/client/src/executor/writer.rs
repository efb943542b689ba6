//! The task that sends a view's writes to its fork, behind the execution.

use crate::ReplayableFork;
use forkwood_trees::{
    Answer, Code, Error, ExpectedRoots, Header, Op, Read, Result, TreeState, Write,
};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

/// With the default size of a write, a request of about 2.5 MB.
const MAX_JOBS_PER_REQUEST: usize = 32;
/// An execution whose reads all hit never waits, and may keep this task from its thread for so long.
/// Yielding more often would cost a process that runs many views their place in the CPU's caches.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(20);

/// Dropping it closes the fork.
pub(super) struct Writer {
    jobs: mpsc::UnboundedSender<Job>,
    progress: Arc<Progress>,
    runtime: Handle,
    last_yield: Mutex<Instant>,
    is_starved: AtomicBool,
}

#[derive(Default)]
struct Progress {
    /// Why the fork lacks a write that the view has.
    failure: OnceLock<Error>,
    rebuilds: AtomicU64,
}

/// Reads on the fork, for as long as its [`Writer`] lives.
pub(super) struct Reader(mpsc::WeakUnboundedSender<Job>);

enum Job {
    Ops(Vec<Op>, RootsReply),
    Reads(Vec<Op>, oneshot::Sender<Vec<Result<Answer>>>),
    Commit(Vec<u8>, ExpectedRoots, Reply<Header>),
}

type Reply<T> = oneshot::Sender<Result<T>>;
/// `None` for a write, which nobody waits for.
type RootsReply = Option<Reply<Vec<TreeState>>>;

impl Writer {
    pub fn spawn(fork: ReplayableFork) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        let progress = Arc::<Progress>::default();
        tokio::spawn(Task { fork, progress: progress.clone() }.run(queue));
        Self {
            jobs,
            progress,
            runtime: Handle::current(),
            last_yield: Mutex::new(Instant::now()),
            is_starved: false.into(),
        }
    }

    pub fn reader(&self) -> Reader {
        Reader(self.jobs.downgrade())
    }

    pub fn check_sound(&self) -> Result<()> {
        self.progress.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub fn rebuilds(&self) -> u64 {
        self.progress.rebuilds.load(Relaxed)
    }

    pub fn write(&self, write: Write) {
        self.send(Job::Ops(vec![write.into()], None));
        // Tokio keeps the task that was woken last for this thread, where no idle one can take it.
        self.runtime.spawn(async {});
        self.is_starved.store(self.last_yield.lock().elapsed() > STARVATION_TIMEOUT, Relaxed);
    }

    pub async fn yield_if_starved(&self) {
        if self.is_starved.load(Relaxed) {
            self.is_starved.store(false, Relaxed);
            tokio::task::yield_now().await;
            *self.last_yield.lock() = Instant::now();
        }
    }

    /// `ops` must hold one read of the roots.
    pub fn roots_after(
        &self,
        ops: Vec<Op>,
    ) -> impl Future<Output = Result<Vec<TreeState>>> + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Ops(ops, Some(reply)));
        async { replied.await.unwrap_or_else(|_| Err(stopped(Code::ForkNotFound))) }
    }

    pub fn commit(
        &self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> impl Future<Output = Result<Header>> + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Commit(metadata, roots, reply));
        async { replied.await.unwrap_or_else(|_| Err(stopped(Code::OutcomeUnknown))) }
    }

    fn send(&self, job: Job) {
        // The task outlives this handle unless the runtime has stopped, which a reply then reports.
        _ = self.jobs.send(job);
    }
}

impl Reader {
    pub async fn read(&self, reads: Vec<Read>) -> Vec<Result<Answer>> {
        let ((reply, replied), count) = (oneshot::channel(), reads.len());
        let job = Job::Reads(reads.into_iter().map(Op::Read).collect(), reply);
        _ = self.0.upgrade().map(|jobs| jobs.send(job));
        let closed = |_| vec![Err(Code::ForkNotFound.because("the view was dropped")); count];
        replied.await.unwrap_or_else(closed)
    }
}

struct Task {
    fork: ReplayableFork,
    progress: Arc<Progress>,
}

impl Task {
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Job>) {
        // The first write goes alone. If the server knows it, the others follow as digests.
        let (mut jobs, mut limit) = (Vec::new(), 1);
        while queue.recv_many(&mut jobs, limit).await > 0 && !queue.is_closed() {
            let mut together = Vec::new();
            for job in jobs.drain(..) {
                match job {
                    Job::Ops(ops, reply) => {
                        together.push((ops, reply));
                        limit = MAX_JOBS_PER_REQUEST;
                    }
                    Job::Reads(reads, reply) => _ = reply.send(self.fork.submit(reads).await),
                    Job::Commit(metadata, roots, reply) => {
                        self.submit(std::mem::take(&mut together)).await;
                        _ = reply.send(match self.progress.failure.get() {
                            Some(failure) => Err(failure.clone()),
                            None => self.fork.commit_expecting(metadata, roots).await,
                        });
                    }
                }
            }
            self.submit(together).await;
        }
    }

    async fn submit(&mut self, jobs: Vec<(Vec<Op>, RootsReply)>) {
        let ops: Vec<Op> = jobs.iter().flat_map(|(ops, _)| ops).cloned().collect();
        let must_send = !ops.is_empty() && self.progress.failure.get().is_none();
        let answers = if must_send { self.fork.submit(ops).await } else { Vec::new() };
        self.progress.rebuilds.store(self.fork.rebuilds(), Relaxed);
        let mut answers = answers.into_iter();
        for (ops, reply) in jobs {
            let mut roots = Err(Code::Unavailable.because("the server gave no roots"));
            for (op, answer) in ops.iter().zip(answers.by_ref()) {
                match (op, answer) {
                    (_, Ok(Answer::Roots(trees))) => roots = Ok(trees),
                    (_, Ok(_)) => {}
                    (Op::Read(_) | Op::Publish, Err(error)) => roots = Err(error),
                    (_, Err(Error { code, message })) => {
                        _ = self
                            .progress
                            .failure
                            .set(code.because(format!("a write failed: {message}")));
                    }
                }
            }
            if let Some(reply) = reply {
                _ = reply.send(self.progress.failure.get().cloned().map_or(roots, Err));
            }
        }
    }
}

fn stopped(code: Code) -> Error {
    code.because("the client's runtime has stopped")
}
