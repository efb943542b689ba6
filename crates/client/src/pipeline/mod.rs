//! The task behind a fork, which numbers its requests and matches the responses.

mod known_writes;
pub(crate) mod publish;
mod recovery;
mod renewal;
mod seal;

pub(crate) use seal::Seal;

use crate::{
    Client, Fate, Publishes,
    attempts::{Attempt, Attempts},
    client::SERVER_LIST_LIFE,
    connection::{Call, Failure},
    cut_off::until_cut_off,
    interest::Interest,
    proto,
    refusals::{Refusals, Report},
    requests::may_share,
    servers::{Link, Seat},
    turns::Turn,
    wire::{self, Response, ResponseBody, Weight},
};
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{Answer, BlockNumber, Code, Error, ForkId, Header, Op, Proposal, Result};
use parking_lot::Mutex;
use recovery::Stall;
use renewal::Patience;
use seal::SentSeal;
use smallvec::{SmallVec, smallvec};
use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot};

/// The round trip of a larger request and response tells of the link's width, and not of its delay.
const MOST_TRANSIT_BYTES: usize = 64 << 10;
/// Unanswered requests, and their bytes, beyond which jobs wait in the queue.
const WINDOW_REQUESTS: usize = 256;
const WINDOW_BYTES: usize = 4 << 20;
/// Queued jobs share a request up to this size, so that no answer waits behind much work.
const SHARED_REQUEST_BYTES: usize = 32 << 10;

type Reply = oneshot::Sender<Report<Vec<Result<Answer>>>>;

pub(crate) struct Commit {
    pub terms: CommitTerms,
    /// As [`Refusals::first_unheard`] gave it at the call.
    pub first_unheard: u64,
    /// As [`Attempts::saved`] gave it at the call.
    pub bound_to: Option<Arc<Attempt>>,
    pub reply: oneshot::Sender<Report<Result<Header>>>,
}

pub(crate) enum Job {
    Ops {
        ops: Vec<Op>,
        weight: Weight,
        reply: Reply,
    },
    Publish {
        /// As [`Refusals::first_unheard`] gave it at the call.
        first_unheard: u64,
        reply: Reply,
    },
    Renew(Reply),
    Commit(Commit),
    Fate(oneshot::Sender<Fate>),
    Seal(Seal),
    ExpectKnownWrites,
    /// Kept until the jobs before it are answered, so that they run even if nobody waits for them.
    Finish(Interest),
    /// Answered by being dropped.
    Close {
        _done: oneshot::Sender<()>,
    },
}

/// A request with ops that has been sent and not answered.
struct Unanswered {
    ops: Arc<Vec<Op>>,
    bytes: usize,
    /// Far fewer, if its writes went as digests.
    sent_bytes: usize,
    sent: Instant,
    /// False while every stream that it was given to had already ended.
    may_have_left: bool,
    /// Each with the number of answers that it takes.
    replies: SmallVec<[(usize, Reply); 1]>,
    interest: Option<Interest>,
    /// Every copy of a publish has this `acked`. A later one would let it pass a refusal.
    publish_acked: Option<u64>,
    is_renewal: bool,
}

impl Unanswered {
    fn new(ops: Vec<Op>, bytes: usize, replies: SmallVec<[(usize, Reply); 1]>) -> Self {
        let (ops, sent) = (Arc::new(ops), Instant::now());
        Self {
            ops,
            bytes,
            sent_bytes: 0,
            sent,
            may_have_left: false,
            replies,
            interest: None,
            publish_acked: None,
            is_renewal: false,
        }
    }
}

