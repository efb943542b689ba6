//! The task that runs a view's jobs on its open fork.

use super::job::{Job, Ops, Progress, Queue};
use crate::executor::{base::Unanswered, parent::PendingParent};
use crate::refusals::{Refusals, Report};
use crate::replay::{SealAhead, SentAhead, is_unknown};
use crate::withheld::{Withheld, has_failed_change};
use crate::{Fate, ReplayableFork};
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{Answer, Code, Error, Header, Op, Proposal, Read, Result};
use futures::future::OptionFuture;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::oneshot::error::TryRecvError;

/// With the default size of a write, this many make a request of about 2.5 MB.
const MAX_JOBS_PER_REQUEST: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Task {
    fork: ReplayableFork,
    retry_timeout: Duration,
    progress: Arc<Progress>,
    /// Changes that nobody waits for, which have been sent and whose answers have not been taken.
    in_flight: Option<(Vec<Ops>, SentAhead)>,
    /// From [`Job::Defer`].
    deferred: Vec<Ops>,
}

impl Task {
    pub fn new(fork: ReplayableFork, retry_timeout: Duration, progress: Arc<Progress>) -> Self {
        Self {
            fork: fork.rebuilding_when_lost(),
            retry_timeout,
            progress,
            in_flight: None,
            deferred: Vec::new(),
        }
    }

