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

/// Pieces of one tree's body, each with where it starts after the list of positions.
#[derive(Clone)]
pub struct Records(pub(super) Vec<(usize, Bytes)>);

/// The records of one run of groups, as a file has them.
pub struct Part {
    /// The places of its groups.
    pub span: Range<usize>,
    /// The sum of the portable checksums of its groups, and of all the nodes on their paths.
    pub digest: u64,
    /// Its groups, and then level by level the nodes that are above no earlier group.
    pub records: Records,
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

    /// For each stored level, lowest first, the nodes on the paths of the groups in `span`.
    pub fn paths_of(&self, span: Range<usize>) -> impl Iterator<Item = &[u64]> {
        let groups = &self.positions()[span];
        self.rows.iter().enumerate().map(move |(height, row)| {
            let place = |group: &u64| row.partition_point(|&node| node < group >> height);
            let ends = groups.first().zip(groups.last());
            ends.map_or(&[][..], |(first, last)| &row[place(first)..=place(last)])
        })
    }

    /// `groups` are the portable records of `span`, and `hashes` those of [`Frame::paths_of`].
    pub fn part(
        &self,
        span: Range<usize>,
        mut groups: Vec<u8>,
        mut hashes: impl Iterator<Item = Field>,
    ) -> Part {
        let Counts { kind, parent_size, mask, .. } = self.counts;
        let (lowest, mut keys, mut digest) = (record::group_level(kind), Vec::new(), 0);
        let records = groups.chunks_exact_mut(record::group_bytes(kind));
        for (record, position) in records.zip(&self.positions()[span.clone()]) {
            for index in (position << lowest).max(parent_size)..(position + 1) << lowest {
                let leaf = Group::leaf_of_record(kind, record, index);
                keys.extend((!leaf.is_empty()).then_some((leaf.key, LeafIndex(index))));
            }
            digest = record::add_checksum(digest, record);
            mask.apply(record);
        }
        let all: usize = self.paths_of(span.clone()).map(<[_]>::len).sum();
        let (mut nodes, mut places) = (Vec::with_capacity(all * NODE_BYTES), Vec::new());
        let earlier = self.positions()[..span.start].last();
        let mut row_start = self.positions().len() * record::group_bytes(kind);
        for ((paths, row), level) in self.paths_of(span.clone()).zip(&self.rows).zip(lowest..) {
            let (shared, start) = (earlier.map(|group| group >> (level - lowest)), nodes.len());
            for &position in paths {
                let hash = hashes.next().expect("each node comes with its hash");
                let mut node = record::encode_node(NodeAt { level, position }, hash);
                digest = record::add_checksum(digest, &node);
                if shared != Some(position) {
                    mask.apply(&mut node);
                    nodes.extend_from_slice(&node);
                }
            }
            let before = row.partition_point(|&position| Some(position) <= shared);
            places.push((row_start + before * NODE_BYTES, start..nodes.len()));
            row_start += row.len() * NODE_BYTES;
        }
        let nodes = Bytes::from(nodes);
        let rows = places.into_iter().map(|(at, bytes)| (at, nodes.slice(bytes)));
        let pieces =
            [(span.start * record::group_bytes(kind), groups.into())].into_iter().chain(rows);
        let records = Records(pieces.filter(|(_, piece)| !piece.is_empty()).collect());
        Part { span, digest, records, keys }
    }

    /// `None` unless `parts` have each group once.
    pub fn join(&self, mut parts: Vec<Part>) -> Option<TreeBody> {
        parts.sort_by_key(|part| (part.span.start, part.span.end));
        let follow = |end, part: &Part| (part.span.start == end).then_some(part.span.end);
        parts.iter().try_fold(0, follow).filter(|&end| end == self.positions().len())?;
        let mut keys = Vec::from_iter(parts.iter().flat_map(|part| &part.keys).copied());
        keys.sort_unstable();
        let mut sorted = Vec::with_capacity(keys.len() * KEY_BYTES);
        for (ordinal, (key, index)) in keys.iter().enumerate() {
            sorted.extend_from_slice(key.as_bytes());
            sorted.extend_from_slice(&index.0.to_le_bytes());
            push_checksum(&mut sorted, ordinal * KEY_BYTES, ordinal as u64);
            self.counts.mask.apply(&mut sorted);
        }

        let mut records = Vec::from_iter(parts.into_iter().flat_map(|part| part.records.0));
        records.sort_unstable_by_key(|(at, _)| *at);
        let pieces = [self.list.clone()].into_iter().chain(records.into_iter().map(|it| it.1));
        Some(TreeBody {
            counts: Counts { keys: count(keys.len()), ..self.counts },
            positions: self.positions().to_vec(),
            old_hashes: Vec::new(),
            pieces: pieces.chain([sorted.into()]).collect(),
        })
    }
}

fn count(records: usize) -> u32 {
    u32::try_from(records).expect("a fork's changes are limited")
}
