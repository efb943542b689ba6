//! Sending a view's ops to its fork, behind the execution.

mod dormant;
mod job;
mod task;

pub(super) use task::open_within;

use super::{base::Unanswered, parent::PendingParent};
use crate::interest::Interest;
use crate::refusals::Report;
use crate::replay::{Recipe, output_of};
use crate::{Client, Fate, ReplayableFork};
use dormant::Dormant;
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{Answer, AttemptId, Code, Error, Header, Op, Proposal, Result};
use futures::future::{BoxFuture, FutureExt, MaybeDone, OptionFuture};
use job::{Job, Ops, Progress, Queue};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use task::{Task, refuse_all};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

/// An execution whose reads all hit never waits, and may keep this task from its thread for so
/// long. Yielding more often would cost a process that runs many views their place in the CPU's
/// caches.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(20);
/// Reading the clock would take as long as a cached read does.
const USES_PER_CLOCK_READ: u64 = 16;

/// The handle to the task that sends a view's changes. Dropping it closes the fork.
pub(super) struct Writer {
    jobs: mpsc::UnboundedSender<Job>,
    progress: Arc<Progress>,
    interest: Interest,
    pub runtime: Handle,
    retry_timeout: Duration,
    running_since: Mutex<Instant>,
    is_starved: AtomicBool,
    uses: AtomicU64,
}

