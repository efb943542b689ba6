//! Which records lie in a stretch of one file: the inverse of [`Layout::locate`].

use super::layout::{self, Column, HALF_LEVEL, Layout, PAIR_BYTES, STRIPE_HALVES, STRIPE_LEVEL};
use super::layout::{STRIPE_TILES, TILE_LEVEL};
use super::{PartId, Record, short};
use crate::record::{self, NODE_BYTES, NodeAt, group_level};
use smallvec::SmallVec;
use std::ops::Range;

/// A record and its bytes in the file.
pub type Placed = (Record, Range<usize>);
/// The records of one of the repeating units of a file.
type Cell = SmallVec<[Placed; 3]>;

/// The layout of one file of records.
#[derive(Clone, Copy)]
pub struct FileLayout {
    pub layout: Layout,
    pub part: PartId,
    pub column: Column,
}

impl FileLayout {
    /// Every record whose last byte has its place in `bytes`, ascending, whether it is there or
    /// not.
    pub fn ending_in(self, bytes: Range<usize>) -> impl Iterator<Item = Placed> {
        let cells = self.cell_at(bytes.start)..self.cell_at(bytes.end.saturating_sub(1)) + 1;
        let records = cells.flat_map(move |cell| self.cell(cell));
        records.filter(move |(_, place)| bytes.contains(&(place.end - 1)))
    }

    fn cell_at(self, offset: usize) -> u64 {
        let (offset, kind) = (offset as u64, self.layout.kind);
        match self.column {
            Column::Leaves => {
                let groups = self.layout.half_groups();
                let half_bytes = self.layout.half_bytes();
                let in_half = offset % half_bytes / self.layout.cell_bytes();
                offset / half_bytes * groups + in_half.min(groups - 1)
            }
            Column::Nodes => offset / PAIR_BYTES,
            Column::Short => offset / short::tile_bytes(kind) as u64,
            Column::Marks => 0,
        }
    }

    fn cell(self, cell: u64) -> Cell {
        let (kind, lowest) = (self.layout.kind, group_level(self.layout.kind));
        let mut records = Cell::new();
        match self.column {
            Column::Leaves => {
                let groups = self.layout.half_groups();
                let group = self.in_tree(cell, STRIPE_HALVES * groups);
                let start = cell / groups * self.layout.half_bytes()
                    + cell % groups * self.layout.cell_bytes();
                let end = start as usize + record::group_bytes(kind);
                records.push((Record::Group(group), start as usize..end));
                if cell % groups < groups - 1 {
                    records.extend(pair(group, lowest, end));
                }
            }
            Column::Nodes => {
                let start = (cell * PAIR_BYTES) as usize;
                if self.part == PartId::TOP {
                    records.extend(pair(cell, STRIPE_LEVEL, start));
                } else if cell % STRIPE_HALVES < STRIPE_HALVES - 1 {
                    records.extend(pair(self.in_tree(cell, STRIPE_HALVES), HALF_LEVEL, start));
                }
            }
            Column::Short => {
                let first = self.in_tree(cell, STRIPE_TILES) << TILE_LEVEL;
                let kept = first..first + short::kept_leaves(kind);
                let groups = layout::groups_of(kind, &kept).map(Record::Group);
                let nodes = layout::nodes_of(kept, lowest..HALF_LEVEL, layout::STRIPE_LEAVES);
                let place = |record| Some((record, short::locate(&self.layout, record)?));
                records.extend(groups.chain(nodes.map(Record::Node)).filter_map(place));
            }
            Column::Marks => {}
        }
        records
    }

    /// The number in the whole tree of one of the file's units, of which a stripe has `per_stripe`.
    pub fn in_tree(self, unit: u64, per_stripe: u64) -> u64 {
        let Layout { tree, cut, .. } = self.layout;
        cut.stripe_at(tree, self.part, unit / per_stripe) * per_stripe + unit % per_stripe
    }
}

/// The siblings in a slot of a walk from left to right over the levels from `lowest` up.
fn pair(slot: u64, lowest: u8, start: usize) -> [Placed; 2] {
    let above = (slot + 1).trailing_zeros();
    [0, 1].map(|side| {
        let position = ((slot + 1) >> above) - 1 + side as u64;
        let start = start + side * NODE_BYTES;
        (Record::Node(NodeAt { level: lowest + above as u8, position }), start..start + NODE_BYTES)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::Cut;
    use forkwood_disk::PAGE_BYTES;
    use forkwood_trees::{TreeId, TreeKind};

    #[test]
    fn each_record_is_listed_once_for_the_page_in_which_it_ends() {
        let kinds = [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap];
        let cuts = [Cut::Strided(3), Cut::Extents(13.try_into().unwrap())];
        for (kind, cut) in itertools::iproduct!(kinds, cuts) {
            let layout = Layout { tree: TreeId(4), kind, cut };
            let size = 5 * 4096;
            let stripes = layout::stripes(size);
            let records = stripes.flat_map(|stripe| layout::stripe_records(kind, stripe, size));
            for record in records.chain(layout::top_records(size)) {
                let spot = layout.locate(record);
                let in_short =
                    (spot.column == Column::Leaves).then(|| short::locate(&layout, record));
                let in_short = in_short.flatten().map(|bytes| (Column::Short, bytes));
                for (column, bytes) in in_short.into_iter().chain([(spot.column, spot.bytes)]) {
                    let page = (bytes.end - 1) / PAGE_BYTES * PAGE_BYTES;
                    let file = FileLayout { layout, part: spot.part, column };
                    let listed = file.ending_in(page..page + PAGE_BYTES);
                    let overlapping = listed
                        .filter(|(_, other)| other.start < bytes.end && bytes.start < other.end);
                    assert_eq!(overlapping.collect::<Vec<_>>(), [(record, bytes.clone())]);
                }
            }
        }
    }
}
