//! A flat sorted list of the window's keys, 16 bytes each.

use super::{SortedKeys, Span, Table};
use crate::keys::entry::Entry;
use forkwood_trees::{LeafIndex, Result};
use std::{ops::Range, sync::Arc};

pub const FRAGMENT_BITS: u32 = 44;
const ORDINAL_BITS: u32 = 28;
const ROW_BITS: u32 = 16;
const INDEX_BITS: u32 = 40;
pub const MAX_KEYS_IN_BLOCK: usize = 1 << ORDINAL_BITS;
pub const MAX_ROWS: usize = 1 << ROW_BITS;
/// The slots between two samples fill four cache lines, which load side by side.
const SLOTS_PER_SAMPLE: usize = 16;
const SLOTS_PER_SPAN: usize = 64;

/// One key. From the top: the bits after its bucket's shared bytes, its place among its layer's
/// keys, its layer's row in the [`Table`], and its leaf's index.
#[derive(Clone, Copy)]
pub struct Slot(u128);

impl Slot {
    pub fn new(ordinal: usize, row: usize, index: LeafIndex) -> Self {
        Self(((ordinal as u128) << ROW_BITS | row as u128) << INDEX_BITS | u128::from(index.0))
    }

    /// Takes the top bits of `word`.
    #[inline]
    pub fn with_fragment(self, word: u64) -> Self {
        Self(self.0 << FRAGMENT_BITS >> FRAGMENT_BITS | u128::from(fragment_of(word)) << 64)
    }

    #[inline]
    pub fn fragment(self) -> u64 {
        fragment_of((self.0 >> 64) as u64)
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

#[inline]
pub fn fragment_of(word: u64) -> u64 {
    word & !(u64::MAX >> FRAGMENT_BITS)
}

/// Slots, sorted by key and then index. Slots of removed blocks may linger, in fragment order.
#[derive(Clone, Default)]
pub struct Run {
    pub slots: Arc<[Slot]>,
    /// The top of every few slots' fragment. These are few enough to stay in the cache.
    samples: Arc<[u32]>,
    spans: Arc<[Span]>,
}

impl Run {
    pub fn new<L>(slots: &[Slot], table: &Table<L>) -> Self {
        let samples = slots.iter().step_by(SLOTS_PER_SAMPLE).map(|slot| sample(slot.fragment()));
        let spans = slots.chunks(SLOTS_PER_SPAN).map(|slots| table.span_of(slots));
        Self { slots: slots.into(), samples: samples.collect(), spans: spans.collect() }
    }

    pub fn span(&self) -> Option<Span> {
        self.spans.iter().copied().reduce(Span::join)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots) + size_of_val(&*self.samples) + size_of_val(&*self.spans)
    }

    /// Where the slots with this fragment are, or would be.
    #[inline]
    pub fn ties(&self, fragment: u64) -> Range<usize> {
        let group = self.samples.partition_point(|&other| other < sample(fragment));
        let from = group.saturating_sub(1) * SLOTS_PER_SAMPLE;
        let near = self.slots[from..].iter().take(SLOTS_PER_SAMPLE);
        let from = from + near.filter(|slot| slot.fragment() < fragment).count();
        ties_from(&self.slots, from, fragment)
    }

    /// The stretches of `places` whose blocks are `worth` a look. The two ends are never skipped,
    /// since nearly every search ends there, and asking would only cost a cache miss.
    #[inline]
    pub fn stretches(
        &self,
        places: Range<usize>,
        worth: impl Fn(Span) -> bool,
    ) -> impl DoubleEndedIterator<Item = &[Slot]> {
        let Range { start, end } = places;
        let spans = start / SLOTS_PER_SPAN..end.div_ceil(SLOTS_PER_SPAN);
        let is_end = move |at| at * SLOTS_PER_SPAN <= start || (at + 1) * SLOTS_PER_SPAN >= end;
        spans.filter(move |&at| is_end(at) || worth(self.spans[at])).map(move |at| {
            &self.slots[start.max(at * SLOTS_PER_SPAN)..end.min((at + 1) * SLOTS_PER_SPAN)]
        })
    }
}

/// [`Run::ties`], when they are known to be at `from` or soon after.
#[inline]
fn ties_from(slots: &[Slot], from: usize, fragment: u64) -> Range<usize> {
    let start = gallop(slots, from, |slot| slot.fragment() < fragment);
    start..gallop(slots, start, |slot| slot.fragment() == fragment)
}

/// The first place from `from` on that does not satisfy `holds`, in steps that double.
#[inline]
fn gallop(slots: &[Slot], mut from: usize, holds: impl Fn(&Slot) -> bool) -> usize {
    let mut step = 1;
    while slots.get(from + step - 1).is_some_and(&holds) {
        (from, step) = (from + step, 2 * step);
    }
    from + slots[from..slots.len().min(from + step - 1)].partition_point(holds)
}

/// Where `probe` belongs among the `tied` slots, given how to tell a slot that is `below` it.
#[inline]
pub fn rank_among<L>(
    slots: &[Slot],
    tied: Range<usize>,
    table: &Table<L>,
    below: impl Fn(Slot) -> Result<bool>,
) -> Result<usize> {
    let Range { start: mut low, end: mut high } = tied;
    while low < high {
        let middle = (low + high) / 2;
        match (middle..high).find(|&at| table.holds(slots[at])) {
            Some(held) if below(slots[held])? => low = held + 1,
            _ => high = middle,
        }
    }
    Ok(low)
}

/// Merges two sorted lists, and leaves out the slots of removed blocks. Layers are read only
/// where fragments tie, and not even then if the fragments are `whole` ends of keys.
pub fn merge<L: SortedKeys>(
    many: &[Slot],
    few: &[Slot],
    whole: bool,
    table: &Table<L>,
) -> Result<Vec<Slot>> {
    let mut merged = Vec::with_capacity(many.len() + few.len());
    let mut copied = 0;
    let held = |slot: &&Slot| table.holds(**slot);
    for &slot in few.iter().filter(held) {
        let tied = ties_from(many, copied, slot.fragment());
        let rank = if tied.is_empty() || whole {
            rank_among(many, tied, table, |other| Ok(other.index() < slot.index()))?
        } else {
            let entry: Entry = table.entry(slot)?;
            rank_among(many, tied, table, |other| Ok(table.entry(other)? < entry))?
        };
        merged.extend(many[copied..rank].iter().filter(held));
        merged.push(slot);
        copied = rank;
    }
    merged.extend(many[copied..].iter().filter(held));
    Ok(merged)
}

#[inline]
fn sample(fragment: u64) -> u32 {
    (fragment >> 32) as u32
}