/// Where a writer has its fork from.
#[expect(clippy::large_enum_variant, reason = "each writer has one, and briefly")]
enum Origin {
    Opening(MaybeDone<BoxFuture<'static, Result<ReplayableFork>>>),
    /// It opens one like that of the view that it was branched from, once a job needs it.
    Branched(BoxFuture<'static, Result<Recipe>>),
}

impl Writer {
    /// Jobs wait until `fork` is open. `proposal` is what that builds on. It keeps the id of the
    /// fork's server in `server`.
    pub fn spawn(
        client: &Client,
        fork: MaybeDone<BoxFuture<'static, Result<ReplayableFork>>>,
        proposal: Option<Proposal>,
        server: Arc<AtomicU64>,
        retry_timeout: Duration,
    ) -> Self {
        let origin = Origin::Opening(fork);
        Self::start(Handle::current(), client, origin, proposal, server, retry_timeout)
    }

    /// A writer that goes on from this one's jobs so far.
    pub fn branch(&self, client: &Client, server: Arc<AtomicU64>) -> Self {
        // Any thread may call this, and the client may start a task.
        let _runtime = self.runtime.enter();
        let (reply, replied) = oneshot::channel();
        let first_unheard = self.progress.refusals.first_unheard();
        self.send(Job::Branch { first_unheard, reply });
        self.send(Job::Finish(self.interest.clone()));
        let recipe = replied.map(|it| it.unwrap_or_else(|_| Err(stopped(Code::ForkNotFound))));
        let origin = Origin::Branched(recipe.boxed());
        Self::start(
            self.runtime.clone(),
            client,
            origin,
            self.proposal(),
            server,
            self.retry_timeout,
        )
    }

    fn start(
        runtime: Handle,
        client: &Client,
        origin: Origin,
        proposal: Option<Proposal>,
        server: Arc<AtomicU64>,
        retry_timeout: Duration,
    ) -> Self {
        let (jobs, mut queue): (_, Queue) = mpsc::unbounded_channel();
        if let Origin::Opening(MaybeDone::Done(Ok(fork))) = &origin {
            server.store(fork.server(), Relaxed);
        }
        let progress = Arc::new(Progress {
            server,
            proposal: proposal.into(),
            is_open: matches!(origin, Origin::Opening(MaybeDone::Done(_))).into(),
            ..Progress::default()
        });
        if let Origin::Opening(MaybeDone::Done(Err(error))) = &origin {
            _ = progress.failure.set(error.clone());
        }
        let (interest, unwanted) = Interest::new();
        let is_builder = client.cluster.may_publish && client.builds();
        let renewals = renew_while_used(progress.clone(), jobs.clone(), client.renewal_period());
        let serve = async move |progress: Arc<Progress>| {
            let mut held = Vec::new();
            let fork = match origin {
                Origin::Opening(fork) => output_of(fork).await,
                Origin::Branched(recipe) => {
                    let dormant = Dormant { progress: &progress, held: &mut held, retry_timeout };
                    Box::pin(dormant.open_when_needed(recipe, &mut queue)).await
                }
            };
            match fork {
                Ok(fork) => {
                    progress.is_open.store(true, Relaxed);
                    progress.server.store(fork.server(), Relaxed);
                    // Boxed, since most branches never get this far.
                    Box::pin(Task::new(fork, retry_timeout, progress).run(held, queue, is_builder))
                        .await
                }
                Err(error) => refuse_all(held, queue, progress.failure.get_or_init(|| error)).await,
            }
        };
        let serving = serve(progress.clone());
        runtime.spawn(async {
            tokio::select! {
                biased;
                () = unwanted => {}
                () = serving => {}
                () = renewals => {}
            }
        });
        // Tokio would keep that task for this thread, where a dry run's first pass comes before it.
        runtime.spawn(async {});
        Self {
            jobs,
            progress,
            interest,
            runtime,
            retry_timeout,
            running_since: Mutex::new(Instant::now()),
            is_starved: false.into(),
            uses: 0.into(),
        }
    }

    #[inline]
    pub fn check_sound(&self) -> Result<()> {
        self.progress.failure.get().map_or(Ok(()), |failure| Err(failure.clone()))
    }

    #[inline]
    pub fn note_use(&self) {
        if !self.progress.is_used.load(Relaxed) {
            self.progress.is_used.store(true, Relaxed);
            self.progress.first_use.notify_one();
        }
        let uses = self.uses.load(Relaxed) + 1;
        self.uses.store(uses, Relaxed);
        if uses.is_multiple_of(USES_PER_CLOCK_READ) {
            self.check_for_starvation();
        }
    }

    pub fn is_open(&self) -> bool {
        self.progress.is_open.load(Relaxed)
    }

    pub fn rebuilds(&self) -> u64 {
        self.progress.rebuilds.load(Relaxed)
    }

    #[inline]
    pub fn last_refused_commit(&self) -> u64 {
        self.progress.last_refused_commit.load(Relaxed)
    }

    pub fn attempt_in_doubt(&self) -> Option<AttemptId> {
        *self.progress.attempt_in_doubt.lock()
    }

    pub fn proposal(&self) -> Option<Proposal> {
        self.progress.proposal.lock().clone()
    }

    pub fn expect_published(&self) {
        self.send(Job::ExpectPublished);
    }

    /// Sends changes that nobody waits for.
    pub fn stream(&self, ops: Vec<Op>) {
        self.send_beside_execution(Job::Ops(Ops::unawaited(ops)));
    }

    /// Gives changes that go before whatever next needs the fork.
    pub fn defer(&self, ops: Vec<Op>) {
        self.send(Job::Defer(Ops::unawaited(ops)));
    }

    fn send_beside_execution(&self, job: Job) {
        self.send(job);
        // Tokio keeps the task that was woken last for this thread, where no idle one can take it.
        self.runtime.spawn(async {});
        self.check_for_starvation();
    }

    fn check_for_starvation(&self) {
        self.is_starved.store(self.running_since.lock().elapsed() > STARVATION_TIMEOUT, Relaxed);
    }

    #[inline]
    pub fn is_starved(&self) -> bool {
        self.is_starved.load(Relaxed)
    }

    /// For an answer that needs no waiting: lets this task run first, if it is starved.
    pub fn yield_if_starved(&self) -> impl Future<Output = ()> + use<> {
        let is_starved = self.is_starved();
        if is_starved {
            self.note_wait();
        }
        OptionFuture::from(is_starved.then(tokio::task::yield_now)).map(drop)
    }

    /// The execution has just waited, so this task has had its chance to run.
    pub fn note_wait(&self) {
        self.is_starved.store(false, Relaxed);
        *self.running_since.lock() = Instant::now();
    }

    /// Sends `ops` at once, and gives the answers of those at the places `awaited`.
    pub fn ask(
        &self,
        ops: Vec<Op>,
        awaited: Vec<usize>,
    ) -> impl Future<Output = Vec<Result<Answer>>> + use<> {
        let (reply, replied) = oneshot::channel();
        let count = awaited.len();
        let publishes = ops.iter().any(|op| matches!(op, Op::Publish));
        let job = Ops { ops, awaited, reply: Some(reply), withheld: None };
        if publishes {
            self.send(Job::Publish(job, self.progress.refusals.first_unheard()));
            self.send(Job::Finish(self.interest.clone()));
        } else {
            self.send(Job::Ops(job));
        }
        let lost = move |_| vec![Err(stopped(Code::ForkNotFound)); count];
        self.interest.in_answer(async move { replied.await.map_or_else(lost, Report::deliver) })
    }

    /// Keeps the fork as it is after the calls so far, until the sender is used or dropped.
    pub fn stand_by(&self) -> oneshot::Sender<Unanswered> {
        let (to_fork, misses) = oneshot::channel();
        self.send(Job::StandBy(misses));
        to_fork
    }

    /// Makes a change that the view has refused fail the seals and commits behind it, until the
    /// report is delivered.
    pub fn note_refusal(&self, refusal: Error) -> impl Future<Output = Report<()>> + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Refused(refusal, reply));
        self.interest.in_answer(async { replied.await.unwrap_or_else(|_| ().into()) })
    }

