//! Where each record of the base lies. Pure arithmetic; `docs/reference/formats.md` draws it.
//!
//! A tree is cut into *stripes* of 4,096 leaves, which a [`Cut`] gives to the parts. The nodes
//! from a stripe's root upwards are the *top*, which is small. Within a file, records lie in the
//! order of a walk from left to right, each pair of siblings where its parent would be, so that
//! the records of one path are close together.
//!
//! A *tile* is 64 leaves and the nodes below their root. One that is padding after its first few
//! leaves is *short*: see `short.rs`. The nodes inside each *half* of a tile lie among its
//! leaves, and the half of an indexed set is exactly one page.

use super::{Cut, PartId, short};
pub use crate::record::Record;
use crate::record::{self, NODE_BYTES, NodeAt, group_level};
use forkwood_disk::PAGE_BYTES;
use forkwood_trees::{TreeId, TreeKind};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const STRIPE_LEVEL: u8 = 12;
pub const STRIPE_LEAVES: u64 = 1 << STRIPE_LEVEL;
/// Nodes below this level lie among their leaves, so that one cold read mostly gets both. Those
/// above are far fewer, and are kept together so that they stay in memory.
pub const HALF_LEVEL: u8 = 5;
pub const STRIPE_HALVES: u64 = 1 << (STRIPE_LEVEL - HALF_LEVEL);
pub const TILE_LEVEL: u8 = HALF_LEVEL + 1;
pub const STRIPE_TILES: u64 = 1 << (STRIPE_LEVEL - TILE_LEVEL);
pub const PAIR_BYTES: u64 = 2 * NODE_BYTES as u64;

/// The files that a part has for each tree. The top has only the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Column {
    Leaves,
    Nodes,
    /// What short tiles have instead of their place in `Leaves`.
    Short,
    /// Which tiles are short.
    Marks,
}

impl Column {
    pub const ALL: [Self; 4] = [Self::Leaves, Self::Nodes, Self::Short, Self::Marks];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spot {
    pub part: PartId,
    pub column: Column,
    pub bytes: Range<usize>,
}

/// The layout of one tree.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub tree: TreeId,
    pub kind: TreeKind,
    pub cut: Cut,
}

impl Layout {
    /// Where the record lies unless its tile is short.
    #[inline]
    pub fn locate(&self, record: Record) -> Spot {
        let (unit, lowest) = (self.cell_bytes(), group_level(self.kind));
        let in_half = |slot: u64| {
            (slot >> (HALF_LEVEL - lowest)) % STRIPE_HALVES * self.half_bytes()
                + (slot & (self.half_groups() - 1)) * unit
        };
        let (stripe, column, offset) = match record {
            Record::Group(group) => {
                (Some(group >> (STRIPE_LEVEL - lowest)), Column::Leaves, in_half(group))
            }
            Record::Node(at) => {
                let pair = |lowest: u8| ((at.position | 1) << (at.level - lowest)) - 1;
                let side = (at.position & 1) * NODE_BYTES as u64;
                let stripe = Some(at.first_leaf() >> STRIPE_LEVEL);
                if at.level < HALF_LEVEL {
                    (stripe, Column::Leaves, in_half(pair(lowest)) + unit - PAIR_BYTES + side)
                } else if at.level < STRIPE_LEVEL {
                    (stripe, Column::Nodes, upper_node_offset(at))
                } else {
                    (None, Column::Nodes, pair(STRIPE_LEVEL) * PAIR_BYTES + side)
                }
            }
        };
        let part = stripe.map_or(PartId::TOP, |stripe| self.part_of(stripe));
        let start = stripe.map_or(0, |stripe| self.stripe_offset(stripe, column)) + offset as usize;
        Spot { part, column, bytes: start..start + record.bytes(self.kind) }
    }

    #[inline]
    pub fn part_of(&self, stripe: u64) -> PartId {
        self.cut.place_of(self.tree, stripe).0
    }

    /// The stripes that a part has in a tree of this size, from the left. The top has none.
    pub fn stripes_in(self, part: PartId, size: u64) -> impl Iterator<Item = u64> {
        let places = (0..).take_while(move |_| part != PartId::TOP);
        let own = places.map(move |place| self.cut.stripe_at(self.tree, part, place));
        own.take_while(move |&stripe| stripe < stripes(size).end && self.part_of(stripe) == part)
    }

    #[inline]
    pub fn stripe_offset(&self, stripe: u64, column: Column) -> usize {
        (self.cut.place_of(self.tree, stripe).1 * self.stripe_bytes(column)) as usize
    }

    /// A stripe's share of a column.
    #[inline]
    pub fn stripe_bytes(&self, column: Column) -> u64 {
        STRIPE_TILES * self.share_bytes(column)
    }

