//! Finding keys that are stored elsewhere, in the lists that a view sends and receives anyway.
//!
//! An execution is bound by memory: it touches each key once or twice. So a view never copies a key
//! or a value into a table. Its tables take 16 to 32 bytes a key, and stay in a core's own cache
//! for a usual block. They are probed linearly, so that a larger block's slots can be loaded ahead,
//! which no library's table offers.

use foldhash::fast::RandomState;
use forkwood_trees::{Field, TreeId};
use std::hash::{BuildHasher, Hasher};
use std::{hint::black_box, sync::LazyLock};

const SLOTS_PER_KEY: usize = 2;
const FEWEST_KEYS: usize = 8;
const CACHED_BYTES: usize = 128 << 10;
pub(super) const WARMED_AT_ONCE: usize = 32;

/// A key of one tree, hashed once for all the tables that it is looked up in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key {
    pub tree: TreeId,
    pub field: Field,
    pub hash: KeyHash,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct KeyHash(u32);

/// Gives each key a position. Its owner knows which key is at which, and says so through `is_at`.
#[derive(Clone, Default)]
pub(super) struct Index {
    slots: Vec<Slot>,
    keys: usize,
}

/// With the hash at hand, the table grows without reading any key.
#[derive(Clone, Copy, Default)]
struct Slot {
    hash: KeyHash,
    /// Zero if it is free.
    past_position: u32,
}

/// Distinct keys, in the order in which they were added.
#[derive(Default)]
pub(super) struct KeySet {
    pub keys: Vec<Key>,
    index: Index,
}

impl Key {
    #[inline]
    pub fn new(tree: TreeId, field: Field) -> Self {
        // Random, since whoever sends a transaction chooses its keys.
        static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        let mut hasher = SEED.build_hasher();
        hasher.write_u8(tree.0);
        for half in field.as_bytes().as_chunks().0 {
            hasher.write_u128(u128::from_ne_bytes(*half));
        }
        Self { tree, field, hash: KeyHash((hasher.finish() >> 32) as u32) }
    }
}

impl Index {
    #[inline]
    pub fn find(&self, hash: KeyHash, is_at: impl Fn(u32) -> bool) -> Option<u32> {
        if self.keys == 0 {
            return None;
        }
        self.slots[self.place_of(hash, is_at)].position()
    }

    /// Gives the position that the key had before.
    #[inline]
    pub fn set(&mut self, hash: KeyHash, is_at: impl Fn(u32) -> bool, to: u32) -> Option<u32> {
        self.reserve(1);
        let place = self.place_of(hash, is_at);
        let earlier = std::mem::replace(&mut self.slots[place], Slot::new(hash, to)).position();
        self.keys += usize::from(earlier.is_none());
        earlier
    }

    /// Undoes the [`Index::set`] that moved a key to `position` and gave `earlier`.
    pub fn unset(&mut self, hash: KeyHash, position: u32, earlier: Option<u32>) {
        let mut gap = self.place_of(hash, |at| at == position);
        assert_eq!(self.slots[gap].position(), Some(position), "changes are undone newest first");
        if let Some(earlier) = earlier {
            self.slots[gap] = Slot::new(hash, earlier);
            return;
        }
        // A search ends at a free slot, so whatever was placed past this one moves up.
        let (count, mut place) = (self.slots.len(), self.after(gap));
        while self.slots[place].position().is_some() {
            let back_to = |earlier: usize| (place + count - earlier) % count;
            if back_to(self.home_of(self.slots[place].hash)) >= back_to(gap) {
                self.slots[gap] = self.slots[place];
                gap = place;
            }
            place = self.after(place);
        }
        self.slots[gap] = Slot::default();
        self.keys -= 1;
    }

    pub fn len(&self) -> usize {
        self.keys
    }

    pub fn positions(&self) -> impl Iterator<Item = u32> {
        self.slots.iter().filter_map(|slot| slot.position())
    }

    #[inline]
    pub fn reserve(&mut self, more: usize) {
        if (self.keys + more) * SLOTS_PER_KEY > self.slots.len() {
            self.grow((self.keys + more).max(2 * self.keys).max(FEWEST_KEYS));
        }
    }

