//! A bounded cache of the base's values, which also notes the keys that were really read.
//!
//! It holds a fixed number of keys, and besides those all that are fetched ahead for the block.
//! Branches share the values. Each has its own notes, so its key list tells nothing of the others.

use super::MAX_BLOCK_KEYS;
use super::fingerprinted::{Fingerprinted, Part};
use super::generation::{Generation, Trail};
use super::index::Key;
use super::keys_read::KeysRead;
use forkwood_trees::{Field, Salt, TreeId, Values};
use parking_lot::RwLock;
use std::sync::Arc;

pub(super) struct Cache {
    generation_keys: usize,
    values: Holder,
    /// By the parity of a generation's serial.
    trails: [Trail; 2],
    /// The lists that were loaded by name for this block.
    named: Option<Fingerprinted>,
    pub keys_read: KeysRead,
}

/// The base's values, in two generations: when the young one is full, the old one is dropped. A hit
/// in the old one makes its key young again, so keys in use stay.
#[derive(Clone)]
struct Generations {
    young: Generation,
    old: Generation,
    /// What the young one holds until the next block, once keys have been fetched ahead.
    size_for_block: Option<usize>,
}

/// Spares a view that has no branches a lock on each read.
enum Holder {
    Own(Generations),
    Shared(Arc<RwLock<Generations>>),
}

/// The most keys that one block may read, with a cache of that size.
pub(super) fn block_keys(generation_keys: usize) -> usize {
    generation_keys.max(MAX_BLOCK_KEYS)
}

impl Cache {
    pub fn new(generation_keys: usize) -> Self {
        Self {
            generation_keys,
            values: Holder::Own(Generations::default()),
            trails: <_>::default(),
            named: None,
            keys_read: KeysRead::new(block_keys(generation_keys)),
        }
    }

    /// A cache that has read what this one has. Each finds what the other adds.
    pub fn share(&mut self) -> Self {
        let shared = match &mut self.values {
            Holder::Own(values) => Arc::new(RwLock::new(std::mem::take(values))),
            Holder::Shared(values) => values.clone(),
        };
        self.values = Holder::Shared(shared.clone());
        Self {
            values: Holder::Shared(shared),
            trails: self.trails.clone(),
            named: self.named.clone(),
            keys_read: self.keys_read.share(),
            ..*self
        }
    }

    /// Ends the sharing, so that this cache can take the values of another state.
    pub fn make_own(&mut self) {
        if let Holder::Shared(values) = &mut self.values {
            let own = Arc::get_mut(values).map(|last| std::mem::take(last.get_mut()));
            self.values = Holder::Own(own.unwrap_or_else(|| values.read().clone()));
        }
    }

    /// The outer `None` is a miss.
    pub fn peek(&mut self, key: &Key) -> Option<Option<Field>> {
        if let Some(value) = self.named.as_mut().and_then(|named| named.peek(key)) {
            return Some(value);
        }
        let mut peek = |it: &Generation| it.peek(key, &mut self.trails[it.serial % 2]);
        self.values.read(|values| peek(&values.young).or_else(|| peek(&values.old)))
    }

    /// [`Cache::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read(&mut self, key: &Key) -> Option<Option<Field>> {
        let named = self.named.as_mut().and_then(|named| named.read(key, &mut self.keys_read));
        named.or_else(|| self.read_young(key)).or_else(|| self.make_young(key))
    }

    /// The salt for lists of `keys` more keys. If those would be too many, it forgets the others.
    pub fn salt_for(&mut self, keys: usize, trees: usize) -> Arc<Salt> {
        if self.named.as_ref().is_some_and(|it| it.len() + keys > block_keys(self.generation_keys))
        {
            self.forget_named();
        }
        self.keys_read.reserve(keys);
        self.named.get_or_insert_with(|| Fingerprinted::new(trees)).salt().clone()
    }

    /// False if that salt has been replaced, or does not tell the keys apart. In the second case all
    /// that was loaded with it is forgotten.
    pub fn add_named(&mut self, salt: &Arc<Salt>, parts: Vec<Part>) -> bool {
        let Some(named) = self.named.as_mut().filter(|it| Arc::ptr_eq(it.salt(), salt)) else {
            return false;
        };
        let is_added = parts.into_iter().all(|part| named.add(part));
        if !is_added {
            self.forget_named();
        }
        is_added
    }

    fn forget_named(&mut self) {
        self.named = None;
        self.keys_read.expect_repeats();
    }

    /// A key that is here already must come with the same value, unless [`Cache::make_own`] came
    /// before and [`Cache::start_block`] follows.
    pub fn add(&mut self, tree: TreeId, keys: &Arc<[Field]>, values: &Values) {
        assert_eq!(keys.len(), values.len());
        self.values.write(|it| {
            let (size, mut skipped) = (it.size_for_block.unwrap_or(self.generation_keys), 0);
            while skipped < keys.len() {
                it.turn_over_at(size);
                let count = (keys.len() - skipped).min(size - it.young.len());
                it.young.add(tree, keys, values, skipped..skipped + count);
                skipped += count;
            }
        });
    }

    /// Makes room for so many keys that are fetched ahead. Until the next block, neither they nor
    /// the usual number of misses push out a key that is here now.
    pub fn keep_for_block(&mut self, more_keys: usize) {
        let usual = self.generation_keys;
        let most = block_keys(usual).saturating_add(usual.saturating_mul(2));
        self.values.write(|it| {
            // The old keys take room again when they are read.
            let at_first = usual.saturating_add(it.young.len() + it.old.len());
            let size = it.size_for_block.unwrap_or(at_first).saturating_add(more_keys);
            it.size_for_block = Some(size.min(most));
        });
    }

    /// Counts a miss as read, once it has its answer.
    pub fn note_answered(&mut self, key: Key) {
        if self.read(&key).is_none() {
            self.keys_read.note(&key);
        }
    }

    pub fn rewind(&mut self) {
        self.trails.iter_mut().for_each(Trail::rewind);
    }

    /// Starts a new block. Call it once the last block's writes are added. Nothing counts as read
    /// any more.
    pub fn start_block(&mut self) {
        let Holder::Own(values) = &mut self.values else { unreachable!("it was made its own") };
        values.size_for_block = None;
        values.turn_over_at(self.generation_keys);
        values.young.stop_following();
        values.old.stop_following();
        (self.trails, self.named) = <_>::default();
        self.keys_read = KeysRead::new(block_keys(self.generation_keys));
    }

    #[inline]
    fn read_young(&mut self, key: &Key) -> Option<Option<Field>> {
        self.values.read(|it| {
            it.young.read(key, &mut self.trails[it.young.serial % 2], &mut self.keys_read)
        })
    }

    #[cold]
    fn make_young(&mut self, key: &Key) -> Option<Option<Field>> {
        let value = self.peek(key)?;
        self.add(key.tree, &[key.field].into(), &[value].into());
        self.read_young(key);
        Some(value)
    }
}

