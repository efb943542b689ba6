//! What is sent of one tree: its steps, then the multiproof of the groups that they touch.

use crate::block::{Block, Groups, MultiProof};
use crate::pace;
use crate::record::group_leaves;
use crate::trail::Cursor;
use crate::view::{decode_tree_steps, encode_steps, take_field};
use bytes::{Buf, BufMut, Bytes};
use forkwood_trees::{Code, Item, Leaf, LeafIndex, Result, TreeId, TreeKind};
use std::sync::Arc;

pub(super) struct Payload {
    pub steps: Vec<Item>,
    pub proof: MultiProof,
}

impl Payload {
    /// Reads the multiproof for `cursor`, and encodes it with the steps.
    pub async fn gather(block: Arc<Block>, cursor: Cursor) -> Result<Bytes> {
        let kind = block.hasher(cursor.tree).kind();
        let proof = block.read_multiproof(cursor.tree, cursor.touched_groups(&block).await).await?;
        let mut bytes = Vec::from(encode_steps(&block, &[cursor], Vec::new()).await);
        let items = proof.groups.leaves.len() / 2;
        let encode = move || {
            put_proof(&mut bytes, kind, &proof);
            bytes.into()
        };
        Ok(pace::sized(items, encode).await)
    }

    pub async fn decode(block: &Block, tree: TreeId, bytes: Bytes) -> Result<Self> {
        let kind = block.hasher(tree).kind();
        pace::sized(bytes.len() / 256, move || {
            let mut bytes = &bytes[..];
            let steps = decode_tree_steps(kind, &mut bytes)?;
            Ok(Self { steps, proof: take_proof(&mut bytes, kind)? })
        })
        .await
    }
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
    for sibling in siblings {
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
    Ok(MultiProof { groups, siblings })
}
