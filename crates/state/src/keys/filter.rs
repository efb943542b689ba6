//! Tells in one bit that a segment has nothing for a key.
//!
//! A key goes to every holder of its tree, and most have no leaf for it. A filter cuts its segment's
//! range of keys into equal cells, and marks those that an entry may stand for or reach. Segments
//! never change, so a filter is never out of date, and merges resize it.

use super::entry::{Entry, KEY_BYTES, Words, shared_bytes, word_after};
use super::reach::Reach;
use forkwood_disk::Prefetch;

const WORD_BITS: usize = u64::BITS as usize;

pub struct Filter {
    cells: Box<[u64]>,
    /// A key is placed by its eight bytes after these, which the whole segment has in common.
    shared: usize,
    first_word: u64,
    last_word: u64,
    /// Cells a word, times 2^64.
    scale: u64,
}

/// One cell of a filter, which is on its way to the processor's cache.
#[derive(Clone, Copy)]
pub struct Cell<'a>(&'a u64, u64);

impl Cell<'_> {
    pub const MARKED: Self = Self(&1, 1);
    pub const CLEAR: Self = Self(&0, 0);

    #[inline]
    pub fn is_marked(self) -> bool {
        self.0 & self.1 != 0
    }
}

impl Filter {
    /// Takes a segment's entries. Only `with_gaps` is it of use for low leaves.
    pub fn new(entries: &[Entry], cells_per_entry: usize, with_gaps: bool) -> Self {
        let (first, last) = (&entries[0].ceiling, &entries[entries.len() - 1].ceiling);
        let shared = shared_bytes(first, last).min(KEY_BYTES - size_of::<u64>());
        let word = |key: &Words| word_after(key, shared);
        let (first_word, last_word) = (word(first), word(last));
        let words = (entries.len() * cells_per_entry).div_ceil(WORD_BITS);
        let scale =
            (((words * WORD_BITS) as u128) << 64) / (u128::from(last_word - first_word) + 1);
        let scale = scale.try_into().unwrap_or(u64::MAX);
        let mut filter =
            Self { cells: vec![0; words].into(), shared, first_word, last_word, scale };
        for (at, entry) in entries.iter().enumerate() {
            // From the next entry on, a search no longer meets this one.
            let next = entries.get(at + 1).map_or(last_word, |next| word(&next.ceiling));
            let gap = if with_gaps { filter.words_in(entry.reach()) } else { 0 };
            let end = word(&entry.ceiling).saturating_add(gap).min(next);
            for cell in filter.place(word(&entry.floor()))..=filter.place(end) {
                filter.cells[cell / WORD_BITS] |= 1 << (cell % WORD_BITS);
            }
        }
        filter
    }

    /// `key` is within the segment's range.
    #[inline]
    pub fn cell_of(&self, key: &Words) -> Cell<'_> {
        let cell = self.place(word_after(key, self.shared));
        let word = &self.cells[cell / WORD_BITS];
        Prefetch::hint(word);
        Cell(word, 1 << (cell % WORD_BITS))
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.cells) as u64
    }

    #[inline]
    fn place(&self, word: u64) -> usize {
        debug_assert!((self.first_word..=self.last_word).contains(&word));
        ((u128::from(word - self.first_word) * u128::from(self.scale)) >> 64) as usize
    }

    /// The most by which the words of two keys can differ, if one reaches the other.
    fn words_in(&self, reach: Reach) -> u64 {
        reach.in_units_of(8 * (KEY_BYTES - size_of::<u64>() - self.shared) as u32)
    }
}
