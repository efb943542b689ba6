//! Finding the changes that wrote a leaf, as places in one segment's log.

use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

/// Marks an entry of `rewrites` that is a place in `lists`. A log has at most 2^25 changes.
const LIST: u32 = 1 << 31;

#[derive(Clone, Default)]
pub(super) struct Places {
    /// The places of the changes that added leaves, whose indices therefore ascend.
    adds: Vec<u32>,
    /// The first index of each run of adjacent added leaves, and where the run starts in `adds`.
    runs: Vec<(u64, u32)>,
    /// The places of the other changes, by index. Most leaves have one, which keeps this table
    /// small.
    rewrites: FxHashMap<u64, u32>,
    lists: Vec<Vec<u32>>,
}

impl Places {
    pub fn note_add(&mut self, index: u64, place: u32) {
        let count = self.adds.len() as u32;
        if self.runs.last().is_none_or(|&(first, start)| first + u64::from(count - start) != index)
        {
            self.runs.push((index, count));
        }
        self.adds.push(place);
    }

    pub fn note_rewrite(&mut self, index: u64, place: u32) {
        match self.rewrites.entry(index) {
            Entry::Vacant(entry) => {
                entry.insert(place);
            }
            Entry::Occupied(entry) if entry.get() & LIST != 0 => {
                self.lists[(entry.get() ^ LIST) as usize].push(place);
            }
            Entry::Occupied(mut entry) => {
                let first = entry.insert(LIST | self.lists.len() as u32);
                self.lists.push(vec![first, place]);
            }
        }
    }

    /// The last of the first `seen` changes that wrote the leaf.
    #[inline]
    pub fn last(&self, index: u64, seen: u32) -> Option<u32> {
        let rewrite = self.rewrites_of(index, seen).last();
        rewrite.copied().or_else(|| self.add_of(index).filter(|&place| place < seen))
    }

    /// How many of the first `seen` changes wrote the leaf.
    pub fn count(&self, index: u64, seen: u32) -> usize {
        let is_added = self.add_of(index).is_some_and(|place| place < seen);
        self.rewrites_of(index, seen).len() + usize::from(is_added)
    }

    #[inline]
    fn rewrites_of(&self, index: u64, seen: u32) -> &[u32] {
        let rewrites = match self.rewrites.get(&index) {
            Some(list) if list & LIST != 0 => &self.lists[(list ^ LIST) as usize],
            Some(only) => std::slice::from_ref(only),
            None => &[],
        };
        &rewrites[..rewrites.partition_point(|&place| place < seen)]
    }

    #[inline]
    fn add_of(&self, index: u64) -> Option<u32> {
        let next = self.runs.partition_point(|&(first, _)| first <= index);
        let (first, start) = self.runs[next.checked_sub(1)?];
        let end = self.runs.get(next).map_or(self.adds.len(), |&(_, start)| start as usize);
        self.adds[start as usize..end].get(usize::try_from(index - first).ok()?).copied()
    }
}

#[test]
fn a_leaf_is_found_as_of_any_moment_and_padding_is_not() {
    let mut places = Places::default();
    places.note_add(10, 0);
    places.note_rewrite(3, 1);
    places.note_add(11, 2);
    places.note_add(64, 3);
    [4, 5, 6].into_iter().for_each(|place| places.note_rewrite(11, place));

    let of_11 = [2, 3, 4, 5, 6, 7].map(|seen| places.last(11, seen));
    assert_eq!(of_11, [None, Some(2), Some(2), Some(4), Some(5), Some(6)]);
    let at_end = [3, 9, 10, 12, 63, 64, 65].map(|index| places.last(index, 7));
    assert_eq!(at_end, [Some(1), None, Some(0), None, None, Some(3), None]);
    assert_eq!(places.last(3, 1), None);
}
