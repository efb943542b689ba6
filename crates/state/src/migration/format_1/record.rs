//! The records of format 1. A node is the same as now, and a group lacks its leaves' hashes.

use crate::base::Record;
use crate::record::{self, CHECKSUM_BYTES, Group, Mask, NODE_BYTES, group_leaves};
use forkwood_trees::{Leaf, TreeHasher, TreeKind};

const fn leaf_bytes(kind: TreeKind) -> usize {
    match kind {
        TreeKind::AppendOnly => 32,
        TreeKind::IndexedSet => 69,
        TreeKind::IndexedMap => 101,
    }
}

pub const fn group_bytes(kind: TreeKind) -> usize {
    group_leaves(kind) * leaf_bytes(kind) + CHECKSUM_BYTES
}

pub fn bytes(kind: TreeKind, record: Record) -> usize {
    if matches!(record, Record::Group(_)) { group_bytes(kind) } else { NODE_BYTES }
}

pub fn is_sound(kind: TreeKind, record: Record, found: &[u8]) -> bool {
    found.len() == bytes(kind, record) && record.mask_of(found) == Mask::NONE
}

/// The present records, one after the other, of sound groups with their positions.
pub fn convert_groups(hasher: &TreeHasher, groups: &[(u64, &[u8])]) -> Vec<u8> {
    let (kind, width) = (hasher.kind(), group_leaves(hasher.kind()));
    let old_leaves = groups.iter().flat_map(|(_, bytes)| bytes.chunks_exact(leaf_bytes(kind)));
    let leaves: Vec<Leaf> = old_leaves.map(|bytes| Group::parse_leaf(kind, bytes)).collect();
    let hashes = hasher.leaves(&leaves);
    let mut records = vec![0; groups.len() * record::group_bytes(kind)];
    for (at, bytes) in records.chunks_exact_mut(record::group_bytes(kind)).enumerate() {
        let own = at * width..(at + 1) * width;
        record::encode_group(kind, groups[at].0, &leaves[own.clone()], &hashes[own], bytes);
    }
    records
}
