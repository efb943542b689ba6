//! The leaf changes that steps resolve to, and looking leaves and keys up in them.

use super::keys::Keys;
use super::places::Places;
use super::segment::Segment;
use forkwood_trees::{Field, Item, Leaf};
use parking_lot::RwLockReadGuard;
use smallvec::SmallVec;
use std::ops::Range;

/// A change with its share of the indexes.
pub(super) const CHANGE_BYTES: u64 = 180;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Fills the next position.
    Add,
    /// Replaces a present slot's value.
    Update,
    /// Points a low leaf at a new key. Always followed by the `Add` of that key.
    Link,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Change {
    pub(crate) index: u64,
    /// The leaf afterwards.
    pub(crate) leaf: Leaf,
    /// The changes and positions of padding before this one, from the base.
    pub(crate) number: u32,
    pub(crate) effect: Effect,
}

impl Change {
    /// The step that this change completes, if it completes one.
    #[inline]
    pub(crate) fn step(&self) -> Option<Item> {
        (self.effect != Effect::Link).then(|| self.leaf.item())
    }
}

/// The positions that `changes` fill.
pub(super) fn added(changes: &[Change]) -> u64 {
    changes.iter().filter(|change| change.effect == Effect::Add).count() as u64
}

/// One segment's changes. They are only ever appended, so any prefix can be read.
///
/// A position of padding takes a number and nothing else, so it is a gap between two changes.
#[derive(Clone, Default)]
pub(super) struct Log {
    numbers: Range<u32>,
    pub changes: Vec<Change>,
    places: Places,
    keys: Keys,
}

impl Log {
    pub fn new(first: u32) -> Self {
        Self { numbers: first..first, ..Self::default() }
    }

    pub fn end(&self) -> u32 {
        self.numbers.end
    }

    pub fn pad_to(&mut self, end: u32) {
        self.numbers.end = end;
    }

    pub fn push(&mut self, change: Change) {
        let place = self.changes.len() as u32;
        self.changes.push(change);
        if change.effect == Effect::Add {
            self.places.note_add(change.index, place);
            self.keys.add(&self.changes);
        } else {
            self.places.note_rewrite(change.index, place);
        }
        self.numbers.end = change.number + 1;
    }

    /// How many of `changes` come before `number`.
    #[inline]
    pub fn place(&self, number: u32) -> usize {
        if number >= self.numbers.end {
            self.changes.len()
        } else if self.numbers.len() == self.changes.len() {
            number.saturating_sub(self.numbers.start) as usize
        } else {
            self.changes.partition_point(|change| change.number < number)
        }
    }

    pub fn leaf(&self, index: u64, count: u32) -> Option<Leaf> {
        let last = self.places.last(index, self.place(count) as u32)?;
        Some(self.changes[last as usize].leaf)
    }

    /// Starts loading what these steps will touch, so that their cache misses overlap.
    pub fn prefetch(&self, steps: &[Item]) {
        steps.iter().filter(|step| !step.is_empty()).for_each(|step| self.keys.prefetch(&step.key));
    }

    /// The change that added the largest key at most `key`, if that can be its low leaf.
    pub fn low(&self, key: Field, count: u32) -> Option<&Change> {
        self.keys.low(&self.changes, key, self.place(count) as u32)
    }
}

/// The logs on the way to a cursor, newest first, each with the count at which it was left.
pub struct Logs<'a>(SmallVec<[(RwLockReadGuard<'a, Log>, u32); 4]>);

impl<'a> Logs<'a> {
    pub(super) fn new(mut next: Option<&'a Segment>, mut count: u32) -> Self {
        let mut logs = SmallVec::new();
        while let Some(segment) = next.filter(|_| count > 0) {
            logs.push((segment.log.read(), count));
            (next, count) = (segment.parent.as_deref(), segment.first);
        }
        Self(logs)
    }

    /// Starts loading what a search for `key` will touch.
    pub(crate) fn prefetch(&self, key: &Field) {
        self.0.iter().for_each(|(log, _)| log.keys.prefetch(key));
    }

    /// The leaf, if these changes wrote it and it is not padding.
    pub(crate) fn leaf(&self, index: u64) -> Option<Leaf> {
        self.0.iter().find_map(|(log, count)| log.leaf(index, *count))
    }

    pub(super) fn change_count(&self) -> usize {
        self.0.iter().map(|(log, count)| log.place(*count)).sum()
    }

    /// How many of these changes wrote the leaf.
    pub(super) fn changes_to(&self, index: u64) -> usize {
        self.0.iter().map(|(log, count)| log.places.count(index, log.place(*count) as u32)).sum()
    }

    pub(super) fn low(&self, key: Field) -> Option<&Change> {
        let lows = self.0.iter().filter_map(|(log, count)| log.low(key, *count));
        lows.max_by_key(|add| add.leaf.key)
    }

    /// The low leaf of `key` and its index, if these changes added that leaf.
    pub(crate) fn low_leaf(&self, key: Field) -> Option<(u64, Leaf)> {
        // The gap after a leaf only ever narrows.
        let index = self.low(key).filter(|add| add.leaf.is_low_leaf_of(&key))?.index;
        self.leaf(index).filter(|leaf| leaf.is_low_leaf_of(&key)).map(|leaf| (index, leaf))
    }

    /// [`Logs::low_leaf`] of each key.
    pub(super) fn low_leaves(&self, keys: &[Field]) -> Vec<Option<(u64, Leaf)>> {
        keys.iter().for_each(|key| self.prefetch(key));
        keys.iter().map(|key| self.low_leaf(*key)).collect()
    }

    /// The lowest added index at or after `from` that holds `value`.
    pub(crate) fn find(&self, value: Field, from: u64) -> Option<u64> {
        self.0.iter().rev().find_map(|(log, count)| {
            log.keys.find(&log.changes, value, from, log.place(*count) as u32)
        })
    }

    /// A copy of the oldest log with its indexes, if all of it is on the way.
    pub(super) fn copy_of_first(&self) -> Option<Log> {
        self.0.last().filter(|(log, count)| log.end() == *count).map(|(log, _)| Log::clone(log))
    }

    pub(super) fn copy(&self, numbers: Range<u32>, into: &mut Vec<Change>) {
        for (log, count) in self.0.iter().rev() {
            let [start, end] = [numbers.start, numbers.end].map(|n| log.place(n.min(*count)));
            into.extend_from_slice(&log.changes[start..end]);
        }
    }
}
