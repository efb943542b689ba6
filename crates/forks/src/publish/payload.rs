//! The bytes of a block's claims, and of what is sent of its base.

use crate::block::{Block, Groups, Nodes, PartialTree, digest_of_row};
use crate::digests::Digests;
use crate::proof::{Checked, Claim};
use bytes::{Buf, BufMut, Bytes};
use forkwood_state::record::{self, Group, NodeAt, group_bytes, group_leaves, group_level};
use forkwood_trees::{
    Code, Error, Field, Leaf, LeafIndex, Result, TreeHasher, TreeId, TreeKind, TreeState,
};
use itertools::Itertools;

/// As in a record.
const INDEX_BYTES: usize = 5;

pub(super) fn malformed() -> Error {
    Code::Corrupt.because("the publisher's server sent a malformed part of its block")
}

pub(super) fn take<'a>(bytes: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    bytes.split_off(..length)
}

fn take_field(bytes: &mut &[u8]) -> Option<Field> {
    take(bytes, size_of::<Field>()).map(record::field)
}

pub(super) fn take_index(bytes: &mut &[u8]) -> Option<u64> {
    bytes.try_get_uint_le(INDEX_BYTES).ok()
}

pub(super) fn put_index(bytes: &mut Vec<u8>, index: u64) {
    bytes.put_uint_le(index, INDEX_BYTES);
}

fn take_tree(block: &Block, bytes: &mut &[u8]) -> Option<(TreeId, TreeKind)> {
    let tree = TreeId(bytes.try_get_u8().ok()?);
    Some((tree, block.forest.genesis.tree(tree).ok()?.kind))
}

/// A count, and then each index with the fields that this kind of leaf has.
fn put_leaves(bytes: &mut Vec<u8>, kind: TreeKind, leaves: &[(u64, Leaf)]) {
    bytes.reserve(size_of_val(leaves));
    bytes.put_u32_le(leaves.len() as u32);
    for (index, leaf) in leaves {
        put_index(bytes, *index);
        bytes.put_slice(leaf.key.as_bytes());
        if kind.is_indexed() {
            put_index(bytes, leaf.next_index.0);
            bytes.put_slice(leaf.next_key.as_bytes());
        }
        if kind == TreeKind::IndexedMap {
            bytes.put_slice(leaf.value.as_bytes());
        }
    }
}

fn take_leaves(bytes: &mut &[u8], kind: TreeKind) -> Option<Vec<(u64, Leaf)>> {
    let count = bytes.try_get_u32_le().ok()?;
    let take_leaf = |_| {
        let (index, mut leaf) = (take_index(bytes)?, Leaf::EMPTY);
        leaf.key = take_field(bytes)?;
        if kind.is_indexed() {
            (leaf.next_index, leaf.next_key) = (LeafIndex(take_index(bytes)?), take_field(bytes)?);
        }
        if kind == TreeKind::IndexedMap {
            leaf.value = take_field(bytes)?;
        }
        Some((index, leaf))
    };
    (0..count).map(take_leaf).collect()
}

/// Takes one thing after another off `bytes`, to their end.
fn take_all<T>(mut bytes: &[u8], take: impl Fn(&mut &[u8]) -> Option<T>) -> Result<Vec<T>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| take(&mut bytes).ok_or_else(malformed)))
        .collect()
}

pub(super) fn encode_claims(block: &Block, claims: &[Claim]) -> Bytes {
    let mut bytes = Vec::new();
    for Claim { tree, leaves, borders } in claims {
        bytes.put_u8(tree.0);
        put_leaves(&mut bytes, block.hasher(*tree).kind(), leaves);
        bytes.put_u8(borders.len() as u8);
        for (at, hash) in borders {
            bytes.put_u8(at.level);
            put_index(&mut bytes, at.position);
            bytes.put_slice(hash.as_bytes());
        }
    }
    bytes.into()
}

