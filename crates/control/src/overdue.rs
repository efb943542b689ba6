//! How long the floor waits for a single server: to a deadline, and within the least budget.

use crate::pile::{HALF_QUARTERS, HOLDERS_QUARTERS, Load, PINS_QUARTERS, Pile};
use forkwood_trees::BlockNumber;
use std::collections::VecDeque;

/// The final blocks up to which layers have been kept for too long.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overdue {
    /// For half of the deadline or of the budget.
    pub half: BlockNumber,
    /// No fork server keeps the floor below this.
    pub pins: BlockNumber,
    /// No holder does. Its time and budget count from when it was told to fold a block.
    pub holders: BlockNumber,
}

#[derive(Clone, Copy, Debug, Default)]
struct Moment {
    at_ms: u64,
    oldest: BlockNumber,
    fold_to: BlockNumber,
}

/// How the window and the floor have moved within the last deadline for pins.
#[derive(Clone, Debug, Default)]
pub struct FloorHistory {
    /// Each change, oldest first. Only the first can be past the deadline.
    moments: VecDeque<Moment>,
    now_ms: u64,
    deadline_ms: u64,
}

impl FloorHistory {
    /// Call it once a period, with the window's oldest block and the floor's `fold_to`.
    pub fn note(&mut self, now_ms: u64, deadline_ms: u64, [oldest, fold_to]: [BlockNumber; 2]) {
        (self.now_ms, self.deadline_ms) = (now_ms, deadline_ms);
        let last = self.moments.back().copied().unwrap_or_default();
        let (oldest, fold_to) = (oldest.max(last.oldest), fold_to.max(last.fold_to));
        if (oldest, fold_to) != (last.oldest, last.fold_to) {
            self.moments.push_back(Moment { at_ms: now_ms, oldest, fold_to });
        }
        while self.moments.get(1).is_some_and(|it| now_ms - it.at_ms >= deadline_ms) {
            self.moments.pop_front();
        }
    }

    fn ago(&self, age_ms: u64) -> Moment {
        let aged = self.moments.iter().rfind(|it| self.now_ms - it.at_ms >= age_ms);
        aged.copied().unwrap_or_default()
    }

    /// How far holders had been told to fold before the window moved past `block`.
    fn fold_to_at(&self, block: BlockNumber) -> BlockNumber {
        let then = self.moments.iter().rfind(|it| it.oldest <= block).or(self.moments.front());
        then.map_or(block, |it| it.fold_to.min(block))
    }

    pub(crate) fn overdue(&self, pile: &Pile, budget: Load, has_deadline: bool) -> Overdue {
        let [half_expired, expired] = [self.deadline_ms / 2, self.deadline_ms]
            .map(|age_ms| if has_deadline { self.ago(age_ms) } else { Moment::default() });
        let [half, pins, holders] = [HALF_QUARTERS, PINS_QUARTERS, HOLDERS_QUARTERS]
            .map(|quarters| pile.past(budget.quarters(quarters)));
        Overdue {
            half: half.max(half_expired.oldest),
            pins: pins.max(expired.oldest),
            holders: holders.max(expired.fold_to).max(self.fold_to_at(pins)),
        }
    }
}
