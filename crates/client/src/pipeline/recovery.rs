//! What a pipeline does when its stream fails: resume the fork, or report its loss truthfully.

use super::{Commit, End, Job, Pipeline, attach, misfit, publish};
use crate::{
    Fate,
    connection::Failure,
    proto,
    rules::FailureKind,
    turns::Turn,
    wire::{Response, ResponseBody},
};
use forkwood_trees::{Code, Error, Header, Op, Result};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const RESUME_PAUSE_MS: std::ops::Range<u64> = 25..100;
/// A fork is lost once it has been resumed this often, over this long, with no answer in between.
const MAX_STALLED_RESUMES: u32 = 3;
const MAX_STALL: Duration = Duration::from_secs(30);

/// Resumes that have brought no answer, as when a request is too large for its link.
pub(super) struct Stall {
    acked: u64,
    since: Instant,
    resumes: u32,
}

impl Pipeline {
    /// Takes the fork up on a new stream, or says why it is lost.
    pub(super) async fn resume(&mut self, failure: Failure) -> Result<()> {
        let (broken, mut is_counted) = (Instant::now(), false);
        let last_run = loop {
            let only_renews = self.only_renews();
            if !only_renews && !std::mem::replace(&mut is_counted, true) {
                self.count_resume(&failure)?;
            }
            let last = match self.reattach(failure.clone(), false).await {
                Ok(last_run) => break last_run,
                Err(last) => last,
            };
            // A certificate that has expired may be renewed in time.
            let may_pass = last.kind().rule().resumes || last.kind() == FailureKind::Distrusted;
            let outage = Error::from(last);
            let may_rest = only_renews || self.may_outlast_reads(broken);
            if !(may_rest && may_pass && self.rest(&outage).await) {
                return Err(Code::ForkNotFound.because(outage.message));
            }
        };
        self.resend_after(last_run).await;
        Ok(())
    }

    fn count_resume(&mut self, failure: &Failure) -> Result<()> {
        let acked = self.acked;
        self.stall.take_if(|stall| stall.acked != acked);
        let stall = self.stall.get_or_insert(Stall { acked, since: Instant::now(), resumes: 0 });
        if stall.resumes >= MAX_STALLED_RESUMES && stall.since.elapsed() > MAX_STALL {
            return Err(Code::ForkNotFound.because(format!(
                "one request was broken off {} times, last with \"{}\"; on a slow link, split it",
                stall.resumes + 1,
                Error::from(failure.clone()).message
            )));
        }
        stall.resumes += 1;
        Ok(())
    }

    /// Closes a fork whose answers nobody waits for. The end of its stream would queue behind the
    /// unanswered requests, so with any of those the server is told on another.
    pub(super) async fn abandon(&mut self) -> End {
        let closed = match self.unanswered.is_empty() {
            true => self.close().await,
            false => Err(Failure::Cut("it was abandoned".into())),
        };
        if let Err(failure) = closed
            && self.reattach(failure, true).await.is_ok()
        {
            // A server of release 0.1 has only resumed it.
            self.call.finish_sending();
            while let Ok(Some(_missed)) = self.call.receive().await {}
        }
        End::Closed
    }

    /// Gives the last request that has run. With `close` the server ends the fork, and says so.
    async fn reattach(&mut self, mut failure: Failure, close: bool) -> Result<u64, Failure> {
        let dialer = self.client.cluster.dialer.clone();
        let limit = Duration::from_millis(dialer.config.resume_ms);
        let mut waited = Duration::ZERO;
        while failure.kind().rule().resumes && waited <= limit {
            let started = Instant::now();
            if !waited.is_zero() {
                sleep(Duration::from_millis(rand::random_range(RESUME_PAUSE_MS))).await;
            }
            let resume = Some(proto::Resume {
                fork: self.id.0.to_be_bytes().into(),
                resume_token: self.resume_token.to_be_bytes().into(),
                close,
            });
            let request = proto::ForkRequest { acked: self.acked, resume, ..<_>::default() };
            match attach(&Turn::patient(&self.seat.0), request).await {
                Ok((call, Response { seq: last_run, body: ResponseBody::Opened { .. } })) => {
                    self.call = call;
                    return Ok(last_run);
                }
                Ok(_) => failure = misfit(),
                Err(again) => failure = again,
            }
            waited += dialer.unless_paused(started.elapsed());
        }
        if !matches!(failure, Failure::Refused(_)) {
            self.seat.0.health.penalise(failure.kind().rule().penalise);
        }
        Err(failure)
    }

