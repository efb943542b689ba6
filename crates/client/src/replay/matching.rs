//! Naming long runs of writes by their digests, for a fork that executes a published block again.
//!
//! The record keeps the writes themselves, so a rebuild does not depend on the publication.

use super::ReplayableFork;
use crate::withheld::Withheld;
use forkwood_trees::{Answer, Field, ForkHasher, Item, Op, Result, TreeId, Write};
use std::ops::Range;

/// Fewer items are sent sooner than a match that misses is answered.
const MIN_ITEMS: usize = 256;

pub(super) struct Matching {
    hasher: ForkHasher,
    /// How many of the record's batches the hasher has taken.
    noted_batches: usize,
    /// It doubles with each miss, so a block that was not published costs few of them.
    min_items: usize,
}

impl Matching {
    /// The first run of writes that is worth a match.
    fn first_run(&self, ops: &[Op]) -> Option<Range<usize>> {
        let mut end = 0;
        ops.chunk_by(|a, b| a.as_write().is_some() && b.as_write().is_some()).find_map(|run| {
            end += run.len();
            let items: usize = run.iter().filter_map(Op::as_write).map(Write::item_count).sum();
            (items >= self.min_items).then_some(end - run.len()..end)
        })
    }
}

impl ReplayableFork {
    /// Refuses the caller's own matches, and takes them as a hint.
    pub(super) fn set_matches_aside(&mut self, ops: &mut [Op]) -> Withheld {
        let why = "a fork that can be rebuilt needs the writes, so send those";
        let matches = Withheld::among(ops, |op| matches!(op, Op::Match(_)), why);
        if !matches.is_empty() && self.client.cluster.dialer.config.digests {
            self.expect_published();
        }
        matches
    }

    /// Until the next seal, its writes are likely to be those of a published block.
    pub(crate) fn expect_published(&mut self) {
        let base = self.record.parent.as_ref().map_or(&self.base.trees, |parent| &parent.trees);
        let hasher = ForkHasher::new(self.client.genesis(), base);
        self.matching.get_or_insert(Matching { hasher, noted_batches: 0, min_items: MIN_ITEMS });
    }

    pub(super) fn will_try_match(&self, ops: &[Op]) -> bool {
        self.matching.as_ref().is_some_and(|matching| matching.first_run(ops).is_some())
    }

    /// Gives the answers that running `ops` would.
    pub(super) async fn run_matching(&mut self, mut ops: Vec<Op>) -> Vec<Result<Answer>> {
        let are_changes = Vec::from_iter(ops.iter().map(Op::is_change));
        let mut answers: Vec<Result<Answer>> = Vec::with_capacity(ops.len());
        let mut has_missed = false;
        while !ops.is_empty() {
            let run = self.matching.as_ref().and_then(|it| it.first_run(&ops));
            match run.filter(|_| !has_missed) {
                Some(Range { start: 0, end }) => match self.try_match(&ops, end).await {
                    Some(matched) => {
                        self.record.note(ops.drain(..matched.len()).collect(), &matched);
                        answers.extend(matched);
                    }
                    None => has_missed = true,
                },
                run => {
                    let mut part =
                        Vec::from_iter(ops.drain(..run.map_or(ops.len(), |it| it.start)));
                    let has_refusal =
                        answers.iter().zip(&are_changes).any(|(it, is)| *is && it.is_err());
                    let withheld = Withheld::publishes(&mut part, has_refusal);
                    answers.extend(withheld.refuse_in(self.run(part, None).await));
                }
            }
        }
        answers
    }

    /// The answers to the first `count` ops, which are writes, and to the reads behind them. After
    /// a miss it gives `None`, and the fork is unchanged.
    async fn try_match(&mut self, ops: &[Op], count: usize) -> Option<Vec<Result<Answer>>> {
        let unpadded = self.without_padding(&ops[..count]).await?;
        let (matching, batches) = (self.matching.as_mut()?, &self.record.changes);
        batches[matching.noted_batches..].iter().flatten().for_each(|op| matching.hasher.note(op));
        matching.noted_batches = batches.len();
        let writes = Vec::from_iter(unpadded.iter().filter_map(Op::as_write));
        let mut request = vec![matching.hasher.match_for(writes.iter().copied())?];
        request.extend(ops[count..].iter().take_while(|op| matches!(op, Op::Read(_))).cloned());

        let mut answers = self.exchange(&request, None).await;
        if answers[0].as_ref().is_err_and(|error| error.code.is_about_content()) {
            let items: usize = writes.into_iter().map(Write::item_count).sum();
            self.matching.as_mut()?.min_items = 2 * items;
            // The other validators have missed too, and one upload will do for all.
            self.expect_known_writes();
            return None;
        }
        answers.splice(..1, vec![answers[0].clone(); count]);
        Some(answers)
    }

    /// No digest shows a map's empty items, which it takes only while slot 0 is 0. So the fork is
    /// asked first. `None` if one of them may be refused.
    async fn without_padding(&mut self, writes: &[Op]) -> Option<Vec<Op>> {
        let (client, mut trial) = (self.client.clone(), Write::default());
        for (spec, tree) in client.genesis().trees.iter().zip((0..).map(TreeId)) {
            let lists = writes.iter().filter_map(Op::as_write).flat_map(|write| &write.trees);
            let lists = lists.filter(|(its, _)| *its == tree).map(|(_, items)| items);
            if lists.clone().any(|items| spec.may_clear_slot_zero(items)) {
                spec.check_slot_zero(Field::ZERO, lists.flatten()).ok()?;
                trial = trial.with(tree, [Item::EMPTY]);
            }
        }
        if !trial.trees.is_empty() {
            self.exchange(&[trial.into()], None).await.pop()?.ok()?;
        }
        Some(writes.iter().map(|op| client.genesis().without_skipped_padding(op.clone())).collect())
    }
}
