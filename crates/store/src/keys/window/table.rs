//! The layers that the window's index points into.

use super::{
    SortedKeys,
    bucket::{Arrival, MAX_KEYS_IN_BLOCK, MAX_ROWS, Slot},
};
use crate::keys::entry::Entry;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use std::sync::Arc;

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

pub struct Table<L> {
    tree: TreeId,
    /// A vacant row is used again, so that a slot names its layer in few bits.
    rows: Vec<Option<(BlockNumber, Arc<L>)>>,
}

impl<L> Table<L> {
    pub fn new(tree: TreeId) -> Self {
        Self { tree, rows: Vec::new() }
    }

    pub fn without(&self, blocks: &[BlockNumber]) -> Self {
        let kept = |row: &Option<_>| row.clone().filter(|(block, _)| !blocks.contains(block));
        Self { tree: self.tree, rows: self.rows.iter().map(kept).collect() }
    }

    pub fn has(&self, block: BlockNumber) -> bool {
        self.rows.iter().flatten().any(|(held, _)| *held == block)
    }

    #[inline]
    pub fn holds(&self, slot: Slot) -> bool {
        self.rows[slot.row()].is_some()
    }

    #[inline]
    pub fn block_of(&self, slot: Slot) -> BlockNumber {
        self.row_of(slot).0
    }

    pub fn span_of(&self, slots: &[Slot]) -> Span {
        let spans = slots.iter().map(|&slot| Span::of(self.block_of(slot)));
        spans.reduce(Span::join).expect("no bucket is empty")
    }

    #[inline]
    fn row_of(&self, slot: Slot) -> &(BlockNumber, Arc<L>) {
        self.rows[slot.row()].as_ref().expect("a row is vacated together with its slots")
    }
}

impl<L: SortedKeys> Table<L> {
    /// Gives the layer a row, and appends its keys to `arrivals`.
    pub fn admit(&mut self, layer: &Arc<L>, arrivals: &mut Vec<Arrival>) -> Result<()> {
        let (block, keys) = (layer.number(), layer.key_count(self.tree));
        if keys == 0 || self.has(block) {
            return Ok(());
        }
        let row = self.rows.iter().position(Option::is_none).unwrap_or(self.rows.len());
        if row >= MAX_ROWS || keys > MAX_KEYS_IN_BLOCK {
            return Err(Code::Overloaded.because(format!(
                "the window holds {MAX_ROWS} blocks of {MAX_KEYS_IN_BLOCK} keys a tree at most"
            )));
        }
        self.rows.resize(self.rows.len().max(row + 1), None);
        self.rows[row] = Some((block, layer.clone()));
        for ordinal in 0..keys {
            let (key, index) = layer.key(self.tree, ordinal)?;
            arrivals.push((Entry::whole(&key, index), Slot::new(ordinal, row, index)));
        }
        Ok(())
    }

    pub fn key_count(&self, layer: &L) -> usize {
        layer.key_count(self.tree)
    }

    /// Reads the slot's whole key from its layer.
    #[inline]
    pub fn entry(&self, slot: Slot) -> Result<Entry> {
        let (key, index) = self.row_of(slot).1.key(self.tree, slot.ordinal())?;
        Ok(Entry::whole(&key, index))
    }
}
