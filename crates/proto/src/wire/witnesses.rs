//! The request for a witness, and the pieces in which it comes.

use super::convert::id_from_bytes;
use super::get::{decode_get, encode_get_shared};
use super::protobuf::{Writer, list, malformed, parse, parse_exactly};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, MAX_WITNESS_KEYS, Parent, ProposalId, Read, Result};
use forkwood_trees::{SharedKeys, TreeState, WitnessOf, WitnessRequest};
use prost::encoding::{WireType, encode_key, encode_varint};

/// The HTTP/2 path of the call that gives a witness.
pub const WITNESS_PATH: &str = "/forkwood.v1.Forkwood/GetWitness";
const MAX_LISTS: usize = 128;
/// Well under what gRPC's libraries take by default.
const PIECE_BYTES: usize = 1 << 20;

/// A `WitnessRequest` behind its gRPC prefix.
pub fn encode_witness_request(request: &WitnessRequest<SharedKeys>) -> Bytes {
    let mut w = Writer(Vec::new());
    match request.of.place() {
        Parent::Block(block) => w.uint(1, block.0),
        Parent::Proposal(id) => w.bytes(2, &id.0.to_be_bytes()),
    }
    if let WitnessOf::Published { trees, .. } = &request.of {
        trees.iter().for_each(|tree| w.message(3, &crate::proto::TreeState::from(tree)));
    }
    for (tree, keys) in &request.reads {
        w.nested(4, |w| {
            w.uint(1, tree.0.into());
            encode_get_shared(w, keys);
        });
    }
    w.uint(5, (!request.with_writes).into());
    framed(&w.0, 0)
}

/// Reads a `WitnessRequest`, in no more memory than its bytes take.
pub fn decode_witness_request(message: &[u8]) -> Result<WitnessRequest<SharedKeys>> {
    let [block, proposal, _, _, without_writes] = parse_exactly(message)?;
    let place = match (block.is_present(), proposal.is_present()) {
        (true, false) => Parent::Block(BlockNumber(block.uint()?)),
        (false, true) => Parent::Proposal(ProposalId(id_from_bytes(proposal.bytes()?)?)),
        _ => return Err(malformed("a witness needs a `block` or a `proposal`")),
    };
    let trees = list(message, 3, MAX_LISTS, |state| {
        let [root, size] = parse_exactly(state)?;
        Ok(TreeState { root: root.field()?, size: size.uint()? })
    })?;
    let reads = list(message, 4, MAX_LISTS, |get| match decode_get(get)? {
        Read::SharedValues { tree, keys } => Ok((tree, keys)),
        _ => Err(malformed("a witness's `reads` have the form SHARED_VALUES")),
    })?;
    let keys: usize = reads.iter().map(|(_, keys)| keys.count()).sum();
    if keys > MAX_WITNESS_KEYS {
        let why = format!("a witness's reads hold at most {MAX_WITNESS_KEYS} keys, not {keys}");
        return Err(Code::InvalidArgument.because(why));
    }
    let of = match place {
        base if !trees.is_empty() => WitnessOf::Published { base, trees },
        Parent::Block(block) => WitnessOf::Block(block),
        Parent::Proposal(id) => WitnessOf::Proposal(id),
    };
    Ok(WitnessRequest { of, reads, with_writes: without_writes.uint()? == 0 })
}

/// The `WitnessPiece`s of a witness. Each is its head and then its `bytes`, which are not copied.
pub fn witness_pieces(witness: &Bytes) -> impl Iterator<Item = [Bytes; 2]> {
    witness.chunks(PIECE_BYTES).map(|piece| {
        let mut head = Writer(Vec::new());
        head.uint(2, witness.len() as u64);
        encode_key(1, WireType::LengthDelimited, &mut head.0);
        encode_varint(piece.len() as u64, &mut head.0);
        [framed(&head.0, piece.len()), witness.slice_ref(piece)]
    })
}

/// A `WitnessPiece`'s bytes and the whole witness's length. `None` if the keys must be listed.
pub fn decode_witness_piece(message: &[u8]) -> Result<Option<(&[u8], u64)>> {
    let [bytes, total_bytes, keys_unknown] = parse(message)?;
    Ok((keys_unknown.uint()? == 0).then_some((bytes.bytes()?, total_bytes.uint()?)))
}

/// The start of a message, of which `more_bytes` follow, behind its gRPC prefix.
fn framed(start: &[u8], more_bytes: usize) -> Bytes {
    [&[0][..], &((start.len() + more_bytes) as u32).to_be_bytes(), start].concat().into()
}
