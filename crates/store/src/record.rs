//! The two stored records, which layers and the base share byte for byte.
//!
//! A record is both the unit of checksumming and the unit of copy-on-write. Folding therefore
//! overwrites only whole records that no valid view reads, and doing it twice does no harm.
//! Each checksum covers the record's position too, so a misplaced write cannot pass.

use forkwood_trees::{Code, Error, Field, Leaf, LeafIndex, Result, TreeKind};
use serde::{Deserialize, Serialize};

const MIN_TOP_LEVEL: u8 = group_level(TreeKind::AppendOnly);
pub const CHECKSUM_BYTES: usize = 4;
pub const NODE_BYTES: usize = 32 + CHECKSUM_BYTES;
pub const MAX_GROUP_BYTES: usize = group_bytes(TreeKind::AppendOnly);
const INDEX_BYTES: usize = 5;

/// A node's place in its tree. Leaves are level 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeAt {
    pub level: u8,
    pub position: u64,
}

impl NodeAt {
    #[inline]
    pub fn first_leaf(self) -> u64 {
        self.position << self.level
    }

    #[inline]
    fn salt(self) -> u64 {
        self.position << 6 | u64::from(self.level)
    }
}

/// The lowest stored level. The hashes below it are recomputed from a group of leaves. Every write
/// to an indexed tree does that for an old group, so those are small; an append-only tree's old
/// groups are never written, so they are large, which saves the disk that the others spend.
#[inline]
pub const fn group_level(kind: TreeKind) -> u8 {
    if matches!(kind, TreeKind::AppendOnly) { 4 } else { 2 }
}

#[inline]
pub const fn group_leaves(kind: TreeKind) -> usize {
    1 << group_level(kind)
}

/// The highest stored level of a tree of this size. Above it only empty subtrees join in.
#[inline]
pub fn top_level(size: u64) -> u8 {
    (size.next_power_of_two().trailing_zeros() as u8).max(MIN_TOP_LEVEL)
}

pub fn encode_node(at: NodeAt, hash: Field) -> [u8; NODE_BYTES] {
    let mut record = [0; NODE_BYTES];
    record[..32].copy_from_slice(hash.as_bytes());
    seal(&mut record, at.salt());
    record
}

#[inline]
pub fn decode_node(at: NodeAt, record: &[u8]) -> Result<Field> {
    Ok(field(open(record, at.salt()).ok_or_else(|| damaged(format!("{at:?}")))?))
}

#[inline]
pub const fn group_bytes(kind: TreeKind) -> usize {
    group_leaves(kind) * leaf_bytes(kind) + CHECKSUM_BYTES
}

/// Fills `record`, which is [`group_bytes`] long. Positions past `leaves` are empty.
pub fn encode_group(kind: TreeKind, group: u64, leaves: &[Leaf], record: &mut [u8]) {
    record.fill(0);
    for (leaf, bytes) in leaves.iter().zip(record.chunks_exact_mut(leaf_bytes(kind))) {
        bytes[..32].copy_from_slice(leaf.key.as_bytes());
        if kind.is_indexed() {
            bytes[32..64].copy_from_slice(leaf.next_key.as_bytes());
            bytes[64..69].copy_from_slice(&leaf.next_index.0.to_le_bytes()[..INDEX_BYTES]);
        }
        if kind == TreeKind::IndexedMap {
            bytes[69..].copy_from_slice(leaf.value.as_bytes());
        }
    }
    seal(record, NodeAt { level: 0, position: group }.salt());
}

/// Adjacent leaves whose checksum has held.
#[derive(Clone, Copy)]
pub struct Group<'a> {
    kind: TreeKind,
    bytes: &'a [u8],
}

impl<'a> Group<'a> {
    #[inline]
    pub fn decode(kind: TreeKind, group: u64, record: &'a [u8]) -> Result<Self> {
        let bytes = open(record, NodeAt { level: 0, position: group }.salt());
        Ok(Self { kind, bytes: bytes.ok_or_else(|| damaged(format!("leaf group {group}")))? })
    }

    /// A group that is all padding.
    pub fn empty(kind: TreeKind) -> Self {
        Self { kind, bytes: &[0; MAX_GROUP_BYTES] }
    }

    /// The leaf with this index in the tree.
    #[inline]
    pub fn leaf(&self, index: u64) -> Leaf {
        let offset = index as usize & (group_leaves(self.kind) - 1);
        let bytes = &self.bytes[offset * leaf_bytes(self.kind)..];
        let mut leaf = Leaf { key: field(bytes), ..Leaf::EMPTY };
        if self.kind.is_indexed() {
            let mut index = [0; 8];
            index[..INDEX_BYTES].copy_from_slice(&bytes[64..69]);
            leaf.next_key = field(&bytes[32..]);
            leaf.next_index = LeafIndex(u64::from_le_bytes(index));
        }
        if self.kind == TreeKind::IndexedMap {
            leaf.value = field(&bytes[69..]);
        }
        leaf
    }

    /// Fills the `place`th run of [`group_leaves`] leaves.
    pub fn copy_to(&self, leaves: &mut [Leaf], place: usize) {
        let width = group_leaves(self.kind);
        for (leaf, offset) in leaves[place * width..][..width].iter_mut().zip(0..) {
            *leaf = self.leaf(offset);
        }
    }
}

/// Writes the checksum of the rest of `record`, and of `salt`, into its last four bytes.
#[inline]
pub fn seal(record: &mut [u8], salt: u64) {
    let (body, sum) = record.split_at_mut(record.len() - CHECKSUM_BYTES);
    sum.copy_from_slice(&checksum(body, salt));
}

/// `body`, then its checksum: a file that is one record.
pub fn sealed(body: &[u8]) -> Vec<u8> {
    [body, &checksum(body, 0)].concat()
}

/// The body of a sealed record, if its checksum holds.
#[inline]
pub fn open(record: &[u8], salt: u64) -> Option<&[u8]> {
    let (body, sum) = record.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(body, salt) == *sum).then_some(body)
}

#[inline]
fn checksum(body: &[u8], salt: u64) -> [u8; CHECKSUM_BYTES] {
    (xxhash_rust::xxh3::xxh3_64_with_seed(body, salt) as u32).to_le_bytes()
}

#[inline]
const fn leaf_bytes(kind: TreeKind) -> usize {
    match kind {
        TreeKind::AppendOnly => 32,
        TreeKind::IndexedSet => 64 + INDEX_BYTES,
        TreeKind::IndexedMap => 96 + INDEX_BYTES,
    }
}

/// The field at the start of `bytes`.
#[inline]
pub fn field(bytes: &[u8]) -> Field {
    Field::from_trusted_bytes(*bytes.first_chunk().expect("records are made of whole fields"))
}

#[cold]
pub fn damaged(what: String) -> Error {
    Code::Corrupt.because(format!("{what} fails its checksum"))
}
