//! Making one tree's body in parts, each a run of its changed groups with the nodes above them.
//!
//! The parts do not depend on each other, so they are made on many cores, and sent as they are made.

use super::write::{TreeBody, TreePlan, push_checksum};
use super::{Counts, KEY_BYTES, levels};
use crate::record::{self, Group, Mask, NODE_BYTES, NodeAt};
use bytes::Bytes;
use forkwood_trees::{Field, LeafIndex, TreeKind, TreeState};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// All that the positions of the changed groups say of a body.
pub struct Frame {
    counts: Counts,
    list: Bytes,
    /// The positions of the groups and of their ancestors.
    rows: Vec<Vec<u64>>,
}

/// The records of one run of groups, as a file has them.
pub struct Part {
    groups: Bytes,
    /// Level by level.
    nodes: Vec<u8>,
    /// Where each level ends in `nodes`.
    ends: Vec<usize>,
    pub(super) keys: Vec<(Field, LeafIndex)>,
}

impl Frame {
    /// `positions` ascend.
    pub fn new(kind: TreeKind, parent_size: u64, state: TreeState, positions: Vec<u64>) -> Self {
        let mut list: Vec<u8> = positions.iter().flat_map(|p| p.to_le_bytes()).collect();
        let sizes = [parent_size, state.size].map(u64::to_le_bytes);
        let identity = [state.root.as_bytes(), sizes.as_flattened()].concat();
        let mask = Mask(xxh3_64_with_seed(&identity, xxh3_64_with_seed(&list, 0)) as u32);
        push_checksum(&mut list, 0, 0);
        mask.apply(&mut list);
        let rows = levels(kind, positions, state.size);
        let (groups, nodes) = (count(rows[0].len()), count(rows.iter().map(Vec::len).sum()));
        let counts = Counts { kind, state, parent_size, groups, nodes, keys: 0, mask };
        Self { counts, list: list.into(), rows }
    }

    pub fn positions(&self) -> &[u64] {
        &self.rows[0]
    }

    /// `keys` counts the new leaves that are not padding.
    pub fn plan(&self, keys: usize) -> TreePlan {
        let counts = Counts { keys: count(keys), ..self.counts };
        TreePlan { counts, positions: self.positions().to_vec() }
    }

    /// The places of the groups, cut into runs of at most this many.
    pub fn spans(&self, groups: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let all = self.positions().len();
        (0..all).step_by(groups).map(move |start| start..all.min(start + groups))
    }

    /// For each stored level, lowest first, the nodes whose first changed group is in `span`.
    pub fn nodes_of(&self, span: Range<usize>) -> impl Iterator<Item = &[u64]> {
        let last = [span.start, span.end].map(|end| self.positions()[..end].last().copied());
        self.rows.iter().enumerate().map(move |(height, row)| {
            let through = |group: u64| row.partition_point(|&node| node <= group >> height);
            let [start, end] = last.map(|group| group.map_or(0, through));
            &row[start..end]
        })
    }

    /// `groups` are the portable records of `span`, and `hashes` those of [`Frame::nodes_of`].
    pub fn part(
        &self,
        span: Range<usize>,
        mut groups: Vec<u8>,
        mut hashes: impl Iterator<Item = Field>,
    ) -> Part {
        let Counts { kind, parent_size, mask, .. } = self.counts;
        let (level, mut keys) = (record::group_level(kind), Vec::new());
        let records = groups.chunks_exact_mut(record::group_bytes(kind));
        for (record, position) in records.zip(&self.positions()[span.clone()]) {
            for index in (position << level).max(parent_size)..(position + 1) << level {
                let leaf = Group::leaf_of_record(kind, record, index);
                keys.extend((!leaf.is_empty()).then_some((leaf.key, LeafIndex(index))));
            }
            mask.apply(record);
        }
        let all: usize = self.nodes_of(span.clone()).map(<[_]>::len).sum();
        let (mut nodes, mut ends) = (Vec::with_capacity(all * NODE_BYTES), Vec::new());
        for (row, level) in self.nodes_of(span).zip(level..) {
            for (&position, hash) in row.iter().zip(&mut hashes) {
                nodes.extend_from_slice(&record::encode_node(NodeAt { level, position }, hash));
                mask.apply(&mut nodes);
            }
            ends.push(nodes.len());
        }
        assert_eq!(nodes.len(), all * NODE_BYTES, "each node comes with its hash");
        Part { groups: groups.into(), nodes, ends, keys }
    }

    /// `parts` cover all the groups, in order.
    pub fn join(&self, parts: Vec<Part>) -> TreeBody {
        let mut nodes = Vec::with_capacity(self.counts.nodes as usize * NODE_BYTES);
        for height in 0..self.rows.len() {
            for Part { nodes: own, ends, .. } in &parts {
                let start = ends[..height].last().map_or(0, |end| *end);
                nodes.extend_from_slice(&own[start..ends[height]]);
            }
        }
        assert_eq!(nodes.len(), self.counts.nodes as usize * NODE_BYTES, "no part is missing");

        let mut keys = Vec::from_iter(parts.iter().flat_map(|part| &part.keys).copied());
        keys.sort_unstable();
        let mut sorted = Vec::with_capacity(keys.len() * KEY_BYTES);
        for (ordinal, (key, index)) in keys.iter().enumerate() {
            sorted.extend_from_slice(key.as_bytes());
            sorted.extend_from_slice(&index.0.to_le_bytes());
            push_checksum(&mut sorted, ordinal * KEY_BYTES, ordinal as u64);
            self.counts.mask.apply(&mut sorted);
        }

        let groups = parts.into_iter().map(|part| part.groups);
        let pieces = [self.list.clone()].into_iter().chain(groups);
        TreeBody {
            counts: Counts { keys: count(keys.len()), ..self.counts },
            positions: self.positions().to_vec(),
            old_hashes: Vec::new(),
            pieces: pieces.chain([nodes.into(), sorted.into()]).collect(),
        }
    }
}

fn count(records: usize) -> u32 {
    u32::try_from(records).expect("a fork's changes are limited")
}
