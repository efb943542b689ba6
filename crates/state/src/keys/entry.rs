//! An index entry: a leaf's index and as much of its key as sets it apart from its neighbours.

use super::Leaves;
use super::reach::Reach;
use forkwood_trees::{Code, Field, Leaf, LeafIndex, MAX_TREE_SIZE, Result};
use std::cmp::Ordering;

pub const KEY_BYTES: usize = 32;

/// A key as big-endian words, which compare as the key does.
pub type Words = [u64; 4];

/// Stands for the one stored key that starts with the entry's known bytes.
///
/// Entries are *apart* when neither one's known bytes start the other's, or both are whole. Entries
/// that are apart sort as their keys do, and repeats of a key sort by index. The reach
/// plays no part in the order.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The known bytes followed by ones: the largest key that the entry could stand for.
    pub ceiling: Words,
    /// The index, then the number of known bytes in a form that is lowest for a whole key, so
    /// that a probe for a key and an index never sorts after the entry that it looks for.
    /// The lowest [`REACH_BITS`] are the reach.
    tag: u64,
}

const REACH_BITS: u32 = u16::BITS;
const KNOWN_BITS: u32 = 6;

impl Ord for Entry {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |entry: &Self| (entry.ceiling, entry.tag >> REACH_BITS);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Entry {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Entry {}

impl From<(Field, LeafIndex)> for Entry {
    #[inline]
    fn from((key, index): (Field, LeafIndex)) -> Self {
        Self::whole(&key, index)
    }
}

impl Entry {
    #[inline]
    pub(super) fn new(key: Words, known: usize, index: u64, reach: Reach) -> Self {
        let mask = &PREFIX_MASKS[known];
        let rank = index << KNOWN_BITS | (known ^ KEY_BYTES) as u64;
        let tag = rank << REACH_BITS | u64::from(reach.0);
        Self { ceiling: std::array::from_fn(|n| key[n] | !mask[n]), tag }
    }

    #[inline]
    pub fn whole(key: &Field, index: LeafIndex) -> Self {
        Self::new(words(key.as_bytes()), KEY_BYTES, index.0.min(MAX_TREE_SIZE), Reach::UNBOUNDED)
    }

    /// The entry of an indexed tree's leaf, with its reach.
    pub fn linked(leaf: &Leaf, index: LeafIndex) -> Self {
        Self::new(words(leaf.key.as_bytes()), KEY_BYTES, index.0, Reach::of(leaf))
    }

    #[inline]
    pub(super) fn reach(&self) -> Reach {
        Reach(self.tag as u16)
    }

    /// False only if the leaf's next key is at most `key`.
    #[inline]
    pub fn reaches(&self, key: &Words) -> bool {
        let reach = self.reach();
        reach == Reach::UNBOUNDED || Reach::between(&self.ceiling, key) <= reach
    }

    /// All that this entry and another of the same leaf know.
    fn joined(&self, other: &Self) -> Self {
        let longer = if self.known() >= other.known() { self } else { other };
        Self::new(longer.ceiling, longer.known(), self.index().0, self.reach().min(other.reach()))
    }

    #[inline]
    pub fn index(&self) -> LeafIndex {
        LeafIndex(self.tag >> (REACH_BITS + KNOWN_BITS))
    }

    #[inline]
    pub fn known(&self) -> usize {
        ((self.tag >> REACH_BITS) as usize % (1 << KNOWN_BITS)) ^ KEY_BYTES
    }

    /// The smallest key that the entry could stand for.
    #[inline]
    pub fn floor(&self) -> Words {
        let mask = &PREFIX_MASKS[self.known()];
        std::array::from_fn(|n| self.ceiling[n] & mask[n])
    }

    /// Whether the entry could stand for `key`.
    #[inline]
    pub fn covers(&self, key: &Words) -> bool {
        shared_bytes(&self.ceiling, key) >= self.known()
    }

    /// Whether `later` has the same whole key at a higher index.
    pub fn is_repeated_by(&self, later: &Self) -> bool {
        let whole = self.known() == KEY_BYTES && later.known() == KEY_BYTES;
        whole && self.ceiling == later.ceiling && self.index() < later.index()
    }

    /// Learns the rest of the key from the leaf.
    pub fn complete(&mut self, leaves: &dyn Leaves) -> Result<()> {
        if self.known() < KEY_BYTES {
            *self = self.checked_whole(leaves)?;
        }
        Ok(())
    }

