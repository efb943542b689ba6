//! A bounded cache of the base's values, which also notes the keys that were really read.
//!
//! Branches share the values. Each has its own notes, so its key list tells nothing of the others.

use super::generation::{Generation, Trail};
use super::index::Key;
use super::keys_read::KeysRead;
use forkwood_trees::{Field, TreeId, Values};
use parking_lot::RwLock;
use std::sync::Arc;

pub(super) struct Cache {
    generation_keys: usize,
    values: Holder,
    /// By the parity of a generation's serial.
    trails: [Trail; 2],
    pub keys_read: KeysRead,
}

/// The base's values, in two generations: when the young one is full, the old one is dropped. A hit
/// in the old one makes its key young again, so keys in use stay.
#[derive(Clone)]
struct Generations {
    young: Generation,
    old: Generation,
}

/// Spares a view that has no branches a lock on each read.
enum Holder {
    Own(Generations),
    Shared(Arc<RwLock<Generations>>),
}

impl Cache {
    pub fn new(generation_keys: usize) -> Self {
        Self {
            generation_keys,
            values: Holder::Own(Generations::default()),
            trails: <_>::default(),
            keys_read: KeysRead::new(generation_keys),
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
        let mut peek = |it: &Generation| it.peek(key, &mut self.trails[it.serial % 2]);
        self.values.read(|values| peek(&values.young).or_else(|| peek(&values.old)))
    }

    /// [`Cache::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read(&mut self, key: &Key) -> Option<Option<Field>> {
        self.read_young(key).or_else(|| self.make_young(key))
    }

    /// A key that is here already must come with the same value, unless [`Cache::make_own`] came
    /// before and [`Cache::start_block`] follows.
    pub fn add(&mut self, tree: TreeId, keys: &Arc<[Field]>, values: &Values) {
        assert_eq!(keys.len(), values.len());
        self.values.write(|Generations { young, old }| {
            let mut skipped = 0;
            while skipped < keys.len() {
                if young.len() == self.generation_keys {
                    *old = std::mem::replace(young, Generation::new(young.serial + 1));
                }
                let count = (keys.len() - skipped).min(self.generation_keys - young.len());
                young.add(tree, keys, values, skipped..skipped + count);
                skipped += count;
            }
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
        values.young.stop_following();
        values.old.stop_following();
        self.trails = <_>::default();
        self.keys_read = KeysRead::new(self.generation_keys);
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

impl Default for Generations {
    fn default() -> Self {
        Self { young: Generation::new(1), old: Generation::new(0) }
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
    assert_eq!(Vec::from_iter(cache.keys_read.after(&[])), [(TreeId(1), Field::ZERO)]);
}
