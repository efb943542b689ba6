//! What the log remembers of an archive, and says for it while it is silent or lacks its volume.

use forkwood_store::{BlockSet, HistoryId, Intake, Inventory, Stock};
use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// What an archive may have in the history that it runs with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declared {
    pub history: HistoryId,
    pub tip: BlockNumber,
    pub stock: Stock,
}

impl Declared {
    /// `None` for a store that is no archive.
    pub fn of(inventory: &Inventory) -> Option<Self> {
        let stock = inventory.possible.clone();
        Some(Self { history: inventory.history?, tip: inventory.tip, stock })
    }
}

/// An [`Intake`] as commit f2ffe7c2 logged it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstIntake {
    pub folded: BlockNumber,
    pub written: BlockSet,
    pub skipped: BlockSet,
}

/// Each history that one server has run with. The present one is taken to have every block to come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histories(BTreeMap<HistoryId, Account>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    /// All that the history may have.
    #[serde(flatten)]
    stock: Stock,
    /// Those of its blocks that it did not show when it last spoke.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    hidden: BlockSet,
    /// How far its store had folded then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    folded: Option<BlockNumber>,
    /// All that its spans have ever shown on their disk.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    written: BlockSet,
    /// The other blocks that its stores have got past, and that no disk of its own says it skipped.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    passed: BlockSet,
    /// The blocks that its store has had, and that it may have appended since without a word.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    announced: BlockSet,
}

impl Account {
    fn of(stock: Stock) -> Self {
        Self { stock, ..Self::default() }
    }

    /// With all that may have gone into the history, whether or not its spans still show that. A
    /// store folds only what its history has, and an empty disk cannot say where the old one ended.
    fn taking_in(mut self, now: &Intake) -> Self {
        // Releases up to 0.5.0 logged no fold, so a gap that they have not logged may be a loss.
        let since = self.folded.map_or(BlockSet::since(BlockNumber::default()), BlockSet::after);
        let passed = since.without(&BlockSet::after(now.folded)).within(&self.stock.blocks);
        self.written = self.written.with(&now.written);
        self.announced = self.announced.with(&now.announced);
        // A disk that has never had an announced block is an older copy of the one that has.
        let skipped = now.skipped.without(&now.unseen.within(&self.announced));
        self.passed =
            (self.passed.with(&passed.without(&self.hidden))).without(&skipped.with(&self.written));
        Self { folded: Some(now.folded), ..self }
    }
}

/// Stands for a history that the log has not seen begin, until that one says what it has.
const UNTOLD: HistoryId = HistoryId(u64::MAX);

impl Histories {
    /// Of an archive that has logged no block, as those before release 0.4.0 did not.
    pub fn untold() -> Self {
        let blocks = BlockSet::since(BlockNumber::default());
        Self([(UNTOLD, Account::of(Stock { blocks, orders: BlockSet::default() }))].into())
    }

    /// Of an archive that has logged only its oldest block, as those of release 0.4.0 did.
    pub fn since(first: BlockNumber) -> Self {
        Self([(HistoryId::default(), Account::of(Stock::of(BlockSet::since(first))))].into())
    }

    /// Adds the history that the server was founded with, unless that has said what it has.
    pub fn expect_first(&mut self) {
        if !self.0.contains_key(&HistoryId::default()) {
            self.0.insert(UNTOLD, Account::of(Stock::of(BlockSet::since(BlockNumber::default()))));
        }
    }

    /// A history knows best where its own ranges end, and which of their orders it has lost. It
    /// knows nothing of another history, nor of a range of which it no longer shows the start, or
    /// a block that was written. Release 0.5.0 logged no `intake`.
    pub fn after(&self, declared: &Declared, intake: Option<&Intake>) -> Self {
        let Declared { history, tip, stock } = declared;
        let (mut all, future) = (self.other_than(*history), Stock::of(BlockSet::after(*tip)));
        let untold = || intake.and(self.untold_account(declared));
        let before = self.0.get(history).cloned().or_else(untold).unwrap_or_default();
        let before = intake.into_iter().fold(before, Account::taking_in);
        let shown = stock.with(&future);
        let lost = before.written.with(&before.passed).without(&shown.blocks);
        let is_cut = |range: &RangeInclusive<BlockNumber>| {
            !shown.blocks.contains(*range.start())
                || !lost.within(&BlockSet::from_iter([range.clone()])).is_empty()
        };
        let blocks = BlockSet::from_iter(before.stock.blocks.ranges().filter(is_cut));
        let hidden = blocks.without(&shown.blocks);
        let cut = Stock { orders: before.stock.orders.within(&blocks), blocks };
        all.retain(|_, other| {
            other.stock = other.stock.without(&future);
            !other.stock.beyond(stock).is_empty()
        });
        all.insert(*history, Account { stock: shown.with(&cut), hidden, ..before });
        Self(all)
    }

