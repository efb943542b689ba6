//! The `GetWitness` call.

use crate::{
    admission::{LARGE_STALL_TIMEOUT, Reservation},
    gauges::lag::MaxLag,
    state::{
        node::{Caller, Node},
        witness_cache::Name,
    },
    transport::{
        outbox::holding,
        stream::{self, Stream, refusal},
    },
};
use bytes::Bytes;
use forkwood_proto::{proto::WitnessPiece, wire};
use forkwood_store::Making;
use forkwood_trees::{
    Code, Error, KeysDigest, Parent, Result, SharedKeys, WitnessOf, WitnessRequest,
};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::time::sleep;

pub(crate) async fn answer(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    place: &Arc<Reservation>,
    stream: &mut Stream,
) -> Result<()> {
    let none = || Code::InvalidArgument.because("the call has no request");
    let length = stream.next_length().await.map_err(refusal)?.ok_or_else(none)?;
    let memory = stream.unless_broken(place.reserve_request(stream::request_bytes(length))).await?;
    let (message, _) = stream.receive_bytes(length, &memory).await.map_err(refusal)?;
    let decode = move || wire::decode_witness_request(&message).map(|it| (name_of(&it), it));
    let (name, request) = wire::off_thread_if_large(length, decode).await?;
    let witness = async {
        let Some(making) = find_or_start(node, caller, max_lag, name, request).await? else {
            return Ok(None);
        };
        drop(memory);
        making.wait().await.map(Some)
    };
    let witness = tokio::select! {
        biased;
        witness = stream.unless_broken(witness) => witness?,
        redirect = node.until_better_read_elsewhere(max_lag) => return Err(redirect),
    };
    let Some(witness) = witness else {
        let unknown = wire::frame(&WitnessPiece { keys_unknown: true, ..Default::default() });
        return stream.send(unknown, place.holder()).await.map_err(refusal);
    };
    let send = async {
        for piece in wire::witness_pieces(&witness) {
            stream.send_parts(piece, place.holder()).await.map_err(refusal)?;
        }
        Ok::<_, Error>(())
    };
    tokio::select! {
        biased;
        sent = send => sent?,
        in_the_way = until_in_the_way(node) => return Err(in_the_way),
    }
    node.counters.witnesses_sent.fetch_add(1, Relaxed);
    Ok(())
}

/// A witness is charged to one client and sent to many, so the account cannot tell who keeps it
/// alive. Whoever is slow to take it therefore gives way by itself, once a claim waits.
async fn until_in_the_way(node: &Node) -> Error {
    sleep(LARGE_STALL_TIMEOUT).await;
    while node.admission.waiters() == 0 {
        sleep(LARGE_STALL_TIMEOUT / 12).await;
    }
    Code::Overloaded.because("the server is short of memory, and the witness was taken too slowly")
}

/// The digests of listed keys are this server's own work, so nobody can plant a witness under one.
fn name_of(request: &WitnessRequest<SharedKeys>) -> Name {
    let digest = |keys: &SharedKeys| match keys {
        SharedKeys::Listed(keys) => KeysDigest::of(keys),
        SharedKeys::Named(digest) => *digest,
    };
    let reads = request.reads.iter().map(|(tree, keys)| (*tree, digest(keys))).collect();
    Name { of: request.of.clone(), reads, with_writes: request.with_writes }
}

/// `None` if a list of keys is named that this server does not know.
async fn find_or_start(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    mut name: Name,
    request: WitnessRequest<SharedKeys>,
) -> Result<Option<Making>> {
    // After a squash, the block that an id names has more than the proposal had.
    if let WitnessOf::Proposal(id) = name.of
        && let Some(block) = node.current_proposal(id, caller, max_lag).await?.describe().block
    {
        name.of = WitnessOf::Block(block);
    }
    // Only those of public blocks are here, and a name gives the same bytes for ever.
    if let Some(making) = node.witnesses.find(&name) {
        return Ok(Some(making));
    }
    match name.of.place() {
        Parent::Block(block) => drop(node.with_block(block, max_lag).await?),
        Parent::Proposal(id) => drop(node.proposal(id, caller, max_lag).await?),
    }
    let transition =
        node.replica.store()?.transition(&name.of, &caller.owner(), &caller.cpu).await?;
    let mut reads = Vec::new();
    for ((tree, keys), (_, digest)) in request.reads.into_iter().zip(&name.reads) {
        let keys = match keys {
            SharedKeys::Named(_) => transition.known_keys(tree, *digest).await,
            SharedKeys::Listed(keys) => {
                transition.note_keys(tree, *digest, &keys);
                Some(keys)
            }
        };
        let Some(keys) = keys else { return Ok(node.witnesses.find(&name)) };
        reads.push((tree, keys));
    }
    if let Some(making) = node.witnesses.find(&name) {
        return Ok(Some(making));
    }
    // The memory comes first, so that nobody ever waits for a client that is short of it.
    let bytes = transition.work_bytes(reads.iter().map(|(_, keys)| keys.len()).sum());
    let mut memory = caller.account.trusted_holder().reserve_work(bytes, 0).await?;
    let keep = move |witness: Vec<u8>| -> Result<Bytes> {
        memory.keep_message(witness.capacity() as u64)?;
        Ok(holding(witness, memory))
    };
    let (is_public, with_writes) = (transition.is_public(), name.with_writes);
    let start = || {
        node.counters.witnesses_made.fetch_add(1, Relaxed);
        transition.start(&caller.cpu, reads, with_writes, keep)
    };
    Ok(Some(if is_public { node.witnesses.find_or_start(name, start) } else { start() }))
}
