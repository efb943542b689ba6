//! Some of the base's values, and a view's way through them.
//!
//! A generation keeps each list of keys and the server's answer to it as they are, behind an
//! [`Index`]. An execution mostly reads a list in its order, so the key after the last one read is
//! tried first, which spares the index's cache miss.

use super::index::{Index, Key};
use super::keys_read::KeysRead;
use forkwood_trees::{Field, TreeId, Values};
use std::{ops::Range, sync::Arc};

/// The lists whose next keys are tried. A block reads one at a time for each tree and dry pass.
const FOLLOWED_LISTS: usize = 16;
/// A read further ahead in a list than this is out of order, and says nothing about the next.
const MAX_SKIPPED_KEYS: usize = 64;

/// Numbers its keys by their arrival. Reading does not change it, so branches read side by side.
#[derive(Clone, Default)]
pub(super) struct Generation {
    /// One more than that of the generation before it.
    pub serial: usize,
    index: Index,
    lists: Vec<List>,
    /// By position: the one at which that key first came.
    first_positions: Vec<u32>,
    /// The lists before this one are not followed, since a later list may have newer values.
    first_followed: usize,
}

/// A list of keys. Those at the places `own` have the positions from `first` on.
#[derive(Clone)]
struct List {
    first: u32,
    own: Range<usize>,
    tree: TreeId,
    keys: Arc<[Field]>,
    values: Values,
}

/// What one view has read of one generation.
#[derive(Clone, Default)]
pub(super) struct Trail {
    serial: usize,
    /// By a key's first position, for as many as there were at the last read.
    was_read: Vec<bool>,
    /// The lists that are being read in their order, each with the place that is likely to be next.
    next: Vec<(usize, usize)>,
}

impl Generation {
    pub fn new(serial: usize) -> Self {
        Self { serial, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.first_positions.len()
    }

    #[inline]
    pub fn peek(&self, key: &Key, trail: &mut Trail) -> Option<Option<Field>> {
        self.find(key, trail).map(|(_, value)| value)
    }

    #[inline]
    pub fn read(&self, key: &Key, trail: &mut Trail, read: &mut KeysRead) -> Option<Option<Field>> {
        let (position, value) = self.find(key, trail)?;
        if trail.was_read.len() <= position as usize {
            trail.was_read.resize(self.len(), false);
        }
        let first = self.first_positions[position as usize];
        if !std::mem::replace(&mut trail.was_read[first as usize], true) {
            read.note_new_in(self.serial, key);
        }
        Some(value)
    }

    #[inline]
    fn find(&self, key: &Key, trail: &mut Trail) -> Option<(u32, Option<Field>)> {
        if trail.serial != self.serial {
            *trail = Trail { serial: self.serial, ..Trail::default() };
        }
        for (followed, (number, next)) in trail.next.iter_mut().enumerate() {
            let (list, at) = (&self.lists[*number], *next);
            if list.tree == key.tree && list.keys[at] == key.field {
                *next += 1;
                if *next == list.own.end {
                    trail.next.remove(followed);
                }
                return Some((list.first + (at - list.own.start) as u32, list.values[at]));
            }
        }
        let position = self.index.find(key.hash, |position| holds(&self.lists, position, key))?;
        let (number, at) = locate(&self.lists, position);
        if number >= self.first_followed {
            trail.follow(number, &self.lists[number].own, at);
        }
        Some((position, self.lists[number].values[at]))
    }

    /// Adds the keys at the places `own`.
    pub fn add(&mut self, tree: TreeId, keys: &Arc<[Field]>, values: &Values, own: Range<usize>) {
        let first = self.len() as u32;
        self.index.reserve(own.len());
        self.first_positions.extend(first..first + own.len() as u32);
        let fields = &keys[own.clone()];
        self.lists.push(List { first, own, tree, keys: keys.clone(), values: values.clone() });
        for (field, position) in fields.iter().zip(first..) {
            let key = Key::new(tree, *field);
            let is_at = |position| holds(&self.lists, position, &key);
            if let Some(earlier) = self.index.set(key.hash, is_at, position) {
                self.first_positions[position as usize] = self.first_positions[earlier as usize];
            }
        }
    }

    /// For when a list has replaced values of an earlier one.
    pub fn stop_following(&mut self) {
        self.first_followed = self.lists.len();
    }
}

impl Trail {
    /// Goes on after a read at that place of a list, unless it was out of order.
    fn follow(&mut self, list: usize, own: &Range<usize>, at: usize) {
        let followed = self.next.iter().position(|(number, _)| *number == list);
        let expected = followed.map_or(own.start, |followed| self.next[followed].1);
        if at.wrapping_sub(expected) >= MAX_SKIPPED_KEYS {
            return;
        }
        if let Some(ended) = followed.or((self.next.len() == FOLLOWED_LISTS).then_some(0)) {
            self.next.remove(ended);
        }
        if at + 1 < own.end {
            self.next.push((list, at + 1));
        }
    }

    /// The next reads start again at the start of each list.
    pub fn rewind(&mut self) {
        self.next.clear();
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