    /// [`Histories::after`] as commit f2ffe7c2 applied it, which believed all of a first intake.
    pub fn after_first_intake(mut self, declared: &Declared, intake: &FirstIntake) -> Self {
        let FirstIntake { folded, written, skipped } = intake.clone();
        self.0.entry(declared.history).or_default().folded.get_or_insert(folded);
        self.after(declared, Some(&Intake { folded, written, skipped, ..Intake::default() }))
    }

    /// If this is the history of an archive that has logged no block: all from its first.
    fn untold_account(&self, Declared { history, stock, .. }: &Declared) -> Option<Account> {
        let is_untold = self.0.get(&UNTOLD).is_some_and(|it| it.stock.orders.is_empty());
        let first =
            stock.blocks.first().filter(|_| is_untold && *history == HistoryId::default())?;
        Some(Account::of(Stock { blocks: BlockSet::since(first), ..Stock::default() }))
    }

    /// A history that has yet to say what it has repeats this when it does.
    pub fn announce(&mut self, history: HistoryId, blocks: &BlockSet) {
        self.0.entry(history).and_modify(|it| it.announced = it.announced.with(blocks));
    }

    fn other_than(&self, history: HistoryId) -> BTreeMap<HistoryId, Account> {
        let is_it = |id| id == history || id == UNTOLD && history == HistoryId::default();
        self.0.clone().into_iter().filter(|(id, _)| !is_it(*id)).collect()
    }

    /// What it shows in the history that it runs with, which alone has no end.
    pub fn present(&self) -> Stock {
        let told = self.0.iter().filter(|(id, _)| **id != UNTOLD).map(|(_, it)| it);
        let present = told.filter(|it| it.stock.blocks.contains(BlockNumber(u64::MAX - 1)));
        let shown = |it: &Account| it.stock.without(&Stock::of(it.hidden.clone()));
        Vec::from_iter(present.map(shown)).iter().sum()
    }

    /// All that the server may have, on any volume.
    pub fn stock(&self) -> Stock {
        self.0.values().map(|it| &it.stock).sum()
    }

    /// The same for a server that has just said how far its present history has got.
    pub fn stock_beside(&self, declared: &Declared, intake: &Intake) -> Stock {
        let mut all = self.after(declared, Some(intake));
        // Its store may be far behind another history's.
        all.0.extend(self.other_than(declared.history));
        let future = Stock::of(BlockSet::after(declared.tip));
        all.0.entry(declared.history).and_modify(|it| it.stock = it.stock.without(&future));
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
        let known = Histories::default().after(&declared(1, &[(3, 9)]), None);
        assert_eq!(known.after(&declared(1, &[(3, 50)]), None), known);
        assert_eq!(known.after(&declared(1, &[(3, 7)]), None), known);
    }

    #[test]
    fn a_history_that_was_left_at_a_later_tip_is_not_the_present_one() {
        let known = Histories::default().after(&declared(1, &[(0, 30)]), None);
        let known = known.after(&declared(2, &[(11, 30)]), None);
        assert_eq!(known.present().blocks.first(), Some(BlockNumber(11)));
    }

    #[test]
    fn only_an_old_history_says_what_an_old_archive_had() {
        let emptied = Histories::untold().after(&declared(2, &[(57, 60)]), None);
        assert!(has(&emptied, 5));
        let mounted = emptied.after(&declared(0, &[(20, 60)]), None);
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
        for known in
            [expecting(none.clone()).after(&other, None), expecting(none.after(&other, None))]
        {
            assert!(has(&known, 5) && !has(&known.after(&first, None), 5));
        }
        assert!(!has(&expecting(none.after(&first, None)), 5));
    }

    #[test]
    fn only_the_same_history_is_believed_about_a_gap() {
        let (known, gap) = (Histories::since(BlockNumber(0)), [(0, 20), (57, 60)]);
        assert!(!has(&known.after(&declared(0, &gap), None), 35));
        assert!(has(&known.after(&declared(0, &[(57, 60)]), None), 35));
        let emptied = known.after(&declared(2, &gap), None);
        assert!(has(&emptied, 35));
        assert!(!has(&emptied.after(&declared(0, &gap), None), 35));
        assert_eq!(emptied.after(&declared(2, &[(0, 70)]), None).0.len(), 1);
    }

