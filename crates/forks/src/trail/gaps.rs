//! A filter over the keys whose low leaf a segment may have added.
//!
//! In a large state nearly every key's low leaf is the block's. The filter shows that with one bit,
//! where a search of the added keys waits for memory three times.

use super::log::{Change, Effect};
use forkwood_disk::Prefetch;
use forkwood_trees::{Field, Leaf};

/// An index of fewer keys stays in the cache, and gets no filter.
const FEWEST_KEYS: usize = 256;
/// The filter is made again, with four times as many, when it has fewer bits than this for a key.
const FEWEST_BITS_PER_KEY: usize = 16;
/// The filter spans the keys of Poseidon2's field, or all those added if some are above it. A key
/// past its end always passes.
const LEAST_SPAN: u64 = Field::FIRST_WORD_LIMIT;

/// Each bit stands for an equal range of keys. It is set if the range meets the *gap* of an added
/// leaf: from its key to the next key that it had then. A gap only ever narrows.
#[derive(Clone, Default)]
pub(super) struct Gaps {
    keys: usize,
    words: Vec<u64>,
    /// From a key's first word to its bit.
    shift: u32,
    /// The first bit of any gap that has no end, or is too wide to be set bit by bit.
    open_from: usize,
}

impl Gaps {
    /// Enters the last of `changes`, which adds a leaf.
    pub fn add(&mut self, changes: &[Change]) {
        self.keys += 1;
        if self.keys * FEWEST_BITS_PER_KEY <= self.words.len() * 64 {
            self.set(&changes[changes.len() - 1].leaf);
        } else if self.keys >= FEWEST_KEYS {
            let bits = 1_usize << (4 * FEWEST_BITS_PER_KEY * self.keys).ilog2();
            let adds = changes.iter().filter(|change| change.effect == Effect::Add);
            let span = adds.clone().fold(LEAST_SPAN, |span, add| span | add.leaf.key.word(0));
            (self.words, self.shift) = (vec![0; bits / 64], span.ilog2() + 1 - bits.ilog2());
            self.open_from = bits;
            adds.for_each(|add| self.set(&add.leaf));
        }
    }

    fn set(&mut self, leaf: &Leaf) {
        let (first, mut last) = (self.bit(&leaf.key), self.bit(&leaf.next_key));
        if leaf.next_key.is_zero() || last >= first + 64 {
            (self.open_from, last) = (self.open_from.min(first), first);
        }
        for bit in first..(last + 1).min(self.words.len() * 64) {
            self.words[bit / 64] |= 1 << (bit % 64);
        }
    }

    #[inline]
    fn bit(&self, key: &Field) -> usize {
        (key.word(0) >> self.shift) as usize
    }

    #[inline]
    pub fn prefetch(&self, key: &Field) {
        self.words.get(self.bit(key) / 64).inspect(|&word| Prefetch::hint(word));
    }

    /// False only if no added leaf has this key.
    #[inline]
    pub fn may_have(&self, key: &Field) -> bool {
        let bit = self.bit(key);
        self.words.get(bit / 64).is_none_or(|word| word >> (bit % 64) & 1 == 1)
    }

    /// False only if no added leaf has ever been this key's low leaf.
    #[inline]
    pub fn may_cover(&self, key: &Field) -> bool {
        self.bit(key) >= self.open_from || self.may_have(key)
    }
}

#[test]
fn every_key_in_a_gap_passes_at_any_size_and_few_others_do() {
    let key = |word: u64| {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&word.to_be_bytes());
        Field::new(bytes)
    };
    let (mut gaps, mut changes) = (Gaps::default(), Vec::new());
    let mut add = |from: u64, to: u64| {
        let leaf = Leaf { key: key(from), next_key: key(to), ..Leaf::EMPTY };
        changes.push(Change { index: 0, leaf, number: 0, effect: Effect::Add });
        gaps.add(&changes);
    };
    let (apart, width, wide) = (1_u64 << 48, 1_u64 << 44, 0x28_u64 << 56);
    (1..=5000).for_each(|n| add(n * apart, n * apart + width));
    add(wide, wide + (1 << 56));
    add(wide + (2 << 56), 0);

    for start in (1..=5000).map(|n| n * apart) {
        assert!(gaps.may_have(&key(start)));
        assert!([0, width / 2, width - 1].iter().all(|into| gaps.may_cover(&key(start + into))));
        assert!(!gaps.may_cover(&key(start + apart / 2)));
    }
    assert!([1, 1 << 55, 5 << 56].iter().all(|into| gaps.may_cover(&key(wide + into))));
    assert!(!gaps.may_have(&key(wide + (1 << 55))));
}