pub(crate) struct Pipeline {
    client: Client,
    seat: Seat,
    id: ForkId,
    base: BlockNumber,
    resume_token: u128,
    refusals: Refusals,
    patience: Arc<Patience>,
    call: Call,
    jobs: mpsc::UnboundedReceiver<Job>,
    /// Taken from `jobs`, but not able to share the last request.
    next_job: Option<Job>,
    /// The last request that was answered. `unanswered` holds those after it, and behind them
    /// comes `commit` or `seal`.
    acked: u64,
    unanswered: VecDeque<Unanswered>,
    unanswered_bytes: usize,
    /// When the last timed response came. A request that queued behind it is timed from there.
    last_timed: Instant,
    /// No job is started behind a commit or a seal until it is answered.
    commit: Option<Commit>,
    seal: Option<SentSeal>,
    proposal: Arc<Mutex<Option<Proposal>>>,
    attempts: Attempts,
    fate: Fate,
    /// The resumes since the last answer, if there have been any.
    stall: Option<Stall>,
    /// Whether the server knew the last write, as it will when this fork re-executes a block.
    by_digest: bool,
    /// How often it may still send digests again that the server did not know.
    digest_retries: u32,
    /// Writes that the server knew, less those that it did not.
    known_lead: i64,
}

/// The caller's end of a pipeline.
pub(crate) struct Handle {
    pub id: ForkId,
    pub base: Header,
    pub proposal: Arc<Mutex<Option<Proposal>>>,
    pub link: Arc<Link>,
    pub attempts: Attempts,
    pub refusals: Refusals,
    pub publishes: Publishes,
    pub patience: Arc<Patience>,
    pub jobs: mpsc::UnboundedSender<Job>,
    pub interest: Interest,
}

/// How a fork came to its end.
enum End {
    Closed,
    /// Its server no longer has it, as after a commit that has won.
    Lost(Error),
}

/// Closes the fork if the runtime stops first. A program that drops its fork and exits would
/// otherwise leave it on the server for a lease.
struct Running(Option<Pipeline>);

impl Running {
    async fn run(mut self, unwanted: impl Future<Output = ()>) {
        let pipeline = self.0.as_mut().expect("it runs once");
        let client = pipeline.client.clone();
        let end = tokio::select! {
            biased;
            () = unwanted => pipeline.abandon().await,
            end = pipeline.serve() => end,
            never = client.keep_servers_fresh(SERVER_LIST_LIFE) => match never {},
        };
        if pipeline.known_lead != 0 {
            pipeline.client.cluster.builds.store(pipeline.known_lead < 0, Relaxed);
        }
        self.0.take().expect("it runs once").answer_for_good(end).await;
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(pipeline) = self.0.as_mut().filter(|_| !std::thread::panicking()) {
            pipeline.call.finish_at_shutdown();
        }
    }
}

impl Pipeline {
    /// Takes over the stream of a fork that has just opened.
    pub fn spawn(
        client: Client,
        seat: Seat,
        call: Call,
        id: ForkId,
        resume_token: u128,
        base: Header,
        proposal: Option<Proposal>,
    ) -> Handle {
        let link = seat.0.clone();
        link.is_draining.store(false, Relaxed);
        let (sender, jobs) = mpsc::unbounded_channel();
        let attempts = Attempts::default();
        let (refusals, patience) = (Refusals::default(), Arc::<Patience>::default());
        let proposal = Arc::new(Mutex::new(proposal));
        let pipeline = Self {
            client,
            seat,
            id,
            base: base.number,
            resume_token,
            refusals: refusals.clone(),
            patience: patience.clone(),
            call,
            jobs,
            next_job: None,
            acked: 0,
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            last_timed: Instant::now(),
            commit: None,
            seal: None,
            proposal: proposal.clone(),
            attempts: attempts.clone(),
            fate: Fate::Uncommitted,
            stall: None,
            by_digest: false,
            digest_retries: 0,
            known_lead: 0,
        };
        let (interest, unwanted) = Interest::new();
        tokio::spawn(Running(Some(pipeline)).run(unwanted));
        let (publishes, jobs) = (Publishes::default(), sender);
        Handle { id, base, proposal, link, attempts, refusals, publishes, patience, jobs, interest }
    }

    async fn serve(&mut self) -> End {
        loop {
            let failure = match self.step().await {
                Ok(None) => continue,
                Ok(Some(end)) => break end,
                Err(failure) => failure,
            };
            if let Err(error) = self.resume(failure).await {
                break End::Lost(error);
            }
        }
    }

