//! The `Read` call: reads at a block or a proposal. `PublishKeys` is one that other servers run too,
//! and whose answers are not sent. `GetKeys` is one that gives those keys back.

use crate::{
    admission::Reservation,
    api::{key_lists, witnesses},
    gauges::lag::MaxLag,
    state::node::{Caller, Node},
    transport::stream::{self, Stream, refusal},
};
use forkwood_proto::wire::{self, Request, RequestBody, Response, ResponseBody};
use forkwood_trees::{BlockNumber, Code, Op, Parent, Read, Result};
use futures::FutureExt;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// The time for the whole call, so that a caller that stalls holds its memory no longer.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The calls that take one request of any size, and have a place of their own for its memory.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReadCall {
    Read,
    PublishKeys,
    GetKeys,
    Witness,
}

impl ReadCall {
    pub fn at(path: &str) -> Option<Self> {
        match path {
            wire::READ_PATH => Some(Self::Read),
            wire::PUBLISH_KEYS_PATH => Some(Self::PublishKeys),
            wire::GET_KEYS_PATH => Some(Self::GetKeys),
            wire::WITNESS_PATH => Some(Self::Witness),
            _ => None,
        }
    }
}

pub(crate) async fn serve(
    node: Arc<Node>,
    caller: Caller,
    max_lag: MaxLag,
    mut stream: Stream,
    call: ReadCall,
) {
    let result = match Reservation::take(&caller.account) {
        Err(refusal) => Err(refusal),
        Ok(place) => tokio::select! {
            biased;
            result = answer(&node, &caller, max_lag, &place, &mut stream, call) => result,
            evicted = place.holder().until_evicted() => Err(evicted),
            () = sleep(READ_TIMEOUT) => Err(Code::Unavailable.because("the read took too long")),
        },
    };
    stream.finish(result);
}

async fn answer(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    place: &Arc<Reservation>,
    stream: &mut Stream,
    call: ReadCall,
) -> Result<()> {
    place.holder().responds_on(&stream.connection);
    if call == ReadCall::Witness {
        return Box::pin(witnesses::answer(node, caller, max_lag, place, stream)).await;
    }
    let publishes_keys = call == ReadCall::PublishKeys;
    let not_reads = || Code::InvalidArgument.because("`Read` takes one request, of reads only");
    let length = stream.next_length().await.map_err(refusal)?.ok_or_else(not_reads)?;
    let memory = stream.unless_broken(place.reserve_request(stream::request_bytes(length))).await?;
    let received = stream.receive(node.decoder(), caller.audience, place, length, memory).await;
    let (request, request_memory, _) = received.map_err(refusal)?;
    let Request { seq: block, acked: 0, proposal, body: RequestBody::Ops(Some(mut batch)) } =
        request
    else {
        return Err(not_reads());
    };
    let as_read = |op| if let Op::Read(read) = op { Ok(read) } else { Err(not_reads()) };
    let reads = batch.ops.drain(..).map(as_read).collect::<Result<Vec<_>>>()?;

    if publishes_keys && (batch.has_refusals() || !reads.iter().all(key_lists::is_list)) {
        let why = "`PublishKeys` takes only `get` of SHARED_VALUES, with valid `keys`";
        return Err(Code::InvalidArgument.because(why));
    }
    let at = match (block, proposal) {
        (Some(block), None) => Parent::Block(BlockNumber(block)),
        (None, Some(id)) => Parent::Proposal(id),
        _ => return Err(Code::InvalidArgument.because("`Read` needs a `block` or a `proposal`")),
    };
    let started = Instant::now();
    // A copy of the state starts only when the old store is gone, so no wait may hold on to it.
    if let Parent::Block(block) = at {
        drop(node.with_block(block, max_lag).await?);
    }
    let memory = stream.unless_broken(place.reserve_work(batch.answers_bytes(), 0, 0)).await?;
    let snapshot = match at {
        Parent::Block(block) => node.replica.store()?.snapshot(block)?,
        Parent::Proposal(id) if reads.iter().any(|it| matches!(it, Read::LeafBlock { .. })) => {
            Box::pin(node.current_proposal(id, caller, max_lag)).await?.snapshot()?
        }
        Parent::Proposal(id) => node.proposal(id, caller, max_lag).await?.snapshot()?,
    };
    if publishes_keys {
        stream
            .unless_broken(Box::pin(key_lists::publish(node, caller, at, snapshot, reads)))
            .await?;
        drop(request_memory);
        let body = ResponseBody::Answers { answers: Vec::new(), write_was_known: false };
        let empty = stream::encode(Response { seq: 0, body }, None, false, memory, place).await;
        return stream.send(empty.bytes, place.holder()).await.map_err(refusal);
    }
    // A view fetches by such calls. Any other read is one that its fork must give way to.
    let is_fetch = reads.iter().all(|read| matches!(read, Read::Values { .. }));
    let cpu = if is_fetch { caller.cpu.for_newest_fork() } else { caller.cpu.clone() };
    let answering = match call {
        ReadCall::GetKeys => key_lists::get(snapshot, reads).boxed().left_future(),
        _ => snapshot.try_read_as(&cpu, reads).right_future(),
    };
    let answers = tokio::select! {
        biased;
        answers = answering => answers?,
        redirect = node.until_better_read_elsewhere(max_lag) => return Err(redirect),
        () = stream.until_broken() => {
            node.counters.requests_stopped.fetch_add(1, Relaxed);
            return Ok(());
        }
    };
    // These say nothing of one read, and only a call that fails whole is taken to another server.
    let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
    if let Some(error) = errors.find(|it| matches!(it.code, Code::BlockPruned | Code::Corrupt)) {
        let Some(id) = proposal.filter(|_| error.code == Code::BlockPruned) else {
            return Err(error.clone());
        };
        // Only this copy is known to be lost, so the search goes on.
        Box::pin(node.proposal(id, caller, max_lag)).await?.snapshot()?;
        return Err(Code::Unavailable.because(format!(
            "this server lost its copy of proposal {id} during the call: {}",
            error.message
        )));
    }
    node.timings.read.observe(started.elapsed());
    node.counters.count_ops(answers.len(), 0);

    let answers = batch.with_refusals(answers);
    node.counters.refusals.count_among(&answers);
    let body = ResponseBody::Answers { answers, write_was_known: false };
    let response = stream::encode(Response { seq: 0, body }, None, false, memory, place).await;
    drop(request_memory);
    stream.send(response.bytes, place.holder()).await.map_err(refusal)
}
