//! The keys that a view has read from its base. They are noted apart from the cache of values,
//! which the view's branches turn over too.
//!
//! A generation of the cache tells each key once, and most blocks read from only one. So noting a
//! key looks nothing up, and repeats are taken out later, only if there can be any.
//!
//! Past the most that a list may have, all notes are dropped. So a view that only reads stays
//! bounded, and no list is ever cut.

use super::index::{Key, KeySet};
use super::lists::{TreeKeys, by_tree};
use forkwood_trees::{Code, Field, Result, TreeId};
use std::sync::Arc;

/// Fewer notes are not worth a search for repeats.
const LEAST_ROOM: usize = 1 << 19;

type Keys = Vec<(TreeId, Field)>;

/// In the order of their reads.
#[derive(Clone)]
pub(super) struct KeysRead {
    /// Those that branches have too.
    shared: Vec<Arc<Keys>>,
    own: Keys,
    /// The different keys that a list may have.
    most: usize,
    /// The notes until repeats are taken out, or zero once there are too many.
    room: usize,
    first_generation: Option<usize>,
    may_repeat: bool,
}

impl KeysRead {
    pub fn new(most: usize) -> Self {
        let (shared, own, room) = (Vec::new(), Vec::new(), Self::room_after(0, most));
        Self { shared, own, most, room, first_generation: None, may_repeat: false }
    }

    pub fn note(&mut self, key: &Key) {
        self.expect_repeats();
        self.push(key);
    }

    /// For when the cache has forgotten which keys it has told.
    pub fn expect_repeats(&mut self) {
        self.may_repeat = true;
    }

    /// Notes a key that has not been read from that generation before.
    #[inline]
    pub fn note_new_in(&mut self, generation: usize, key: &Key) {
        self.may_repeat |= *self.first_generation.get_or_insert(generation) != generation;
        self.push(key);
    }

    /// Makes room for this many more notes.
    pub fn reserve(&mut self, keys: usize) {
        self.own.reserve(keys.min(self.room));
    }

    /// A copy that costs no time for each key.
    pub fn share(&mut self) -> Self {
        if !self.own.is_empty() {
            self.shared.push(Arc::new(std::mem::take(&mut self.own)));
        }
        self.clone()
    }

    /// The keys of `earlier` and then its own, each once.
    pub fn list_after(&self, earlier: &[&Self]) -> Result<Vec<TreeKeys>> {
        let is_whole = self.room > 0 && earlier.iter().all(|it| it.room > 0);
        let lists = is_whole.then(|| by_tree(self.after(earlier)));
        let count = |lists: &[TreeKeys]| lists.iter().map(|(_, keys)| keys.len()).sum::<usize>();
        lists.filter(|lists| count(lists) <= self.most).ok_or_else(|| {
            let why = format!("a key list has at most {} keys, and more were read", self.most);
            Code::InvalidArgument.because(why)
        })
    }

    fn after<'a>(&'a self, earlier: &[&'a Self]) -> impl Iterator<Item = (TreeId, Field)> {
        let mut seen = (self.may_repeat || !earlier.is_empty()).then(KeySet::default);
        let all = earlier.iter().copied().chain([self]).flat_map(Self::noted);
        all.filter(move |&(tree, key)| seen.as_mut().is_none_or(|it| it.add(Key::new(tree, key))))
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
        if self.may_repeat {
            self.own = self.after(&[]).collect();
            self.shared.clear();
        }
        let count = self.own.len() + self.shared.iter().map(|keys| keys.len()).sum::<usize>();
        if count > self.most {
            (self.shared, self.own) = <_>::default();
        } else {
            self.room = Self::room_after(count, self.most);
        }
    }

    /// The notes at most double between searches, and never pass the limit by more than a quarter.
    fn room_after(count: usize, most: usize) -> usize {
        count.max(LEAST_ROOM).min((most - count).saturating_add(most.div_ceil(4)))
    }
}

#[test]
fn a_list_is_whole_or_refused_and_its_notes_stay_bounded() {
    let mut read = KeysRead::new(20);
    for n in 0..100u64 {
        for key in (0..=n).map(|n| Key::new(TreeId(1), n.into())) {
            read.note(&key);
            assert!(read.noted().count() <= 25);
        }
        read = read.share();
        let whole = (n < 20).then(|| vec![(TreeId(1), (0..=n).map(Field::from).collect())]);
        assert_eq!(read.list_after(&[]).ok(), whole);
        assert_eq!(KeysRead::new(20).list_after(&[&read]).ok(), whole);
    }
    assert_eq!(read.noted().count(), 0);
}
