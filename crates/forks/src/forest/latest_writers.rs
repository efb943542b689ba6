//! Latest writers: for the upper levels of one tree, the newest layer that wrote each node.
//!
//! Following links waits for memory at every level, and a look-up here waits once. One table
//! serves every block, and commits overwrite it in place. If the newest writer of a node is an
//! ancestor of the reader, then it has the reader's version. If its number is folded, then so is
//! every writer before it. In any other case the reader follows links.

use arc_swap::{ArcSwap, Guard};
use forkwood_disk::Prefetch;
use forkwood_state::layer::{self, links::NodePointer};
use forkwood_state::record::{NodeAt, group_level, top_level};
use forkwood_trees::{BlockNumber, TreeKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The levels that an append-only tree's table has. Only the right edge of an append-only tree is
/// ever in a layer.
const APPEND_ONLY_LEVELS: u8 = 16;

pub struct LatestWriters {
    kind: TreeKind,
    /// How many levels below the top the table covers.
    levels: u8,
    table: ArcSwap<Table>,
    /// At most the tree's size in the base. Past it, a node that no layer wrote is padding.
    folded_size: AtomicU64,
}

struct Table {
    lowest: u8,
    top: u8,
    /// A block's serial and an ordinal for each node, level by level from the top.
    entries: Box<[AtomicU64]>,
}

/// The table at one moment. It serves the stored nodes of blocks that have been added.
pub struct Reader {
    table: Guard<Arc<Table>>,
    pub(crate) folded_size: u64,
}

impl LatestWriters {
    pub(crate) fn new(kind: TreeKind, folded_size: u64, bytes: u64) -> Self {
        let levels = (bytes / (2 * size_of::<AtomicU64>() as u64)).max(1).ilog2() as u8;
        let levels = if kind.is_indexed() { levels } else { levels.min(APPEND_ONLY_LEVELS) };
        let table = ArcSwap::from_pointee(Table::new(kind, levels, top_level(folded_size)));
        Self { kind, levels, table, folded_size: folded_size.into() }
    }

    /// Enters the layer that changed the groups at `positions` and left the tree this `size`.
    /// Layers must come in the order of their numbers, each before anything reads its block.
    pub fn add(&self, block: BlockNumber, size: u64, positions: Vec<u64>) {
        let mut table = self.table.load_full();
        if top_level(size) > table.top {
            table =
                Arc::new(Table::new(self.kind, self.levels, top_level(size)).with_all_of(&table));
            self.table.store(table.clone());
        }
        let mut entry = u64::from(block.serial()) << 32;
        let rows = layer::levels(self.kind, positions, size).into_iter();
        for (row, level) in rows.zip(group_level(self.kind)..) {
            if level >= table.lowest {
                let entries = table.row(level);
                for (&position, entry) in row.iter().zip(entry..) {
                    entries[position as usize].store(entry, Relaxed);
                }
            }
            entry += row.len() as u64;
        }
    }

    pub fn note_fold(&self, size: u64) {
        self.folded_size.store(size, Relaxed);
    }

    #[inline]
    pub(crate) fn reader(&self) -> Reader {
        Reader { table: self.table.load(), folded_size: self.folded_size.load(Relaxed) }
    }
}

impl Reader {
    /// A node below this level has the entry of its ancestor at it.
    #[inline]
    pub(crate) fn lowest(&self) -> u8 {
        self.table.lowest
    }

    /// Starts the node's entry on its way to the processor's cache.
    #[inline]
    pub(crate) fn hint(&self, at: NodeAt) {
        Prefetch::hint(self.entry(at));
    }

    #[inline]
    pub(crate) fn newest(&self, at: NodeAt) -> NodePointer {
        let entry = self.entry(at).load(Relaxed);
        NodePointer { serial: (entry >> 32) as u32, ordinal: entry as u32 }
    }

    #[inline]
    fn entry(&self, at: NodeAt) -> &AtomicU64 {
        let level = at.level.max(self.table.lowest);
        &self.table.row(level)[(at.first_leaf() >> level) as usize]
    }
}

impl Table {
    fn new(kind: TreeKind, levels: u8, top: u8) -> Self {
        let lowest = top.saturating_sub(levels).max(group_level(kind));
        let entries = (0..2 << (top - lowest)).map(|_| AtomicU64::new(0)).collect();
        Self { lowest, top, entries }
    }

    /// Takes the entries of a table for a lower top.
    fn with_all_of(self, lower: &Self) -> Self {
        for level in self.lowest..=lower.top {
            let pairs = self.row(level).iter().zip(lower.row(level));
            pairs.for_each(|(new, old)| new.store(old.load(Relaxed), Relaxed));
        }
        self
    }

    #[inline]
    fn row(&self, level: u8) -> &[AtomicU64] {
        let width = 1 << (self.top - level);
        &self.entries[width..2 * width]
    }
}
