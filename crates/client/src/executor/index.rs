//! Finding keys that are stored elsewhere, in the lists that a view sends and receives anyway.
//!
//! An execution is bound by memory: it touches each key once or twice. So a view never copies a key
//! or a value into a table. Its tables take 9 bytes a key, and stay in a core's own cache.

use foldhash::fast::RandomState;
use forkwood_trees::{Field, Fingerprint, TreeId};
use hashbrown::{HashTable, hash_table::Entry};
use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

/// A key of one tree, hashed once for all the tables that it is looked up in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key {
    pub tree: TreeId,
    pub field: Field,
    pub hash: KeyHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct KeyHash(u32);

/// Gives each key a position. Its owner knows which key is at which, and says so through `is_at`.
#[derive(Clone, Default)]
pub(super) struct Index(HashTable<Slot>);

/// With the hash at hand, the table grows without reading any key.
#[derive(Clone, Copy)]
struct Slot {
    hash: KeyHash,
    position: u32,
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

impl KeyHash {
    /// A fingerprint is a random hash already.
    #[inline]
    pub fn of(&[a, b, c, d, ..]: &Fingerprint) -> Self {
        Self(u32::from_ne_bytes([a, b, c, d]))
    }

    /// The table takes its bucket from the lowest bits and its tag from the highest.
    #[inline]
    fn widened(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

impl Index {
    #[inline]
    pub fn find(&self, hash: KeyHash, is_at: impl Fn(u32) -> bool) -> Option<u32> {
        let slot = self.0.find(hash.widened(), |slot| slot.hash == hash && is_at(slot.position));
        slot.map(|slot| slot.position)
    }

    /// Gives the position that the key had before.
    #[inline]
    pub fn set(&mut self, hash: KeyHash, is_at: impl Fn(u32) -> bool, to: u32) -> Option<u32> {
        let matches = |slot: &Slot| slot.hash == hash && is_at(slot.position);
        match self.0.entry(hash.widened(), matches, |slot| slot.hash.widened()) {
            Entry::Occupied(mut slot) => Some(std::mem::replace(&mut slot.get_mut().position, to)),
            Entry::Vacant(slot) => {
                slot.insert(Slot { hash, position: to });
                None
            }
        }
    }

    /// Undoes the [`Index::set`] that moved a key to `position` and gave `earlier`.
    pub fn unset(&mut self, hash: KeyHash, position: u32, earlier: Option<u32>) {
        let slot = self.0.find_entry(hash.widened(), |slot| slot.position == position);
        let Ok(mut slot) = slot else { unreachable!("changes are undone newest first") };
        match earlier {
            Some(earlier) => slot.get_mut().position = earlier,
            None => drop(slot.remove()),
        }
    }

    pub fn positions(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|slot| slot.position)
    }

    pub fn reserve(&mut self, more: usize) {
        self.0.reserve(more, |slot| slot.hash.widened());
    }
}

impl KeySet {
    pub fn contains(&self, key: &Key) -> bool {
        self.index.find(key.hash, |position| self.keys[position as usize] == *key).is_some()
    }

    /// Whether it was new.
    pub fn add(&mut self, key: Key) -> bool {
        let is_new = !self.contains(&key);
        if is_new {
            let is_at = |position: u32| self.keys[position as usize] == key;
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
