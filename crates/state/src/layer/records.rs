//! A layer as the records that it has in common with the base, for folding and repair.

use super::{Layer, levels};
use crate::record::{Masked, NodeAt, Record, group_level, top_level};
use bytes::Bytes;
use forkwood_trees::{Result, TreeId};
use itertools::Itertools;
use std::ops::Range;

/// One tree's records in a layer, a stretch of leaves at a time.
pub(crate) struct Sweep<'a> {
    layer: &'a Layer,
    tree: TreeId,
    group_level: u8,
    /// The positions of the changed groups.
    positions: Vec<u64>,
    /// How many of those are behind it.
    taken: usize,
    has_groups: bool,
    /// Each level, and the ordinal of its next node.
    rows: Vec<(u8, u32)>,
}

impl<'a> Sweep<'a> {
    /// The first leaf of the next changed group.
    pub fn next_leaf(&self) -> Option<u64> {
        self.positions.get(self.taken).map(|group| group << self.group_level)
    }

    /// Visits the checked records that lie before leaf `end`, and returns how many groups it has
    /// passed. No node of its levels may have leaves on both sides of `end`.
    pub fn take_before(
        &mut self,
        end: u64,
        mut visit: impl FnMut(Record, Masked<'a>),
    ) -> Result<usize> {
        let (layer, tree) = (self.layer, self.tree);
        let left = &self.positions[self.taken..];
        let groups =
            &left[..left.iter().take_while(|&group| group << self.group_level < end).count()];
        if self.has_groups {
            for (&position, ordinal) in groups.iter().zip(self.taken as u32..) {
                layer.group(tree, ordinal, position)?;
                visit(Record::Group(position), layer.group_record(tree, ordinal));
            }
        }
        for (level, ordinal) in &mut self.rows {
            for position in ancestors(groups, *level - self.group_level) {
                let at = NodeAt { level: *level, position };
                layer.node(tree, *ordinal, at)?;
                visit(Record::Node(at), layer.node_record(tree, *ordinal));
                *ordinal += 1;
            }
        }
        self.taken += groups.len();
        Ok(groups.len())
    }
}

/// The positions of the nodes `height` levels above some ascending groups.
fn ancestors(groups: &[u64], height: u8) -> impl Iterator<Item = u64> {
    groups.iter().map(move |group| group >> height).dedup()
}

impl Layer {
    /// How many groups of the tree the block changed.
    pub(crate) fn group_count(&self, tree: TreeId) -> usize {
        self.sections[tree.at()].counts.groups as usize
    }

    /// Each changed group's position and checked record, ascending.
    pub fn groups(&self, tree: TreeId) -> impl Iterator<Item = Result<(u64, Masked<'_>)>> {
        flatten(self.positions(tree)).enumerate().map(move |(ordinal, position)| {
            let position = position?;
            self.group(tree, ordinal as u32, position)?;
            Ok((position, self.group_record(tree, ordinal as u32)))
        })
    }

    /// Each changed node's place and checked record, level by level from the bottom.
    pub fn nodes(&self, tree: TreeId) -> impl Iterator<Item = Result<(NodeAt, Masked<'_>)>> {
        flatten(self.places(tree)).enumerate().map(move |(ordinal, at)| {
            let at = at?;
            self.node(tree, ordinal as u32, at)?;
            Ok((at, self.node_record(tree, ordinal as u32)))
        })
    }

    /// The records of `levels`, with the groups if those start at 0, to be read from left to right.
    pub(crate) fn sweep(&self, tree: TreeId, levels: Range<u8>) -> Result<Sweep<'_>> {
        let kind = self.sections[tree.at()].counts.kind;
        let positions = self.positions(tree)?;
        let (mut rows, mut ordinal) = (Vec::new(), 0);
        for level in group_level(kind)..levels.end.min(top_level(self.size(tree)) + 1) {
            if level >= levels.start {
                rows.push((level, ordinal));
            }
            ordinal += ancestors(&positions, level - group_level(kind)).count() as u32;
        }
        let has_groups = levels.start == 0;
        Ok(Sweep {
            layer: self,
            tree,
            group_level: group_level(kind),
            positions,
            taken: 0,
            has_groups,
            rows,
        })
    }

    /// The group or node with this ordinal, portable and unchecked.
    pub(crate) fn record_by_ordinal(&self, tree: TreeId, ordinal: u32, record: Record) -> Vec<u8> {
        match record {
            Record::Group(_) => self.group_record(tree, ordinal).to_portable(),
            Record::Node(_) => self.node_record(tree, ordinal).to_portable(),
        }
    }

    /// The changed nodes, in the order of their ordinals.
    pub(crate) fn places(&self, tree: TreeId) -> Result<impl Iterator<Item = NodeAt> + use<>> {
        let kind = self.sections[tree.at()].counts.kind;
        let rows = levels(kind, self.positions(tree)?, self.size(tree));
        let rows = rows.into_iter().zip(group_level(kind)..);
        Ok(rows.flat_map(|(row, level)| {
            row.into_iter().map(move |position| NodeAt { level, position })
        }))
    }

    /// Checks every record of one tree in the body.
    pub fn check_tree(&self, tree: TreeId) -> Result<()> {
        self.groups(tree).try_for_each(|group| group.map(drop))?;
        self.nodes(tree).try_for_each(|node| node.map(drop))?;
        (0..self.key_count(tree)).try_for_each(|ordinal| self.key(tree, ordinal).map(drop))
    }

    /// [`Layer::parse`], and then every checksum of the body.
    pub fn parse_checked(bytes: Bytes) -> Result<Self> {
        let layer = Self::parse(bytes)?;
        layer.check_body().map(|()| layer)
    }

    pub fn check_body(&self) -> Result<()> {
        Self::parse(self.body())?;
        self.trees().try_for_each(|tree| self.check_tree(tree))
    }

    pub fn check_all_links(&self) -> Result<()> {
        self.trees().try_for_each(|tree| self.check_links(tree))
    }
}

fn flatten<I: IntoIterator>(list: Result<I>) -> impl Iterator<Item = Result<I::Item>> {
    let error = list.as_ref().err().cloned();
    list.into_iter().flatten().map(Ok).chain(error.map(Err))
}