    /// Starts one job or takes one response.
    async fn step(&mut self) -> Result<Option<End>, Failure> {
        let is_barred = self.commit.is_some() || self.seal.is_some();
        let waiting = !self.unanswered.is_empty() || is_barred;
        let has_room = !is_barred
            && !self.next_job.as_ref().is_some_and(|job| self.waits_for_answers(job))
            && self.unanswered.len() < WINDOW_REQUESTS
            && self.unanswered_bytes < WINDOW_BYTES;
        self.call.unanswered_bytes = self.unanswered.iter().map(|it| it.sent_bytes).sum();
        let config = &self.client.cluster.dialer.config;
        let borne_ms = config.resume_ms.max(config.liveness_ms);
        let job = match self.next_job.take_if(|_| has_room) {
            Some(job) => Some(job),
            None => tokio::select! {
                biased;
                job = self.jobs.recv(), if has_room => job,
                response = self.call.expect(), if waiting => return self.take(response?).await,
                why = until_cut_off(&self.client, &self.seat.0, borne_ms), if self.commit.is_some() => {
                    return Ok(Some(End::Lost(why)));
                }
            },
        };
        match job {
            Some(Job::Ops { ops, weight, reply }) => self.start(ops, weight, reply).await,
            Some(job) if self.waits_for_answers(&job) => self.next_job = Some(job),
            Some(Job::Publish { first_unheard, reply }) => {
                self.start_publish(first_unheard, reply).await
            }
            Some(Job::Renew(reply)) => self.start_renewal(reply).await,
            Some(Job::Seal(seal)) => self.start_seal(seal),
            Some(Job::Commit(commit)) => self.start_commit(commit),
            Some(Job::Fate(reply)) => drop(reply.send(self.fate.clone())),
            Some(Job::ExpectKnownWrites) => self.expect_known_writes(),
            Some(Job::Finish(interest)) => {
                if let Some(last) = self.unanswered.back_mut() {
                    last.interest = Some(interest);
                }
            }
            Some(Job::Close { .. }) | None => {
                self.next_job = job;
                return self.close().await;
            }
        }
        Ok(None)
    }

    fn waits_for_answers(&self, job: &Job) -> bool {
        !self.unanswered.is_empty()
            && match job {
                // Were it to win while the answers before it are lost with the fork, writes that
                // the block holds would have to be reported as failed.
                Job::Commit(_) => true,
                Job::Seal(seal) => self.is_doomed(seal),
                _ => false,
            }
    }

    async fn close(&mut self) -> Result<Option<End>, Failure> {
        while !self.unanswered.is_empty() {
            let response = self.call.expect().await?;
            self.take(response).await?;
        }
        self.call.finish_sending();
        match self.call.receive().await {
            Ok(_) | Err(Failure::Refused(_)) => Ok(Some(End::Closed)),
            Err(failure) => Err(failure),
        }
    }

    async fn start(&mut self, mut ops: Vec<Op>, mut weight: Weight, reply: Reply) {
        if let Err(error) = weight.check() {
            return self.answer(&ops, vec![Err(error); ops.len()], reply);
        }
        let mut replies = smallvec![(ops.len(), reply)];
        let fits = |sum: Weight| sum.request_bytes <= SHARED_REQUEST_BYTES && may_share(sum);
        while let Ok(job) = self.jobs.try_recv() {
            match job {
                Job::Ops { ops: more, weight: extra, reply } if fits(weight + extra) => {
                    weight = weight + extra;
                    replies.extend([(more.len(), reply)]);
                    ops.extend(more);
                }
                job => {
                    self.next_job = Some(job);
                    break;
                }
            }
        }
        let bytes = weight.request_bytes;
        self.unanswered_bytes += bytes;
        self.unanswered.push_back(Unanswered::new(ops, bytes, replies));
        self.send(self.unanswered.len() - 1).await;
    }

