//! A layer: the records that one block changed, immutable, in one file.
//!
//! The *body* depends only on the parent's state and the block's, so it is the same bytes on
//! every server. It is a head and then, for each tree: the changed groups' positions, those
//! groups, their ancestors level by level from the bottom, and the new keys in order. The *links*
//! follow it, and are this server's own: see `links.rs`.
//!
//! New groups that are all padding are left out, and so are the nodes above only such groups. The
//! group of the first new position is always there.
//!
//! A tree's checksums have a mask that follows from its root, its sizes and its changed groups, so
//! no page of another layer or tree passes for one of its own.

pub mod digest;
pub mod files;
pub mod frame;
pub mod links;
mod merge;
pub(crate) mod outline;
mod records;
mod relink;
pub mod set;
pub mod table;
pub mod write;

pub(crate) use records::Sweep;

use crate::record::{
    self, CHECKSUM_BYTES, Group, Mask, Masked, NODE_BYTES, NodeAt, damaged, group_level,
};
use bytes::Bytes;
use forkwood_disk::{Map, Prefetch};
use forkwood_trees::{BlockNumber, Code, Field, Header, LeafIndex, Result};
use forkwood_trees::{TreeId, TreeKind, TreeState};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const MAGIC: &[u8; 8] = b"FKWDLAYR";
const VERSION: u32 = 2;
/// The magic, the version and the length of the head.
const PREAMBLE_BYTES: usize = 16;
pub(crate) const KEY_BYTES: usize = 32 + 8 + CHECKSUM_BYTES;

#[derive(Serialize, Deserialize)]
struct Head {
    number: BlockNumber,
    parent: BlockNumber,
    trees: Vec<Counts>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Counts {
    kind: TreeKind,
    state: TreeState,
    parent_size: u64,
    groups: u32,
    nodes: u32,
    keys: u32,
    mask: Mask,
}

/// Where one tree's lists start in the file.
#[derive(Clone, Copy)]
struct Section {
    counts: Counts,
    positions: usize,
    groups: usize,
    nodes: usize,
    keys: usize,
    links: usize,
}

pub struct Layer {
    number: BlockNumber,
    parent: BlockNumber,
    sections: Vec<Section>,
    body_bytes: usize,
    links_bytes: usize,
    bytes: Bytes,
    /// What `bytes` are, if they are a file's.
    map: Option<Map>,
}

impl Layer {
    /// Reads the head of a body, with or without links. Records are checked as they are read.
    pub fn parse(bytes: Bytes) -> Result<Self> {
        let layer = Self::parse_head(bytes)?;
        if layer.bytes.len() != layer.body_bytes && !layer.has_links() {
            return Err(damaged(format!("the length of layer {}", layer.number)));
        }
        Ok(layer)
    }

    /// The length of the body that begins with these bytes, if they have all of its head.
    pub fn length_of_body(start: &Bytes) -> Result<u64> {
        Self::parse_head(start.clone()).map(|layer| layer.body_bytes as u64)
    }

    fn parse_head(bytes: Bytes) -> Result<Self> {
        let bad = || damaged("a layer's head".into());
        let (version, head, mut end) = open_head(&bytes)?;
        if version != VERSION {
            let message = format!("a layer has format {version}, and this build reads {VERSION}");
            return Err(Code::Corrupt.because(message));
        }
        let head: Head = postcard::from_bytes(head).map_err(|_| bad())?;

        let mut take = |bytes: usize| {
            end += bytes;
            end - bytes
        };
        let section = |counts: Counts| Section {
            counts,
            positions: take(counts.groups as usize * 8 + CHECKSUM_BYTES),
            groups: take(counts.groups as usize * record::group_bytes(counts.kind)),
            nodes: take(counts.nodes as usize * NODE_BYTES),
            keys: take(counts.keys as usize * KEY_BYTES),
            links: 0,
        };
        let mut sections: Vec<Section> = head.trees.into_iter().map(section).collect();
        let body_bytes = take(0);
        for section in &mut sections {
            let inner = section.counts.nodes.checked_sub(section.counts.groups).ok_or_else(bad)?;
            section.links = take((inner as usize + 1) * links::RECORD_BYTES);
        }
        let links_bytes = take(0) - body_bytes;
        let (number, parent) = (head.number, head.parent);
        Ok(Self { number, parent, sections, body_bytes, links_bytes, bytes, map: None })
    }

