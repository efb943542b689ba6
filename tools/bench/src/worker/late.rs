//! When a builder starts, if an earlier slot's block is still undecided.
//!
//! Whatever it builds on the old tip is lost once that block commits, and takes from it the cores
//! and holders that it needs to catch up. So it does as the clients' guide says: it builds one block
//! at a time, and leaves the last a whole period. A new tip starts the round again, as it always does.

use crate::{Pace, Workload};
use forkwood_trees::BlockNumber;
use std::collections::HashMap;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// What this process's builders have begun on the tip.
#[derive(Default)]
pub struct Undecided {
    tip: Option<BlockNumber>,
    builders: HashMap<u32, watch::Sender<Builder>>,
}

#[derive(Clone, Copy)]
struct Builder {
    newest_slot: u32,
    /// `None` while it is building.
    free_at: Option<Instant>,
}

/// A build that is under way until this is dropped.
pub struct Building {
    builder: watch::Sender<Builder>,
    started: Instant,
    period: Duration,
}

impl Builder {
    /// `None` while it is building, and for a slot that is over.
    fn start_of(&self, slot: u32) -> Option<Instant> {
        self.free_at.filter(|_| slot == self.newest_slot)
    }

    /// A build that overran was held up, and so were the others, whose validation is yet to come.
    fn end_build(&mut self, started: Instant, now: Instant, period: Duration) {
        self.free_at = Some(if now > started + period { now } else { started } + period);
    }
}

impl Undecided {
    pub fn note_tip(&mut self, tip: Option<BlockNumber>) {
        if std::mem::replace(&mut self.tip, tip) != tip {
            self.builders.clear();
        }
    }

    /// Ends when that builder should start on a round that opens now, which may be never.
    pub fn turn_of(
        &mut self,
        workload: &Workload,
        number: u32,
        slot: u32,
    ) -> impl Future<Output = Building> + use<> {
        let follows = |it: &watch::Sender<Builder>| it.borrow().newest_slot < slot;
        let earlier = self.builders.remove(&number).filter(follows);
        let free = Builder { newest_slot: slot, free_at: Some(Instant::now()) };
        let builder = earlier.filter(|_| workload.pace == Pace::Clock);
        let builder = builder.unwrap_or_else(|| watch::Sender::new(free));
        builder.send_modify(|it| it.newest_slot = slot);
        self.builders.insert(number, builder.clone());
        let (mut changes, period) = (builder.subscribe(), workload.period());
        async move {
            loop {
                let start = changes.borrow_and_update().start_of(slot);
                match start {
                    Some(start) if start <= Instant::now() => break,
                    Some(start) => sleep_until(start).await,
                    None => _ = changes.changed().await,
                }
            }
            builder.send_modify(|it| it.free_at = None);
            Building { builder, started: Instant::now(), period }
        }
    }
}

impl Drop for Building {
    fn drop(&mut self) {
        self.builder.send_modify(|it| it.end_build(self.started, Instant::now(), self.period));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::ops::Range;

    /// In ticks. A slot that has the servers to itself takes 80% of its period.
    const PERIOD: u32 = 100;
    const BUILD: f64 = 50.0;
    const SLOT: f64 = 80.0;
    const SLOTS: u32 = 200;

    struct Round {
        slot: u32,
        started: Option<Instant>,
        done: f64,
    }

    /// The slots that are missed once the servers are quick again, if they work at `speed` during
    /// `cause` and share that among the rounds at work. The rounds open and end as the coordinator's.
    fn missed_after(cause: Range<u32>, speed: f64, waits: bool) -> usize {
        let (zero, tick) = (Instant::now(), Duration::from_millis(1));
        let mut builder = Builder { newest_slot: 0, free_at: Some(zero) };
        let (mut rounds, mut on_time) = (Vec::<Round>::new(), Vec::new());
        for ticks in 0..SLOTS * PERIOD {
            let (now, slot) = (zero + tick * ticks, ticks / PERIOD);
            if ticks % PERIOD == 0 {
                builder.newest_slot = slot;
                rounds.push(Round { slot, started: None, done: 0.0 });
            }
            for round in rounds.iter_mut().filter(|it| it.started.is_none()) {
                if !waits || builder.start_of(round.slot).is_some_and(|start| start <= now) {
                    (round.started, builder.free_at) = (Some(now), None);
                }
            }
            let at_work = rounds.iter().filter(|it| it.started.is_some()).count() as f64;
            for round in &mut rounds {
                let (Some(started), was_building) = (round.started, round.done < BUILD) else {
                    continue;
                };
                round.done += if cause.contains(&ticks) { speed } else { 1.0 } / at_work;
                if was_building && round.done >= BUILD {
                    builder.end_build(started, now, tick * PERIOD);
                }
            }
            if let Some(won) = rounds.iter().find(|it| it.done >= SLOT).map(|it| it.slot) {
                on_time.extend((won == slot).then_some(won));
                rounds = Vec::from_iter((won != slot).then_some(Round {
                    slot,
                    started: None,
                    done: 0.0,
                }));
                builder.free_at = Some(now);
            }
        }
        (cause.end.div_ceil(PERIOD)..SLOTS).filter(|slot| !on_time.contains(slot)).count()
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
                let missed = missed_after(cause.clone(), speed, true);
                assert!(missed <= 5 + 2, "{missed} after {speed} of the speed in {cause:?}");
            }
        }
        assert!(missed_after(5 * PERIOD..45 * PERIOD, 0.0, false) > 40, "the model has no backlog");
    }

    #[tokio::test]
    async fn a_builder_waits_only_for_its_build_of_an_earlier_slot_on_the_same_tip() {
        let (workload, mut undecided) = (Workload::default(), Undecided::default());
        let mut starts = |tip, number, slot| {
            undecided.note_tip(Some(BlockNumber(tip)));
            undecided.turn_of(&workload, number, slot).now_or_never()
        };
        let first = starts(7, 0, 0).unwrap();
        assert!(starts(7, 0, 1).is_none(), "it is still building");
        drop(first);
        assert!(starts(7, 0, 2).is_none(), "its block has not had a period");
        assert!(starts(7, 1, 2).is_some(), "another builder has begun nothing");
        assert!(starts(7, 0, 2).is_some(), "a slot is tried again when its proposer is lost");
        assert!(starts(8, 0, 3).is_some());
    }

    #[tokio::test]
    async fn the_newest_slot_starts_a_period_after_a_build_that_overran_and_no_other_does() {
        let workload = Workload { slot_period_ms: 20, ..Workload::default() };
        let (period, mut undecided) = (workload.period(), Undecided::default());
        let first = undecided.turn_of(&workload, 0, 0).await;
        let [over, newest] = [1, 2].map(|slot| tokio::spawn(undecided.turn_of(&workload, 0, slot)));
        tokio::time::sleep(3 * period).await;
        assert!(!newest.is_finished(), "it is still building");
        let ended = Instant::now();
        drop(first);
        let second = tokio::time::timeout(Duration::from_secs(60), newest).await;
        let second = second.expect("its wait has not ended").unwrap();
        assert!(second.started >= ended + period, "the block has not had a period");
        drop(second);
        tokio::time::sleep(3 * period).await;
        assert!(!over.is_finished(), "a slot that is over is never built");
    }

    #[test]
    fn a_build_that_was_on_time_frees_its_builder_a_period_after_its_start() {
        let (started, period) = (Instant::now(), Duration::from_secs(6));
        let mut builder = Builder { newest_slot: 1, free_at: None };
        builder.end_build(started, started + period / 2, period);
        assert_eq!(builder.start_of(1), Some(started + period));
    }
}