    const NONE: &[(u64, u64)] = &[];

    /// After a store whose window is one block, and whose disk has `skipped` some, has shown `ranges`.
    fn fed(known: &Histories, skipped: &[(u64, u64)], ranges: &[(u64, u64)]) -> Histories {
        let skipped = skipped.iter().map(|it| BlockNumber(it.0)..=BlockNumber(it.1)).collect();
        let declared = declared(1, ranges);
        let folded = BlockNumber(declared.tip.0 - 1);
        let written = declared.stock.blocks.without(&BlockSet::after(folded));
        known.after(&declared, Some(&Intake { folded, written, skipped, ..Intake::default() }))
    }

    #[test]
    fn a_gap_is_believed_only_of_the_disk_that_skipped_it_and_after_all_that_was_written() {
        let (early, gap) = (fed(&Histories::default(), NONE, &[(0, 20)]), [(0, 20), (57, 60)]);
        assert!(has(&fed(&early, NONE, &gap), 35));
        let copied = fed(&early, &[(20, 58)], &gap);
        let vouched_later = fed(&fed(&early, NONE, &gap), &[(20, 58)], &gap);
        assert!(!has(&vouched_later, 35));
        assert!(has(&fed(&early, &[(31, 57)], &gap), 25), "that store had folded up to 30");
        assert!(!has(&fed(&copied, &[(20, 58)], &[(0, 20), (57, 70)]), 35));

        let put_back = fed(&fed(&early, NONE, &[(0, 40)]), &[(20, 58)], &gap);
        let put_back = fed(&put_back, &[(20, 58)], &[(0, 20), (57, 70)]);
        assert!(has(&put_back, 35) && has(&put_back, 50));
        assert!(!put_back.present().blocks.contains(BlockNumber(35)));
        assert!(!has(&fed(&put_back, &[(20, 58)], &[(0, 40), (57, 70)]), 50));
    }

    #[test]
    fn a_rewind_loses_nothing_and_nor_does_a_store_that_is_behind() {
        let known = fed(&Histories::default(), NONE, &[(0, 40)]);
        for tip in [39, 20] {
            let gone_back = fed(&known, NONE, &[(0, tip)]);
            assert!(!has(&fed(&gone_back, &[(20, 58)], &[(0, 39), (57, 60)]), 50));
        }
    }

    #[test]
    fn a_gap_that_an_earlier_release_has_not_logged_is_doubted() {
        let (cut, all) = (declared(0, &[(2, 6), (17, 20)]), BlockSet::since(BlockNumber(0)));
        let of_0_5_0 = |ranges| Histories::default().after(&declared(0, ranges), None);
        let (folded, written) = (BlockNumber(17), cut.stock.blocks.clone());
        let intake = Intake { folded, written: written.clone(), ..Intake::default() };
        for known in [Histories::untold(), Histories::since(BlockNumber(2)), of_0_5_0(&[(2, 9)])] {
            let doubted = known.after(&cut, Some(&intake));
            assert!(has(&doubted, 10) && !has(&doubted, 1));
            let adopted = Intake { skipped: all.clone(), ..intake.clone() };
            assert!(!has(&doubted.after(&cut, Some(&adopted)), 10));
            let first = FirstIntake { folded, written: written.clone(), skipped: <_>::default() };
            assert!(!has(&known.after_first_intake(&cut, &first), 10), "an old log replays alike");
        }
        assert!(!has(&of_0_5_0(&[(2, 6), (17, 18)]).after(&cut, Some(&intake)), 10));
    }

    #[test]
    fn an_account_of_release_0_5_0_is_read() {
        let stored =
            r#"{"1":{"blocks":[[3,18446744073709551615]],"orders":[[3,18446744073709551615]]}}"#;
        let known = Histories::default().after(&declared(1, &[(3, 9)]), None);
        assert_eq!(serde_json::from_str::<Histories>(stored).unwrap(), known);
        let known = fed(&known, NONE, &[(5, 9)]);
        let stored = serde_json::to_string(&known).unwrap();
        assert_eq!(serde_json::from_str::<Histories>(&stored).unwrap(), known);
    }
}