    /// Gives the fork up if its server cannot tell a commit's outcome though the others can, as
    /// when its disk hangs. To ask them bars the attempt, so a commit that is merely slow is left
    /// alone: they are asked only once the tip has moved, or if its server is still cut off at a
    /// repeat.
    pub(super) async fn loss_if_stuck(&self, verdict: &Result<Header>) -> Option<Error> {
        let unknown = verdict.as_ref().err().filter(|error| error.code == Code::OutcomeUnknown)?;
        self.seat.0.health.penalise(FailureKind::Refused(unknown.code).rule().penalise);
        let tip =
            timeout(self.client.cluster.dialer.liveness(), self.client.tip()).await.ok()?.ok()?;
        let own_server = self.client.on(self.seat.0.server.id);
        // A server that gave the tip is forgiven, and is not stuck.
        let is_stuck = self.seat.0.health.is_penalised()
            && (tip.number != self.base
                || self.fate != Fate::Uncommitted && own_server.tip().await.is_err());
        is_stuck.then(|| {
            Code::ForkNotFound.because(format!("its server is stuck: {}", unknown.message))
        })
    }

    /// Answers what is left, and every later job, without the fork's server.
    pub(super) async fn answer_for_good(self, end: End) {
        let Self { client, mut jobs, mut next_job, unanswered, commit, seal, attempts, .. } = self;
        drop((self.seat, self.call));
        self.patience.note_loss();
        let End::Lost(lost) = end else { return };
        let sent = unanswered.iter().filter(|request| request.may_have_left);
        let mut sent_ops = sent.flat_map(|request| request.ops.iter());
        let may_be_published = sent_ops.any(|op| matches!(op, Op::Publish));
        let answer = |op: &Op| Err(publish::after_loss(op, &lost, may_be_published));
        for request in unanswered {
            let mut answers = request.ops.iter().map(answer);
            for (count, reply) in request.replies {
                drop(reply.send(Vec::from_iter(answers.by_ref().take(count)).into()));
            }
        }
        let attempt = attempts.current();
        let mut fate = if commit.is_some() { Fate::InDoubt(attempt) } else { self.fate };
        let mut sent = commit.map(Job::Commit).or(seal.map(|sent| Job::Seal(sent.seal)));
        loop {
            let job = match sent.take().or_else(|| next_job.take()) {
                Some(job) => Some(job),
                None => jobs.recv().await,
            };
            match job {
                Some(Job::Ops { ops, reply, .. }) => {
                    drop(reply.send(Vec::from_iter(ops.iter().map(answer)).into()))
                }
                Some(Job::Publish { reply, .. }) => {
                    drop(reply.send(vec![answer(&Op::Publish)].into()))
                }
                Some(Job::Renew(reply)) => drop(reply.send(vec![Err(lost.clone())].into())),
                Some(Job::Seal(seal)) => drop(seal.reply.send(Err(lost.clone()).into())),
                Some(Job::Commit(Commit { reply, .. })) => {
                    let verdict = fate.verdict(&client, &lost).await;
                    // A refusal is the verdict on one attempt, and the next finds no fork.
                    fate = Fate::after(attempt, &verdict);
                    drop(reply.send(verdict.into()));
                }
                Some(Job::Fate(reply)) => drop(reply.send(fate.clone())),
                Some(Job::ExpectKnownWrites | Job::Finish(_)) => {}
                Some(Job::Close { .. }) | None => return,
            }
        }
    }
}