    fn start_commit(&mut self, commit: Commit) {
        // To refuse an attempt that is in doubt would pass for its verdict.
        if self.fate == Fate::Uncommitted {
            if let Some(missed) = self.attempts.refusal_under(commit.bound_to.as_ref()) {
                return drop(commit.reply.send(Err(missed).into()));
            }
            if let Some(report) = self.refuse_commit(&commit) {
                // Its caller may ask about this attempt, which would bar the next.
                report.failure().into_iter().for_each(|it| self.attempts.refuse_current(it));
                return drop(commit.reply.send(report));
            }
        }
        self.commit = Some(commit);
        self.send_commit();
    }

    fn refuse_commit(&self, commit: &Commit) -> Option<Report<Result<Header>>> {
        if !commit.terms.roots.0.is_empty()
            && self.client.cluster.protocol_revision.load(Relaxed) == 0
        {
            let why = "servers of release 0.1 would commit without checking the expected roots";
            return Some(Err(Code::InvalidArgument.because(why)).into());
        }
        self.refusals.refuse_commit(commit.first_unheard)
    }

    fn answer(&self, ops: &[Op], answers: Vec<Result<Answer>>, reply: Reply) {
        let changes = ops.iter().zip(&answers).filter(|(op, _)| op.is_change());
        // Any other failure ends the fork, and its commit says so.
        let mut failures = changes.filter_map(|(_, answer)| answer.as_ref().err());
        let refusal = failures.find(|error| error.code.is_about_content()).cloned();
        drop(reply.send(match refusal {
            Some(refusal) => self.refusals.report(refusal, answers),
            None => answers.into(),
        }));
    }

    async fn send(&mut self, at: usize) {
        let is_taken = self.give_to_stream(at).await;
        self.unanswered[at].may_have_left |= is_taken;
    }

    async fn give_to_stream(&mut self, at: usize) -> bool {
        let seq = self.acked + 1 + at as u64;
        if let Some(acked) = self.unanswered[at].publish_acked {
            let publish = Some(proto::Empty {});
            let request = proto::ForkRequest { seq, acked, publish, ..<_>::default() };
            return self.call.send(wire::frame(&request));
        }
        let ops = self.unanswered[at].ops.clone();
        let bytes = self.unanswered[at].bytes;
        let (acked, by_digest) = (self.acked, self.by_digest);
        let encode = move || wire::encode_ops(seq, acked, &ops, bytes, by_digest);
        let request = wire::off_thread_if_large(bytes, encode).await;
        self.unanswered[at].sent_bytes = request.len();
        if self.unanswered.len() == 1 {
            self.call.send_alone(request)
        } else {
            self.call.send(request)
        }
    }

    fn send_commit(&mut self) {
        let Some(Commit { terms, .. }) = &self.commit else { return };
        let commit = proto::Commit {
            if_version: terms.if_version.map(|it| it.0),
            ..proto::Commit::new(self.attempts.current().0, terms.metadata.clone(), &terms.roots)
        };
        self.call.send(wire::frame(&proto::ForkRequest {
            seq: self.acked + 1,
            acked: self.acked,
            commit: Some(commit),
            ..<_>::default()
        }));
    }

    /// Sends every request after `seq` again, with whole writes.
    async fn resend_after(&mut self, seq: u64) {
        self.by_digest = false;
        let first = seq.saturating_sub(self.acked) as usize;
        for at in first..self.unanswered.len() {
            self.send(at).await;
        }
        if first <= self.unanswered.len() {
            self.send_commit();
            self.send_seal();
        }
    }

