//! Reading the parts of a spread base that other servers hold.

use super::fetched::{Answers, Retained};
use super::layout::STRIPE_LEVEL;
use super::query::Query;
use super::{Base, Effort, Record};
use crate::keys::Candidates;
use crate::record::group_level;
use forkwood_trees::{Code, Result, TreeId};
use futures::{StreamExt, stream};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const CHECK_HOLDERS_EVERY: Duration = Duration::from_millis(50);
/// The most queries in one round, which are under a millisecond of work at each holder.
const QUERIES_PER_ROUND: usize = 512;
/// A long list keeps this many rounds under way.
const ROUNDS_AT_ONCE: usize = 8;

impl Base {
    /// Fetches what a request is about to read, all in one round. It changes no answer, since
    /// whatever is not at hand later is asked for then.
    pub async fn prefetch(&self, queries: &[Query]) -> Retained {
        let mut retained = Retained::default();
        let keep = |_, queries: &[Query], answers| {
            self.keep(queries, answers, &mut retained);
            Ok(())
        };
        let _each_read_finds_its_own_error = self.ask(queries, Effort::Prefetch, keep).await;
        retained
    }

    /// Whether each is a search that the current client has fetched, and is still kept and usable.
    pub fn are_at_hand(&self, queries: &[Query]) -> impl Iterator<Item = bool> + use<> {
        let found = self.fetched.candidates(queries.iter().copied(), self.folded());
        found.into_iter().map(|found| found.is_some())
    }

    /// [`Base::prefetch`] that files each reply as it comes, and shows `arrived` the queries whose
    /// answers are at hand from then on.
    pub async fn prefetch_by_reply(
        &self,
        queries: &[Query],
        arrived: &(dyn Fn(&Query) + Sync),
    ) -> Retained {
        let is_one_round = (1..=QUERIES_PER_ROUND).contains(&queries.len());
        let Some(holders) = self.holders.get().filter(|_| is_one_round) else {
            return self.prefetch(queries).await;
        };
        let mut retained = Retained::default();
        let mut file = |answers: Answers| {
            let settled = queries.iter().zip(&answers.settled).filter(|(_, settled)| **settled);
            let settled = Vec::from_iter(settled.map(|(query, _)| query));
            self.keep(queries, answers, &mut retained);
            settled.into_iter().for_each(arrived);
        };
        let (early, mut replies) = mpsc::unbounded_channel();
        let mut round = holders.read(self, queries, Effort::Prefetch, Some(early));
        let rest = loop {
            tokio::select! {
                biased;
                rest = &mut round => break rest,
                Some(answers) = replies.recv() => file(answers),
            }
        };
        // Each read finds its own error.
        std::iter::from_fn(|| replies.try_recv().ok()).chain(rest).for_each(file);
        retained
    }

    /// Keeps `answers` at hand for as long as `retained` lives.
    pub fn keep(&self, queries: &[Query], answers: Answers, retained: &mut Retained) {
        self.fetched.keep(&self.layouts, queries, answers, retained);
    }

    /// Hands `decode` the records at `places`, from what is at hand or else from their holders.
    pub(super) async fn remote_records(
        &self,
        tree: TreeId,
        mut places: Vec<usize>,
        record: impl Fn(usize) -> Record,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        // Those of a path are mostly listed from the top.
        let wants = std::mem::take(&mut places).into_iter().rev().map(|at| (at, tree, record(at)));
        self.fetched.with_records(&self.layouts, wants, self.folded(), |place, bytes| {
            places.extend(bytes.is_none_or(|bytes| decode(place, bytes).is_err()).then_some(place));
        });
        places.reverse();
        let queries: Vec<_> = places.iter().map(|&at| Query::record(tree, record(at))).collect();
        let take = |first: usize, _: &[Query], answers: Answers| {
            answers.found.iter().try_for_each(|it| decode(places[first + it.query], &it.records))
        };
        self.ask(&queries, Effort::Insist, take).await
    }

