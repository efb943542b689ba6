//! The `Fork` call. Each fork has one task, which outlives its streams and runs its requests one at
//! a time, so the fork's order needs no lock and a slow client holds up nothing else.

mod commit;
mod open;
mod queued;
mod run;
mod seal;
mod sent;

pub(crate) use open::serve;

use crate::{
    admission::{Reservation, Reserved},
    gauges::{load::Busy, stats::Stages},
    state::{
        forks::Signal,
        node::{Caller, Node},
    },
    transport::{
        batch::Batch,
        stream::{self, Received, RequestMemory, Stream},
    },
};
use bytes::Bytes;
use commit::InDoubt;
use forkwood_proto::wire::{Broken, Request, RequestBody, Response, ResponseBody};
use forkwood_store::{Fork, TimeSlice};
use forkwood_trees::{Code, Error, Header, Op, Result};
use sent::Sent;
use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::{Duration, Instant},
};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

/// How long an idle fork keeps large or many responses that its client has not acknowledged.
const COSTLY_RESPONSE_LIFE: Duration = Duration::from_secs(10);
/// Enough for a response that holds a header at most.
const HEADER_RESPONSE_BYTES: u64 = 16 << 10;
const FORGOTTEN: &str = "responses that its client missed are forgotten";

struct Session {
    node: Arc<Node>,
    caller: Caller,
    place: Arc<Reservation>,
    fork: Fork,
    busy: Arc<Busy>,
    /// The client should take its next fork elsewhere.
    is_crowded: bool,
    signals: mpsc::Receiver<Signal>,
    /// The number of the last request that ran.
    last_run: u64,
    /// When the last ops had their answers.
    last_ended: Instant,
    /// The client has asked where the time of its requests goes.
    is_timed: bool,
    sent: Sent,
    /// The client was told to send the next request again, so later ones are on their way.
    awaits_resend: bool,
    /// The last request in which a change was refused, or 0.
    last_refusal: u64,
    doubt: Option<InDoubt>,
    time_slice: TimeSlice,
}

/// Why a session stopped serving a stream.
enum Stop {
    Closed,
    Broken(Broken),
    Signal(Signal),
}

impl From<Broken> for Stop {
    fn from(broken: Broken) -> Self {
        Self::Broken(broken)
    }
}

/// Waits for something that depends on the client, unless the fork is resumed or lost first.
/// What is ready wins, so the answers from before a loss still arrive.
async fn unless_signalled<T>(
    signals: &mut mpsc::Receiver<Signal>,
    wait: impl Future<Output = T>,
) -> Result<T, Stop> {
    tokio::select! {
        biased;
        done = wait => Ok(done),
        Some(signal) = signals.recv() => Err(Stop::Signal(signal)),
    }
}

impl Session {
    async fn run(mut self, first: Stream) {
        let (mut stream, mut resumed_at) = (Some(first), None);
        let (why, is_orderly) = loop {
            let Err(stop) = match &mut stream {
                Some(stream) => self.serve_stream(stream, resumed_at).await,
                None => self.await_resume().await,
            };
            match stop {
                Stop::Closed => break (self.fork.close(), true),
                Stop::Broken(Broken::Protocol(why)) => break (self.fork.revoke(&why), false),
                Stop::Broken(Broken::Transport(why)) => {
                    if let Some(unlogged) = self.node.counters.lost_fork_lines.admit() {
                        let client = &self.caller.account.name;
                        tracing::info!(client, unlogged, "a fork waits to be resumed: {why}");
                    }
                    stream = None;
                }
                Stop::Signal(Signal::Lost(why)) => break (why, self.fork.is_closed()),
                // Its client has since resumed on another stream. That one may have been cut off in
                // mid-message by this signal, so it has to be resumed too.
                Stop::Signal(Signal::Resume { stream: late, acked, .. })
                    if acked < self.sent.acked() =>
                {
                    let why = format!("response {} has been acknowledged", self.sent.acked());
                    late.finish(Err(Code::InvalidArgument.because(why)));
                    stream = None;
                }
                // So it may have with the same `acked`, if it has acknowledged nothing since.
                Stop::Signal(Signal::Resume { stream: late, acked, .. })
                    if Some(acked) <= resumed_at
                        && self.sent.after(acked, self.last_run).is_none() =>
                {
                    let why = format!("the fork cannot be resumed from there: {FORGOTTEN}");
                    late.finish(Err(Code::ForkNotFound.because(why)));
                    stream = None;
                }
                Stop::Signal(Signal::Resume { stream: new, acked, identity }) => {
                    self.caller.identity = identity;
                    self.node.counters.forks_resumed.fetch_add(1, Relaxed);
                    (stream, resumed_at) = (Some(*new), Some(acked));
                }
            }
        };
        if !is_orderly {
            self.node.counters.forks_lost.fetch_add(1, Relaxed);
            if let Some(unlogged) = self.node.counters.lost_fork_lines.admit() {
                let (fork, client) = (self.fork.id(), &self.caller.account.name);
                let is_connected = stream.is_some();
                tracing::info!(%fork, client, is_connected, unlogged, "{}", why.message);
            }
        }
        self.node.forks.remove(self.fork.id(), &self.caller.account, why.clone());
        // The fork's place is free by the time that the client hears of the end.
        drop(self);
        if let Some(stream) = stream {
            stream.finish(if is_orderly { Ok(()) } else { Err(why) });
        }
    }

