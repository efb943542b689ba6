//! The two stored records, which layers, the base and servers' replies share.
//!
//! A record is both the unit of checksumming and the unit of copy-on-write. Folding therefore
//! changes only whole records that no valid view reads, and doing it twice does no harm.
//!
//! In its *portable* form a record's checksum covers its content and its position, and is the same
//! on every server. In a file the checksum also has a [`Mask`], which ties it to that file and to
//! its age, so that neither a misplaced write nor a lost one can pass.

use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Field, Leaf, LeafIndex, Result, TreeKind};
use serde::{Deserialize, Serialize};
use std::io::ErrorKind::{InvalidData, NotFound};
use std::path::Path;

const MIN_TOP_LEVEL: u8 = group_level(TreeKind::AppendOnly);
pub const CHECKSUM_BYTES: usize = 4;
pub const NODE_BYTES: usize = 32 + CHECKSUM_BYTES;
pub const MAX_GROUP_BYTES: usize = group_bytes(TreeKind::IndexedMap);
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

    /// The nodes beside its way up to the top stored level of a tree of this size.
    pub fn siblings_above(self, size: u64) -> impl Iterator<Item = Self> {
        (self.level..top_level(size)).map(move |level| self.sibling_at(level))
    }

    /// The node beside its ancestor of this level.
    #[inline]
    pub fn sibling_at(self, level: u8) -> Self {
        Self { level, position: self.position >> (level - self.level) ^ 1 }
    }

    #[inline]
    fn salt(self) -> u64 {
        self.position << 6 | u64::from(self.level)
    }
}

/// Names a record of one tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Record {
    Group(u64),
    Node(NodeAt),
}

impl Record {
    /// The node that stands for the same leaves.
    #[inline]
    pub fn subtree(self, kind: TreeKind) -> NodeAt {
        match self {
            Self::Group(position) => NodeAt { level: group_level(kind), position },
            Self::Node(at) => at,
        }
    }

    /// Whether a tree of this size has the record.
    pub fn is_stored(self, kind: TreeKind, size: u64) -> bool {
        let at = self.subtree(kind);
        (group_level(kind)..=top_level(size)).contains(&at.level)
            && at.position < size.div_ceil(1 << at.level)
    }

    /// Checks the record's length and checksum.
    pub fn check(self, kind: TreeKind, bytes: &[u8]) -> Result<()> {
        match self {
            _ if bytes.len() != self.bytes(kind) => Err(damaged(format!("{self:?}"))),
            Self::Group(group) => Group::decode(kind, group, bytes).map(drop),
            Self::Node(at) => decode_node(at, bytes).map(drop),
        }
    }

    /// The mask under which `bytes`, which are as long as the record, hold their checksum.
    #[inline]
    pub fn mask_of(self, bytes: &[u8]) -> Mask {
        match self {
            Self::Group(position) => Mask::of_record(NodeAt { level: 0, position }, bytes),
            Self::Node(at) => Mask::of_record(at, bytes),
        }
    }

    #[inline]
    pub fn bytes(self, kind: TreeKind) -> usize {
        if matches!(self, Self::Group(_)) { group_bytes(kind) } else { NODE_BYTES }
    }
}

/// The lowest stored level. The nodes below it are recomputed from the hashes in a group of leaves.
/// Every write to an indexed tree does that for an old group, so those are small; an append-only
/// tree's old groups are never written, so they are large, which saves the disk that the others
/// spend.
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

/// What a file's checksums are combined with, by exclusive or.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mask(pub u32);

impl Mask {
    pub const NONE: Self = Self(0);

    /// Puts the mask on the checksum at the end of `record`, or takes it off.
    #[inline]
    pub fn apply(self, record: &mut [u8]) {
        if let Some(sum) = record.last_chunk_mut() {
            *sum = (u32::from_le_bytes(*sum) ^ self.0).to_le_bytes();
        }
    }

    /// The mask under which the checksum at the end of `record` holds, for this `salt`.
    #[inline]
    fn found_on(record: &[u8], salt: u64) -> Option<(&[u8], Self)> {
        let (body, sum) = record.split_last_chunk()?;
        Some((body, Self(u32::from_le_bytes(*sum) ^ u32::from_le_bytes(checksum(body, salt)))))
    }

    /// The body of a sealed record, if its checksum holds under this mask.
    #[inline]
    pub fn open(self, record: &[u8], salt: u64) -> Option<&[u8]> {
        Self::found_on(record, salt).and_then(|(body, found)| (found == self).then_some(body))
    }

