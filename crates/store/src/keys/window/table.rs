//! The layers that the window's index points into.

use super::{
    SortedKeys,
    bucket::Arrival,
    run::{MAX_KEYS_IN_BLOCK, MAX_ROWS, Slot},
};
use crate::keys::entry::Entry;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use std::sync::Arc;

/// A removed block's slots stay until their buckets are rewritten anyway, or until this many
/// blocks have been removed. That spares each removal a pass over the whole index.
const MAX_STALE_BLOCKS: u64 = 32;

/// The oldest and the newest block with a key in some stretch of the index.
#[derive(Clone, Copy)]
pub struct Span {
    pub oldest: BlockNumber,
    pub newest: BlockNumber,
}

impl Span {
    pub fn of(block: BlockNumber) -> Self {
        Self { oldest: block, newest: block }
    }

    #[inline]
    pub fn join(self, other: Self) -> Self {
        Self { oldest: self.oldest.min(other.oldest), newest: self.newest.max(other.newest) }
    }

    pub fn meets(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }
}

enum Row<L> {
    Held(BlockNumber, Arc<L>),
    /// The row's layer is gone. This has the count of removals before its own. Slots may name it
    /// for a while yet.
    Vacated(u64),
}

pub struct Table<L> {
    tree: TreeId,
    /// Rows are used again, so that a slot names its layer in few bits.
    rows: Vec<Row<L>>,
    pub removals: u64,
    /// The oldest block that is held.
    pub oldest: Option<BlockNumber>,
}

impl<L> Clone for Table<L> {
    fn clone(&self) -> Self {
        let clone = |row: &Row<L>| match row {
            Row::Held(block, layer) => Row::Held(*block, layer.clone()),
            Row::Vacated(at) => Row::Vacated(*at),
        };
        Self { rows: self.rows.iter().map(clone).collect(), ..*self }
    }
}

impl<L> Row<L> {
    #[inline]
    fn block(&self) -> Option<BlockNumber> {
        if let Self::Held(block, _) = self { Some(*block) } else { None }
    }
}

impl<L> Table<L> {
    pub fn new(tree: TreeId) -> Self {
        Self { tree, rows: Vec::new(), removals: 0, oldest: None }
    }

    /// Lets go of the blocks' layers, and returns the span of those that were held.
    pub fn remove(&mut self, blocks: &[BlockNumber]) -> Option<Span> {
        let (before, mut gone) = (self.removals, Vec::new());
        for row in &mut self.rows {
            if let Some(block) = row.block().filter(|block| blocks.contains(block)) {
                *row = Row::Vacated(before);
                gone.push(Span::of(block));
            }
        }
        self.removals += gone.len() as u64;
        self.oldest = self.rows.iter().filter_map(Row::block).min();
        gone.into_iter().reduce(Span::join)
    }

    /// Whether the slots that went stale at this count of removals must be gone by now.
    pub fn is_overdue(&self, since: u64) -> bool {
        self.removals - since >= MAX_STALE_BLOCKS
    }

    #[inline]
    pub fn holds(&self, slot: Slot) -> bool {
        self.block_of(slot).is_some()
    }

    /// The block of a slot, or `None` if that has been removed.
    #[inline]
    pub fn block_of(&self, slot: Slot) -> Option<BlockNumber> {
        self.rows[slot.row()].block()
    }

    pub fn span_of(&self, slots: &[Slot]) -> Span {
        let spans = slots.iter().filter_map(|&slot| self.block_of(slot).map(Span::of));
        spans.reduce(Span::join).expect("a run is made only of slots that are held")
    }
}

impl<L: SortedKeys> Table<L> {
    /// Gives the layer a row, and appends its keys to `arrivals`.
    pub fn admit(&mut self, layer: &Arc<L>, arrivals: &mut Vec<Arrival>) -> Result<()> {
        let (block, keys) = (layer.number(), layer.key_count(self.tree));
        if keys == 0 || self.rows.iter().any(|row| row.block() == Some(block)) {
            return Ok(());
        }
        let is_free = |row: &Row<L>| matches!(row, Row::Vacated(at) if self.is_overdue(*at));
        let row = self.rows.iter().position(is_free).unwrap_or(self.rows.len());
        if row >= MAX_ROWS || keys > MAX_KEYS_IN_BLOCK {
            return Err(Code::Overloaded.because(format!(
                "the window holds {MAX_ROWS} blocks of {MAX_KEYS_IN_BLOCK} keys a tree at most"
            )));
        }
        self.rows.resize_with(self.rows.len().max(row + 1), || Row::Vacated(0));
        self.rows[row] = Row::Held(block, layer.clone());
        self.oldest = Some(self.oldest.map_or(block, |oldest| oldest.min(block)));
        for ordinal in 0..keys {
            let (key, index) = layer.key(self.tree, ordinal)?;
            arrivals.push((Entry::whole(&key, index), Slot::new(ordinal, row, index)));
        }
        Ok(())
    }

    pub fn key_count(&self, layer: &L) -> usize {
        layer.key_count(self.tree)
    }

    /// Whether [`Table::entry`] would not wait for the disk.
    pub fn is_warm(&self, slot: Slot) -> bool {
        let Row::Held(_, layer) = &self.rows[slot.row()] else { return true };
        layer.is_key_warm(self.tree, slot.ordinal())
    }

    /// Reads the slot's whole key from its layer.
    #[inline]
    pub fn entry(&self, slot: Slot) -> Result<Entry> {
        let Row::Held(_, layer) = &self.rows[slot.row()] else {
            unreachable!("callers pass over the slots of removed blocks");
        };
        let (key, index) = layer.key(self.tree, slot.ordinal())?;
        Ok(Entry::whole(&key, index))
    }
}
