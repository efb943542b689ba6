//! The task that sends a view's ops to its fork, behind the execution.

use super::base::{PendingParent, Unanswered};
use crate::interest::Interest;
use crate::refusals::{Refusals, Report};
use crate::replay::{SentAhead, output_of};
use crate::{Client, ReplayableFork};
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{Answer, AttemptId, Code, Error, Header, Op, Proposal, Result};
use futures::future::{BoxFuture, FutureExt, MaybeDone, OptionFuture};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot, oneshot::error::TryRecvError};

/// With the default size of a write, this many make a request of about 2.5 MB.
const MAX_JOBS_PER_REQUEST: usize = 32;
/// An execution whose reads all hit never waits, and may keep this task from its thread for so
/// long. Yielding more often would cost a process that runs many views their place in the CPU's
/// caches.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(20);
/// Reading the clock would take as long as a cached read does.
const USES_PER_CLOCK_READ: u64 = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The handle to the task that sends a view's changes. Dropping it closes the fork.
pub(super) struct Writer {
    jobs: mpsc::UnboundedSender<Job>,
    progress: Arc<Progress>,
    interest: Interest,
    pub runtime: Handle,
    running_since: Mutex<Instant>,
    is_starved: AtomicBool,
    uses: AtomicU64,
}

#[derive(Default)]
struct Progress {
    is_open: AtomicBool,
    /// Why the fork lacks a change that the view has.
    failure: OnceLock<Error>,
    /// The refusals of the changes that a caller waits for.
    refusals: Refusals,
    rebuilds: AtomicU64,
    /// Counts the view's commits from 1.
    last_refused_commit: AtomicU64,
    attempt_in_doubt: Mutex<Option<AttemptId>>,
    proposal: Mutex<Option<Proposal>>,
    /// Whether the view has been used since its lease was last renewed.
    is_used: AtomicBool,
    first_use: Notify,
}

enum Job {
    Ops(Ops),
    ExpectPublished,
    Renew,
    /// Holds the later jobs back until some misses are answered, by the base or else by the fork.
    StandBy(oneshot::Receiver<Unanswered>),
    /// A change that the view has refused by itself, in its place among the others.
    Refused(Error, oneshot::Sender<Report<()>>),
    /// Kept until the jobs before it have run, so that they do even if nobody waits for them.
    Finish(Interest),
    Seal {
        parent: PendingParent,
        first_unheard: u64,
        reply: oneshot::Sender<Report<Result<Proposal>>>,
    },
    Commit {
        terms: CommitTerms,
        serial: u64,
        /// As [`Refusals::first_unheard`] gave it at the call.
        first_unheard: u64,
        reply: oneshot::Sender<Report<Result<Header>>>,
    },
}

struct Ops {
    ops: Vec<Op>,
    /// The places of the ops whose answers go to `reply`, ascending. The view has reported the
    /// others as done.
    awaited: Vec<usize>,
    reply: Option<oneshot::Sender<Report<Vec<Result<Answer>>>>>,
}

