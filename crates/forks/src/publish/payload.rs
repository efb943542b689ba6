//! A multiproof as it is sent, to a server that cannot run a block's steps from its own disk.

use crate::block::{Groups, MultiProof};
use bytes::{Buf, BufMut, Bytes};
use forkwood_sched as sched;
use forkwood_state::record::group_leaves;
use forkwood_trees::{Code, Leaf, LeafIndex, Result, TreeKind};
use forkwood_witness::steps::take_field;

pub(super) async fn encode_proof(kind: TreeKind, proof: MultiProof) -> Bytes {
    sched::off_thread(move || {
        let mut bytes = Vec::new();
        put_proof(&mut bytes, kind, &proof);
        bytes.into()
    })
    .await
}

pub(super) async fn decode_proof(kind: TreeKind, bytes: Bytes) -> Result<MultiProof> {
    sched::run_by_cost(bytes.len() / 256, move || take_proof(&mut &bytes[..], kind)).await
}

/// A count of groups, each one's position and leaves, and then siblings to the end.
fn put_proof(bytes: &mut Vec<u8>, kind: TreeKind, MultiProof { groups, siblings }: &MultiProof) {
    bytes.reserve(size_of_val(&groups.leaves[..]) + size_of_val(&siblings[..]));
    bytes.put_u32_le(groups.positions.len() as u32);
    for (&position, leaves) in groups.positions.iter().zip(groups.leaves.chunks(group_leaves(kind)))
    {
        bytes.put_u64_le(position);
        for leaf in leaves {
            bytes.put_slice(leaf.key.as_bytes());
            if kind.is_indexed() {
                bytes.put_slice(leaf.next_key.as_bytes());
                bytes.put_u64_le(leaf.next_index.0);
            }
            if kind == TreeKind::IndexedMap {
                bytes.put_slice(leaf.value.as_bytes());
            }
        }
    }
    for sibling in siblings.iter() {
        bytes.put_slice(sibling.as_bytes());
    }
}

fn take_proof(bytes: &mut &[u8], kind: TreeKind) -> Result<MultiProof> {
    let cut_short = |_| Code::Corrupt.because("a published multiproof is cut short");
    let mut groups = Groups::default();
    for _ in 0..bytes.try_get_u32_le().map_err(cut_short)? {
        groups.positions.push(bytes.try_get_u64_le().map_err(cut_short)?);
        for _ in 0..group_leaves(kind) {
            let mut leaf = Leaf { key: take_field(bytes)?, ..Leaf::EMPTY };
            if kind.is_indexed() {
                leaf.next_key = take_field(bytes)?;
                leaf.next_index = LeafIndex(bytes.try_get_u64_le().map_err(cut_short)?);
            }
            if kind == TreeKind::IndexedMap {
                leaf.value = take_field(bytes)?;
            }
            groups.leaves.push(leaf);
        }
    }
    let mut siblings = Vec::with_capacity(bytes.len() / 32);
    while !bytes.is_empty() {
        siblings.push(take_field(bytes)?);
    }
    Ok(MultiProof { groups: groups.into(), siblings: siblings.into() })
}
