//! A short sorted stretch of the window's keys. It is replaced, never changed.

use super::{SortedKeys, Span, Table};
use crate::keys::{
    entry::{Entry, KEY_BYTES, Words, shared_bytes, word_after},
    pieces,
};
use forkwood_trees::{LeafIndex, Result};
use std::sync::Arc;

/// A block copies every bucket that it adds to, so smaller ones make adding cheaper.
const MAX_SLOTS: usize = 64;
const FRAGMENT_BITS: u32 = 44;
const ORDINAL_BITS: u32 = 28;
const ROW_BITS: u32 = 16;
const INDEX_BITS: u32 = 40;
pub const MAX_KEYS_IN_BLOCK: usize = 1 << ORDINAL_BITS;
pub const MAX_ROWS: usize = 1 << ROW_BITS;

/// One key in 16 bytes. From the top: the bits after its bucket's shared bytes, its place among
/// its layer's keys, its layer's row in the [`Table`], and its leaf's index.
#[derive(Clone, Copy)]
pub struct Slot(u128);

impl Slot {
    pub fn new(ordinal: usize, row: usize, index: LeafIndex) -> Self {
        Self(((ordinal as u128) << ROW_BITS | row as u128) << INDEX_BITS | u128::from(index.0))
    }

    #[inline]
    fn with_fragment(self, fragment: u64) -> Self {
        Self(self.0 << FRAGMENT_BITS >> FRAGMENT_BITS | u128::from(fragment) << 64)
    }

    /// In the top bits of a word.
    #[inline]
    fn fragment(self) -> u64 {
        top_bits((self.0 >> 64) as u64)
    }

    #[inline]
    pub fn ordinal(self) -> usize {
        (self.0 >> (INDEX_BITS + ROW_BITS)) as usize % MAX_KEYS_IN_BLOCK
    }

    #[inline]
    pub fn row(self) -> usize {
        (self.0 >> INDEX_BITS) as usize % MAX_ROWS
    }

    #[inline]
    pub fn index(self) -> LeafIndex {
        LeafIndex(self.0 as u64 % (1 << INDEX_BITS))
    }
}

/// A key on its way in.
pub type Arrival = (Entry, Slot);

#[derive(Clone)]
pub struct Bucket {
    /// No slot sorts below it, and none of the bucket before sorts above it.
    pub fence: Entry,
    /// How many bytes every key has in common with the fence.
    shared: usize,
    pub span: Span,
    /// By key and then index. Never empty.
    pub slots: Arc<[Slot]>,
}

impl Bucket {
    /// Appends buckets that hold just the sorted `arrivals`.
    pub fn build<L>(arrivals: &[Arrival], table: &Table<L>, out: &mut Vec<Self>) {
        for piece in pieces(arrivals, MAX_SLOTS) {
            let (fence, last) = (piece[0].0, piece[piece.len() - 1].0);
            let shared = shared_bytes(&fence.ceiling, &last.ceiling);
            let slots: Arc<[Slot]> = piece.iter().map(|arrival| place(arrival, shared)).collect();
            out.push(Self { fence, shared, span: table.span_of(&slots), slots });
        }
    }

    /// Appends what the bucket becomes with some sorted `arrivals`, all of blocks within `span`.
    pub fn insert<L: SortedKeys>(
        &self,
        arrivals: &[Arrival],
        span: Span,
        table: &Table<L>,
        out: &mut Vec<Self>,
    ) -> Result<()> {
        let (first, last) = (&arrivals[0].0, &arrivals[arrivals.len() - 1].0);
        let shared = |entry: &Entry| shared_bytes(&self.fence.ceiling, &entry.ceiling);
        let shared = self.shared.min(shared(first)).min(shared(last));
        let mut slots = Vec::with_capacity(self.slots.len() + arrivals.len());
        let mut copied = 0;
        for arrival in arrivals {
            let rank = self.rank(&arrival.0, table)?.max(copied);
            self.copy_widened(copied..rank, shared, &mut slots);
            slots.push(place(arrival, shared));
            copied = rank;
        }
        self.copy_widened(copied..self.slots.len(), shared, &mut slots);
        if slots.len() <= MAX_SLOTS {
            let (fence, span) = (self.fence.min(*first), self.span.join(span));
            out.push(Self { fence, shared, span, slots: slots.into() });
            return Ok(());
        }
        pieces(&slots, MAX_SLOTS).try_for_each(|piece| Self::split_off(piece, shared, table, out))
    }

