//! A layer's head alone: where its records are, for a reader that does not map the file.

use super::{Layer, PREAMBLE_BYTES, links, links::NodePointer, word};
use crate::record::{self, Group, Masked, NODE_BYTES, NodeAt};
use forkwood_trees::{Field, Result, TreeId};
use std::ops::Range;

/// Where a layer's records are, from its head alone. Ranges count from the layer's start. Each is
/// checked by the function that decodes it.
pub(crate) struct Outline(Layer);

impl Outline {
    pub const PREAMBLE_BYTES: u64 = PREAMBLE_BYTES as u64;

    /// The length of the head that starts with `preamble`. Only parsing the head checks it.
    pub fn head_bytes(preamble: &[u8]) -> u64 {
        Self::PREAMBLE_BYTES + u64::from(word(&preamble[12..]) as u16)
    }

    pub fn parse(head: Vec<u8>) -> Result<Self> {
        Layer::parse_head(head.into()).map(Self)
    }

    /// The head as a layer, which has no records.
    pub fn head(&self) -> &Layer {
        &self.0
    }

    pub fn body_bytes(&self) -> u64 {
        self.0.body_bytes as u64
    }

    pub fn file_bytes(&self) -> u64 {
        self.0.linked_bytes()
    }

    pub fn positions_range(&self, tree: TreeId) -> Range<u64> {
        let section = &self.0.sections[tree.at()];
        section.positions as u64..section.groups as u64
    }

    pub fn positions(&self, tree: TreeId, bytes: &[u8]) -> Result<Vec<u64>> {
        self.0.decode_positions(tree, bytes)
    }

    pub fn group_range(&self, tree: TreeId, ordinal: u32) -> Range<u64> {
        let section = &self.0.sections[tree.at()];
        nth(section.groups, ordinal, record::group_bytes(section.counts.kind))
    }

    pub fn group<'a>(&self, tree: TreeId, position: u64, bytes: &'a [u8]) -> Result<Group<'a>> {
        let counts = &self.0.sections[tree.at()].counts;
        let group = Masked { bytes, mask: counts.mask }.group(counts.kind, position);
        group.map_err(|_| self.0.damaged("a leaf group"))
    }

    pub fn node_range(&self, tree: TreeId, ordinal: u32) -> Range<u64> {
        nth(self.0.sections[tree.at()].nodes, ordinal, NODE_BYTES)
    }

    pub fn node(&self, tree: TreeId, at: NodeAt, bytes: &[u8]) -> Result<Field> {
        let mask = self.0.sections[tree.at()].counts.mask;
        Masked { bytes, mask }.node(at).map_err(|_| self.0.damaged("a node"))
    }

    /// The ordinal whose children are both the tree's root.
    pub fn above_root(&self, tree: TreeId) -> u32 {
        self.0.sections[tree.at()].counts.nodes
    }

    pub fn children_range(&self, tree: TreeId, ordinal: u32) -> Range<u64> {
        let section = &self.0.sections[tree.at()];
        nth(section.links, ordinal.wrapping_sub(section.counts.groups), links::RECORD_BYTES)
    }

    pub fn children(&self, tree: TreeId, ordinal: u32, bytes: &[u8]) -> Result<[NodePointer; 2]> {
        self.0.decode_children(tree, ordinal, bytes)
    }
}

fn nth(list: usize, ordinal: u32, bytes: usize) -> Range<u64> {
    let start = list as u64 + u64::from(ordinal) * bytes as u64;
    start..start + bytes as u64
}
