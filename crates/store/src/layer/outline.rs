//! A layer's *outline*: its head, and each tree's positions and keys. The indexes in memory and the
//! links need no more. A *hollow* layer has only those, and gaps where its groups and nodes go.

use super::{Layer, NODE_BYTES};
use crate::base::Record;
use crate::record;
use bytes::Bytes;
use forkwood_trees::{Result, TreeId};
use std::ops::Range;
use std::sync::atomic::Ordering::Acquire;

impl Layer {
    /// Once this is false it stays so, and the whole layer is durable.
    #[inline]
    pub fn is_hollow(&self) -> bool {
        self.hollow.load(Acquire)
    }

    /// Where the pieces of the outline lie, the head first.
    pub(super) fn outline_spans(&self) -> impl Iterator<Item = Range<usize>> {
        let head = 0..self.sections.first().map_or(0, |section| section.positions);
        let ends = self.sections.iter().skip(1).map(|next| next.positions).chain([self.body_bytes]);
        let trees = self.sections.iter().zip(ends);
        [head].into_iter().chain(trees.flat_map(|(s, end)| [s.positions..s.groups, s.keys..end]))
    }

    pub(crate) fn outline(&self) -> impl Iterator<Item = &[u8]> {
        self.outline_spans().map(|span| &self.bytes[span])
    }

    pub(crate) fn check_outline(&self, tree: TreeId) -> Result<()> {
        self.positions(tree)?;
        (0..self.key_count(tree)).try_for_each(|ordinal| self.key(tree, ordinal).map(drop))
    }

    /// Where the record with this ordinal lies, in this server's file and in any other's.
    pub(crate) fn span_of(&self, tree: TreeId, record: Record, ordinal: u32) -> Range<usize> {
        let section = &self.sections[tree.at()];
        let (list, bytes) = match record {
            Record::Group(_) => (section.groups, record::group_bytes(section.counts.kind)),
            Record::Node(_) => (section.nodes, NODE_BYTES),
        };
        let start = list + ordinal as usize * bytes;
        start..start + bytes
    }

    /// Unchecked, and empty if the span lies outside the body.
    pub(crate) fn bytes_at(&self, span: Range<usize>) -> Bytes {
        self.bytes.slice_ref(self.bytes[..self.body_bytes].get(span).unwrap_or_default())
    }
}
