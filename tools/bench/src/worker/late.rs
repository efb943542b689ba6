//! When a builder starts and stops, if slots overlap.
//!
//! A build that cannot win takes cores and holders from the block that has to catch up, and its
//! proposal would give the validators a second block. So builders do as the clients' guide says: they
//! build one block at a time, and leave an undecided one a whole period, anew from its proposal. A new
//! tip starts the round again, as it always does.

use crate::{Pace, Workload};
use forkwood_trees::BlockNumber;
use std::collections::HashMap;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// What each of this process's builders has begun on its newest base.
#[derive(Default)]
pub struct Undecided(HashMap<u32, (Option<BlockNumber>, watch::Sender<Builder>)>);

#[derive(Clone, Copy)]
struct Builder {
    period: Duration,
    /// `None` once it has gone on to another base or attempt.
    open_slot: Option<u32>,
    free_at: Instant,
    build: Option<Build>,
    /// The slot of the newest proposal on this base, and when that came.
    proposal: Option<(u32, Instant)>,
}

#[derive(Clone, Copy)]
struct Build {
    slot: u32,
    started: Instant,
    /// Set once it cannot win.
    stops_at: Option<Instant>,
}

/// One builder's claim to build in one slot.
pub struct Claim {
    builder: watch::Sender<Builder>,
    slot: u32,
}

impl Builder {
    fn new(period: Duration, slot: u32, now: Instant) -> Self {
        Self { period, open_slot: Some(slot), free_at: now, build: None, proposal: None }
    }

    /// `None` while it is building, and for a slot that is over.
    fn start_of(&self, slot: u32) -> Option<Instant> {
        let rival = self.proposal.filter(|(of, _)| *of != slot);
        let start = rival.map_or(self.free_at, |(_, came)| self.free_at.max(came + self.period));
        (self.build.is_none() && self.open_slot == Some(slot)).then_some(start)
    }

    fn start_build(&mut self, slot: u32, now: Instant) {
        self.build = Some(Build { slot, started: now, stops_at: None });
    }

    /// A build that overran was held up, and so were the others, whose validation is yet to come.
    fn end_build(&mut self, now: Instant) {
        if let Some(Build { started, .. }) = self.build.take() {
            self.free_at = if now > started + self.period { now } else { started } + self.period;
        }
    }

    /// Another slot's block would have to be built and validated before this one is validated.
    fn note_proposal(&mut self, slot: u32, now: Instant) {
        self.proposal = Some((slot, now));
        if let Some(build) = self.build.as_mut().filter(|it| it.slot != slot) {
            build.stops_at = Some(now);
        }
    }

    /// A losing build still gets its whole slot, which on the clock is over by now.
    fn move_on(&mut self, pace: Pace) {
        self.open_slot = None;
        let left = if pace == Pace::Clock { Duration::ZERO } else { self.period };
        if let Some(build) = &mut self.build {
            build.stops_at = Some(build.started + left);
        }
    }
}

impl Undecided {
    pub fn note_proposal(&self, slot: u32, base: BlockNumber) {
        for (_, builder) in self.0.values().filter(|(on, _)| *on == Some(base)) {
            builder.send_modify(|it| it.note_proposal(slot, Instant::now()));
        }
    }

    /// For a round that opens now, on `tip`.
    pub fn claim(
        &mut self,
        workload: &Workload,
        number: u32,
        slot: u32,
        tip: Option<BlockNumber>,
    ) -> Claim {
        let (pace, period) = (workload.pace, workload.period());
        let earlier = self.0.remove(&number).and_then(|(on, builder)| {
            let is_undecided = on == tip && builder.borrow().open_slot < Some(slot);
            if is_undecided && pace == Pace::Clock {
                return Some(builder);
            }
            builder.send_modify(|it| it.move_on(pace));
            None
        });
        let free = Builder::new(period, slot, Instant::now());
        let builder = earlier.unwrap_or_else(|| watch::Sender::new(free));
        builder.send_modify(|it| it.open_slot = Some(slot));
        self.0.insert(number, (tip, builder.clone()));
        Claim { builder, slot }
    }
}

impl Claim {
    /// Runs a `build` when the builder is free, and again if it had to give way to a block that was
    /// not decided in time. `None` if the slot is over first.
    pub async fn run<F: Future>(self, mut build: impl FnMut() -> F) -> Option<F::Output> {
        loop {
            let mut changes = self.builder.subscribe();
            tokio::select! {
                () = self.until(|it| it.start_of(self.slot)) => {}
                _ = changes.wait_for(|it| it.open_slot != Some(self.slot)) => return None,
            }
            self.builder.send_modify(|it| it.start_build(self.slot, Instant::now()));
            let _building = Building(&self.builder);
            tokio::select! {
                biased;
                () = self.until(|it| it.build?.stops_at) => {}
                built = build() => return Some(built),
            }
        }
    }

