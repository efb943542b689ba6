//! The `GetWitness` call.

use crate::{
    admission::{Permit, Reservation},
    gauges::lag::MaxLag,
    state::{
        node::{Caller, Node},
        witness_cache::{Name, Witness},
    },
    transport::stream::{self, Stream, refusal},
};
use forkwood_proto::{proto::WitnessPiece, wire};
use forkwood_store::Transition;
use forkwood_trees::{
    Code, Field, KeysDigest, Parent, Result, SharedKeys, TreeId, WitnessOf, WitnessRequest,
};
use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::Instant,
};

/// In a large tree, proving a key of 32 bytes takes about 2 KiB.
const WORK_PER_REQUEST_BYTE: u64 = 64;

pub(crate) async fn answer(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    place: &Arc<Reservation>,
    stream: &mut Stream,
) -> Result<()> {
    let none = || Code::InvalidArgument.because("the call has no request");
    let length = stream.next_length().await.map_err(refusal)?.ok_or_else(none)?;
    let (bytes, work_bytes) =
        (stream::request_bytes(length), WORK_PER_REQUEST_BYTE * length as u64);
    let memory = stream.unless_broken(place.reserve_request_before(bytes, work_bytes)).await?;
    let (message, _) = stream.receive_bytes(length, &memory).await.map_err(refusal)?;
    let decode = move || wire::decode_witness_request(&message).map(|it| (name_of(&it), it));
    let (name, request) = wire::off_thread_if_large(length, decode).await?;
    let witness = async {
        let Some(witness) = find_or_start(node, caller, max_lag, name, request).await? else {
            return Ok(None);
        };
        drop(memory);
        witness.charged_to(place.holder()).await.map(Some)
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
    for piece in wire::witness_pieces(&witness) {
        stream.send_parts(piece, place.holder()).await.map_err(refusal)?;
    }
    node.counters.witnesses_sent.fetch_add(1, Relaxed);
    Ok(())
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
) -> Result<Option<Witness>> {
    // After a squash, the block that an id names has more than the proposal had.
    if let WitnessOf::Proposal(id) = name.of
        && let Some(block) = node.current_proposal(id, caller, max_lag).await?.describe().block
    {
        name.of = WitnessOf::Block(block);
    }
    // Only those of public blocks are here, and a name gives the same bytes for ever.
    if let found @ Some(_) = node.witnesses.find(&name) {
        return Ok(found);
    }
    match name.of.place() {
        Parent::Block(block) => drop(node.with_block(block, max_lag).await?),
        Parent::Proposal(id) => drop(node.proposal(id, caller, max_lag).await?),
    }
    let (asked, owner, payer) = (Instant::now(), caller.owner(), caller.account.trusted_holder());
    let own_turn = caller.account.witness_turns.clone().acquire_owned().await;
    let mut granted: Option<Permit> = None;
    loop {
        if let found @ Some(_) = node.witnesses.find(&name) {
            return Ok(found);
        }
        let turn = node.witnesses.turns.clone().acquire_owned().await;
        let transition =
            node.replica.store()?.transition_since(asked, &name.of, &owner, &caller.cpu).await?;
        let reads = keys_of(&transition, &request, &name).await;
        let found = node.witnesses.find(&name);
        let (Some(reads), None) = (reads, &found) else { return Ok(found) };

        // The memory comes first, so that nobody ever waits for a client that is short of it.
        let bytes = transition.work_bytes(reads.iter().map(|(_, keys)| keys.len()).sum());
        let mut claim = pin!(payer.reserve_work(bytes, 0));
        let work = match granted.take().filter(|work| work.bytes() >= bytes) {
            Some(work) => Poll::Ready(work),
            None => futures::poll!(&mut claim)?,
        };
        let Poll::Ready(work) = work else {
            // Only that memory covers these, so they are looked up again once it has come.
            drop((transition, reads, turn));
            granted = Some(claim.await?);
            continue;
        };
        let (is_public, with_writes) = (transition.is_public(), name.with_writes);
        let start = || {
            node.counters.witnesses_made.fetch_add(1, Relaxed);
            let make = |keep| transition.start(&caller.cpu, reads, with_writes, keep);
            Witness::start(work, (own_turn, turn), make)
        };
        let witness = if is_public { node.witnesses.find_or_start(name, start) } else { start() };
        return Ok(Some(witness));
    }
}

/// `None` if a list is named that this server does not know.
async fn keys_of(
    transition: &Transition,
    request: &WitnessRequest<SharedKeys>,
    name: &Name,
) -> Option<Vec<(TreeId, Arc<[Field]>)>> {
    let mut reads = Vec::new();
    for ((_, keys), &(tree, digest)) in request.reads.iter().zip(&name.reads) {
        let keys = match keys {
            SharedKeys::Named(_) => transition.known_keys(tree, digest).await?,
            SharedKeys::Listed(keys) => {
                transition.note_keys(tree, digest, keys);
                keys.clone()
            }
        };
        reads.push((tree, keys));
    }
    Some(reads)
}
