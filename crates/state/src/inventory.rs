//! What a store has of the old blocks and of their orders. What it lacks, what it should fetch and
//! what its removal would lose are all differences of these.

use forkwood_trees::BlockNumber;
use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::RangeInclusive;

/// A message names no more ranges than this.
const MAX_NAMED_RANGES: usize = 8;

/// The canonical blocks within some ranges of numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet(RangeSet<u64>);

impl BlockSet {
    /// Every block from `first` on, those to come too.
    pub fn since(first: BlockNumber) -> Self {
        Self::from_iter([first..=BlockNumber(u64::MAX)])
    }

    pub fn after(block: BlockNumber) -> Self {
        Self::since(BlockNumber(block.0.saturating_add(1)))
    }

    pub fn insert(&mut self, block: BlockNumber) {
        self.extend([block..=block]);
    }

    pub fn remove(&mut self, block: BlockNumber) {
        if self.contains(block) {
            self.0.remove(block.0..block.0 + 1);
        }
    }

    pub fn contains(&self, block: BlockNumber) -> bool {
        self.0.contains(&block.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first(&self) -> Option<BlockNumber> {
        self.ranges().next().map(|range| *range.start())
    }

    /// Ascending, and no two touch.
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = RangeInclusive<BlockNumber>> {
        self.0.iter().map(|range| BlockNumber(range.start)..=BlockNumber(range.end - 1))
    }

    /// Each number, whether or not a block has it.
    pub fn numbers(&self) -> impl Iterator<Item = BlockNumber> {
        self.0.iter().cloned().flatten().map(BlockNumber)
    }

    pub fn with(&self, other: &Self) -> Self {
        self.ranges().chain(other.ranges()).collect()
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut left = self.clone();
        other.0.iter().for_each(|range| left.0.remove(range.clone()));
        left
    }

    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// Those whose parents are in the set too, as a witness needs.
    pub fn with_parents(&self) -> Self {
        self.without(&self.ranges().map(|range| *range.start()..=*range.start()).collect())
    }
}

impl Extend<RangeInclusive<BlockNumber>> for BlockSet {
    fn extend<I: IntoIterator<Item = RangeInclusive<BlockNumber>>>(&mut self, ranges: I) {
        let ranges = ranges.into_iter().map(|it| it.start().0..it.end().0.saturating_add(1));
        self.0.extend(ranges.filter(|range| !range.is_empty()));
    }
}

impl FromIterator<RangeInclusive<BlockNumber>> for BlockSet {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<BlockNumber>>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

/// As in "blocks 3 to 7, 9".
impl fmt::Display for BlockSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = |range: RangeInclusive<_>| match range.into_inner() {
            (first, last) if first == last => format!("{first}"),
            (first, last) => format!("{first} to {last}"),
        };
        let plural = if self.numbers().nth(1).is_some() { "s" } else { "" };
        let more = if self.0.len() > MAX_NAMED_RANGES { " and more" } else { "" };
        let names = self.ranges().take(MAX_NAMED_RANGES).map(name).join(", ");
        write!(f, "block{plural} {names}{more}")
    }
}

/// Some blocks of a history, and the orders of some blocks' writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub blocks: BlockSet,
    pub orders: BlockSet,
}

impl Stock {
    /// These blocks with their orders.
    pub fn of(blocks: BlockSet) -> Self {
        Self { orders: blocks.clone(), blocks }
    }

    pub fn with(&self, other: &Self) -> Self {
        Self { blocks: self.blocks.with(&other.blocks), orders: self.orders.with(&other.orders) }
    }

    pub fn without(&self, other: &Self) -> Self {
        let blocks = self.blocks.without(&other.blocks);
        Self { blocks, orders: self.orders.without(&other.orders) }
    }

    /// What would be lost with this if only `others` were left. An order is of no use, and so no
    /// loss, without its block and that block's parent.
    pub fn beyond(&self, others: &Self) -> Self {
        let Self { blocks, orders } = self.without(others);
        Self { blocks, orders: orders.within(&self.with(others).blocks.with_parents()) }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.orders.is_empty()
    }
}

impl<'a> std::iter::Sum<&'a Self> for Stock {
    fn sum<I: Iterator<Item = &'a Self>>(stocks: I) -> Self {
        stocks.fold(Self::default(), |all, stock| all.with(stock))
    }
}

/// A random name that a history gets when it is begun. It is 0 if the log may not have seen that: a
/// release before 0.5.0 began it, or its server was founded with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

/// What is sure to have gone into a history, so that a gap there is a loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// A store folds a block only once its history has that.
    pub folded: BlockNumber,
    /// What its spans have on their disk.
    pub written: BlockSet,
    /// The blocks that its data directory knows no store there to have folded.
    pub skipped: BlockSet,
    /// Those of them that this disk has never had, though a later copy of it may have.
    pub unseen: BlockSet,
    /// The blocks of its store that it has last asked the log's leave to append.
    pub announced: BlockSet,
}

/// What one store has, up to its tip.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// `None` unless it is an archive. Only an archive lists blocks.
    pub history: Option<HistoryId>,
    pub intake: Intake,
    pub tip: BlockNumber,
    /// What others can count on: it is in its lasting place, and no fault is known in it.
    pub sound: Stock,
    /// That, and all that it may yet be able to give.
    pub possible: Stock,
    /// The orders whose files were read, and are wrong.
    pub damaged_orders: BlockSet,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set<const N: usize>(ranges: [(u64, u64); N]) -> BlockSet {
        ranges.into_iter().map(|(first, last)| BlockNumber(first)..=BlockNumber(last)).collect()
    }

    #[test]
    fn the_others_together_must_have_every_block() {
        let leaver = Stock::of(set([(2, 9), (20, 30)]));
        let lost = |staying| leaver.beyond(&Stock::of(staying)).blocks;
        assert_eq!(lost(set([(3, 30)])).to_string(), "block 2");
        assert_eq!(lost(set([])).to_string(), "blocks 2 to 9, 20 to 30");
        assert_eq!(lost(set([(0, 9), (20, 29)])), set([(30, 30)]));
        assert_eq!(lost(set([(7, 30), (0, 5)])), set([(6, 6)]));
        assert_eq!(lost(set([(6, 30), (0, 5)])), set([]));
    }

    #[test]
    fn an_order_is_a_loss_if_a_witness_could_be_made_with_it() {
        let leaver = Stock { blocks: set([(5, 9)]), orders: set([(1, 9)]) };
        let lost = |blocks| leaver.beyond(&Stock { blocks, orders: set([(6, 6), (8, 9)]) }).orders;
        assert_eq!(lost(set([(5, 9)])), set([(7, 7)]));
        assert_eq!(lost(set([(3, 9)])), set([(4, 5), (7, 7)]));
    }
}
