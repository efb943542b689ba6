//! A set of the base's parts.

use super::{Cut, PartId};
use forkwood_trees::{ExtentId, TreeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const WORD_BITS: u64 = u64::BITS as u64;

/// A bit for each id, as the words that are not zero, each after its place and in their order. A
/// set is combined with others several times for each reply of a holder. The extents of two billion
/// leaves take a word for each tree, and so no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSet(SmallVec<[(u32, u64); 6]>);

impl PartSet {
    /// The parts that a search must cover, in trees of these sizes.
    pub fn with_leaves(cut: Cut, sizes: &[u64]) -> Self {
        let Cut::Extents(level) = cut else { return cut.ids().collect() };
        let trees = (0..).map(TreeId).zip(sizes);
        let mut set = Self::default();
        for (tree, size) in trees {
            let (first, count) =
                (PartId::from(ExtentId { tree, number: 0 }), size.div_ceil(level.leaves()));
            for done in (0..count).step_by(WORD_BITS as usize) {
                let word = u64::MAX >> WORD_BITS.saturating_sub(count - done);
                set.add(((first.0 + done) / WORD_BITS) as u32, word);
            }
        }
        set
    }

    #[inline]
    pub fn contains(&self, part: PartId) -> bool {
        self.word((part.0 / WORD_BITS) as u32) >> (part.0 % WORD_BITS) & 1 == 1
    }

    /// Does nothing for the top, which is no member of any set.
    pub fn insert(&mut self, part: PartId) {
        if part != PartId::TOP {
            self.add((part.0 / WORD_BITS) as u32, 1 << (part.0 % WORD_BITS));
        }
    }

    /// One that was decoded need not be.
    pub fn is_well_formed(&self) -> bool {
        self.0.is_sorted_by(|a, b| a.0 < b.0) && self.0.iter().all(|&(_, word)| word != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, word)| word.count_ones() as usize).sum()
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = PartId> {
        self.0.iter().flat_map(|&(place, word)| {
            let bits = (0..WORD_BITS).filter(move |bit| word >> bit & 1 == 1);
            bits.map(move |bit| PartId(u64::from(place) * WORD_BITS + bit))
        })
    }

    /// The members that have leaves of `tree`.
    pub fn of_tree(&self, tree: TreeId) -> Self {
        self.of_trees(|other| other == tree)
    }

    /// The members that have leaves of a tree that `is_wanted`, if it accepts any.
    pub fn of_trees(&self, is_wanted: impl Fn(TreeId) -> bool) -> Self {
        let extent = |place| PartId(u64::from(place) * WORD_BITS).extent();
        let stays = |place| extent(place).is_none_or(|extent| is_wanted(extent.tree));
        self.masked(|place| if stays(place) { u64::MAX } else { 0 })
    }

    /// Whether some member has leaves of `tree`.
    pub fn has_tree(&self, tree: TreeId) -> bool {
        self.0.iter().any(|&(place, _)| PartId(u64::from(place) * WORD_BITS).has_tree(tree))
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut both = self.clone();
        other.0.iter().for_each(|&(place, word)| both.add(place, word));
        both
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.masked(|place| other.word(place))
    }

    pub fn difference(&self, other: &Self) -> Self {
        self.masked(|place| !other.word(place))
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().all(|&(place, word)| word & !other.word(place) == 0)
    }

    #[inline]
    fn word(&self, place: u32) -> u64 {
        self.0.binary_search_by_key(&place, |it| it.0).map_or(0, |at| self.0[at].1)
    }

    fn add(&mut self, place: u32, word: u64) {
        match self.0.binary_search_by_key(&place, |it| it.0) {
            Ok(at) => self.0[at].1 |= word,
            Err(at) => self.0.insert(at, (place, word)),
        }
    }

    fn masked(&self, mask: impl Fn(u32) -> u64) -> Self {
        let words = self.0.iter().map(|&(place, word)| (place, word & mask(place)));
        Self(words.filter(|&(_, word)| word != 0).collect())
    }
}

impl<P: Into<PartId>> FromIterator<P> for PartSet {
    fn from_iter<I: IntoIterator<Item = P>>(parts: I) -> Self {
        let mut set = Self::default();
        parts.into_iter().for_each(|part| set.insert(part.into()));
        set
    }
}

#[test]
fn sets_of_thousands_of_extents_combine_as_plain_sets_do() {
    use std::collections::BTreeSet;
    let every = |step| {
        let extent = |n: u32| ExtentId { tree: TreeId((n % 16) as u8), number: n / 16 };
        BTreeSet::from_iter((0..50_000).step_by(step).map(extent).map(PartId::from))
    };
    let (plain_a, plain_b) = (every(3), every(701));
    let [a, b] = [&plain_a, &plain_b].map(|set| PartSet::from_iter(set.iter().rev().copied()));
    assert!(a.union(&b).iter().eq(&plain_a | &plain_b));
    assert!(a.intersection(&b).iter().eq(&plain_a & &plain_b));
    assert_eq!(b.difference(&a), PartSet::from_iter(&plain_b - &plain_a));
    assert!(a.intersection(&b).is_subset(&b) && !b.is_subset(&a));
    assert!(a.of_tree(TreeId(2)).iter().eq(a.iter().filter(|id| id.has_tree(TreeId(2)))));
    assert_eq!(a.len(), plain_a.len());
}

#[test]
fn a_search_covers_each_extent_that_has_a_leaf() {
    let level = forkwood_trees::ExtentLevel::MAX;
    let sizes = [0, 1, 63, 64, 65, 200].map(|extents| (extents * level.leaves()).saturating_sub(1));
    let plain = (0..).map(TreeId).zip(sizes).flat_map(|(tree, size)| level.extents(tree, size));
    assert_eq!(PartSet::with_leaves(Cut::Extents(level), &sizes), plain.collect());
}