    /// Runs `jobs`, and then those of the queue.
    pub async fn run(mut self, mut jobs: Vec<Job>, mut queue: Queue, is_builder: bool) {
        // Unless it is expected to be known or new, the first write goes alone. If the server knows
        // it, the others follow as digests.
        let mut limit = if is_builder { MAX_JOBS_PER_REQUEST } else { 1 };
        while !jobs.is_empty() || self.gather(&mut queue, &mut jobs, limit).await {
            let goes_alone = limit == 1;
            let (mut together, mut must_renew) = (Vec::new(), false);
            for job in jobs.drain(..) {
                if !matches!(
                    job,
                    Job::Defer(_)
                        | Job::StandBy(_)
                        | Job::Renew
                        | Job::Fate(_)
                        | Job::ExpectPublished
                ) {
                    together.append(&mut self.deferred);
                }
                match job {
                    Job::Defer(changes) => self.deferred.push(changes),
                    Job::Ops(job) => {
                        if job.ops.iter().any(Op::is_change) {
                            limit = MAX_JOBS_PER_REQUEST;
                        }
                        together.push(job);
                    }
                    Job::Publish(mut job, first_unheard) => {
                        limit = MAX_JOBS_PER_REQUEST;
                        // The fork refuses it behind the refusals that it has yet to give.
                        self.settle_if_answered().await;
                        let refusals = &self.progress.refusals;
                        let refusal = refusals.overtaken(first_unheard, "the publish was called");
                        job.withheld = Some(Withheld::publishes_behind(&mut job.ops, refusal));
                        together.push(job);
                    }
                    Job::ExpectPublished => {
                        self.fork.expect_published();
                        limit = MAX_JOBS_PER_REQUEST;
                    }
                    Job::Fate(reply) => _ = reply.send(self.fork.fate().await),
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
                    Job::Branch { first_unheard, reply } => {
                        self.submit(std::mem::take(&mut together)).await;
                        let is_whole = self.progress.check_branch(first_unheard);
                        _ = reply.send(is_whole.map(|()| self.fork.recipe()));
                    }
                    Job::Seal { changes, parent, first_unheard, reply } => {
                        limit = MAX_JOBS_PER_REQUEST;
                        together.push(changes);
                        let before = std::mem::take(&mut together);
                        _ = reply.send(self.seal(before, parent, first_unheard).await);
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
                self.note_moves();
            }
        }
    }

    fn note_moves(&self) {
        self.progress.rebuilds.store(self.fork.rebuilds(), Relaxed);
        self.progress.server.store(self.fork.server(), Relaxed);
    }

    /// Changes gather until those in flight are answered, or until any other job comes, which takes
    /// them along at once. False once there are no more jobs.
    async fn gather(&mut self, queue: &mut Queue, jobs: &mut Vec<Job>, limit: usize) -> bool {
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
        self.settle_in_flight().await;
        sent.filter(|_| self.fork.rebuilds() == rebuilds)
    }

    async fn settle_if_answered(&mut self) {
        if self.in_flight.as_ref().is_some_and(|(_, sent)| sent.is_answered()) {
            self.settle_in_flight().await;
        }
    }

    async fn settle_in_flight(&mut self) {
        if let Some((changes, sent)) = self.in_flight.take() {
            self.settle(changes, Some(sent)).await;
        }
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
        let verdict = self.fork.commit_on(terms).await;
        self.fail_if_lost(&verdict);
        verdict.into()
    }

    /// A view that has said that it is lost answers nothing by itself. But only the fork can give
    /// the verdict on a commit that may have won.
    fn fail_if_lost<T>(&self, told: &Result<T>) {
        if let Err(lost @ Error { code: Code::ForkNotFound, .. }) = told
            && !self.fork.may_have_won()
        {
            _ = self.progress.failure.set(lost.clone());
        }
    }

    async fn answer(&mut self, misses: Unanswered) {
        if !self.deferred.is_empty() && self.progress.failure.get().is_none() {
            // A change that no server takes would end the view, so a read finds that out.
            if let [Err(outage)] =
                &self.submit_with_retries(vec![Read::Sizes.into()], None).await[..]
            {
                return misses.refuse(outage);
            }
            let changes = std::mem::take(&mut self.deferred);
            self.submit(changes).await;
        }
        if let Some(failure) = self.progress.failure.get() {
            return misses.refuse(failure);
        }
        let answers = self.submit_with_retries(misses.reads(), None).await;
        answers.iter().for_each(|answer| self.fail_if_lost(answer));
        misses.answer(answers);
    }

    /// Like [`Self::submit`], with a seal right behind `jobs` if nothing is known against it. Gives
    /// that seal if the present fork has it.
    async fn submit_with_seal(&mut self, jobs: Vec<Ops>, first_unheard: u64) -> Option<SealAhead> {
        self.settle_if_answered().await;
        let rebuilds = self.fork.rebuilds();
        let sent = self.ops_to_send(&jobs).map(|ops| self.fork.send_ahead(ops));
        let may_seal = !matches!(sent, Some(None))
            && self.progress.failure.get().is_none()
            && !self.progress.refusals.has_any_from(first_unheard);
        let seal = may_seal.then(|| self.fork.seal_ahead()).flatten();
        self.settle_in_flight().await;
        self.settle(jobs, sent.flatten().filter(|_| self.fork.rebuilds() == rebuilds)).await;
        seal.filter(|_| self.fork.rebuilds() == rebuilds)
    }

    async fn seal(
        &mut self,
        before: Vec<Ops>,
        parent: PendingParent,
        first_unheard: u64,
    ) -> Report<Result<Proposal>> {
        let sent = self.submit_with_seal(before, first_unheard).await;
        if let Some(refusal) = self.refuse_block(|it| it.refuse_seal(first_unheard)) {
            // The fork refuses it too, and would hold that against the next until it is heard.
            OptionFuture::from(sent).await;
            return refusal;
        }
        let sealed = self.fork.seal_unless_sent(sent).await;
        self.note_moves();
        self.fail_if_lost(&sealed);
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
        self.note_moves();
        let mut answers = answers.into_iter();
        for Ops { ops, awaited, reply, withheld } in jobs {
            let mut own = Vec::from_iter(answers.by_ref().take(ops.len()));
            let tells_of_all = withheld.as_ref().is_some_and(|it| !it.is_empty());
            if let Some(withheld) = withheld {
                own = withheld.refuse_in(own);
            }
            let mut given = Vec::with_capacity(awaited.len());
            let mut refusal = None;
            for (place, (op, answer)) in ops.iter().zip(own).enumerate() {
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
                given.resize(awaited.len(), Err(failure.clone()));
                for (answer, place) in given.iter_mut().zip(&awaited) {
                    if !may_have_published(&ops[*place], answer) {
                        *answer = Err(failure.clone());
                    }
                }
            }
            if let Some(reply) = reply {
                given.iter().for_each(|answer| self.fail_if_lost(answer));
                _ = reply.send(match refusal {
                    _ if tells_of_all => self.progress.refusals.report_all(given),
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
            let mut again = ops[first..].to_vec();
            let withheld =
                Withheld::publishes(&mut again, has_failed_change(&ops[..first], &answers));
            for (at, answer) in (first..).zip(withheld.refuse_in(self.fork.submit(again).await)) {
                if answer.is_ok() || !may_have_published(&ops[at], &answers[at]) {
                    answers[at] = answer;
                }
            }
        }
        answers
    }
}

/// Opens a view's fork, and tries again while no server can take it.
pub async fn open_within<F: Future<Output = Result<ReplayableFork>>>(
    retry_timeout: Duration,
    open: impl Fn() -> F,
) -> Result<ReplayableFork> {
    let started = Instant::now();
    loop {
        match open().await {
            Err(error)
                if matches!(error.code, Code::Unavailable | Code::Overloaded)
                    && started.elapsed() < retry_timeout => {}
            opened => return opened,
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// Answers for a fork that did not open.
pub(super) async fn refuse_all(mut jobs: Vec<Job>, mut queue: Queue, why: &Error) {
    while !jobs.is_empty() || queue.recv_many(&mut jobs, 1).await > 0 {
        for job in jobs.drain(..) {
            match job {
                Job::Ops(Ops { awaited, reply: Some(reply), .. })
                | Job::Publish(Ops { awaited, reply: Some(reply), .. }, _) => {
                    _ = reply.send(vec![Err(why.clone()); awaited.len()].into());
                }
                Job::Seal { reply, .. } => _ = reply.send(Err(why.clone()).into()),
                Job::Commit { reply, .. } => _ = reply.send(Err(why.clone()).into()),
                Job::Fate(reply) => _ = reply.send(Ok(Fate::Uncommitted)),
                Job::Branch { reply, .. } => _ = reply.send(Err(why.clone())),
                Job::StandBy(misses) => misses.await.into_iter().for_each(|it| it.refuse(why)),
                _ => {}
            }
        }
    }
}

/// No later failure may replace such an answer.
fn may_have_published(op: &Op, answer: &Result<Answer>) -> bool {
    matches!(op, Op::Publish) && (answer.is_ok() || is_unknown(answer))
}

/// The first op whose failure may pass, and that no change behind it has overtaken.
fn first_to_repeat(ops: &[Op], answers: &[Result<Answer>]) -> Option<usize> {
    let last_change = ops.iter().zip(answers).rposition(|(op, it)| op.is_change() && it.is_ok());
    let may_pass = |at: &usize| answers[*at].as_ref().is_err_and(|e| !e.code.is_about_content());
    (last_change.map_or(0, |at| at + 1)..answers.len()).find(may_pass)
}