/// The claims are of a block on `block` that has these `trees`.
pub(super) fn decode_claims(
    block: &Block,
    trees: &[TreeState],
    bytes: &[u8],
) -> Result<Vec<Claim>> {
    take_all(bytes, |bytes| {
        let (tree, kind) = take_tree(block, bytes)?;
        let (leaves, count) = (take_leaves(bytes, kind)?, bytes.try_get_u8().ok()?);
        let take_border = |_| {
            let at = NodeAt { level: bytes.try_get_u8().ok()?, position: take_index(bytes)? };
            Some((at, take_field(bytes)?))
        };
        let (borders, size) =
            ((0..count).map(take_border).collect::<Option<_>>()?, trees[tree.at()].size);
        let is_in_tree = leaves.is_sorted_by(|a, b| a.0 < b.0)
            && leaves.last()?.0 < size
            && (block.size(tree)..=1 << block.hasher(tree).height()).contains(&size);
        is_in_tree.then_some(Claim { tree, leaves, borders })
    })
}

/// For each claim its tree, the digests of its leaves, and the old ones.
pub(super) fn encode_old_leaves(block: &Block, claims: &[Checked]) -> Bytes {
    let mut bytes = Vec::new();
    for Checked { tree, digests, old_leaves, .. } in claims {
        bytes.put_u8(tree.0);
        bytes.put_u64_le(digests.old);
        bytes.put_u64_le(digests.new);
        put_leaves(&mut bytes, block.hasher(*tree).kind(), old_leaves);
    }
    bytes.into()
}

/// Some leaves of one tree that a block changes, as they were, and the digest of what they become.
#[derive(Clone, Default)]
pub(super) struct OldLeaves {
    pub leaves: Vec<(u64, Leaf)>,
    pub new_digest: u64,
}

pub(super) fn decode_old_leaves(block: &Block, bytes: &[u8]) -> Result<Vec<(TreeId, OldLeaves)>> {
    take_all(bytes, |bytes| {
        let (tree, kind) = take_tree(block, bytes)?;
        let (digest, new_digest) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
        let leaves = take_leaves(bytes, kind)?;
        (Digests::of_old(leaves.iter().copied()) == digest)
            .then_some((tree, OldLeaves { leaves, new_digest }))
    })
}

/// The positions at `level` that are on the paths of `groups`, which ascend.
fn on_paths(kind: TreeKind, groups: &[u64], level: u8) -> impl Iterator<Item = u64> {
    let lowest = group_level(kind);
    let under =
        move |group: &u64| group << lowest >> level..=(((group + 1) << lowest) - 1) >> level;
    groups.iter().flat_map(under).dedup()
}

/// Appends the groups of `proved`, which was hashed here, and their siblings below the level `end`.
pub(super) fn encode_proof(
    hasher: &TreeHasher,
    proved: &PartialTree,
    end: u8,
    mut bytes: Vec<u8>,
) -> Bytes {
    let (kind, end, groups) = (hasher.kind(), end.min(proved.levels()), &proved.groups.positions);
    bytes.reserve(groups.len() * (group_bytes(kind) + usize::from(end + 1) * size_of::<Field>()));
    bytes.put_u64_le(proved.digest_below(end));
    bytes.put_u8(end);
    bytes.put_u32_le(groups.len() as u32);
    for &position in groups {
        let group = proved.groups.get(position, group_leaves(kind));
        let (leaves, hashes) = group.expect("only proved groups are sent");
        put_index(&mut bytes, position);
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
    let digest = bytes.try_get_u64_le().ok()?;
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
    let rows: Vec<Nodes> = (1..end).map(take_row).collect::<Option<_>>()?;
    let of_rows = rows.iter().map(|(beside, row)| digest_of_row(beside.iter().copied().zip(row)));
    (of_rows.fold(groups.digest(), u64::wrapping_add) == digest).then_some((groups, rows))
}
