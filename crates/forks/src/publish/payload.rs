//! What is sent of a block's base, to a server that cannot run its steps from its own disk.

use crate::adopt::TreeChange;
use crate::block::{Block, Groups, Nodes, PartialTree};
use bytes::{Buf, BufMut, Bytes};
use forkwood_state::record::{self, Group, NodeAt, group_bytes, group_leaves, group_level};
use forkwood_trees::{Code, Error, Field, Leaf, LeafIndex, Result, TreeHasher, TreeId, TreeKind};
use itertools::Itertools;
use std::sync::Arc;

/// As in a record.
const INDEX_BYTES: usize = 5;

pub(super) fn malformed() -> Error {
    Code::Corrupt.because("the publisher's server sent a malformed part of its block")
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    bytes.split_off(..length)
}

fn take_field(bytes: &mut &[u8]) -> Option<Field> {
    take(bytes, size_of::<Field>()).map(record::field)
}

fn take_index(bytes: &mut &[u8]) -> Option<u64> {
    bytes.try_get_uint_le(INDEX_BYTES).ok()
}

/// For each tree a count, and then the indices and contents of the leaves that it changes.
pub(super) fn encode_old_leaves(trees: &[Arc<TreeChange>]) -> Bytes {
    let mut bytes = Vec::new();
    for tree in trees {
        let leaves = Vec::from_iter(tree.old_leaves());
        bytes.reserve(size_of_val(&leaves[..]));
        bytes.put_u32_le(leaves.len() as u32);
        for (index, leaf) in leaves {
            bytes.put_uint_le(index, INDEX_BYTES);
            bytes.put_uint_le(leaf.next_index.0, INDEX_BYTES);
            bytes.put_slice(leaf.key.as_bytes());
            bytes.put_slice(leaf.next_key.as_bytes());
            if tree.kind == TreeKind::IndexedMap {
                bytes.put_slice(leaf.value.as_bytes());
            }
        }
    }
    bytes.into()
}

pub(super) fn decode_old_leaves(block: &Block, mut bytes: &[u8]) -> Result<Vec<Vec<(u64, Leaf)>>> {
    let take_leaf = |bytes: &mut &[u8], kind| {
        let (index, next_index) = (take_index(bytes)?, LeafIndex(take_index(bytes)?));
        let (key, next_key) = (take_field(bytes)?, take_field(bytes)?);
        let value = if kind == TreeKind::IndexedMap { take_field(bytes)? } else { Field::ZERO };
        Some((index, Leaf { key, value, next_key, next_index }))
    };
    let take_tree = |tree| {
        let (count, kind) = (bytes.try_get_u32_le().ok()?, block.hasher(tree).kind());
        (0..count).map(|_| take_leaf(&mut bytes, kind)).collect()
    };
    block.forest.trees().map(take_tree).collect::<Option<_>>().ok_or_else(malformed)
}

/// The positions at `level` that are on the paths of `groups`, which ascend.
fn on_paths(kind: TreeKind, groups: &[u64], level: u8) -> impl Iterator<Item = u64> {
    let lowest = group_level(kind);
    let under =
        move |group: &u64| group << lowest >> level..=(((group + 1) << lowest) - 1) >> level;
    groups.iter().flat_map(under).dedup()
}

/// Some groups of `proved`, and the siblings of their paths below the level `end`.
pub(super) fn encode_proof(
    hasher: &TreeHasher,
    proved: &PartialTree,
    groups: &[u64],
    end: u8,
) -> Bytes {
    let (kind, end) = (hasher.kind(), end.min(proved.levels()));
    let each = group_bytes(kind) + usize::from(end + 1) * size_of::<Field>();
    let mut bytes = Vec::with_capacity(groups.len() * each);
    bytes.put_u8(end);
    bytes.put_u32_le(groups.len() as u32);
    for &position in groups {
        let group = proved.groups.get(position, group_leaves(kind));
        let (leaves, hashes) = group.expect("only proved groups are sent");
        bytes.put_uint_le(position, INDEX_BYTES);
        let start = bytes.len();
        bytes.resize(start + group_bytes(kind), 0);
        record::encode_group(kind, position, leaves, hashes, &mut bytes[start..]);
    }
    for level in 1..end {
        for position in on_paths(kind, groups, level) {
            let sibling = proved.node(hasher, NodeAt { level, position: position ^ 1 });
            bytes.put_slice(sibling.expect("a proof has its groups' siblings").as_bytes());
        }
    }
    bytes.into()
}

/// A piece for [`PartialTree::of_pieces`].
pub(super) fn decode_proof(
    block: &Block,
    tree: TreeId,
    mut bytes: &[u8],
) -> Option<(Groups, Vec<Nodes>)> {
    let (kind, bytes) = (block.hasher(tree).kind(), &mut bytes);
    let (end, count) = (bytes.try_get_u8().ok()?, bytes.try_get_u32_le().ok()? as usize);
    (1..=bytes.len() / group_bytes(kind)).contains(&count).then_some(())?;
    let mut groups = Groups {
        positions: Vec::with_capacity(count),
        leaves: vec![Leaf::EMPTY; count * group_leaves(kind)],
        hashes: vec![Field::ZERO; count * group_leaves(kind)],
    };
    for place in 0..count {
        let position = take_index(bytes)?;
        let group = Group::decode(kind, position, take(bytes, group_bytes(kind))?).ok()?;
        group.copy_to(&mut groups.leaves, place);
        group.copy_hashes_to(&mut groups.hashes, place);
        groups.positions.push(position);
    }
    let take_row = |level| {
        let positions = Vec::from_iter(on_paths(kind, &groups.positions, level));
        let hashes = take(bytes, positions.len() * size_of::<Field>())?;
        Some((positions, hashes.chunks(size_of::<Field>()).map(record::field).collect()))
    };
    let rows = (1..end).map(take_row).collect::<Option<_>>()?;
    Some((groups, rows))
}