    /// The candidates of each search, from what is at hand or else from the holders. Their groups
    /// are at hand for as long as `retained` lives.
    pub(super) async fn remote_search(
        &self,
        queries: &[Query],
        retained: &mut Retained,
    ) -> Result<Vec<Candidates>> {
        let mut all = self.fetched.candidates(queries.iter().copied(), self.folded());
        let open: Vec<usize> = (0..all.len()).filter(|&place| all[place].is_none()).collect();
        let asked: Vec<Query> = open.iter().map(|&place| queries[place]).collect();
        let take = |first: usize, queries: &[Query], answers: Answers| {
            for (&place, candidates) in open[first..].iter().zip(answers.candidates()) {
                all[place] = Some(candidates);
            }
            self.keep(queries, answers, retained);
            Ok(())
        };
        self.ask(&asked, Effort::Insist, take).await?;
        Ok(all.into_iter().map(|found| found.expect("every search was settled")).collect())
    }

    /// The query for what another server has of a leaf, or of its path.
    pub fn position_query(&self, tree: TreeId, index: u64, with_path: bool) -> Option<Query> {
        let layout = self.layouts.get(tree.at())?;
        let size = self.top.size(tree);
        // A newer leaf in the base's last stripe has only those siblings in the base that the
        // first position past the base has too.
        let is_beside = with_path && index >> STRIPE_LEVEL == size >> STRIPE_LEVEL;
        let index = (index < size || is_beside).then(|| index.min(size))?;
        let group = Record::Group(index >> group_level(layout.kind));
        let is_here = self.with_part(layout.locate(group).part, |_| ()).is_some();
        (!is_here || self.searches_alone())
            .then(|| Query { with_path, ..Query::record(tree, group) })
    }

    /// [`Holders::widening`](super::Holders::widening), or 1 for a whole base.
    pub fn widening(&self) -> usize {
        self.holders.get().map_or(1, |holders| holders.widening())
    }

    /// Whether a holder of each part is heard from, now or soon.
    pub async fn hears_holders_within(&self, patience: Duration) -> bool {
        let Some(holders) = self.holders.get() else { return false };
        let until_heard = async {
            while !holders.are_heard(self) {
                sleep(CHECK_HOLDERS_EVERY).await;
            }
        };
        timeout(patience, until_heard).await.is_ok()
    }

    /// Keeps the fetched paths of these leaves at hand.
    pub fn retain_paths(&self, tree: TreeId, leaves: impl Iterator<Item = u64>) -> Retained {
        if self.searches_alone() {
            return Retained::default();
        }
        let layout = &self.layouts[tree.at()];
        self.fetched.retain(layout, leaves.map(|index| index >> group_level(layout.kind)))
    }

    pub async fn ask_in_one_round(&self, queries: &[Query], effort: Effort) -> Result<Answers> {
        let lacking = || Code::Unavailable.because("a part of the base is not here");
        self.holders.get().ok_or_else(lacking)?.read(self, queries, effort, None).await
    }

    /// Shows `take` each round's queries and answers, with the place of its first query.
    async fn ask(
        &self,
        queries: &[Query],
        effort: Effort,
        mut take: impl FnMut(usize, &[Query], Answers) -> Result<()>,
    ) -> Result<()> {
        if queries.is_empty() {
            return Ok(());
        }
        let round = |first: usize| async move {
            let queries = &queries[first..queries.len().min(first + QUERIES_PER_ROUND)];
            (first, queries, self.ask_in_one_round(queries, effort).await)
        };
        let firsts = stream::iter((0..queries.len()).step_by(QUERIES_PER_ROUND));
        let mut rounds = firsts.map(round).buffer_unordered(ROUNDS_AT_ONCE);
        while let Some((first, queries, answers)) = rounds.next().await {
            take(first, queries, answers?)?;
        }
        Ok(())
    }
}