    /// A tile's share of a column.
    #[inline]
    pub fn tile_range(&self, tile: u64, column: Column) -> Range<usize> {
        let bytes = self.share_bytes(column) as usize;
        let start = self.stripe_offset(tile / STRIPE_TILES, column)
            + (tile % STRIPE_TILES) as usize * bytes;
        start..start + bytes
    }

    #[inline]
    fn share_bytes(&self, column: Column) -> u64 {
        match column {
            Column::Leaves => 2 * self.half_bytes(),
            Column::Nodes => 2 * PAIR_BYTES,
            Column::Short => short::tile_bytes(self.kind) as u64,
            Column::Marks => short::MARK_BYTES as u64,
        }
    }

    #[inline]
    pub fn half_groups(&self) -> u64 {
        1 << (HALF_LEVEL - group_level(self.kind))
    }

    /// A group and the pair of nodes after it.
    #[inline]
    pub fn cell_bytes(&self) -> u64 {
        record::group_bytes(self.kind) as u64 + PAIR_BYTES
    }

    /// A half's groups, with a pair of nodes between each two. A set's nearly fill a page, and are
    /// given all of it, so that a leaf and the low part of its path cost one read and one write.
    #[inline]
    pub fn half_bytes(&self) -> u64 {
        match self.kind {
            TreeKind::IndexedSet => PAGE_BYTES as u64,
            _ => self.half_groups() * self.cell_bytes() - PAIR_BYTES,
        }
    }
}

/// Where a node from [`HALF_LEVEL`] up lies in its stripe's share of [`Column::Nodes`].
#[inline]
pub fn upper_node_offset(at: NodeAt) -> u64 {
    let pair = ((at.position | 1) << (at.level - HALF_LEVEL)) - 1;
    pair % STRIPE_HALVES * PAIR_BYTES + (at.position & 1) * NODE_BYTES as u64
}

pub fn stripes(size: u64) -> Range<u64> {
    0..size.div_ceil(STRIPE_LEAVES)
}

/// The indices that a stripe holds in a tree of this size.
pub fn stripe_leaves(stripe: u64, size: u64) -> Range<u64> {
    stripe * STRIPE_LEAVES..size.min((stripe + 1) * STRIPE_LEAVES)
}

pub fn groups_of(kind: TreeKind, leaves: &Range<u64>) -> Range<u64> {
    leaves.start >> group_level(kind)..leaves.end.div_ceil(1 << group_level(kind))
}

/// The stored nodes of these levels above a range of leaves, from the bottom.
pub fn nodes_of(leaves: Range<u64>, levels: Range<u8>, size: u64) -> impl Iterator<Item = NodeAt> {
    (levels.start..levels.end.min(record::top_level(size) + 1)).flat_map(move |level| {
        let positions = leaves.start >> level..leaves.end.div_ceil(1 << level);
        positions.map(move |position| NodeAt { level, position })
    })
}

/// A stripe's groups, then its nodes from the bottom.
pub fn stripe_records(kind: TreeKind, stripe: u64, size: u64) -> impl Iterator<Item = Record> {
    let leaves = stripe_leaves(stripe, size);
    let groups = groups_of(kind, &leaves).map(Record::Group);
    groups.chain(nodes_of(leaves, group_level(kind)..STRIPE_LEVEL, size).map(Record::Node))
}

pub fn top_records(size: u64) -> impl Iterator<Item = Record> {
    nodes_of(0..size, STRIPE_LEVEL..u8::MAX, size).map(Record::Node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_never_overlap_and_leave_little_unused() {
        for (kind, cut) in [
            (TreeKind::AppendOnly, Cut::Whole),
            (TreeKind::IndexedMap, Cut::Strided(3)),
            (TreeKind::IndexedMap, Cut::Extents(13.try_into().unwrap())),
        ] {
            let layout = Layout { tree: TreeId(2), kind, cut };
            let size = 11 * STRIPE_LEAVES - 77;
            let records = stripes(size).flat_map(|stripe| stripe_records(kind, stripe, size));
            let records: Vec<_> = records.chain(top_records(size)).collect();
            assert!(records.iter().all(|record| record.is_stored(kind, size)));
            let mut spots: Vec<_> = records.iter().map(|&record| layout.locate(record)).collect();
            spots.sort_by_key(|spot| (spot.part, spot.column, spot.bytes.start));
            let mut file_bytes = 0;
            for file in spots.chunk_by(|a, b| (a.part, a.column) == (b.part, b.column)) {
                assert!(file.windows(2).all(|pair| pair[0].bytes.end <= pair[1].bytes.start));
                file_bytes += file[file.len() - 1].bytes.end;
            }
            let used: usize = spots.iter().map(|spot| spot.bytes.len()).sum();
            assert!(file_bytes < used + used / 500);
        }
    }
}
