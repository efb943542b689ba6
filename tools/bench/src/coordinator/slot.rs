//! One slot: its proposal, the votes, the race to commit, and how long each took.

use super::{Coordinator, settle::Settled};
use crate::message::{Entry, Notice, Progress, Proposal, Round};
use crate::results::SlotTimes;
use crate::split::{Chains, Split};
use crate::steps::{Seen, Steps};
use crate::tails::Tail;
use crate::{Workload, assignment::Role, history::RETRY_PAUSE};
use forkwood_trees::{BlockNumber, Code, TreeState};
use futures::future::{Fuse, FusedFuture, FutureExt};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};
use std::{collections::HashSet, pin::pin};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// What has happened in a round so far.
#[derive(Default)]
struct RoundState {
    proposal: Option<(Instant, Proposal)>,
    /// The matching votes that let the proposer commit.
    quorum: usize,
    votes: Vec<Instant>,
    splits: Vec<Split>,
    yet_to_vote: HashSet<u32>,
    matching: Vec<u32>,
    /// How many forks were told to commit, once they were.
    racers: Option<usize>,
    agreed: Option<Instant>,
    /// How long the validator took whose vote was the last before that.
    deciding_validation: Duration,
    entries: Vec<Entry>,
    committed: Option<(Instant, Duration, BlockNumber)>,
    forkable: Option<Instant>,
    settled: Settled,
}

/// Stops the round's clients when dropped, unless the round ran to its end.
struct OpenRound<'a> {
    coordinator: &'a Coordinator,
    round: Round,
    complete: bool,
}

impl Drop for OpenRound<'_> {
    fn drop(&mut self) {
        self.coordinator.rounds.lock().remove(&self.round);
        if !self.complete {
            self.coordinator.announce(Notice::Dropped(self.round));
        }
    }
}

/// The attempts of a slot that follow a rewind are numbered from here.
pub const FIRST_ATTEMPT_AFTER_REWIND: u32 = 1 << 16;

impl Coordinator {
    /// Runs rounds until one commits or the deadline has passed.
    pub(super) async fn run_slot(&self, mut round: Round, due: Instant) -> SlotTimes {
        loop {
            let state = self.run_round(round, due + self.workload.slot_timeout()).await;
            if state.committed.is_some() || due.elapsed() >= self.workload.period() {
                return state.times(&self.workload, due, round);
            }
            round.attempt += 1;
        }
    }

    async fn run_round(&self, round: Round, give_up: Instant) -> RoundState {
        let Workload { validators, racers, .. } = self.workload;
        let (sender, mut news) = mpsc::channel((1 + validators + racers) as usize);
        self.rounds.lock().insert(round, sender);
        let mut open = OpenRound { coordinator: self, round, complete: false };
        let mut tip = self.tip.subscribe();
        let epoch = self.rewind_epoch.load(SeqCst);
        self.announce(Notice::Build(round));

        let mut state = RoundState { yet_to_vote: (0..validators).collect(), ..<_>::default() };
        let mut settling = pin!(Fuse::terminated());
        let mut membership = self.workers.membership.subscribe();
        membership.mark_changed();
        let proposer = (Role::Builder, round.proposer(&self.workload));
        loop {
            tokio::select! {
                Some((at, progress)) = news.recv() => match progress {
                    Progress::Proposed(proposal) => self.proposed(round, &mut state, at, proposal),
                    Progress::Voted { validator, roots, split } => {
                        state.splits.push(*split);
                        self.voted(round, &mut state, at, validator, &roots);
                    }
                    Progress::GaveUp { validator } => _ = state.yet_to_vote.remove(&validator),
                    Progress::Raced(entry) => {
                        if let (Ok(block), None) = (entry.outcome, state.committed) {
                            state.committed = Some((at, entry.took, block));
                            settling.set(self.settle(block).fuse());
                        }
                        state.entries.push(entry);
                    }
                },
                (forkable, settled) = &mut settling, if !settling.is_terminated() => {
                    (state.forkable, state.settled) = (Some(forkable), settled);
                }
                // Once the commit is on its way, only its verdict tells whose block the
                // tip is.
                Ok(()) = tip.changed(), if state.racers.is_none() => {
                    let base = state.proposal.as_ref().map(|(_, proposal)| proposal.recipe.base);
                    if base != Some(*tip.borrow()) {
                        return state;
                    }
                }
                Ok(()) = membership.changed() => {
                    if state.committed.is_none() && membership.borrow().lost.contains(&proposer) {
                        // The next attempt draws another.
                        sleep(RETRY_PAUSE).await;
                        return state;
                    }
                }
                () = sleep_until(give_up) => break,
            }
            self.agree_if_due(round, &mut state);
            let raced = state.racers == Some(state.entries.len());
            let is_lost =
                |&number: &u32| membership.borrow().lost.contains(&(Role::Validator, number));
            open.complete =
                raced && state.forkable.is_some() && state.yet_to_vote.iter().all(is_lost);
            if open.complete || (raced && state.committed.is_none()) {
                break;
            }
        }
        if let Some((_, Proposal { recipe, .. })) = &state.proposal {
            let outcomes: Vec<_> = state.entries.iter().map(|entry| entry.outcome).collect();
            match (self.workload.ahead, &outcomes[..]) {
                (0, _) => self.judge_race(recipe.base, &outcomes, epoch).await,
                (_, [Err(code)]) => self.proposal_was_refused(*code),
                _ => {}
            }
            if state.committed.is_some() {
                self.auditor.note_committed(recipe);
            }
        }
        state
    }