    /// The mask on the whole record at this place. A group counts as level 0.
    #[inline]
    pub fn of_record(at: NodeAt, record: &[u8]) -> Self {
        Self::found_on(record, at.salt()).expect("a record ends with its checksum").1
    }
}

impl std::ops::BitXor for Mask {
    type Output = Self;

    #[inline]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

/// A record as a file has it.
#[derive(Clone, Copy)]
pub struct Masked<'a> {
    pub bytes: &'a [u8],
    pub mask: Mask,
}

impl<'a> Masked<'a> {
    pub fn portable(bytes: &'a [u8]) -> Self {
        Self { bytes, mask: Mask::NONE }
    }

    pub fn to_portable(self) -> Vec<u8> {
        let mut bytes = self.bytes.to_vec();
        self.mask.apply(&mut bytes);
        bytes
    }

    #[inline]
    pub fn node(self, at: NodeAt) -> Result<Field> {
        let body = self.mask.open(self.bytes, at.salt());
        Ok(field(body.ok_or_else(|| damaged(format!("{at:?}")))?))
    }

    #[inline]
    pub fn group(self, kind: TreeKind, group: u64) -> Result<Group<'a>> {
        let body = self.mask.open(self.bytes, NodeAt { level: 0, position: group }.salt());
        Ok(Group { kind, bytes: body.ok_or_else(|| damaged(format!("leaf group {group}")))? })
    }
}

pub fn encode_node(at: NodeAt, hash: Field) -> [u8; NODE_BYTES] {
    let mut record = [0; NODE_BYTES];
    record[..32].copy_from_slice(hash.as_bytes());
    seal(&mut record, at.salt());
    record
}

#[inline]
pub fn decode_node(at: NodeAt, record: &[u8]) -> Result<Field> {
    Masked::portable(record).node(at)
}

#[inline]
pub const fn group_bytes(kind: TreeKind) -> usize {
    group_leaves(kind) * leaf_bytes(kind) + CHECKSUM_BYTES
}

/// Fills `record`, which is [`group_bytes`] long. Positions past `leaves` are empty. `hashes` are
/// those of the leaves.
pub fn encode_group(
    kind: TreeKind,
    group: u64,
    leaves: &[Leaf],
    hashes: &[Field],
    record: &mut [u8],
) {
    assert_eq!(leaves.len(), hashes.len(), "each leaf comes with its hash");
    record.fill(0);
    let slots = record.chunks_exact_mut(leaf_bytes(kind));
    for ((leaf, hash), bytes) in leaves.iter().zip(hashes).zip(slots) {
        bytes[..32].copy_from_slice(leaf.key.as_bytes());
        if kind.is_indexed() {
            bytes[32..64].copy_from_slice(leaf.next_key.as_bytes());
            bytes[64..69].copy_from_slice(&leaf.next_index.0.to_le_bytes()[..INDEX_BYTES]);
            bytes[leaf_bytes(kind) - 32..].copy_from_slice(hash.as_bytes());
        }
        if kind == TreeKind::IndexedMap {
            bytes[69..101].copy_from_slice(leaf.value.as_bytes());
        }
    }
    seal_group(group, record);
}