    async fn take(&mut self, message: bytes::Bytes) -> Result<Option<End>, Failure> {
        let bytes = message.len();
        self.note_time(&message);
        self.patience.note_answer();
        self.seat.0.is_draining.store(Response::decode_draining(&message) == Ok(true), Relaxed);
        let response = wire::off_thread_if_large(bytes, move || Response::decode(&message)).await;
        let Response { seq, body } = response.map_err(Failure::Refused)?;
        if seq != self.acked + 1 {
            return Err(misfit());
        }
        match body {
            ResponseBody::Resend => self.resend_unknown_write().await,
            ResponseBody::Answers { mut answers, write_was_known } => {
                let fits = self.unanswered.front().is_some_and(|r| r.ops.len() == answers.len());
                let request =
                    fits.then(|| self.unanswered.pop_front()).flatten().ok_or_else(misfit)?;
                self.acked = seq;
                self.unanswered_bytes -= request.bytes;
                if request.ops.iter().any(|op| matches!(op, Op::Write(_))) {
                    self.by_digest = write_was_known && self.client.cluster.dialer.config.digests;
                    self.known_lead += if write_was_known { 1 } else { -1 };
                }
                if let ([Op::Match(_), ..], [Ok(_), ..]) = (&request.ops[..], &answers[..]) {
                    self.known_lead = self.known_lead.max(0) + 1;
                }
                let mut ops = &request.ops[..];
                for (count, reply) in request.replies {
                    let own = match count == answers.len() {
                        true => std::mem::take(&mut answers),
                        false => answers.drain(..count).collect(),
                    };
                    self.answer(&ops[..count], own, reply);
                    ops = &ops[count..];
                }
                if bytes > wire::MAX_FRAME_BYTES as usize {
                    // The server keeps a response until it hears this.
                    self.call.send(wire::encode_ops(0, seq, &[], 0, false));
                }
            }
            ResponseBody::Verdict(verdict) if self.unanswered.is_empty() => {
                if let Some(loss) = self.loss_if_stuck(&verdict).await {
                    return Ok(Some(End::Lost(loss)));
                }
                let Commit { reply, .. } = self.commit.take().ok_or_else(misfit)?;
                self.acked = seq;
                return Ok(self.take_verdict(verdict, reply));
            }
            ResponseBody::Sealed(sealed) if self.unanswered.is_empty() => {
                self.take_sealed(sealed)?
            }
            _ => return Err(misfit()),
        }
        Ok(None)
    }

    fn note_time(&mut self, response: &[u8]) {
        let Some(request) = self.unanswered.front() else { return };
        let Ok(Some(timing)) = Response::decode_timing(response) else { return };
        let (cluster, now) = (&self.client.cluster, Instant::now());
        let started = request.sent.max(std::mem::replace(&mut self.last_timed, now));
        if let Some((since, times)) = &mut *cluster.request_times.lock()
            && request.sent >= *since
        {
            times.add(now - started, &timing);
        }
        if self.unanswered.len() == 1 && request.bytes + response.len() <= MOST_TRANSIT_BYTES {
            let transit =
                (now - request.sent).saturating_sub(Duration::from_nanos(timing.total_ns));
            let usual = &mut cluster.usual_transit.lock();
            self.seat.0.transits.lock().add(transit, usual, now);
        }
    }

    fn take_verdict(
        &mut self,
        verdict: Result<Header>,
        reply: oneshot::Sender<Report<Result<Header>>>,
    ) -> Option<End> {
        self.fate = Fate::after(self.attempts.current(), &verdict);
        if let (Fate::Uncommitted, Err(refusal)) = (&self.fate, &verdict) {
            self.attempts.refuse_current(refusal);
        }
        drop(reply.send(verdict.clone().into()));
        verdict.ok().map(|block| End::Lost(became(&block)))
    }
}

/// Why a fork that has won answers nothing more.
pub(crate) fn became(block: &Header) -> Error {
    Code::ForkNotFound.because(format!("it became block {}", block.number))
}

fn misfit() -> Failure {
    Failure::Refused(Code::Unavailable.because("a response fits no request"))
}

/// Starts a fork's stream, and gives its first response.
pub(crate) async fn attach(
    turn: &Turn,
    first: proto::ForkRequest,
) -> Result<(Call, Response), Failure> {
    let mut connection = turn.connection().await?;
    if first.resume.is_some() {
        connection = connection.without_membership();
    }
    let mut call = connection.call(wire::FORK_PATH, wire::frame(&first), false).await?;
    let response = Response::decode(&call.expect().await?).map_err(|_| misfit())?;
    Ok((call, response))
}