    #[inline]
    pub fn number(&self) -> BlockNumber {
        self.number
    }

    pub fn parent(&self) -> BlockNumber {
        self.parent
    }

    pub fn size(&self, tree: TreeId) -> u64 {
        self.state(tree).size
    }

    pub fn state(&self, tree: TreeId) -> TreeState {
        self.sections[tree.at()].counts.state
    }

    /// The positions that the block filled, with leaves or with padding.
    pub fn added(&self, tree: TreeId) -> Range<u64> {
        self.sections[tree.at()].counts.parent_size..self.size(tree)
    }

    /// The part that is the same on every server.
    pub fn body(&self) -> Bytes {
        self.bytes.slice(..self.body_bytes)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// The length of its body and its links, whether or not it has those.
    pub(crate) fn linked_bytes(&self) -> u64 {
        (self.body_bytes + self.links_bytes) as u64
    }

    pub fn has_links(&self) -> bool {
        self.disk_bytes() == self.linked_bytes()
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> + use<> {
        (0..self.sections.len() as u8).map(TreeId)
    }

    pub fn check_belongs_to(&self, header: &Header) -> Result<()> {
        let states = self.sections.iter().map(|section| &section.counts.state);
        if (self.number, self.parent) == (header.number, header.parent) && states.eq(&header.trees)
        {
            return Ok(());
        }
        Err(Code::Corrupt.because(format!("the layer of block {} is another's", header.number)))
    }

    /// Whether each record has the same place in both. The links of later layers depend on that.
    pub fn is_laid_out_as(&self, other: &Self) -> bool {
        let counts = |section: &Section| section.counts;
        self.sections.iter().map(counts).eq(other.sections.iter().map(counts))
    }

    /// The changed groups' positions, ascending.
    pub fn positions(&self, tree: TreeId) -> Result<Vec<u64>> {
        let section = &self.sections[tree.at()];
        self.decode_positions(tree, &self.bytes[section.positions..section.groups])
    }

    fn decode_positions(&self, tree: TreeId, bytes: &[u8]) -> Result<Vec<u64>> {
        let list = self.sections[tree.at()].counts.mask.open(bytes, 0);
        let list = list.ok_or_else(|| self.damaged("the list of groups"))?;
        Ok(list.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// The block's new leaves that are not padding, by key and then index.
    pub fn keys(&self, tree: TreeId) -> Result<Vec<(Field, LeafIndex)>> {
        (0..self.key_count(tree)).map(|ordinal| self.key(tree, ordinal)).collect()
    }

    pub fn key_count(&self, tree: TreeId) -> usize {
        self.sections[tree.at()].counts.keys as usize
    }

    pub fn all_keys(&self) -> u64 {
        self.trees().map(|tree| self.key_count(tree) as u64).sum()
    }

    #[inline]
    pub fn key(&self, tree: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)> {
        let section = &self.sections[tree.at()];
        let record = self.record(section.keys, ordinal as u32, KEY_BYTES);
        let body = section
            .counts
            .mask
            .open(record, ordinal as u64)
            .ok_or_else(|| self.damaged("a key"))?;
        let index = body.last_chunk().expect("a key record ends with its index");
        Ok((record::field(body), LeafIndex(u64::from_le_bytes(*index))))
    }

    pub(crate) fn is_key_warm(&self, tree: TreeId, ordinal: usize) -> bool {
        let mut prefetch = Prefetch::new();
        self.want(&mut prefetch, self.sections[tree.at()].keys, ordinal as u32, KEY_BYTES);
        prefetch.is_warm()
    }

    /// The group with this ordinal, which its node at the lowest stored level shares.
    #[inline]
    pub fn group(&self, tree: TreeId, ordinal: u32, position: u64) -> Result<Group<'_>> {
        let kind = self.sections[tree.at()].counts.kind;
        self.group_record(tree, ordinal)
            .group(kind, position)
            .map_err(|_| self.damaged("a leaf group"))
    }

    #[inline]
    pub fn node(&self, tree: TreeId, ordinal: u32, at: NodeAt) -> Result<Field> {
        self.node_record(tree, ordinal).node(at).map_err(|_| self.damaged("a node"))
    }

    #[inline]
    pub fn want_group(&self, prefetch: &mut Prefetch, tree: TreeId, ordinal: u32) {
        let section = &self.sections[tree.at()];
        self.want(prefetch, section.groups, ordinal, record::group_bytes(section.counts.kind));
    }

    #[inline]
    pub fn want_node(&self, prefetch: &mut Prefetch, tree: TreeId, ordinal: u32) {
        self.want(prefetch, self.sections[tree.at()].nodes, ordinal, NODE_BYTES);
    }

    #[inline]
    fn want(&self, prefetch: &mut Prefetch, list: usize, ordinal: u32, bytes: usize) {
        let start = list + ordinal as usize * bytes;
        if let Some(map) = &self.map {
            prefetch.want(map, start..start + bytes);
        }
    }

    #[inline]
    fn group_record(&self, tree: TreeId, ordinal: u32) -> Masked<'_> {
        let Section { counts, groups, .. } = &self.sections[tree.at()];
        let bytes = self.record(*groups, ordinal, record::group_bytes(counts.kind));
        Masked { bytes, mask: counts.mask }
    }

    #[inline]
    fn node_record(&self, tree: TreeId, ordinal: u32) -> Masked<'_> {
        let Section { counts, nodes, .. } = &self.sections[tree.at()];
        Masked { bytes: self.record(*nodes, ordinal, NODE_BYTES), mask: counts.mask }
    }

    /// A record's bytes. They are empty if it lies outside the file, so that it fails its checksum
    /// like any other damage.
    #[inline]
    fn record(&self, list: usize, ordinal: u32, bytes: usize) -> &[u8] {
        let start = list + ordinal as usize * bytes;
        self.bytes.get(start..start + bytes).unwrap_or_default()
    }

    #[cold]
    fn damaged(&self, what: &str) -> forkwood_trees::Error {
        damaged(format!("{what} in layer {}", self.number))
    }
}

/// A layer's format version, its checked head, and where that ends.
pub(crate) fn open_head(bytes: &[u8]) -> Result<(u32, &[u8], usize)> {
    let open = || {
        let preamble = bytes.first_chunk::<PREAMBLE_BYTES>().filter(|it| it.starts_with(MAGIC))?;
        let end = PREAMBLE_BYTES + word(&preamble[12..]) as usize;
        Some((
            word(&preamble[8..]),
            record::open(bytes.get(..end)?, 0)?.get(PREAMBLE_BYTES..)?,
            end,
        ))
    };
    open().ok_or_else(|| damaged("a layer's head".into()))
}

/// The positions of `groups` and of their ancestors: one ascending row for each stored level.
pub fn levels(kind: TreeKind, groups: Vec<u64>, size: u64) -> Vec<Vec<u64>> {
    let mut rows = vec![groups];
    for _ in group_level(kind)..record::top_level(size) {
        let below = rows[rows.len() - 1].chunk_by(|a, b| a >> 1 == b >> 1);
        rows.push(below.map(|siblings| siblings[0] >> 1).collect());
    }
    rows
}

#[inline]
fn word(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*bytes.first_chunk().expect("records are made of whole words"))
}
