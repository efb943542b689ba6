//! The `Read` call: reads at a block.

use crate::{
    budget::Place,
    intent::Omission,
    lag::MaxLag,
    node::{Caller, Node},
    stream::{self, MEMORY_PER_REQUEST_BYTE, Stream, refusal},
};
use forkwood_client::wire::{Request, RequestBody, Response, ResponseBody};
use forkwood_trees::{BlockNumber, Code, Op, Result};
use std::{sync::Arc, time::Instant};
use tokio::time::timeout;

pub(crate) async fn serve(node: Arc<Node>, caller: Caller, max_lag: MaxLag, mut stream: Stream) {
    // A caller that stalls gets as long as a fork would.
    if let Ok(result) = timeout(node.lease, answer(&node, &caller, max_lag, &mut stream)).await {
        stream.finish(result);
    }
}

async fn answer(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    stream: &mut Stream,
) -> Result<()> {
    let place = Place::take(&caller.account)?;
    let not_reads = || Code::InvalidArgument.because("`Read` takes one request, of reads only");
    let length = stream.next_length().await.map_err(refusal)?.ok_or_else(not_reads)?;
    let memory = place.reserve(&caller.account.requests, MEMORY_PER_REQUEST_BYTE * length).await;
    let received =
        stream.receive(node, caller.audience, &place, length, memory.map_err(refusal)?).await;
    let (request, _memory) = received.map_err(refusal)?;
    let Request { seq: block, acked: 0, body: RequestBody::Ops(Some(mut batch)) } = request else {
        return Err(not_reads());
    };
    let as_read = |op| if let Op::Read(read) = op { Ok(read) } else { Err(not_reads()) };
    let reads = batch.ops.drain(..).map(as_read).collect::<Result<Vec<_>>>()?;

    let block = block.or((stream.omission == Omission::IsZero).then_some(0));
    let block = block
        .map(BlockNumber)
        .ok_or_else(|| Code::InvalidArgument.because("`Read` needs a `block`"))?;
    let started = Instant::now();
    let store = node.with_block(block, max_lag).await?;
    let memory =
        place.reserve(&caller.account.responses, batch.working_bytes()).await.map_err(refusal)?;
    let answers = store.snapshot(block)?.read_as(&caller.cpu, reads).await;
    node.timings.read.observe(started.elapsed());
    node.counters.count_ops(answers.len(), 0);

    let answers = batch.with_refusals(answers);
    let body = ResponseBody::Answers { answers, write_was_known: false };
    let response = stream::encode(Response { seq: 0, body }, memory, place).await;
    stream.send(response.bytes).await.map_err(refusal)
}