    fn proposed(&self, round: Round, state: &mut RoundState, at: Instant, proposal: Proposal) {
        self.announce(Notice::Proposed(round, Box::new(proposal.clone())));
        self.announce(Notice::Undecided { slot: round.slot, base: proposal.recipe.base });
        let on_block = |&validator: &u32| {
            round.block_of(&self.workload, validator, &proposal.recipe) == proposal.recipe
        };
        state.quorum = (2 * (0..self.workload.validators).filter(on_block).count()).div_ceil(3);
        state.proposal = Some((at, proposal));
    }

    fn voted(
        &self,
        round: Round,
        state: &mut RoundState,
        at: Instant,
        validator: u32,
        roots: &[TreeState],
    ) {
        state.votes.push(at);
        state.yet_to_vote.remove(&validator);
        let Some((_, proposal)) = &state.proposal else { return };
        if round.block_of(&self.workload, validator, &proposal.recipe) != proposal.recipe {
            return;
        }
        if roots == proposal.roots {
            state.matching.push(validator);
        } else {
            let base = proposal.recipe.base;
            self.found_wrong(format!("two forks of one block on {base} have different roots"));
        }
    }

    fn agree_if_due(&self, round: Round, state: &mut RoundState) {
        if let Some((_, proposal)) = &state.proposal
            && state.racers.is_none()
            && state.matching.len() >= state.quorum
            && proposal.sealed.as_ref().is_none_or(|sealed| self.extend_with(sealed))
        {
            let others = state.matching.iter().take(self.workload.racers as usize - 1);
            let others: Vec<u32> = others.copied().collect();
            (state.racers, state.agreed) = (Some(1 + others.len()), Some(Instant::now()));
            let took_ms = state.splits.last().map_or(0.0, |split| split.total_ms);
            state.deciding_validation = Duration::from_secs_f64(took_ms / 1e3);
            self.announce(Notice::Agreed(round, others));
        }
    }

    /// Of the attempts to move the tip from `base`, one must win, unless something else moved it.
    /// `epoch` is the rewind epoch before the race.
    pub(super) async fn judge_race(
        &self,
        base: BlockNumber,
        outcomes: &[Result<BlockNumber, Code>],
        epoch: u64,
    ) {
        let winners = outcomes.iter().flatten().count();
        let mut all_stale = !outcomes.is_empty();
        all_stale &= outcomes.iter().all(|outcome| *outcome == Err(Code::StaleBase));
        let tip = if winners == 0 { self.follow_tip().await.ok() } else { None };
        let unmoved = tip.is_some_and(|tip| tip.number == base);
        // A rewind can make `base` the tip again, and then a second fork may rightly win.
        let no_rewind = epoch.is_multiple_of(2) && self.rewind_epoch.load(SeqCst) == epoch;
        if no_rewind && (winners > 1 || (all_stale && unmoved)) {
            self.found_wrong(format!("a race on block {base} had {winners} winners: {outcomes:?}"));
        }
        if winners == 0 && !all_stale {
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl RoundState {
    fn times(&self, workload: &Workload, due: Instant, round: Round) -> SlotTimes {
        let rewinds = round.attempt / FIRST_ATTEMPT_AFTER_REWIND;
        let restarts = rewinds + round.attempt % FIRST_ATTEMPT_AFTER_REWIND;
        let (now, deadline) = (Instant::now(), due + workload.period());
        let validators = workload.validators as usize;
        let most_voted = match (validators * 99).div_ceil(100).checked_sub(1) {
            Some(place) => self.votes.get(place).copied(),
            None => Some(due),
        };
        let proposed = self.proposal.as_ref().map_or(now, |(at, _)| *at);
        let committed = self.committed.map_or(now, |(at, ..)| at);
        SlotTimes {
            due: SystemTime::now() - (now - due),
            slot: self.forkable.unwrap_or(now).max(most_voted.unwrap_or(now)) - due,
            finished: self.forkable.is_some() && most_voted.is_some(),
            block: self.committed.map(|(.., block)| block),
            build: proposed - due,
            commit: self.committed.map(|(_, took, _)| took).or(self.agreed.map(|at| now - at)),
            missed: self.committed.is_none_or(|(at, ..)| at > deadline),
            late_validators: validators
                .saturating_sub(self.votes.partition_point(|at| *at <= deadline))
                as u32,
            restarts,
            chains: self.proposal.as_ref().map(|(_, its)| Chains::new(*its.split, &self.splits)),
            steps: most_voted.and_then(|most_voted| self.steps(due, most_voted)),
            votes: Tail::of_durations(self.votes.iter().map(|at| *at - proposed)),
            forkable: Tail::of_durations(self.settled.forked.iter().map(|(at, _)| *at - committed)),
            last_to_fork: self.settled.forked.iter().max().map(|(_, server)| *server),
            excused: self.settled.excused.clone(),
            proposer: round.proposer(workload),
        }
    }

    fn steps(&self, due: Instant, most_voted: Instant) -> Option<Steps> {
        let (proposed, Proposal { publishing, .. }) = *self.proposal.as_ref()?;
        let (committed, committing, _) = self.committed?;
        Some(Steps::of(&Seen {
            due,
            proposed,
            committed,
            forkable: self.forkable?,
            most_voted,
            publishing,
            deciding_validation: self.deciding_validation,
            committing,
        }))
    }
}
