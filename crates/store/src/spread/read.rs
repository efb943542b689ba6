//! Gets a list of queries answered: in one round if all is well, and from further copies when a
//! holder fails or is late.

use super::Remote;
use super::batcher::Health;
use super::round::Round;
use crate::base::fetched::Answers;
use crate::base::parts::PartSet;
use crate::base::query::Query;
use crate::base::{Base, Effort};
use crate::pace::{self, Phase};
use forkwood_trees::{Result, ServerId};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How long a read looks for a usable copy before it fails.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// After this a request runs without what it foresaw, and each read learns of its own failure only.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Tells the batchers that a round is no longer wanted, however its asker ends.
struct CloseOnDrop<'a>(&'a Round);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Remote {
    pub(super) async fn settle(
        &self,
        base: &Base,
        queries: &[Query],
        effort: Effort,
    ) -> Result<Answers> {
        let timeout = if effort == Effort::Insist { READ_TIMEOUT } else { PREFETCH_TIMEOUT };
        let deadline = Instant::now() + timeout;
        let mut failure = None;
        loop {
            let round = Round::new(queries.to_vec(), base.layouts.clone(), base.folding(), effort);
            let round = Arc::new(round);
            let _closing = CloseOnDrop(&round);
            self.rounds.fetch_add(1, Relaxed);
            let timed = pace::enter(Phase::Holders);
            self.run(base, &round, effort, deadline).await?;
            let (answers, [to_leave, at_holder]) = round.finish();
            timed.end_round(to_leave, at_holder);
            if effort == Effort::Prefetch || answers.settled.iter().all(|&settled| settled) {
                return Ok(answers);
            }
            if Instant::now() >= deadline {
                // The deadline may have cut this round off before any holder had its say.
                return Err(failure.unwrap_or_else(|| round.error()));
            }
            failure = Some(round.error());
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns when all is settled, no holder is left to wait for, or the deadline has passed.
    async fn run(
        &self,
        base: &Base,
        round: &Arc<Round>,
        effort: Effort,
        deadline: Instant,
    ) -> Result<()> {
        let (link, routes) = (self.link()?, self.routes.load_full());
        let worst = if effort == Effort::Insist { Health::Down } else { Health::Doubtful };
        let mut asked: Vec<ServerId> = Vec::new();
        // Returns when to ask further holders, if any was asked.
        let mut ask = |parts: &PartSet| {
            let (now, mut hedge_at) = (Instant::now(), None);
            for (batcher, parts) in routes.choose(parts, &asked, worst, now) {
                asked.push(batcher.holder);
                round.expect_reply();
                hedge_at = hedge_at.max(Some(now + batcher.ask(link, round, parts, now)));
            }
            hedge_at
        };

        let own = base.indexed_parts();
        let searches_own = !own.is_empty() && round.has_keys();
        if searches_own {
            round.expect_reply();
        }
        let mut hedge_at = ask(&round.parts_to_ask(&own));
        if searches_own {
            let reply = base.answer(&round.queries).await;
            round.deliver(&own, reply.as_ref(), 0, Duration::ZERO);
        }
        while round.is_open() {
            let progress = round.progress();
            let is_late = hedge_at.take_if(|at| *at <= Instant::now()).is_some();
            let asked_more = ask(if is_late { &progress.needed } else { &progress.failed });
            hedge_at = hedge_at.max(asked_more);
            if (progress.awaited == 0 && asked_more.is_none()) || Instant::now() >= deadline {
                break;
            }
            let until = hedge_at.map_or(deadline, |at| at.min(deadline));
            let _is_checked_above =
                tokio::time::timeout_at(until.into(), round.changed.notified()).await;
        }
        Ok(())
    }
}
