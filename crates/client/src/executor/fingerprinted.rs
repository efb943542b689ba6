//! The values of published lists whose keys the view has only as fingerprints.
//!
//! A validator gets each key from its own execution, and so needs only to recognise it. It reads a
//! list mostly in the builder's order, so the place after the last first read is tried first.

use super::index::{Index, Key, KeyHash};
use super::keys_read::KeysRead;
use forkwood_trees::{Field, Fingerprint, Salt, TreeId, Values};
use std::sync::Arc;

/// No generation has this serial.
const SERIAL: usize = usize::MAX;

/// One part of a list.
#[derive(Clone)]
pub(super) struct Part {
    pub tree: TreeId,
    pub fingerprints: Arc<[Fingerprint]>,
    pub values: Values,
}

/// A clone has read what this one has, and shares the lists that it has so far.
#[derive(Clone)]
pub(super) struct Fingerprinted {
    lists: Arc<Lists>,
    /// By position.
    was_read: Vec<bool>,
    /// By tree, the part and the place in it that are likely to be next.
    next: Vec<(usize, usize)>,
}

/// Numbers its keys by their arrival.
#[derive(Clone)]
struct Lists {
    salt: Arc<Salt>,
    /// Each with its first position.
    parts: Vec<(u32, Part)>,
    index: Index,
    has_repeats: bool,
}

impl Fingerprinted {
    pub fn new(trees: usize) -> Self {
        let salt = Arc::new(Salt(rand::random()));
        let lists = Lists { salt, parts: Vec::new(), index: Index::default(), has_repeats: false };
        Self { lists: lists.into(), was_read: Vec::new(), next: vec![(0, 0); trees] }
    }

    /// The one that its parts must be made with.
    pub fn salt(&self) -> &Arc<Salt> {
        &self.lists.salt
    }

    pub fn len(&self) -> usize {
        self.was_read.len()
    }

    /// False if two listed keys with different values share a fingerprint. It must not be read then.
    #[must_use]
    pub fn add(&mut self, part: Part) -> bool {
        assert_eq!(part.fingerprints.len(), part.values.len());
        let (first, count) = (self.len() as u32, part.values.len());
        self.was_read.resize(self.len() + count, false);
        let Lists { parts, index, has_repeats, .. } = Arc::make_mut(&mut self.lists);
        parts.push((first, part.clone()));
        index.reserve(count);
        for (fingerprint, position) in part.fingerprints.iter().zip(first..) {
            let is_at = |position| holds(parts, position, part.tree, fingerprint);
            if let Some(earlier) = index.set(KeyHash::of(fingerprint), is_at, position) {
                let (number, at) = locate(parts, earlier);
                if parts[number].1.values[at] != part.values[(position - first) as usize] {
                    return false;
                }
                *has_repeats = true;
            }
        }
        true
    }

    /// The outer `None` is a miss.
    pub fn peek(&mut self, key: &Key) -> Option<Option<Field>> {
        self.find(key).map(|(_, value)| value)
    }

    /// [`Fingerprinted::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read(&mut self, key: &Key, read: &mut KeysRead) -> Option<Option<Field>> {
        let (position, value) = self.find(key)?;
        match std::mem::replace(&mut self.was_read[position], true) {
            true => {}
            false if self.lists.has_repeats => read.note(key),
            false => read.note_new_in(SERIAL, key),
        }
        Some(value)
    }

    #[inline]
    fn find(&mut self, key: &Key) -> Option<(usize, Option<Field>)> {
        let Lists { salt, parts, index, .. } = &*self.lists;
        let (fingerprint, next) = (salt.fingerprint(&key.field), &mut self.next[key.tree.at()]);
        let is_next = parts.get(next.0).is_some_and(|(_, part)| {
            part.tree == key.tree && part.fingerprints.get(next.1) == Some(&fingerprint)
        });
        let is_at = |position| holds(parts, position, key.tree, &fingerprint);
        let (number, at) = match is_next {
            true => *next,
            false => locate(parts, index.find(KeyHash::of(&fingerprint), is_at)?),
        };
        let (first, part) = &parts[number];
        let position = *first as usize + at;
        if is_next || !self.was_read[position] {
            *next = (number, at + 1);
        }
        Some((position, part.values[at]))
    }
}

/// The part that has a position, and its place there.
#[inline]
fn locate(parts: &[(u32, Part)], position: u32) -> (usize, usize) {
    let number = parts.partition_point(|(first, _)| *first <= position) - 1;
    (number, (position - parts[number].0) as usize)
}

#[inline]
fn holds(parts: &[(u32, Part)], position: u32, tree: TreeId, fingerprint: &Fingerprint) -> bool {
    let (number, at) = locate(parts, position);
    parts[number].1.tree == tree && parts[number].1.fingerprints[at] == *fingerprint
}

#[test]
fn it_finds_each_listed_key_in_any_order_and_no_other_and_notes_each_once() {
    let (mut lists, mut read) = (Fingerprinted::new(3), KeysRead::new(1000));
    let value = |tree: u8, n: u64| (!n.is_multiple_of(3)).then(|| Field::from(n << tree));
    for (tree, keys) in [(1, 0..50), (2, 30..80), (1, 40..100)] {
        let fingerprints = keys.clone().map(|n| lists.salt().fingerprint(&n.into())).collect();
        let values = keys.map(|n| value(tree, n)).collect();
        assert!(lists.add(Part { tree: TreeId(tree), fingerprints, values }));
    }
    for n in (0..60).chain((0..120).rev()) {
        for (tree, listed) in [(0, 0..0), (1, 0..100), (2, 30..80)] {
            let (key, expected) = (Key::new(TreeId(tree), n.into()), value(tree, n));
            assert_eq!(lists.read(&key, &mut read), listed.contains(&n).then_some(expected));
        }
    }
    let counts = read.list_after(&[]).unwrap().into_iter().map(|(tree, keys)| (tree.0, keys.len()));
    assert_eq!(Vec::from_iter(counts), [(1, 100), (2, 50)]);
}