    async fn until(&self, moment: impl Fn(&Builder) -> Option<Instant>) {
        let mut changes = self.builder.subscribe();
        loop {
            let moment = moment(&changes.borrow_and_update());
            match moment {
                Some(moment) if moment <= Instant::now() => return,
                Some(moment) => sleep_until(moment).await,
                None => _ = changes.changed().await,
            }
        }
    }
}

/// A build is under way until this is dropped.
struct Building<'a>(&'a watch::Sender<Builder>);

impl Drop for Building<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|it| it.end_build(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::pending};
    use std::{cell::Cell, ops::Range, pin::pin};

    /// In ticks. A slot that has the servers to itself takes 80% of its period.
    const PERIOD: u32 = 100;
    const SLOT: f64 = 80.0;
    const SLOTS: u32 = 200;
    const TICK: Duration = Duration::from_millis(1);

    struct Round {
        slot: u32,
        is_at_work: bool,
        done: f64,
    }

    #[derive(Default)]
    struct Run {
        /// Of the slots that begin once the servers are quick again.
        missed_after: usize,
        blocks: usize,
        proposals: usize,
    }

    /// The servers work at `speed` during `cause`, and share that among the rounds at work, whose
    /// first `build` ticks are their builds. The rounds open and end as the coordinator's.
    fn run(cause: Range<u32>, speed: f64, build: f64, waits: bool) -> Run {
        let zero = Instant::now();
        let mut builder = Builder::new(TICK * PERIOD, 0, zero);
        let (mut rounds, mut on_time, mut run) = (Vec::new(), Vec::new(), Run::default());
        let opened = |slot| Round { slot, is_at_work: false, done: 0.0 };
        for ticks in 0..SLOTS * PERIOD {
            let (now, slot) = (zero + TICK * ticks, ticks / PERIOD);
            if ticks % PERIOD == 0 {
                builder.open_slot = Some(slot);
                rounds.push(opened(slot));
            }
            let stopped = builder.build.filter(|it| waits && it.stops_at.is_some());
            for round in &mut rounds {
                if stopped.is_some_and(|it| it.slot == round.slot) {
                    *round = opened(round.slot);
                    builder.end_build(now);
                }
                let is_free = builder.start_of(round.slot).is_some_and(|start| start <= now);
                if !round.is_at_work && (is_free || !waits) {
                    round.is_at_work = true;
                    builder.start_build(round.slot, now);
                }
            }
            let at_work = rounds.iter().filter(|it| it.is_at_work).count() as f64;
            for round in rounds.iter_mut().filter(|it| it.is_at_work) {
                let was_building = round.done < build;
                round.done += if cause.contains(&ticks) { speed } else { 1.0 } / at_work;
                if was_building && round.done >= build {
                    builder.end_build(now);
                    builder.note_proposal(round.slot, now);
                    run.proposals += 1;
                }
            }
            if let Some(won) = rounds.iter().find(|it| it.done >= SLOT).map(|it| it.slot) {
                on_time.extend((won == slot).then_some(won));
                rounds = Vec::from_iter((won != slot).then(|| opened(slot)));
                builder = Builder::new(TICK * PERIOD, slot, now);
                run.blocks += 1;
            }
        }
        let after = cause.end.div_ceil(PERIOD)..SLOTS;
        Run { missed_after: after.filter(|slot| !on_time.contains(slot)).count(), ..run }
    }

    /// A slot starts at most a period late, and each makes up a fifth of one. So the backlog needs
    /// five slots at most.
    #[test]
    fn at_80_percent_slots_are_on_time_again_within_the_backlog_and_two_however_long_the_cause() {
        for (speed, periods) in
            [0.0, 0.1, 0.4, 0.7].map(|it| [1, 3, 8, 40].map(|n| (it, n))).concat()
        {
            for (from, until) in [0, 30, 60, 90].map(|it| [0, 45, 99].map(|n| (it, n))).concat() {
                let cause = 5 * PERIOD + from..(6 + periods) * PERIOD + until;
                let missed = run(cause.clone(), speed, 50.0, true).missed_after;
                assert!(missed <= 5 + 2, "{missed} after {speed} of the speed in {cause:?}");
            }
        }
        let unruly = run(5 * PERIOD..45 * PERIOD, 0.0, 50.0, false);
        assert!(unruly.missed_after > 40, "the model has no backlog");
    }

    /// Each half of a slot fits a period, and the whole takes 1.6.
    #[test]
    fn slots_that_overrun_make_as_many_blocks_as_they_would_back_to_back() {
        let Run { blocks, proposals, .. } = run(0..SLOTS * PERIOD, 0.5, 35.0, true);
        assert_eq!((blocks, proposals), (125, 125));
    }

    /// Counts the builds that are under way, none of which ever ends.
    async fn build_for_ever(under_way: &Cell<u32>) {
        struct Counted<'a>(&'a Cell<u32>);
        impl Drop for Counted<'_> {
            fn drop(&mut self) {
                self.0.update(|count| count - 1);
            }
        }
        under_way.update(|count| count + 1);
        let _counted = Counted(under_way);
        pending().await
    }

    const TIP: BlockNumber = BlockNumber(7);
    const NEXT_TIP: BlockNumber = BlockNumber(8);

    /// No period of it ends while a test runs.
    fn patient(pace: Pace) -> Workload {
        Workload { slot_period_ms: 3_600_000, pace, ..Workload::default() }
    }

    #[tokio::test]
    async fn a_builder_waits_only_for_its_build_of_an_earlier_slot_on_the_same_tip() {
        let (workload, mut undecided) = (patient(Pace::Clock), Undecided::default());
        let mut claim = |tip, number, slot| undecided.claim(&workload, number, slot, Some(tip));
        let starts = |claim: Claim| claim.run(async || ()).now_or_never().is_some();
        let mut first = Box::pin(claim(TIP, 0, 0).run(pending::<()>));
        assert!((&mut first).now_or_never().is_none());
        assert!(!starts(claim(TIP, 0, 1)), "it is still building");
        drop(first);
        assert!(!starts(claim(TIP, 0, 2)), "its block has not had a period");
        assert!(starts(claim(TIP, 1, 2)), "another builder has begun nothing");
        assert!(starts(claim(TIP, 0, 2)), "a slot is tried again when its proposer is lost");
        assert!(starts(claim(NEXT_TIP, 0, 3)));
    }

    #[tokio::test]
    async fn a_proposal_stops_the_builds_of_other_slots_on_its_base_and_no_others() {
        let (mut undecided, under_way) = (Undecided::default(), Cell::new(0));
        let claim = undecided.claim(&patient(Pace::Clock), 0, 5, Some(TIP));
        let mut turn = pin!(claim.run(|| build_for_ever(&under_way)));
        for (slot, base, builds) in [(5, TIP, 1), (5, TIP, 1), (4, NEXT_TIP, 1), (4, TIP, 0)] {
            undecided.note_proposal(slot, base);
            assert!(turn.as_mut().now_or_never().is_none());
            assert_eq!(under_way.get(), builds, "after slot {slot}'s proposal on {base}");
        }
    }

    #[tokio::test]
    async fn a_build_on_an_old_tip_ends_when_the_next_begins_unless_its_slot_has_time_left() {
        for (pace, builds) in [(Pace::Clock, 0), (Pace::Flat, 1)] {
            let (mut undecided, under_way) = (Undecided::default(), Cell::new(0));
            let claim = undecided.claim(&patient(pace), 0, 0, Some(TIP));
            let mut turn = pin!(claim.run(|| build_for_ever(&under_way)));
            assert!(turn.as_mut().now_or_never().is_none());
            undecided.claim(&patient(pace), 0, 1, Some(NEXT_TIP));
            let has_ended = turn.now_or_never() == Some(None);
            assert_eq!((under_way.get(), has_ended), (builds, builds == 0), "{pace:?}");
        }
    }

    #[tokio::test]
    async fn the_newest_slot_starts_a_period_after_a_build_that_overran_and_no_other_does() {
        let workload = Workload { slot_period_ms: 20, ..Workload::default() };
        let (period, mut undecided) = (workload.period(), Undecided::default());
        let mut claim = |slot| undecided.claim(&workload, 0, slot, Some(TIP));
        let mut first = Box::pin(claim(0).run(pending::<()>));
        assert!((&mut first).now_or_never().is_none());
        let [over, newest] =
            [1, 2].map(|slot| tokio::spawn(claim(slot).run(async || Instant::now())));
        tokio::time::sleep(3 * period).await;
        assert!(!newest.is_finished(), "it is still building");
        let ended = Instant::now();
        drop(first);
        let started = tokio::time::timeout(Duration::from_secs(60), newest).await;
        let started = started.expect("its wait has not ended").unwrap().unwrap();
        assert!(started >= ended + period, "the block has not had a period");
        assert_eq!(over.await.unwrap(), None, "a slot that is over is never built");
    }

    #[test]
    fn a_build_that_was_on_time_frees_its_builder_a_period_after_its_start() {
        let (started, period) = (Instant::now(), Duration::from_secs(6));
        let mut builder = Builder::new(period, 1, started);
        builder.start_build(0, started);
        builder.end_build(started + period / 2);
        assert_eq!(builder.start_of(1), Some(started + period));
    }
}
