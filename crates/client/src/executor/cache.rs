//! A bounded cache of the base's values, which also notes the keys that were really read.
//!
//! It keeps each list of keys and the server's answer to it as they are, behind an [`Index`]. An
//! execution mostly reads a list in its order, so the key after the last one read is tried first,
//! which spares the index's cache miss.

use super::index::{Index, Key};
use forkwood_trees::{Field, TreeId, Values};
use std::{ops::Range, sync::Arc};

/// The newest lists, whose next keys are tried. A dry run makes one for each tree and pass.
const FOLLOWED_LISTS: usize = 8;
/// A read further ahead in a list than this is out of order, and says nothing about the next.
const MAX_SKIPPED_KEYS: usize = 64;

/// The base's values, in two generations: when the young one is full, the old one is dropped. A hit
/// in the old one makes its key young again, so keys in use stay.
pub(super) struct Cache {
    generation_keys: usize,
    young: Generation,
    old: Generation,
}

/// Numbers its keys by their arrival.
#[derive(Default)]
struct Generation {
    index: Index,
    lists: Vec<List>,
    /// By position.
    was_read: Vec<bool>,
    /// The positions that were read, in the order of their first reads.
    read: Vec<u32>,
    /// The lists before this one are not followed, since a later list may have newer values.
    first_followed: usize,
}

/// A list of keys. Those at the places `own` have the positions from `first` on.
struct List {
    first: u32,
    own: Range<usize>,
    /// The place of the key that is likely to be read next.
    next: usize,
    tree: TreeId,
    keys: Arc<[Field]>,
    values: Values,
}

impl Cache {
    pub fn new(generation_keys: usize) -> Self {
        Self { generation_keys, young: Generation::default(), old: Generation::default() }
    }

    /// The outer `None` is a miss.
    pub fn peek(&mut self, key: &Key) -> Option<Option<Field>> {
        self.young.find(key).or_else(|| self.old.find(key)).map(|(_, value)| value)
    }

    /// [`Cache::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read(&mut self, key: &Key) -> Option<Option<Field>> {
        let (position, value) = self.young.find(key).or_else(|| self.make_young(key))?;
        if !std::mem::replace(&mut self.young.was_read[position as usize], true) {
            self.young.read.push(position);
        }
        Some(value)
    }

    /// A key that is here already must come with the same value, unless [`Cache::start_block`]
    /// follows.
    pub fn add(&mut self, tree: TreeId, keys: &Arc<[Field]>, values: &Values) {
        assert_eq!(keys.len(), values.len());
        let mut skipped = 0;
        while skipped < keys.len() {
            if self.young.len() == self.generation_keys {
                self.old = std::mem::take(&mut self.young);
            }
            let count = (keys.len() - skipped).min(self.generation_keys - self.young.len());
            let first = self.young.len() as u32;
            let list = List {
                first,
                own: skipped..skipped + count,
                next: skipped,
                tree,
                keys: keys.clone(),
                values: values.clone(),
            };
            self.young.add(list);
            skipped += count;
        }
    }

    /// The keys that were read and are still here, in the order of their first reads. One that was
    /// read in both generations comes twice.
    pub fn keys_read(&self) -> impl Iterator<Item = (TreeId, Field)> {
        let keys = [&self.old, &self.young].into_iter().flat_map(|generation| {
            let places =
                generation.read.iter().map(|position| locate(&generation.lists, *position));
            places.map(|(list, at)| (generation.lists[list].tree, generation.lists[list].keys[at]))
        });
        keys.take(self.generation_keys)
    }

    pub fn rewind(&mut self) {
        for list in self.young.followed() {
            list.next = list.own.start;
        }
    }

    /// Starts a new block. Call it once the last block's writes are added. Nothing counts as read
    /// any more.
    pub fn start_block(&mut self) {
        for generation in [&mut self.old, &mut self.young] {
            generation.was_read.fill(false);
            generation.read.clear();
            generation.first_followed = generation.lists.len();
        }
    }

    fn make_young(&mut self, key: &Key) -> Option<(u32, Option<Field>)> {
        let (_, value) = self.old.find(key)?;
        self.add(key.tree, &[key.field].into(), &[value].into());
        self.young.find(key)
    }
}

impl Generation {
    fn len(&self) -> usize {
        self.was_read.len()
    }

    #[inline]
    fn followed(&mut self) -> &mut [List] {
        let first = self.first_followed.max(self.lists.len().saturating_sub(FOLLOWED_LISTS));
        &mut self.lists[first..]
    }

    #[inline]
    fn find(&mut self, key: &Key) -> Option<(u32, Option<Field>)> {
        for list in self.followed() {
            let at = list.next;
            if list.tree == key.tree && at < list.own.end && list.keys[at] == key.field {
                list.next += 1;
                return Some((list.first + (at - list.own.start) as u32, list.values[at]));
            }
        }
        let position = self.index.find(key.hash, |position| holds(&self.lists, position, key))?;
        let (list, at) = locate(&self.lists, position);
        let list = &mut self.lists[list];
        if (list.next..list.next + MAX_SKIPPED_KEYS).contains(&at) {
            list.next = at + 1;
        }
        Some((position, list.values[at]))
    }

    fn add(&mut self, list: List) {
        self.index.reserve(list.own.len());
        self.was_read.resize(self.len() + list.own.len(), false);
        self.lists.push(list);
        let list = &self.lists[self.lists.len() - 1];
        for (field, position) in list.keys[list.own.clone()].iter().zip(list.first..) {
            let key = Key::new(list.tree, *field);
            let is_at = |position| holds(&self.lists, position, &key);
            if let Some(earlier) = self.index.set(key.hash, is_at, position) {
                self.was_read[position as usize] = self.was_read[earlier as usize];
            }
        }
    }
}

/// The list that has a position, and its place there.
#[inline]
fn locate(lists: &[List], position: u32) -> (usize, usize) {
    let list = lists.partition_point(|list| list.first <= position) - 1;
    (list, lists[list].own.start + (position - lists[list].first) as usize)
}

#[inline]
fn holds(lists: &[List], position: u32, key: &Key) -> bool {
    let (list, at) = locate(lists, position);
    lists[list].tree == key.tree && lists[list].keys[at] == key.field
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
        assert!(cache.young.len() + cache.old.len() <= 20);
    }
    assert_eq!(cache.peek(&key(1)), None);
    assert!((991..999).all(|n| cache.peek(&key(n)) == Some(Some(Field::from(n)))));
    assert_eq!(cache.peek(&Key::new(TreeId(2), Field::ZERO)), None);
    assert_eq!(cache.keys_read().last(), Some((TreeId(1), Field::ZERO)));
    assert!(cache.keys_read().all(|(_, key)| key.is_zero()));
}