impl Writer {
    /// Jobs wait until `fork` is open. `proposal` is what that builds on.
    pub fn spawn(
        client: &Client,
        fork: MaybeDone<BoxFuture<'static, Result<ReplayableFork>>>,
        proposal: Option<Proposal>,
        retry_timeout: Duration,
    ) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        let progress = Arc::new(Progress {
            proposal: proposal.into(),
            is_open: matches!(fork, MaybeDone::Done(_)).into(),
            ..Progress::default()
        });
        let (interest, unwanted) = Interest::new();
        let is_builder = client.cluster.may_publish && client.builds();
        let renewals = renew_while_used(progress.clone(), jobs.clone(), client.renewal_period());
        let serve = async move |progress: Arc<Progress>| match output_of(fork).await {
            Ok(fork) => {
                progress.is_open.store(true, Relaxed);
                let fork = fork.rebuilding_when_lost();
                Task { fork, retry_timeout, progress, in_flight: None }.run(queue, is_builder).await
            }
            Err(error) => refuse_all(queue, progress.failure.get_or_init(|| error)).await,
        };
        let serving = serve(progress.clone());
        tokio::spawn(async {
            tokio::select! {
                biased;
                () = unwanted => {}
                () = serving => {}
                () = renewals => {}
            }
        });
        Self {
            jobs,
            progress,
            interest,
            runtime: Handle::current(),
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
        self.send(Job::Ops(Ops { ops, awaited: Vec::new(), reply: None }));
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
        self.send(Job::Ops(Ops { ops, awaited, reply: Some(reply) }));
        if publishes {
            self.send(Job::Finish(self.interest.clone()));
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

    pub fn seal(&self, parent: PendingParent) -> impl Future<Output = Result<Proposal>> + use<> {
        let (reply, replied) = oneshot::channel();
        let first_unheard = self.progress.refusals.first_unheard();
        self.send(Job::Seal { parent, first_unheard, reply });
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

    fn send(&self, job: Job) {
        // The task outlives this handle unless the runtime has stopped, which a reply then reports.
        _ = self.jobs.send(job);
    }
}

struct Task {
    fork: ReplayableFork,
    retry_timeout: Duration,
    progress: Arc<Progress>,
    /// Changes that nobody waits for, which have been sent and whose answers have not been taken.
    in_flight: Option<(Vec<Ops>, SentAhead)>,
}

impl Task {
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Job>, is_builder: bool) {
        // Unless it is expected to be known or new, the first write goes alone. If the server knows
        // it, the others follow as digests.
        let (mut jobs, mut limit) = (Vec::new(), if is_builder { MAX_JOBS_PER_REQUEST } else { 1 });
        while self.gather(&mut queue, &mut jobs, limit).await {
            let goes_alone = limit == 1;
            let (mut together, mut must_renew) = (Vec::new(), false);
            for job in jobs.drain(..) {
                match job {
                    Job::Ops(job) => {
                        if job.ops.iter().any(Op::is_change) {
                            limit = MAX_JOBS_PER_REQUEST;
                        }
                        together.push(job);
                    }
                    Job::ExpectPublished => {
                        self.fork.expect_published();
                        limit = MAX_JOBS_PER_REQUEST;
                    }
                    Job::Renew => must_renew = true,
                    Job::StandBy(mut misses) => {
                        let unanswered = match misses.try_recv() {
                            Err(TryRecvError::Closed) => continue,
                            unanswered => unanswered.ok(),
                        };
                        self.submit(std::mem::take(&mut together)).await;
                        match unanswered {
                            Some(unanswered) => self.answer(unanswered).await,
                            None => {
                                if let Ok(unanswered) = misses.await {
                                    self.answer(unanswered).await;
                                }
                            }
                        }
                    }
                    Job::Refused(refusal, reply) => {
                        self.submit(std::mem::take(&mut together)).await;
                        _ = reply.send(self.progress.refusals.report(refusal, ()));
                    }
                    Job::Finish(_interest) => self.submit(std::mem::take(&mut together)).await,
                    Job::Seal { parent, first_unheard, reply } => {
                        self.submit(std::mem::take(&mut together)).await;
                        _ = reply.send(self.seal(parent, first_unheard).await);
                    }
                    Job::Commit { terms, serial, first_unheard, reply } => {
                        self.submit(std::mem::take(&mut together)).await;
                        let verdict = self.commit(terms, first_unheard).await;
                        *self.progress.attempt_in_doubt.lock() = self.fork.attempt_in_doubt();
                        if !self.fork.may_have_won() {
                            self.progress.last_refused_commit.store(serial, Relaxed);
                        }
                        _ = reply.send(verdict);
                    }
                }
            }
            if goes_alone || must_renew || together.iter().any(|job| job.reply.is_some()) {
                self.submit(together).await;
            } else {
                self.leave_in_flight(together).await;
            }
            if must_renew {
                self.fork.renew_lease().await;
                self.progress.rebuilds.store(self.fork.rebuilds(), Relaxed);
            }
        }
    }

    /// Changes gather until those in flight are answered, or until any other job comes, which takes
    /// them along at once. False once there are no more jobs.
    async fn gather(
        &mut self,
        queue: &mut mpsc::UnboundedReceiver<Job>,
        jobs: &mut Vec<Job>,
        limit: usize,
    ) -> bool {
        let Some((_, sent)) = &mut self.in_flight else {
            return queue.recv_many(jobs, limit).await > 0;
        };
        while let room @ 1.. = limit - jobs.len()
            && jobs.iter().all(|job| matches!(job, Job::Ops(Ops { reply: None, .. })))
        {
            tokio::select! {
                biased;
                1.. = queue.recv_many(jobs, room) => {}
                () = self.fork.until_due(sent) => break,
            }
        }
        true
    }

    async fn leave_in_flight(&mut self, changes: Vec<Ops>) {
        match self.send_behind_in_flight(&changes).await {
            Some(sent) => self.in_flight = Some((changes, sent)),
            None => self.settle(changes, None).await,
        }
    }

    /// Returns once these jobs and all earlier ones are answered.
    async fn submit(&mut self, jobs: Vec<Ops>) {
        let sent = match self.in_flight {
            Some(_) => self.send_behind_in_flight(&jobs).await,
            None => None,
        };
        self.settle(jobs, sent).await;
    }

    /// Sends `jobs`, and then takes the answers to the changes in flight. Gives `None` if the
    /// present fork does not have `jobs`.
    ///
    /// Only changes may be overtaken like this: a read that fails is repeated on the same fork.
    async fn send_behind_in_flight(&mut self, jobs: &[Ops]) -> Option<SentAhead> {
        let rebuilds = self.fork.rebuilds();
        let sent = self.ops_to_send(jobs).and_then(|ops| self.fork.send_ahead(ops));
        if let Some((changes, sent)) = self.in_flight.take() {
            self.settle(changes, Some(sent)).await;
        }
        sent.filter(|_| self.fork.rebuilds() == rebuilds)
    }

    fn ops_to_send(&self, jobs: &[Ops]) -> Option<Vec<Op>> {
        let ops: Vec<Op> = jobs.iter().flat_map(|job| &job.ops).cloned().collect();
        (!ops.is_empty() && self.progress.failure.get().is_none()).then_some(ops)
    }

    async fn commit(&mut self, terms: CommitTerms, first_unheard: u64) -> Report<Result<Header>> {
        // To refuse a commit that is in doubt would pass for its verdict.
        if !self.fork.may_have_won()
            && let Some(refusal) = self.refuse_block(|it| it.refuse_commit(first_unheard))
        {
            return refusal;
        }
        self.fork.commit_on(terms).await.into()
    }

    async fn answer(&mut self, misses: Unanswered) {
        let reads = misses.reads();
        misses.answer(match self.progress.failure.get() {
            Some(failure) => vec![Err(failure.clone()); reads.len()],
            None => self.submit_with_retries(reads, None).await,
        });
    }

    async fn seal(
        &mut self,
        parent: PendingParent,
        first_unheard: u64,
    ) -> Report<Result<Proposal>> {
        if let Some(refusal) = self.refuse_block(|it| it.refuse_seal(first_unheard)) {
            return refusal;
        }
        let sealed = self.fork.seal().await;
        self.progress.rebuilds.store(self.fork.rebuilds(), Relaxed);
        match &sealed {
            Ok(proposal) => {
                *self.progress.proposal.lock() = Some(proposal.clone());
                parent.set(proposal.id.into());
                sealed.into()
            }
            Err(refusal) => self.progress.refusals.report(refusal.clone(), sealed),
        }
    }

    /// Why the fork must not be sealed or committed: it lacks a change that the caller believes in.
    fn refuse_block<T>(
        &self,
        refuse: impl FnOnce(&Refusals) -> Option<Report<Result<T>>>,
    ) -> Option<Report<Result<T>>> {
        match self.progress.failure.get() {
            Some(failure) => Some(Err(failure.clone()).into()),
            None => refuse(&self.progress.refusals),
        }
    }

    async fn settle(&mut self, jobs: Vec<Ops>, sent: Option<SentAhead>) {
        let answers = match self.ops_to_send(&jobs) {
            Some(ops) => self.submit_with_retries(ops, sent).await,
            None => Vec::new(),
        };
        self.progress.rebuilds.store(self.fork.rebuilds(), Relaxed);
        let mut answers = answers.into_iter();
        for Ops { ops, awaited, reply } in jobs {
            let mut given = Vec::with_capacity(awaited.len());
            let mut refusal = None;
            for (place, (op, answer)) in ops.iter().zip(answers.by_ref()).enumerate() {
                let is_awaited = awaited.get(given.len()) == Some(&place);
                match &answer {
                    Err(error) if op.is_change() && is_awaited && error.code.is_about_content() => {
                        refusal = Some(error.clone());
                    }
                    Err(Error { code, message }) if op.is_change() => {
                        let failure = code.because(format!("a write failed: {message}"));
                        _ = self.progress.failure.set(failure);
                    }
                    _ => {}
                }
                if is_awaited {
                    given.push(answer);
                }
            }
            if let Some(failure) = self.progress.failure.get() {
                given = vec![Err(failure.clone()); awaited.len()];
            }
            if let Some(reply) = reply {
                _ = reply.send(match refusal {
                    Some(refusal) => self.progress.refusals.report(refusal, given),
                    None => given.into(),
                });
            }
        }
    }

    async fn submit_with_retries(
        &mut self,
        ops: Vec<Op>,
        sent: Option<SentAhead>,
    ) -> Vec<Result<Answer>> {
        // A loss that is left over from an earlier call has been reported.
        if self.retry_timeout.is_zero() || self.fork.is_lost() {
            return self.fork.submit_unless_sent(ops, sent).await;
        }
        let started = Instant::now();
        let mut answers = self.fork.submit_unless_sent(ops.clone(), sent).await;
        while let Some(first) = first_to_repeat(&ops, &answers)
            && started.elapsed() < self.retry_timeout
        {
            tokio::time::sleep(RETRY_PAUSE).await;
            // If this fails, so does the next try.
            _ = self.fork.rebuild().await;
            answers.truncate(first);
            answers.extend(self.fork.submit(ops[first..].to_vec()).await);
        }
        answers
    }
}

/// Answers for a fork that did not open.
async fn refuse_all(mut queue: mpsc::UnboundedReceiver<Job>, why: &Error) {
    while let Some(job) = queue.recv().await {
        match job {
            Job::Ops(Ops { awaited, reply: Some(reply), .. }) => {
                _ = reply.send(vec![Err(why.clone()); awaited.len()].into());
            }
            Job::Seal { reply, .. } => _ = reply.send(Err(why.clone()).into()),
            Job::Commit { reply, .. } => _ = reply.send(Err(why.clone()).into()),
            _ => {}
        }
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

/// The first op whose failure may pass, and that no change behind it has overtaken.
fn first_to_repeat(ops: &[Op], answers: &[Result<Answer>]) -> Option<usize> {
    let last_change = ops.iter().zip(answers).rposition(|(op, it)| op.is_change() && it.is_ok());
    let may_pass = |at: &usize| answers[*at].as_ref().is_err_and(|e| !e.code.is_about_content());
    (last_change.map_or(0, |at| at + 1)..answers.len()).find(may_pass)
}

fn stopped(code: Code) -> Error {
    code.because("the client's runtime has stopped")
}