    async fn await_resume(&mut self) -> Result<Infallible, Stop> {
        self.fork.forget_look_aheads();
        unless_signalled(&mut self.signals, sleep(COSTLY_RESPONSE_LIFE)).await?;
        self.sent.forget_costly();
        unless_signalled(&mut self.signals, std::future::pending()).await
    }

    async fn serve_stream(
        &mut self,
        stream: &mut Stream,
        resumed_at: Option<u64>,
    ) -> Result<Infallible, Stop> {
        // Before `Opened`, the loss of a new fork would pass for that of its proposal.
        if resumed_at.is_some() {
            self.fork.touch().map_err(lost)?;
        }
        self.place.holder().responds_on(&stream.connection);
        self.awaits_resend = false;
        let forgotten = || lost(self.fork.revoke(FORGOTTEN));
        let missed =
            self.sent.after(resumed_at.unwrap_or(0), self.last_run).ok_or_else(forgotten)?;
        let base = Header::clone(self.fork.base());
        let (fork, proposal) = (self.fork.id(), self.fork.proposal().cloned());
        let opened = ResponseBody::Opened { fork, base, is_crowded: self.is_crowded, proposal };
        self.tell(stream, self.last_run, opened).await?;
        for response in missed {
            self.send(stream, response).await?;
        }
        loop {
            let (request, memory, stages) = self.receive(stream).await?;
            self.serve_request(stream, request, memory, stages).await?;
        }
    }

    async fn receive(&mut self, stream: &mut Stream) -> Result<Received, Stop> {
        if self.sent.has_costly() {
            let idle = timeout(COSTLY_RESPONSE_LIFE, stream.next_length());
            if unless_signalled(&mut self.signals, idle).await?.is_err() {
                self.sent.forget_costly();
            }
        }
        let length = self.next_length(stream).await?.ok_or(Stop::Closed)?;
        let place = self.place.clone();
        let memory =
            self.wait_for_memory(place.reserve_request(stream::request_bytes(length))).await?;
        let request =
            stream.receive(self.node.decoder(), self.caller.audience, &self.place, length, memory);
        Ok(unless_signalled(&mut self.signals, request).await??)
    }

    /// Requests that are already here share a slice, or they would never let the thread go.
    async fn next_length(&mut self, stream: &mut Stream) -> Result<Option<usize>, Stop> {
        let mut length = pin!(stream.next_length());
        if let Poll::Ready(length) = futures::poll!(&mut length) {
            self.time_slice.yield_if_due().await;
            return Ok(length?);
        }
        self.time_slice = TimeSlice::new();
        Ok(unless_signalled(&mut self.signals, length).await??)
    }

