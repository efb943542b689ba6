//! The layers that the window's index points into.

use super::{
    SortedKeys,
    bucket::Arrival,
    run::{MAX_KEYS_IN_BLOCK, MAX_ROWS, Slot},
};
use crate::keys::entry::Entry;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use std::ops::Range;
use std::sync::Arc;

/// A removed block's slots stay until their buckets are rewritten anyway, or for at least this many
/// removals, and for this fraction of the window. So a removal passes over about as many keys as
/// sixteen blocks have, at most, however long the window is.
const STALE_BLOCKS: usize = 32;
const BLOCKS_PER_STALE_BLOCK: usize = 16;
/// Each version shares all but one page of layers with the last.
const PAGE_ROWS: usize = 64;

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

#[derive(Clone, Copy)]
enum Row {
    Held(BlockNumber),
    /// The row's layer is gone. This has the count of removals before its own. Slots may name it
    /// for a while yet.
    Vacated(u64),
}

/// A layer's row, and the ordinals of its keys that have yet to arrive.
pub type Source = (usize, Range<usize>);

type Page<L> = [Option<Arc<L>>; PAGE_ROWS];

pub struct Table<L> {
    tree: TreeId,
    /// Rows are used again, so that a slot names its layer in few bits.
    rows: Vec<Row>,
    /// The layers of the rows that are held.
    pages: Vec<Arc<Page<L>>>,
    pub removals: u64,
    /// No slot names a row that was vacated before this count of removals.
    pub swept_to: u64,
    /// The oldest block that is held.
    pub oldest: Option<BlockNumber>,
}

impl<L> Clone for Table<L> {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), pages: self.pages.clone(), ..*self }
    }
}

impl Row {
    #[inline]
    fn block(&self) -> Option<BlockNumber> {
        if let Self::Held(block) = self { Some(*block) } else { None }
    }
}

impl<L> Table<L> {
    pub fn new(tree: TreeId) -> Self {
        Self { tree, rows: Vec::new(), pages: Vec::new(), removals: 0, swept_to: 0, oldest: None }
    }

    /// Lets go of the blocks' layers, and returns the span of those that were held.
    pub fn remove(&mut self, blocks: &[BlockNumber]) -> Option<Span> {
        let (before, mut gone) = (self.removals, Vec::new());
        for row in 0..self.rows.len() {
            if let Some(block) = self.rows[row].block().filter(|block| blocks.contains(block)) {
                self.set(row, Row::Vacated(before), None);
                gone.push(Span::of(block));
            }
        }
        self.removals += gone.len() as u64;
        self.oldest = self.rows.iter().filter_map(Row::block).min();
        gone.into_iter().reduce(Span::join)
    }

    fn set(&mut self, row: usize, content: Row, layer: Option<Arc<L>>) {
        self.rows[row] = content;
        Arc::make_mut(&mut self.pages[row / PAGE_ROWS])[row % PAGE_ROWS] = layer;
    }

    #[inline]
    fn layer_of(&self, slot: Slot) -> Option<&L> {
        self.pages[slot.row() / PAGE_ROWS][slot.row() % PAGE_ROWS].as_deref()
    }

    /// Whether the slots that went stale at this count of removals must leave the bucket at this
    /// place now. Each has its own limit, so that no removal has to rewrite them all.
    pub fn is_overdue(&self, since: u64, place: usize) -> bool {
        let least = STALE_BLOCKS.max(self.rows.len() / BLOCKS_PER_STALE_BLOCK);
        self.removals - since >= (least + place % least) as u64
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
    /// Gives the layer a row, unless it has one or has no keys.
    pub fn admit(&mut self, layer: &Arc<L>) -> Result<Option<Source>> {
        let (block, keys) = (layer.number(), layer.key_count(self.tree));
        if keys == 0 || self.rows.iter().any(|row| row.block() == Some(block)) {
            return Ok(None);
        }
        let is_free = |row: &Row| matches!(row, Row::Vacated(at) if *at < self.swept_to);
        let row = self.rows.iter().position(is_free).unwrap_or(self.rows.len());
        if row >= MAX_ROWS || keys > MAX_KEYS_IN_BLOCK {
            return Err(Code::Overloaded.because(format!(
                "the window holds {MAX_ROWS} blocks of {MAX_KEYS_IN_BLOCK} keys a tree at most"
            )));
        }
        self.rows.resize(self.rows.len().max(row + 1), Row::Vacated(0));
        let pages = self.rows.len().div_ceil(PAGE_ROWS);
        self.pages.resize_with(pages, || [const { None }; PAGE_ROWS].into());
        self.set(row, Row::Held(block), Some(layer.clone()));
        self.oldest = Some(self.oldest.map_or(block, |oldest| oldest.min(block)));
        Ok(Some((row, 0..keys)))
    }

    /// Reads the keys of an admitted layer, by their ordinals.
    pub fn arrivals_of(&self, row: usize) -> impl Fn(usize) -> Result<Arrival> {
        let layer = self.pages[row / PAGE_ROWS][row % PAGE_ROWS].as_deref().expect("it is held");
        move |ordinal| {
            let (key, index) = layer.key(self.tree, ordinal)?;
            Ok((Entry::whole(&key, index), Slot::new(ordinal, row, index)))
        }
    }

    /// Whether [`Table::entry`] would not wait for the disk.
    pub fn is_warm(&self, slot: Slot) -> bool {
        self.layer_of(slot).is_none_or(|layer| layer.is_key_warm(self.tree, slot.ordinal()))
    }

    /// Reads the slot's whole key from its layer.
    #[inline]
    pub fn entry(&self, slot: Slot) -> Result<Entry> {
        let layer = self.layer_of(slot).expect("callers pass over the slots of removed blocks");
        let (key, index) = layer.key(self.tree, slot.ordinal())?;
        Ok(Entry::whole(&key, index))
    }
}