    /// The entry with its leaf's whole key, or `Corrupt` if the two disagree.
    pub fn checked_whole(&self, leaves: &dyn Leaves) -> Result<Self> {
        let key = words(leaves.key_at(self.index())?.as_bytes());
        let whole = Self::new(key, KEY_BYTES, self.index().0, self.reach());
        if self.covers(&whole.ceiling) {
            return Ok(whole);
        }
        let index = self.index();
        Err(Code::Corrupt.because(format!("the key index disagrees with leaf {index}")))
    }
}

/// Sorts entries from several sources, joins those of one leaf, and completes those that are not
/// apart.
pub fn settle(entries: &mut Vec<Entry>, leaves: &dyn Leaves) -> Result<()> {
    loop {
        // The stable sort finds the sorted stretches, so this costs only a merge.
        entries.sort();
        entries.dedup_by(|later, earlier| {
            let is_same_leaf = later.index() == earlier.index();
            if is_same_leaf {
                *earlier = earlier.joined(later);
            }
            is_same_leaf
        });
        let mut settled = true;
        for at in 1..entries.len() {
            let vaguer = if entries[at].known() <= entries[at - 1].known() { at } else { at - 1 };
            let known = entries[vaguer].known();
            let shared = shared_bytes(&entries[at - 1].ceiling, &entries[at].ceiling);
            if known < KEY_BYTES && shared >= known {
                // Everything else with the same known bytes goes in this round too.
                let twin = entries[at - 1].known() == entries[at].known();
                entries[vaguer].complete(leaves)?;
                if twin {
                    entries[at - 1].complete(leaves)?;
                }
                settled = false;
            }
        }
        if settled {
            return Ok(());
        }
    }
}

/// Completes the two ends of a sorted list, which makes its range exact, and cuts the others down
/// to `spare_bytes` more than keeps them apart.
pub fn trim(entries: &mut [Entry], spare_bytes: usize, leaves: &dyn Leaves) -> Result<()> {
    let last = entries.len() - 1;
    entries[0].complete(leaves)?;
    entries[last].complete(leaves)?;
    let mut before = shared_bytes(&entries[0].ceiling, &entries[last.min(1)].ceiling);
    for at in 1..last {
        let entry = entries[at];
        let after = shared_bytes(&entry.ceiling, &entries[at + 1].ceiling);
        let known = entry.known().min(before.max(after) + 1 + spare_bytes);
        entries[at] = Entry::new(entry.ceiling, known, entry.index().0, entry.reach());
        before = after;
    }
    Ok(())
}

#[inline]
pub fn words(bytes: &[u8; KEY_BYTES]) -> Words {
    std::array::from_fn(|n| u64::from_be_bytes(bytes.as_chunks().0[n]))
}

#[inline]
pub fn bytes(key: &Words) -> [u8; KEY_BYTES] {
    let mut bytes = [0; KEY_BYTES];
    for (word, chunk) in key.iter().zip(bytes.as_chunks_mut().0) {
        *chunk = word.to_be_bytes();
    }
    bytes
}

/// The length of the two keys' common prefix.
#[inline]
pub fn shared_bytes(a: &Words, b: &Words) -> usize {
    let differs = (0..4).find(|&n| a[n] != b[n]);
    differs.map_or(KEY_BYTES, |n| 8 * n + (a[n] ^ b[n]).leading_zeros() as usize / 8)
}

/// The eight bytes after the first `skip`. Among keys that share those, it rises with the key.
#[inline]
pub fn word_after(key: &Words, skip: usize) -> u64 {
    let word = |n: usize| u128::from(key.get(n).copied().unwrap_or(0));
    ((word(skip / 8) << 64 | word(skip / 8 + 1)) << (skip % 8 * 8) >> 64) as u64
}

/// The first `shared` bytes of `head`, then the rest of `tail`.
#[inline]
pub fn splice(head: &Words, shared: usize, tail: &Words) -> Words {
    let mask = &PREFIX_MASKS[shared];
    std::array::from_fn(|n| head[n] & mask[n] | tail[n] & !mask[n])
}

/// Mask `n` has ones in its first `n` bytes. Every six-bit length has one, so decoding cannot
/// panic.
static PREFIX_MASKS: [Words; 64] = {
    let mut masks = [[u64::MAX; 4]; 64];
    masks[0] = [0; 4];
    let mut byte = 0;
    while byte < KEY_BYTES {
        masks[byte + 1] = masks[byte];
        masks[byte + 1][byte / 8] |= 0xff << (56 - byte % 8 * 8);
        byte += 1;
    }
    masks
};
