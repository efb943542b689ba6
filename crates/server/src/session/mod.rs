//! The `Fork` call. Each fork has one task, which outlives its streams and runs its requests one at
//! a time, so the fork's order needs no lock and a slow client holds up nothing else.

mod commit;
mod open;
mod sent;

pub(crate) use open::serve;

use crate::{
    admission::{Place, Reserved},
    batch::Batch,
    forks::Signal,
    load::Busy,
    monitor::Kinds,
    node::{Caller, Node},
    stream::{self, Received, RequestMemory, Stream},
};
use bytes::Bytes;
use commit::Doubt;
use forkwood_client::wire::{Broken, Request, RequestBody, Response, ResponseBody};
use forkwood_store::{Fork, Pace};
use forkwood_trees::{Answer, Code, Error, Header, Op, Read, Result};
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

struct Session {
    node: Arc<Node>,
    caller: Caller,
    place: Arc<Place>,
    fork: Fork,
    busy: Arc<Busy>,
    /// The client should take its next fork elsewhere.
    is_crowded: bool,
    signals: mpsc::Receiver<Signal>,
    /// The number of the last request that ran.
    last_run: u64,
    sent: Sent,
    /// The client was told to send the next request again, so later ones are on their way.
    awaits_resend: bool,
    /// The last request in which a change was refused, or 0.
    last_refusal: u64,
    doubt: Option<Doubt>,
    pace: Pace,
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
        let (mut stream, mut acked) = (Some(first), 0);
        let (why, is_orderly) = loop {
            let Err(stop) = match &mut stream {
                Some(stream) => self.serve_stream(stream, acked).await,
                None => self.await_resume().await,
            };
            match stop {
                Stop::Closed => break (self.fork.revoke("it was closed"), true),
                Stop::Broken(Broken::Protocol(why)) => break (self.fork.revoke(&why), false),
                Stop::Broken(Broken::Transport(_)) => stream = None,
                Stop::Signal(Signal::Lost(why)) => break (why, false),
                Stop::Signal(Signal::Resume { stream: new, acked: now_acked }) => {
                    self.node.counters.forks_resumed.fetch_add(1, Relaxed);
                    (stream, acked) = (Some(*new), now_acked);
                }
            }
        };
        if !is_orderly {
            self.node.counters.forks_lost.fetch_add(1, Relaxed);
            tracing::debug!(fork = %self.fork.id(), owner = self.caller.account.name, "{why}");
        }
        self.node.forks.remove(self.fork.id(), &self.caller.account, why.clone());
        // The fork's place is free by the time that the client hears of the end.
        drop(self);
        if let Some(stream) = stream {
            stream.finish(if is_orderly { Ok(()) } else { Err(why) });
        }
    }

    async fn await_resume(&mut self) -> Result<Infallible, Stop> {
        unless_signalled(&mut self.signals, sleep(COSTLY_RESPONSE_LIFE)).await?;
        self.sent.forget_costly();
        unless_signalled(&mut self.signals, std::future::pending()).await
    }

    async fn serve_stream(&mut self, stream: &mut Stream, acked: u64) -> Result<Infallible, Stop> {
        self.fork.touch().map_err(lost)?;
        self.awaits_resend = false;
        let forgotten = || lost(self.fork.revoke("responses that its client missed are forgotten"));
        let missed = self.sent.after(acked, self.last_run).ok_or_else(forgotten)?;
        let base = Header::clone(self.fork.base());
        let opened =
            ResponseBody::Opened { fork: self.fork.id(), base, is_crowded: self.is_crowded };
        self.tell(stream, self.last_run, opened).await?;
        for response in missed {
            self.send(stream, response).await?;
        }
        loop {
            let (request, memory) = self.receive(stream).await?;
            self.serve_request(stream, request, memory).await?;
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
        let request = stream.receive(&self.node, self.caller.audience, &self.place, length, memory);
        Ok(unless_signalled(&mut self.signals, request).await??)
    }

    /// Requests that are already here share a slice, or they would never let the thread go.
    async fn next_length(&mut self, stream: &mut Stream) -> Result<Option<usize>, Stop> {
        let mut length = pin!(stream.next_length());
        if let Poll::Ready(length) = futures::poll!(&mut length) {
            self.pace.breathe().await;
            return Ok(length?);
        }
        self.pace = Pace::new();
        Ok(unless_signalled(&mut self.signals, length).await??)
    }

    async fn serve_request(
        &mut self,
        stream: &mut Stream,
        Request { seq, acked, body }: Request<Option<Batch>>,
        request_memory: RequestMemory,
    ) -> Result<(), Stop> {
        let seq = seq.unwrap_or(0);
        self.sent.acknowledge(acked);
        let is_bare = matches!(&body, RequestBody::Ops(Some(batch)) if batch.is_empty());
        let expected = self.last_run + 1;
        if seq == 0 && !is_bare {
            return Err(Broken::Protocol("a request after the first needs a `seq`".into()).into());
        } else if seq < expected || (seq > expected && self.awaits_resend) {
            // If the lease has run out already, the next op says so.
            let _ = self.fork.touch();
            return Ok(());
        } else if seq > expected {
            return Err(Broken::Protocol(format!("request {seq} came before {expected}")).into());
        }
        self.awaits_resend = matches!(body, RequestBody::Ops(None));

        let (body, memory) = match body {
            RequestBody::Ops(Some(batch)) => {
                let place = self.place.clone();
                let cost = self.fork.cost_of(&batch.ops);
                let work = place.reserve_work(
                    batch.answers_bytes(),
                    cost.scratch_bytes,
                    cost.growth_bytes,
                );
                let memory = self.wait_for_memory(work).await?;
                let write_was_known = batch.write_was_known;
                let answers = self.run_batch(batch).await;
                (ResponseBody::Answers { answers, write_was_known }, memory)
            }
            RequestBody::Ops(None) => {
                self.node.counters.digests_missed.fetch_add(1, Relaxed);
                return self.tell(stream, seq, ResponseBody::Resend).await;
            }
            RequestBody::Commit { attempt, metadata, roots } => {
                let memory = self.reserve_for_header().await?;
                let started = Instant::now();
                let verdict = self.commit(attempt, metadata, &roots, acked).await;
                self.node.timings.commit.observe(started.elapsed());
                (ResponseBody::Verdict(verdict), memory)
            }
            RequestBody::Open { .. } | RequestBody::Resume { .. } => {
                return Err(Broken::Protocol("a stream holds one fork".into()).into());
            }
        };
        drop(request_memory);
        let has_won = matches!(body, ResponseBody::Verdict(Ok(_)));
        let response = stream::encode(Response { seq, body }, memory, &self.place).await;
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
                // To wait while keeping memory could close a circle of waits. Without it, all that
                // is risked is the fork, should its connection break just now.
                self.sent.forget_costly();
                unless_signalled(&mut self.signals, memory).await?
            }
        };
        memory.map_err(|refusal| lost(self.fork.revoke(&refusal.message)))
    }

    async fn reserve_for_header(&mut self) -> Result<Reserved, Stop> {
        let place = self.place.clone();
        self.wait_for_memory(place.reserve_work(HEADER_RESPONSE_BYTES, 0, 0)).await
    }

    async fn run_batch(&mut self, mut batch: Batch) -> Vec<Result<Answer>> {
        let reads = batch.reads();
        let changes = batch.ops.len() - reads;
        self.node.counters.count_ops(reads, changes);
        let runnable = self.doubt.as_mut().map_or(batch.ops.len(), |d| d.runnable(&batch.ops));
        let mut ops = std::mem::take(&mut batch.ops);
        ops.truncate(runnable);
        let (kinds, started) = (Kinds::of(&ops), Instant::now());
        let has_finished = matches!(ops.last(), Some(Op::Read(Read::Roots)));
        let changes_at: Vec<_> = (0..ops.len()).filter(|at| ops[*at].is_change()).collect();
        let bytes_before = self.fork.bytes();
        let mut answers = self.fork.run_as(&self.caller.cpu, ops).await;
        if changes > 0 {
            let grown_bytes = self.fork.bytes().saturating_sub(bytes_before);
            self.place.note_growth(grown_bytes, self.fork.all_forks_bytes());
        }
        if batch.has_refusals() || changes_at.iter().any(|at| answers[*at].is_err()) {
            self.last_refusal = self.last_run + 1;
        }
        self.busy.ran(has_finished);
        self.node.timings.ran_on_fork(self.fork.base().number, kinds, started);
        let frozen = "the fork is frozen until the outcome of its commit is known";
        answers.resize_with(reads + changes, || Err(Code::Unavailable.because(frozen)));
        batch.with_refusals(answers)
    }

    /// Sends a response that answers no request for good, and so is not kept.
    async fn tell(
        &mut self,
        stream: &mut Stream,
        seq: u64,
        body: ResponseBody,
    ) -> Result<(), Stop> {
        let memory = self.reserve_for_header().await?;
        let response = stream::encode(Response { seq, body }, memory, &self.place).await;
        self.send(stream, response.bytes).await
    }

    async fn send(&mut self, stream: &mut Stream, response: Bytes) -> Result<(), Stop> {
        Ok(unless_signalled(&mut self.signals, stream.send(response)).await??)
    }
}

fn lost(why: Error) -> Stop {
    Stop::Signal(Signal::Lost(why))
}
