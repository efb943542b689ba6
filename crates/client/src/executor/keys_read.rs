//! The keys that a view has read from its base. They are noted apart from the cache of values,
//! which the view's branches turn over too.
//!
//! A generation of the cache tells each key once, and most blocks read from only one. So noting a
//! key looks nothing up, and repeats are taken out later, only if there can be any.

use super::index::{Key, KeySet};
use forkwood_trees::{Field, TreeId};
use std::sync::Arc;

type Keys = Vec<(TreeId, Field)>;

/// In the order of their reads.
#[derive(Clone)]
pub(super) struct KeysRead {
    /// Those that branches have too.
    shared: Vec<Arc<Keys>>,
    own: Keys,
    /// So many different keys are kept.
    most: usize,
    /// The notes until repeats are taken out, or zero once it is full.
    room: usize,
    first_generation: Option<usize>,
    may_repeat: bool,
}

impl KeysRead {
    pub fn new(most: usize) -> Self {
        let (shared, own, room) = (Vec::new(), Vec::new(), most.saturating_mul(2));
        Self { shared, own, most, room, first_generation: None, may_repeat: false }
    }

    pub fn note(&mut self, key: &Key) {
        self.may_repeat = true;
        self.push(key);
    }

    /// Notes a key that has not been read from that generation before.
    #[inline]
    pub fn note_new_in(&mut self, generation: usize, key: &Key) {
        self.may_repeat |= *self.first_generation.get_or_insert(generation) != generation;
        self.push(key);
    }

    /// A copy that costs no time for each key.
    pub fn share(&mut self) -> Self {
        if !self.own.is_empty() {
            self.shared.push(Arc::new(std::mem::take(&mut self.own)));
        }
        self.clone()
    }

    /// The keys of `earlier` and then its own, each once.
    pub fn after<'a>(&'a self, earlier: &[&'a Self]) -> impl Iterator<Item = (TreeId, Field)> {
        let mut seen = (self.may_repeat || !earlier.is_empty()).then(KeySet::default);
        let all = earlier.iter().copied().chain([self]).flat_map(Self::noted);
        all.filter(move |&(tree, key)| seen.as_mut().is_none_or(|it| it.add(Key::new(tree, key))))
            .take(self.most)
    }

    fn noted(&self) -> impl Iterator<Item = (TreeId, Field)> {
        self.shared.iter().flat_map(|keys| keys.iter()).chain(&self.own).copied()
    }

    #[inline]
    fn push(&mut self, key: &Key) {
        if self.room > 0 {
            self.room -= 1;
            self.own.push((key.tree, key.field));
            if self.room == 0 {
                self.take_out_repeats();
            }
        }
    }

    #[cold]
    fn take_out_repeats(&mut self) {
        self.own = self.after(&[]).collect();
        self.shared.clear();
        if self.own.len() < self.most {
            self.room = 2 * self.most - self.own.len();
        }
    }
}
