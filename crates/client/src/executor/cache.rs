//! A bounded cache of the base's values, which also notes the keys that were really read.

use super::key::{Key, KeyMap};
use forkwood_trees::Field;

/// Two generations: when the young one is full, the old one is dropped. A hit in the old one makes
/// its key young again, so keys in use stay.
pub(super) struct Cache {
    generation_keys: usize,
    young: KeyMap<Cached>,
    old: KeyMap<Cached>,
    /// In the order of their first reads. A key that was dropped and read again is here twice.
    pub read: Vec<Key>,
}

#[derive(Clone, Copy)]
struct Cached {
    value: Option<Field>,
    was_read: bool,
}

impl Cache {
    pub fn new(generation_keys: usize) -> Self {
        let (young, old, read) = Default::default();
        Self { generation_keys, young, old, read }
    }

    /// The outer `None` is a miss.
    pub fn peek(&self, key: Key) -> Option<Option<Field>> {
        self.young.get(&key).or_else(|| self.old.get(&key)).map(|cached| cached.value)
    }

    /// [`Cache::peek`] that counts as a read if it hits.
    pub fn read(&mut self, key: Key) -> Option<Option<Field>> {
        let cached = match self.young.get_mut(&key) {
            Some(young) => std::mem::replace(young, Cached { was_read: true, ..*young }),
            None => {
                let old = self.old.swap_remove(&key)?;
                self.add(key, Cached { was_read: true, ..old });
                old
            }
        };
        if !cached.was_read && self.read.len() < self.generation_keys {
            self.read.push(key);
        }
        Some(cached.value)
    }

    pub fn extend(&mut self, values: impl ExactSizeIterator<Item = (Key, Option<Field>)>) {
        self.young.reserve(values.len().min(self.generation_keys - self.young.len()));
        values.for_each(|(key, value)| self.add(key, Cached { value, was_read: false }));
    }

    fn add(&mut self, key: Key, cached: Cached) {
        if self.young.len() == self.generation_keys {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.entry(key).or_insert(cached);
    }
}

#[test]
fn it_keeps_the_keys_in_use_and_no_more_than_twice_its_size() {
    let key = |n: u64| Key(forkwood_trees::TreeId(1), Field::from(n));
    let mut cache = Cache::new(10);
    for n in 0..1000 {
        cache.extend([(key(n), Some(Field::from(n)))].into_iter());
        assert_eq!(cache.read(key(0)), Some(Some(Field::ZERO)));
        assert!(cache.young.len() + cache.old.len() <= 20);
    }
    assert_eq!((cache.peek(key(1)), cache.peek(key(992))), (None, Some(Some(Field::from(992)))));
    assert_eq!(cache.read, [key(0)]);
}