    /// Copies slots into a bucket whose keys share only `shared` bytes.
    fn copy_widened(&self, slots: std::ops::Range<usize>, shared: usize, out: &mut Vec<Slot>) {
        if shared == self.shared {
            return out.extend_from_slice(&self.slots[slots]);
        }
        let bits = 8 * (self.shared - shared) as u32;
        let lower = |word: u64| word.checked_shr(bits).unwrap_or(0);
        let head = word_after(&self.fence.ceiling, shared) & !lower(u64::MAX);
        let widen = |slot: &Slot| slot.with_fragment(top_bits(head | lower(slot.fragment())));
        out.extend(self.slots[slots].iter().map(widen));
    }

    fn split_off<L: SortedKeys>(
        slots: &[Slot],
        shared: usize,
        table: &Table<L>,
        out: &mut Vec<Self>,
    ) -> Result<()> {
        // Reading every key again is slow, and pays only if the fragments no longer tell them apart.
        let ties = slots.windows(2).filter(|pair| pair[0].fragment() == pair[1].fragment());
        if ties.count() > slots.len() / 8 {
            let reread = slots.iter().map(|&slot| Ok((table.entry(slot)?, slot)));
            Self::build(&reread.collect::<Result<Vec<_>>>()?, table, out);
        } else {
            let (fence, span) = (table.entry(slots[0])?, table.span_of(slots));
            out.push(Self { fence, shared, span, slots: slots.into() });
        }
        Ok(())
    }

    /// What is left without the keys of the table's vacant rows.
    pub fn sweep<L>(&self, table: &Table<L>) -> Option<Self> {
        if self.slots.iter().all(|&slot| table.holds(slot)) {
            return Some(self.clone());
        }
        let kept: Arc<[Slot]> = self.slots.iter().copied().filter(|&s| table.holds(s)).collect();
        (!kept.is_empty()).then(|| Self { span: table.span_of(&kept), slots: kept, ..*self })
    }

    /// How many slots sort below `probe`. Reads a layer only for a fragment equal to the probe's.
    #[inline]
    pub fn rank<L: SortedKeys>(&self, probe: &Entry, table: &Table<L>) -> Result<usize> {
        if shared_bytes(&self.fence.ceiling, &probe.ceiling) < self.shared {
            return Ok(if *probe < self.fence { 0 } else { self.slots.len() });
        }
        // Counting loads every cache line at once, where halving would wait for each in turn.
        let wanted = fragment(&probe.ceiling, self.shared);
        let mut low = self.slots.iter().filter(|slot| slot.fragment() < wanted).count();
        let mut high =
            low + self.slots[low..].iter().take_while(|s| s.fragment() == wanted).count();
        let fragments_are_whole = 8 * (KEY_BYTES - self.shared) <= FRAGMENT_BITS as usize;
        while low < high {
            let middle = (low + high) / 2;
            let below = if fragments_are_whole {
                self.slots[middle].index() < probe.index()
            } else {
                table.entry(self.slots[middle])? < *probe
            };
            (low, high) = if below { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }
}

#[inline]
fn place((entry, slot): &Arrival, shared: usize) -> Slot {
    slot.with_fragment(fragment(&entry.ceiling, shared))
}

#[inline]
fn fragment(key: &Words, shared: usize) -> u64 {
    top_bits(word_after(key, shared))
}

#[inline]
fn top_bits(word: u64) -> u64 {
    word & !(u64::MAX >> FRAGMENT_BITS)
}