    async fn serve_request(
        &mut self,
        stream: &mut Stream,
        Request { seq, acked, proposal, body }: Request<Option<Batch>>,
        request_memory: RequestMemory,
        stages: Stages,
    ) -> Result<(), Stop> {
        let seq = seq.unwrap_or(0);
        self.sent.acknowledge(acked.min(self.last_run));
        let is_bare = matches!(&body, RequestBody::Ops(Some(batch)) if batch.is_empty());
        let expected = self.last_run + 1;
        if proposal.is_some() {
            return Err(Broken::Protocol("only `open` names a fork's proposal".into()).into());
        } else if seq == 0 && !is_bare {
            return Err(Broken::Protocol("a request after the first needs a `seq`".into()).into());
        } else if seq < expected || (seq > expected && self.awaits_resend) {
            // If the lease has run out already, the next op says so.
            let _ = self.fork.touch();
            return Ok(());
        } else if seq > expected {
            return Err(Broken::Protocol(format!("request {seq} came before {expected}")).into());
        }
        self.awaits_resend = matches!(body, RequestBody::Ops(None));

        let (body, memory, timing) = match body {
            RequestBody::Ops(Some(batch)) => {
                let (body, memory, timing) = self.serve_batch(stream, batch, stages).await?;
                (body, memory, self.is_timed.then_some(timing))
            }
            RequestBody::Publish => {
                let batch = Batch::of_one(self.check_refusals_arrived(acked).map(|()| Op::Publish));
                let (body, memory, timing) = self.serve_batch(stream, batch, stages).await?;
                (body, memory, self.is_timed.then_some(timing))
            }
            RequestBody::Ops(None) => {
                self.node.counters.digests_missed.fetch_add(1, Relaxed);
                return self.tell(stream, seq, ResponseBody::Resend).await;
            }
            RequestBody::Commit { attempt, terms } => {
                let memory = self.reserve_for_header().await?;
                let started = Instant::now();
                let verdict = self.commit(attempt, terms, acked).await;
                self.node.timings.commit.observe(started.elapsed());
                self.node.counters.refusals.count_among([&verdict]);
                (ResponseBody::Verdict(verdict), memory, None)
            }
            RequestBody::Seal => {
                let (sealed, memory) = self.serve_seal(acked).await?;
                (ResponseBody::Sealed(sealed), memory, None)
            }
            RequestBody::Open { .. } | RequestBody::Resume { .. } => {
                return Err(Broken::Protocol("a stream holds one fork".into()).into());
            }
        };
        drop(request_memory);
        let has_won = matches!(body, ResponseBody::Verdict(Ok(_)));
        let is_draining = self.node.draining.load(Relaxed);
        let response =
            stream::encode(Response { seq, body }, timing, is_draining, memory, &self.place).await;
        self.last_run = seq;
        self.sent.push(seq, &response);
        let sent = self.send(stream, response.bytes).await;
        self.sent.trim();
        // A client that misses this verdict finds the fork gone, and asks for the outcome.
        if has_won { Err(Stop::Closed) } else { sent }
    }

    /// The fork ends if it cannot have the memory at all.
    async fn wait_for_memory(
        &mut self,
        memory: impl Future<Output = Result<Reserved>>,
    ) -> Result<Reserved, Stop> {
        let mut memory = pin!(memory);
        let memory = match futures::poll!(&mut memory) {
            Poll::Ready(memory) => memory,
            Poll::Pending => {
                self.fork.forget_look_aheads();
                // To keep responses all through the wait could close a circle of waits. But a resume
                // needs those that are on their way, and their arrival waits for no memory.
                let let_go = async {
                    if self.sent.has_costly() {
                        _ = timeout(COSTLY_RESPONSE_LIFE, self.place.until_delivered()).await;
                        self.sent.forget_costly();
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    memory = unless_signalled(&mut self.signals, memory) => memory?,
                    never = Box::pin(let_go) => never,
                }
            }
        };
        memory.map_err(|refusal| lost(self.fork.revoke(&refusal.message)))
    }

    async fn reserve_for_header(&mut self) -> Result<Reserved, Stop> {
        let place = self.place.clone();
        self.wait_for_memory(place.reserve_work(HEADER_RESPONSE_BYTES, 0, 0)).await
    }

    /// Sends a response that answers no request for good, and so is not kept.
    async fn tell(
        &mut self,
        stream: &mut Stream,
        seq: u64,
        body: ResponseBody,
    ) -> Result<(), Stop> {
        let memory = self.reserve_for_header().await?;
        let response =
            stream::encode(Response { seq, body }, None, false, memory, &self.place).await;
        self.send(stream, response.bytes).await
    }

    async fn send(&mut self, stream: &mut Stream, response: Bytes) -> Result<(), Stop> {
        Ok(unless_signalled(&mut self.signals, stream.send(response, self.place.holder()))
            .await??)
    }
}

fn lost(why: Error) -> Stop {
    Stop::Signal(Signal::Lost(why))
}
