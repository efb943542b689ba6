//! When a slot's builders start, if the last slot's block is still undecided.
//!
//! Whatever they build on the old tip is lost once that block commits, and takes from it the cores
//! and holders that it needs to catch up. So, as the clients' guide says, they leave it a whole
//! period from its start. A new tip starts the round again, as it always does.

use crate::{Pace, Workload, message::Round};
use forkwood_trees::BlockNumber;
use tokio::time::Instant;

/// The newest round, until the block that it builds on has a child.
#[derive(Default)]
pub struct Undecided(Option<Building>);

struct Building {
    slot: u32,
    on: Option<BlockNumber>,
    from: Instant,
}

impl Undecided {
    pub fn note_tip(&mut self, tip: Option<BlockNumber>) {
        self.0.take_if(|building| building.on != tip);
    }

    /// Until when the builders of a round that opens `now` on the tip should wait, if at all.
    pub fn wait_of(
        &mut self,
        workload: &Workload,
        Round { slot, .. }: Round,
        on: Option<BlockNumber>,
        now: Instant,
    ) -> Option<Instant> {
        let earlier = self.0.take().filter(|it| it.slot < slot && workload.pace == Pace::Clock);
        let until = earlier.map(|it| it.from + workload.period()).filter(|until| *until > now);
        self.0 = Some(Building { slot, on, from: until.unwrap_or(now) });
        until
    }
}

#[test]
fn builders_wait_only_for_an_earlier_slot_that_has_had_less_than_a_period_on_their_tip() {
    let (workload, zero) = (Workload::default(), Instant::now());
    let at = |periods: f64| zero + workload.period().mul_f64(periods);
    let mut undecided = Undecided::default();
    let mut open = |slot, attempt, tip, periods| {
        undecided.note_tip(Some(BlockNumber(tip)));
        undecided.wait_of(&workload, Round { slot, attempt }, Some(BlockNumber(tip)), at(periods))
    };
    assert_eq!(open(0, 0, 7, 0.0), None);
    assert_eq!(open(1, 0, 7, 1.0), None, "slot 0 has had its period");
    assert_eq!(open(1, 1, 8, 1.5), None);
    assert_eq!(open(2, 0, 8, 2.0), Some(at(2.5)));
    assert_eq!(open(2, 1, 9, 2.25), None);
    assert_eq!(open(3, 0, 10, 3.0), None, "slot 2 has caught up");
}