    /// Whether a look-up is likely to miss the core's own cache.
    #[inline]
    pub fn is_large(&self) -> bool {
        size_of_val(&self.slots[..]) > CACHED_BYTES
    }

    /// Loads the slots of keys that are about to be looked up, so that their cache misses overlap.
    pub fn warm(&self, tree: TreeId, keys: &[Field]) {
        for keys in keys.chunks(WARMED_AT_ONCE).take_while(|_| self.is_large()) {
            let mut places = [0; WARMED_AT_ONCE];
            for (place, key) in places.iter_mut().zip(keys) {
                *place = self.home_of(Key::new(tree, *key).hash);
            }
            black_box(places.iter().fold(0, |all, place| all | self.slots[*place].past_position));
        }
    }

    /// Homes ascend with hashes, so this goes through both tables in order.
    #[cold]
    fn grow(&mut self, keys: usize) {
        let old = std::mem::replace(&mut self.slots, vec![Slot::default(); keys * SLOTS_PER_KEY]);
        for slot in old.into_iter().filter(|slot| slot.position().is_some()) {
            let place = self.place_of(slot.hash, |_| false);
            self.slots[place] = slot;
        }
    }

    /// That of the key's slot, or else of the free one that it would get.
    #[inline]
    fn place_of(&self, hash: KeyHash, is_at: impl Fn(u32) -> bool) -> usize {
        let mut place = self.home_of(hash);
        loop {
            let slot = self.slots[place];
            if slot.position().is_none_or(|position| slot.hash == hash && is_at(position)) {
                return place;
            }
            place = self.after(place);
        }
    }

    #[inline]
    fn home_of(&self, hash: KeyHash) -> usize {
        ((u128::from(hash.0) * self.slots.len() as u128) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.slots.len() { 0 } else { place + 1 }
    }
}

impl Slot {
    #[inline]
    fn new(hash: KeyHash, position: u32) -> Self {
        Self { hash, past_position: position + 1 }
    }

    #[inline]
    fn position(self) -> Option<u32> {
        self.past_position.checked_sub(1)
    }
}

impl KeySet {
    /// Whether it was new.
    pub fn add(&mut self, key: Key) -> bool {
        let is_at = |position: u32| self.keys[position as usize] == key;
        let is_new = self.index.find(key.hash, is_at).is_none();
        if is_new {
            self.index.set(key.hash, is_at, self.keys.len() as u32);
            self.keys.push(key);
        }
        is_new
    }
}

#[test]
fn keys_with_equal_hashes_keep_their_own_positions() {
    let mut index = Index::default();
    let hash = KeyHash(7);
    let keys = ['a', 'b', 'a'];
    let is = |key| move |position: u32| keys[position as usize] == key;
    assert_eq!([0, 1, 2].map(|at| index.set(hash, is(keys[at]), at as u32)), [None, None, Some(0)]);
    assert_eq!(['a', 'b', 'c'].map(|key| index.find(hash, is(key))), [Some(2), Some(1), None]);
    index.unset(hash, 2, Some(0));
    index.unset(hash, 1, None);
    assert_eq!(['a', 'b'].map(|key| index.find(hash, is(key))), [Some(0), None]);
}

#[test]
fn it_answers_as_a_map_does_while_it_grows_and_is_undone() {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        // Few hashes, at both ends, so that runs are long and wrap around.
        let hash = |key: u32| KeyHash((key % 23).wrapping_sub(15).wrapping_mul(1 << (seed % 28)));
        let (mut index, mut log) = (Index::default(), Vec::<(u32, Option<u32>)>::new());
        for _ in 0..600 {
            if rng.random_bool(0.6) {
                let key = rng.random_range(0..100);
                let earlier =
                    index.set(hash(key), |at| log[at as usize].0 == key, log.len() as u32);
                log.push((key, earlier));
            } else if let Some((key, earlier)) = log.pop() {
                index.unset(hash(key), log.len() as u32, earlier);
            }
            for key in 0..100 {
                let newest = log.iter().rposition(|it| it.0 == key).map(|at| at as u32);
                assert_eq!(index.find(hash(key), |at| log[at as usize].0 == key), newest);
            }
            assert_eq!(index.positions().count(), index.len());
        }
    }
}
