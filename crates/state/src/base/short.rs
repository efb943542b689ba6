//! Short tiles, which keep padding off the disk. Pure arithmetic.
//!
//! Padding below the size never changes. So a full tile that is padding after its first few
//! leaves stores only those and the nodes above them, in a smaller slot of another file, and
//! leaves a hole where it would have been. `short_tiles.rs` knows which tiles are short.

use super::ages::{Age, FileSalt};
use super::layout::{self, Column, HALF_LEVEL, Layout, Record, TILE_LEVEL};
use crate::record::{self, NODE_BYTES, NodeAt, group_level};
use forkwood_trees::{Field, TreeKind};
use std::ops::Range;

pub const MARK_BYTES: usize = 4;
pub const TILE_LEAVES: u64 = 1 << TILE_LEVEL;

/// A short tile keeps the leftmost subtree of this level: 8 leaves, or one group if that is more.
const fn kept_level(kind: TreeKind) -> u8 {
    if group_level(kind) > 3 { group_level(kind) } else { 3 }
}

pub const fn kept_leaves(kind: TreeKind) -> u64 {
    1 << kept_level(kind)
}

const fn kept_groups(kind: TreeKind) -> usize {
    1 << (kept_level(kind) - group_level(kind))
}

/// The kept groups, their nodes from the bottom, and the path from those to their half's root.
pub const fn tile_bytes(kind: TreeKind) -> usize {
    let nodes = 2 * kept_groups(kind) - 2 + (HALF_LEVEL - kept_level(kind)) as usize;
    kept_groups(kind) * record::group_bytes(kind) + nodes * NODE_BYTES
}

/// The mark of a short tile. It is bound to its file and tile, and has a bit set in every byte, so
/// that no part of it is ever zero.
#[inline]
pub fn mark(salt: FileSalt, tile: u64) -> [u8; MARK_BYTES] {
    let seed = salt.mask(Age::default()).0.into();
    (xxhash_rust::xxh3::xxh3_64_with_seed(&tile.to_le_bytes(), seed) as u32 | 0x0101_0101)
        .to_le_bytes()
}

/// The tile that a record of [`Column::Leaves`] is in.
#[inline]
pub fn tile_of(kind: TreeKind, record: Record) -> u64 {
    record.subtree(kind).first_leaf() >> TILE_LEVEL
}

/// Where in [`Column::Short`] a record of a short tile lies, or `None` if it is padding.
#[inline]
pub fn locate(layout: &Layout, record: Record) -> Option<Range<usize>> {
    let (kind, at) = (layout.kind, record.subtree(layout.kind));
    let first = at.first_leaf() % TILE_LEAVES;
    if first >= kept_leaves(kind) {
        return None;
    }
    let in_row = (first >> at.level) as usize;
    let group_bytes = record::group_bytes(kind);
    let offset = if matches!(record, Record::Group(_)) {
        in_row * group_bytes
    } else {
        let row = |level: u8| kept_leaves(kind).div_ceil(1_u64 << level) as usize;
        let below: usize = (group_level(kind)..at.level).map(row).sum();
        kept_groups(kind) * group_bytes + (below + in_row) * NODE_BYTES
    };
    let start = layout.tile_range(tile_of(kind, record), Column::Short).start + offset;
    Some(start..start + record.bytes(kind))
}

/// Fills `bytes` with the record as it is over padding. `zeros` are the empty subtrees' hashes.
pub fn encode_padding(kind: TreeKind, record: Record, zeros: &[Field], bytes: &mut [u8]) {
    match record {
        Record::Group(group) => record::encode_group(kind, group, &[], &[], bytes),
        Record::Node(at) => {
            bytes.copy_from_slice(&record::encode_node(at, zeros[at.level as usize]));
        }
    }
}

/// What a fold must add to a layer's own records.
#[derive(Default)]
pub struct Padding {
    /// The tiles that the block filled from start to end, and that are short.
    pub short_tiles: Vec<u64>,
    /// The new records that the layer leaves out, and that have a place in the base.
    pub records: Vec<Record>,
}

impl Padding {
    /// For a layer that filled the positions `added`, and holds the ascending `groups`.
    pub fn of(kind: TreeKind, added: Range<u64>, groups: &[u64]) -> Self {
        let (lowest, mut padding) = (group_level(kind), Self::default());
        let all = layout::groups_of(kind, &added);
        let groups = within(groups, all.clone());
        if added.is_empty() || groups.len() as u64 == all.end - all.start {
            return padding;
        }
        let is_left_out = |groups: &[u64], at: NodeAt| {
            let leaves = at.first_leaf()..at.first_leaf() + (1 << at.level);
            added.contains(&leaves.start)
                && within(groups, layout::groups_of(kind, &leaves)).is_empty()
        };
        for tile in added.start / TILE_LEAVES..added.end.div_ceil(TILE_LEAVES) {
            let mut leaves = tile * TILE_LEAVES..(tile + 1) * TILE_LEAVES;
            let groups = within(groups, layout::groups_of(kind, &leaves));
            let kept_end = leaves.start + kept_leaves(kind);
            if added.start <= leaves.start
                && leaves.end <= added.end
                && groups.last().is_none_or(|last| last << lowest < kept_end)
            {
                padding.short_tiles.push(tile);
                leaves.end = kept_end;
            }
            for at in layout::nodes_of(leaves, lowest..HALF_LEVEL, added.end) {
                if is_left_out(groups, at) {
                    padding.records.push(Record::Node(at));
                    padding
                        .records
                        .extend((at.level == lowest).then_some(Record::Group(at.position)));
                }
            }
        }
        let above = layout::nodes_of(added.clone(), HALF_LEVEL..u8::MAX, added.end);
        padding.records.extend(above.filter(|&at| is_left_out(groups, at)).map(Record::Node));
        padding
    }
}

fn within(ascending: &[u64], range: Range<u64>) -> &[u64] {
    let [start, end] = [range.start, range.end].map(|n| ascending.partition_point(|&at| at < n));
    &ascending[start..end]
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_trees::TreeId;

    #[test]
    fn the_kept_records_fill_their_slot_exactly() {
        for kind in [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap] {
            let layout = Layout { tree: TreeId(1), kind, cut: crate::base::Cut::Whole };
            let records = layout::stripe_records(kind, 0, layout::STRIPE_LEAVES);
            let in_tiles = records.filter(|&record| layout.locate(record).column == Column::Leaves);
            let mut kept: Vec<_> = in_tiles.filter_map(|record| locate(&layout, record)).collect();
            kept.sort_by_key(|bytes| bytes.start);
            assert!(kept.windows(2).all(|pair| pair[0].end == pair[1].start));
            assert_eq!(kept[kept.len() - 1].end, layout.stripe_offset(1, Column::Short));
        }
    }
}
