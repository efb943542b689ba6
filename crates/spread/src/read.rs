//! Gets a list of queries answered: in one round if all is well, and from further copies when a
//! holder fails or is late.
//!
//! A prefetch gives up only on holders that are down. If it gave up on slow ones, the request would
//! ask them for the same again, in smaller rounds.

use super::Reader;
use super::batcher::{Batcher, Deadlines, Health, Wire, is_large};
use super::round::Round;
use super::routes::Routes;
use forkwood_sched::{self as sched, Phase};
use forkwood_state::base::fetched::Answers;
use forkwood_state::base::parts::PartSet;
use forkwood_state::base::query::Query;
use forkwood_state::base::{Base, Effort, Holders};
use forkwood_trees::{Result, ServerId};
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedSender;

/// How long a read looks for a usable copy before it fails.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Tells the batchers that a round is no longer wanted, however its asker ends.
struct CloseOnDrop<'a>(&'a Round);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Counts a read as stranded, however its asker ends.
struct Stranded<'a>(&'a AtomicUsize);

impl Drop for Stranded<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Reader {
    fn strand(&self) -> Stranded<'_> {
        self.stranded_reads.fetch_add(1, Relaxed);
        Stranded(&self.stranded_reads)
    }

    pub(super) async fn settle(
        &self,
        base: &Base,
        queries: &[Query],
        effort: Effort,
        early: Option<UnboundedSender<Answers>>,
        may_shorten: bool,
    ) -> Result<Answers> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let (mut failure, mut stranded) = (None, None);
        loop {
            let routes = self.routes.load_full();
            let round =
                Round::new(queries, base.layouts.clone(), routes.cut, &base.manifest(), effort);
            let round = match self.widening() {
                widening @ 2.. if is_large(&round) => {
                    let short = self.short_keys.choose(round.trees().filter(|_| may_shorten));
                    round.widened(widening, short)
                }
                _ => round,
            };
            let round = Arc::new(round.reporting_to(early.clone()));
            let _closing = CloseOnDrop(&round);
            self.rounds.fetch_add(1, Relaxed);
            let timed = sched::enter(Phase::Holders);
            self.run(&routes, &round, effort, deadline).await?;
            let (mut answers, [to_leave, at_holder]) = round.finish();
            timed.end_round(to_leave, at_holder);
            let unproved = round.unproved();
            if !unproved.is_empty() {
                let again = Vec::from_iter(unproved.iter().map(|&place| queries[place]));
                let has_failed = |tree: &_| again.iter().any(|query| query.tree == *tree);
                round.trees().filter(has_failed).for_each(|it| self.short_keys.note_failure(it));
                answers.join(
                    Box::pin(self.settle(base, &again, effort, None, false)).await?,
                    &unproved,
                );
            }
            if effort == Effort::Prefetch || answers.settled.iter().all(|&settled| settled) {
                return Ok(answers);
            }
            if Instant::now() >= deadline {
                // The deadline may have cut this round off before any holder had its say.
                return Err(failure.unwrap_or_else(|| round.error()));
            }
            failure = Some(round.error());
            stranded.get_or_insert_with(|| self.strand());
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns when all is settled, no holder is left to wait for, or the deadline has passed.
    async fn run(
        &self,
        routes: &Routes,
        round: &Arc<Round>,
        effort: Effort,
        deadline: Instant,
    ) -> Result<()> {
        let mut asking = Asking { wire: self.wire()?, routes, round, effort, asked: Vec::new() };
        let mut review_at = asking.ask(&round.progress().needed);
        while round.is_open() {
            let (progress, now) = (round.progress(), Instant::now());
            asking.give_up_on(&progress.failed_holders);
            let mut to_ask = progress.failed;
            if review_at.is_some_and(|at| at <= now) {
                let overdue;
                (overdue, review_at) = asking.review(&progress.needed, now);
                to_ask = to_ask.union(&overdue);
            }
            let asked_more = asking.ask(&to_ask);
            review_at = review_at.into_iter().chain(asked_more).min();
            let is_hopeless = progress.awaited == 0 && asked_more.is_none();
            let all_are_down = effort == Effort::Prefetch && review_at.is_none();
            if is_hopeless || all_are_down || now >= deadline {
                break;
            }
            let _stranded = review_at.is_none().then(|| self.strand());
            let until = review_at.map_or(deadline, |at| at.min(deadline));
            let _is_checked_above =
                tokio::time::timeout_at(until.into(), round.changed.notified()).await;
        }
        Ok(())
    }
}

/// The holders that one round has gone to.
struct Asking<'a> {
    wire: &'a Arc<Wire>,
    routes: &'a Routes,
    round: &'a Arc<Round>,
    effort: Effort,
    asked: Vec<Asked<'a>>,
}

struct Asked<'a> {
    batcher: &'a Batcher,
    /// The parts that this holder may still answer for.
    parts: PartSet,
    at: Instant,
    is_hedged: bool,
}

impl Asking<'_> {
    /// Asks the next holder of each of `parts`. If there is any, returns when it can be overdue.
    fn ask(&mut self, parts: &PartSet) -> Option<Instant> {
        if parts.is_empty() {
            return None;
        }
        let worst = if self.effort == Effort::Insist { Health::Down } else { Health::Doubtful };
        let earlier = Vec::from_iter(self.asked.iter().map(|asked| asked.batcher.holder));
        let now = Instant::now();
        let mut chosen = self.routes.choose(parts, &earlier, worst, is_large(self.round), now);
        if earlier.is_empty() && !is_large(self.round) {
            self.routes.add_seconds(&mut chosen, self.wire.is_calm(now), now);
        }
        let overdue_at = chosen.iter().map(|it| it.0.overdue_at(self.round, now)).max()?;
        self.asked.extend(chosen.iter().map(|(batcher, errand)| Asked {
            batcher,
            parts: errand.parts.clone(),
            at: now,
            is_hedged: false,
        }));
        // Sending takes a while, and the holder with the most to do is likeliest to be last.
        chosen.sort_by_cached_key(|(_, errand)| Reverse(self.round.count(errand.trees)));
        self.round.expect_replies(chosen.len());
        self.wire.send(self.round, chosen, !earlier.is_empty(), now);
        Some(overdue_at)
    }

    fn give_up_on(&mut self, holders: &[ServerId]) {
        for asked in self.asked.iter_mut().filter(|it| holders.contains(&it.batcher.holder)) {
            asked.parts = PartSet::default();
        }
    }

    /// The ones among the `needed` parts whose holder has just become overdue, and when to look
    /// again. That is `None` if every holder that still matters is down.
    fn review(&mut self, needed: &PartSet, now: Instant) -> (PartSet, Option<Instant>) {
        let (mut overdue, mut next) = (PartSet::default(), None);
        for asked in &mut self.asked {
            let parts = asked.parts.intersection(needed);
            if parts.is_empty() {
                continue;
            }
            let Deadlines { overdue_at, down_at } = asked.batcher.deadlines(self.round, asked.at);
            if !asked.is_hedged && overdue_at <= now {
                asked.is_hedged = true;
                overdue = overdue.union(&parts);
            }
            let at = if asked.is_hedged { down_at } else { overdue_at };
            next = next.into_iter().chain((at > now).then_some(at)).min();
        }
        (overdue, next)
    }
}
