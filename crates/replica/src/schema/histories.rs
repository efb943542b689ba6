//! What the log remembers of an archive, and says for it while it is silent or lacks its volume.

use forkwood_store::{BlockSet, HistoryId, Inventory, Stock};
use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What an archive may have in the history that it runs with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declared {
    pub history: HistoryId,
    pub tip: BlockNumber,
    pub stock: Stock,
}

impl Declared {
    /// `None` for a store that is no archive.
    pub fn of(inventory: Inventory) -> Option<Self> {
        Some(Self { history: inventory.history?, tip: inventory.tip, stock: inventory.possible })
    }
}

/// Each history that one server has run with. The present one is taken to have every block to come,
/// so that a new block is no news.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histories(BTreeMap<HistoryId, Stock>);

/// Stands for a history that the log has not seen begin, until that one says what it has.
const UNTOLD: HistoryId = HistoryId(u64::MAX);

impl Histories {
    /// Of an archive that has logged no block, as those before release 0.4.0 did not.
    pub fn untold() -> Self {
        let blocks = BlockSet::since(BlockNumber::default());
        Self([(UNTOLD, Stock { blocks, orders: BlockSet::default() })].into())
    }

    /// Of an archive that has logged only its oldest block, as those of release 0.4.0 did.
    pub fn since(first: BlockNumber) -> Self {
        Self([(HistoryId::default(), Stock::of(BlockSet::since(first)))].into())
    }

    /// Adds the history that the server was founded with, unless that has said what it has.
    pub fn expect_first(&mut self) {
        if !self.0.contains_key(&HistoryId::default()) {
            self.0.insert(UNTOLD, Stock::of(BlockSet::since(BlockNumber::default())));
        }
    }

    /// A history knows best where its own ranges end, and which of their orders it has lost. It
    /// knows nothing of a range whose start it no longer shows, nor of another history.
    pub fn after(&self, Declared { history, tip, stock }: &Declared) -> Self {
        let (mut all, future) = (self.other_than(*history), Stock::of(BlockSet::after(*tip)));
        let before = self.0.get(history).cloned().unwrap_or_default();
        let is_hidden = |first: &BlockNumber| first <= tip && !stock.blocks.contains(*first);
        let blocks = BlockSet::from_iter(before.blocks.ranges().filter(|it| is_hidden(it.start())));
        let hidden = Stock { orders: before.orders.within(&blocks), blocks };
        all.retain(|_, other| {
            *other = other.without(&future);
            !other.beyond(stock).is_empty()
        });
        all.insert(*history, stock.with(&hidden).with(&future));
        Self(all)
    }

    fn other_than(&self, history: HistoryId) -> BTreeMap<HistoryId, Stock> {
        let is_it = |id| id == history || id == UNTOLD && history == HistoryId::default();
        self.0.clone().into_iter().filter(|(id, _)| !is_it(*id)).collect()
    }

    /// What it may have in the history that it runs with, which alone goes on after the `tip`.
    pub fn present(&self, tip: BlockNumber) -> Stock {
        let future = BlockSet::after(tip);
        let told = self.0.iter().filter(|(id, _)| **id != UNTOLD).map(|(_, it)| it);
        told.filter(|it| !it.blocks.within(&future).is_empty()).sum()
    }

    /// All that the server may have, on any volume.
    pub fn stock(&self) -> Stock {
        self.0.values().sum()
    }

    /// The same for a server that has just said how far its present history has got.
    pub fn stock_beside(&self, declared: &Declared) -> Stock {
        let (mut all, future) = (self.after(declared), Stock::of(BlockSet::after(declared.tip)));
        // Its store may be far behind another history's.
        all.0.extend(self.other_than(declared.history));
        all.0.entry(declared.history).and_modify(|present| *present = present.without(&future));
        all.stock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declared(history: u64, ranges: &[(u64, u64)]) -> Declared {
        let blocks = ranges.iter().map(|&(first, last)| BlockNumber(first)..=BlockNumber(last));
        let tip = BlockNumber(ranges[ranges.len() - 1].1);
        Declared { history: HistoryId(history), tip, stock: Stock::of(blocks.collect()) }
    }

    fn has(known: &Histories, block: u64) -> bool {
        known.stock().blocks.contains(BlockNumber(block))
    }

    #[test]
    fn a_new_block_or_a_rewind_is_no_news() {
        let known = Histories::default().after(&declared(1, &[(3, 9)]));
        assert_eq!(known.after(&declared(1, &[(3, 50)])), known);
        assert_eq!(known.after(&declared(1, &[(3, 7)])), known);
    }

    #[test]
    fn only_an_old_history_says_what_an_old_archive_had() {
        let emptied = Histories::untold().after(&declared(2, &[(57, 60)]));
        assert!(has(&emptied, 5));
        let mounted = emptied.after(&declared(0, &[(20, 60)]));
        assert!(!has(&mounted, 5) && has(&mounted, 20));
    }

    #[test]
    fn a_first_history_is_expected_whether_or_not_another_has_spoken() {
        let (first, other) = (declared(0, &[(20, 60)]), declared(2, &[(57, 60)]));
        let expecting = |mut known: Histories| {
            known.expect_first();
            known
        };
        let none = Histories::default();
        for known in [expecting(none.clone()).after(&other), expecting(none.after(&other))] {
            assert!(has(&known, 5) && !has(&known.after(&first), 5));
        }
        assert!(!has(&expecting(none.after(&first)), 5));
    }

    #[test]
    fn only_the_same_history_is_believed_about_a_gap() {
        let (known, gap) = (Histories::since(BlockNumber(0)), [(0, 20), (57, 60)]);
        assert!(!has(&known.after(&declared(0, &gap)), 35));
        assert!(has(&known.after(&declared(0, &[(57, 60)])), 35));
        let emptied = known.after(&declared(2, &gap));
        assert!(has(&emptied, 35));
        assert!(!has(&emptied.after(&declared(0, &gap)), 35));
        assert_eq!(emptied.after(&declared(2, &[(0, 70)])).0.len(), 1);
    }
}