/// Gives a group's record its portable checksum.
pub fn seal_group(group: u64, record: &mut [u8]) {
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
        Masked::portable(record).group(kind, group)
    }

    /// A group that is all padding.
    pub fn empty(kind: TreeKind) -> Self {
        Self { kind, bytes: &[0; MAX_GROUP_BYTES] }
    }

    /// The leaf with this index in the tree.
    #[inline]
    pub fn leaf(&self, index: u64) -> Leaf {
        let offset = index as usize & (group_leaves(self.kind) - 1);
        Self::parse_leaf(self.kind, &self.bytes[offset * leaf_bytes(self.kind)..])
    }

    /// [`Group::leaf`] of a record that has just been made, and so needs no check.
    pub(crate) fn leaf_of_record(kind: TreeKind, record: &'a [u8], index: u64) -> Leaf {
        Self { kind, bytes: record }.leaf(index)
    }

    /// The leaf at the start of `bytes`.
    #[inline]
    pub fn parse_leaf(kind: TreeKind, bytes: &[u8]) -> Leaf {
        let mut leaf = Leaf { key: field(bytes), ..Leaf::EMPTY };
        if kind.is_indexed() {
            let mut index = [0; 8];
            index[..INDEX_BYTES].copy_from_slice(&bytes[64..69]);
            leaf.next_key = field(&bytes[32..]);
            leaf.next_index = LeafIndex(u64::from_le_bytes(index));
        }
        if kind == TreeKind::IndexedMap {
            leaf.value = field(&bytes[69..]);
        }
        leaf
    }

    /// The stored hash of the leaf with this index. An append-only tree's leaf is its own hash.
    #[inline]
    pub fn leaf_hash(&self, index: u64) -> Field {
        let offset = index as usize & (group_leaves(self.kind) - 1);
        field(&self.bytes[(offset + 1) * leaf_bytes(self.kind) - 32..])
    }

    /// Fills the `place`th run of [`group_leaves`] leaves.
    pub fn copy_to(&self, leaves: &mut [Leaf], place: usize) {
        let width = group_leaves(self.kind);
        for (leaf, offset) in leaves[place * width..][..width].iter_mut().zip(0..) {
            *leaf = self.leaf(offset);
        }
    }

    /// [`Group::copy_to`] for the leaves' stored hashes.
    pub fn copy_hashes_to(&self, hashes: &mut [Field], place: usize) {
        let width = group_leaves(self.kind);
        for (hash, offset) in hashes[place * width..][..width].iter_mut().zip(0..) {
            *hash = self.leaf_hash(offset);
        }
    }
}

/// Writes the checksum of the rest of `record`, and of `salt`, into its last four bytes.
#[inline]
pub fn seal(record: &mut [u8], salt: u64) {
    let (body, sum) = record.split_at_mut(record.len() - CHECKSUM_BYTES);
    sum.copy_from_slice(&checksum(body, salt));
}

/// Adds the checksum of a portable `record` to a digest of others.
#[inline]
pub fn add_checksum(digest: u64, record: &[u8]) -> u64 {
    let sum = record.last_chunk().expect("a record ends with its checksum");
    digest.wrapping_add(u32::from_le_bytes(*sum).into())
}

/// `body`, then its checksum: a file that is one record.
pub fn sealed(body: &[u8]) -> Vec<u8> {
    [body, &checksum(body, 0)].concat()
}

/// A file that is missing, or that the disk has lost, gives no bytes, which pass no checksum.
pub fn read_sealed(disk: &Disk, path: &Path) -> Result<Vec<u8>> {
    match disk.read(path) {
        Err(error) if matches!(error.kind(), NotFound | InvalidData) => Ok(Vec::new()),
        bytes => Ok(bytes?),
    }
}

/// The body of a sealed record, if its checksum holds.
#[inline]
pub fn open(record: &[u8], salt: u64) -> Option<&[u8]> {
    Mask::NONE.open(record, salt)
}

/// A sealed file of `magic`, a format version, and `content` in postcard.
pub fn sealed_versioned(magic: &[u8; 8], version: u32, content: &impl Serialize) -> Vec<u8> {
    let head = [&magic[..], &version.to_le_bytes()].concat();
    let mut file = postcard::to_extend(content, head).expect("a file's content is plain data");
    file.extend(checksum(&file, 0));
    file
}

/// The format version and the rest of a sealed file, if it starts with `magic` and is sound.
pub fn open_versioned<'a>(file: &'a [u8], magic: &[u8; 8]) -> Option<(u32, &'a [u8])> {
    let (version, rest) = open(file, 0)?.strip_prefix(magic)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*version), rest))
}

#[inline]
fn checksum(body: &[u8], salt: u64) -> [u8; CHECKSUM_BYTES] {
    (xxhash_rust::xxh3::xxh3_64_with_seed(body, salt) as u32).to_le_bytes()
}

#[inline]
pub const fn leaf_bytes(kind: TreeKind) -> usize {
    match kind {
        TreeKind::AppendOnly => 32,
        TreeKind::IndexedSet => 96 + INDEX_BYTES,
        TreeKind::IndexedMap => 128 + INDEX_BYTES,
    }
}

/// The field at the start of `bytes`.
#[inline]
pub fn field(bytes: &[u8]) -> Field {
    Field::new(*bytes.first_chunk().expect("records are made of whole fields"))
}

#[cold]
pub fn damaged(what: String) -> Error {
    Code::Corrupt.because(format!("{what} fails its checksum"))
}