    /// Sends `changes` as [`Self::stream`] does, and the seal with them.
    pub fn seal(
        &self,
        changes: Vec<Op>,
        parent: PendingParent,
    ) -> impl Future<Output = Result<Proposal>> + use<> {
        let (reply, replied) = oneshot::channel();
        let first_unheard = self.progress.refusals.first_unheard();
        let changes = Ops::unawaited(changes);
        self.send_beside_execution(Job::Seal { changes, parent, first_unheard, reply });
        self.send(Job::Finish(self.interest.clone()));
        self.interest.in_answer(async {
            replied.await.map_or_else(|_| Err(stopped(Code::ForkNotFound)), Report::deliver)
        })
    }

    pub fn commit(
        &self,
        terms: CommitTerms,
        serial: u64,
    ) -> impl Future<Output = Result<Header>> + use<> {
        let (reply, replied) = oneshot::channel();
        let first_unheard = self.progress.refusals.first_unheard();
        self.send(Job::Commit { terms, serial, first_unheard, reply });
        self.send(Job::Finish(self.interest.clone()));
        self.interest.in_answer(async {
            replied.await.map_or_else(|_| Err(stopped(Code::OutcomeUnknown)), Report::deliver)
        })
    }

    pub fn fate(&self) -> impl Future<Output = Result<Fate>> + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Fate(reply));
        self.interest.in_answer(async { replied.await.map_err(|_| stopped(Code::OutcomeUnknown))? })
    }

    fn send(&self, job: Job) {
        // The task outlives this handle unless the runtime has stopped, which a reply then reports.
        _ = self.jobs.send(job);
    }
}

/// A view's reads and small writes do not reach its fork, but count as uses of it.
async fn renew_while_used(
    progress: Arc<Progress>,
    jobs: mpsc::UnboundedSender<Job>,
    period: Duration,
) {
    loop {
        tokio::time::sleep(period).await;
        progress.first_use.notified().await;
        progress.is_used.store(false, Relaxed);
        _ = jobs.send(Job::Renew);
    }
}

fn stopped(code: Code) -> Error {
    code.because("the client's runtime has stopped")
}
