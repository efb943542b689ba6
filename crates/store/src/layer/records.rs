//! A layer as the records that it has in common with the base, for folding and repair.

use super::{Layer, levels};
use crate::base::Record;
use crate::record::{Masked, NodeAt, group_level};
use bytes::Bytes;
use forkwood_trees::{Result, TreeId};

impl Layer {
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

    /// The checked records from `lowest_level` up, with the groups if that is level 0.
    pub(crate) fn records(
        &self,
        tree: TreeId,
        lowest_level: u8,
    ) -> impl Iterator<Item = Result<(Record, Masked<'_>)>> {
        let groups = (lowest_level == 0).then(|| self.groups(tree)).into_iter().flatten();
        let groups = groups.map(|found| found.map(|(at, bytes)| (Record::Group(at), bytes)));
        let nodes = flatten(self.places(tree)).zip(0..).filter_map(move |(at, ordinal)| match at {
            Ok(at) if at.level < lowest_level => None,
            Ok(at) => {
                let record = (Record::Node(at), self.node_record(tree, ordinal));
                Some(self.node(tree, ordinal, at).map(|_| record))
            }
            Err(error) => Some(Err(error)),
        });
        groups.chain(nodes)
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
    pub(crate) fn parse_checked(bytes: Bytes) -> Result<Self> {
        let layer = Self::parse(bytes)?;
        layer.check_body().map(|()| layer)
    }

    pub(crate) fn check_body(&self) -> Result<()> {
        Self::parse(self.body())?;
        self.trees().try_for_each(|tree| self.check_tree(tree))
    }

    pub(crate) fn check_all_links(&self) -> Result<()> {
        self.trees().try_for_each(|tree| self.check_links(tree))
    }
}

fn flatten<I: IntoIterator>(list: Result<I>) -> impl Iterator<Item = Result<I::Item>> {
    let error = list.as_ref().err().cloned();
    list.into_iter().flatten().map(Ok).chain(error.map(Err))
}