impl Generations {
    fn turn_over_at(&mut self, size: usize) {
        if self.young.len() >= size {
            let next = Generation::new(self.young.serial + 1);
            self.old = std::mem::replace(&mut self.young, next);
        }
    }
}

impl Default for Generations {
    fn default() -> Self {
        Self { young: Generation::new(1), old: Generation::new(0), size_for_block: None }
    }
}

impl Holder {
    #[inline]
    fn read<T>(&self, read: impl FnOnce(&Generations) -> T) -> T {
        let locked;
        read(match self {
            Self::Own(values) => values,
            Self::Shared(values) => {
                locked = values.read();
                &locked
            }
        })
    }

    fn write(&mut self, write: impl FnOnce(&mut Generations)) {
        match self {
            Self::Own(values) => write(values),
            Self::Shared(values) => write(&mut values.write()),
        }
    }
}

#[test]
fn a_value_that_a_block_has_replaced_is_never_read_again() {
    let mut cache = Cache::new(10);
    let keys = Arc::from([1, 2].map(Field::from));
    cache.add(TreeId(1), &keys, &[None, None].into());
    cache.add(TreeId(1), &keys[..1].into(), &[Some(Field::from(7))].into());
    cache.start_block();
    cache.rewind();
    let values = [1, 2].map(|key| cache.read(&Key::new(TreeId(1), Field::from(key))));
    assert_eq!(values, [Some(Some(Field::from(7))), Some(None)]);
}

#[test]
fn no_fingerprint_is_read_once_two_values_have_shared_one() {
    let (mut cache, key) = (Cache::new(10), Key::new(TreeId(1), Field::from(5)));
    let salt = cache.salt_for(3, 2);
    let part = |value: u64| Part {
        tree: key.tree,
        fingerprints: [salt.fingerprint(&key.field)].into(),
        values: [Some(value.into())].into(),
    };
    assert!(cache.add_named(&salt, vec![part(7), part(7)]));
    assert_eq!(cache.read(&key), Some(Some(Field::from(7))));
    assert!(!cache.add_named(&salt, vec![part(8)]));
    assert_eq!([cache.read(&key), cache.peek(&key)], [None, None]);
    assert!(!cache.add_named(&salt, vec![part(7)]) && cache.salt_for(1, 2) != salt);
}

#[test]
fn it_keeps_the_keys_in_use_and_no_more_than_twice_its_size() {
    let key = |n: u64| Key::new(TreeId(1), Field::from(n));
    let mut cache = Cache::new(10);
    for first in (0..999).step_by(3) {
        let keys: Arc<[Field]> = (first..first + 3).map(Field::from).collect();
        cache.add(TreeId(1), &keys, &keys.iter().copied().map(Some).collect());
        assert_eq!(cache.read(&key(0)), Some(Some(Field::ZERO)));
        assert!(cache.values.read(|it| it.young.len() + it.old.len()) <= 20);
    }
    assert_eq!(cache.peek(&key(1)), None);
    assert!((991..999).all(|n| cache.peek(&key(n)) == Some(Some(Field::from(n)))));
    assert_eq!(cache.peek(&Key::new(TreeId(2), Field::ZERO)), None);
    assert_eq!(cache.keys_read.list_after(&[]), Ok(vec![(TreeId(1), [Field::ZERO].into())]));
}

#[test]
fn it_keeps_what_a_block_has_fetched_ahead_and_shrinks_after_that_block() {
    let key = |n: u64| Key::new(TreeId(1), Field::from(n));
    let mut cache = Cache::new(10);
    let mut next = 0;
    for size in [3, 500, 700, 4, 4, 4, 4, 4, 4, 4] {
        // Each block also reads the keys of the one before it that are still here.
        let mut needed = Vec::from_iter((0..next).filter(|n| cache.peek(&key(*n)).is_some()));
        needed.truncate(size);
        let keys: Arc<[Field]> = (next..next + size as u64).map(Field::from).collect();
        needed.extend(next..next + size as u64);
        next += size as u64;
        cache.keep_for_block(size);
        cache.add(TreeId(1), &keys, &keys.iter().map(|_| None).collect());
        assert!(needed.iter().all(|n| cache.read(&key(*n)) == Some(None)));
        cache.start_block();
    }
    assert!(cache.values.read(|it| it.young.len() + it.old.len()) <= 2 * (10 + 8));
}
