//! When half, nine tenths and all of the machines had ended each phase of a slot.

use crate::latencies::millis;
use crate::outcome::Kind;
use crate::split::{Split, mean};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One builder's or validator's work on one block, if it ran to its end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Finish {
    /// Counted from 0, with the warm-up.
    pub slot: u32,
    pub kind: Kind,
    /// The client's number among those of its kind.
    pub client: u32,
    /// Where its fork ended. A view does not say.
    pub server: Option<u64>,
    /// How often the fork went to another server.
    pub moves: u64,
    pub split: Split,
}

/// By nearest rank, and all zero if nobody finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Tail {
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub last_ms: f64,
}

impl Tail {
    pub(crate) fn of(times_ms: impl IntoIterator<Item = f64>) -> Self {
        let mut sorted = Vec::from_iter(times_ms);
        sorted.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |place| sorted[place])
        };
        Self { p50_ms: at(50), p90_ms: at(90), last_ms: at(100) }
    }

    pub(crate) fn of_durations(times: impl IntoIterator<Item = Duration>) -> Self {
        Self::of(times.into_iter().map(millis))
    }

    /// Leaves out the slots in which nobody finished.
    pub(crate) fn mean(slots: impl IntoIterator<Item = Self>) -> Self {
        let slots = Vec::from_iter(slots.into_iter().filter(|tail| *tail != Self::default()));
        let mean = |of: fn(&Self) -> f64| mean(slots.iter().map(of));
        Self {
            p50_ms: mean(|tail| tail.p50_ms),
            p90_ms: mean(|tail| tail.p90_ms),
            last_ms: mean(|tail| tail.last_ms),
        }
    }
}

/// The phases in which many machines work side by side.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tails {
    /// All builders, each from its own start.
    pub builds: Tail,
    /// From the proposal until the coordinator has each validator's vote.
    pub votes: Tail,
    /// From the commit's acknowledgement until each live server has forked the block.
    pub forkable: Tail,
}

impl Tails {
    pub(crate) fn mean(slots: impl Iterator<Item = Self> + Clone) -> Self {
        let mean = |of: fn(Self) -> Tail| Tail::mean(slots.clone().map(of));
        Self {
            builds: mean(|slot| slot.builds),
            votes: mean(|slot| slot.votes),
            forkable: mean(|slot| slot.forkable),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_goes_by_rank_and_an_empty_slot_does_not_lower_the_mean() {
        let thirty = Tail::of((1..=30).rev().map(f64::from));
        assert_eq!(thirty, Tail { p50_ms: 15.0, p90_ms: 27.0, last_ms: 30.0 });
        let mean = Tail::mean([thirty, Tail::of([]), Tail::of([5.0])]);
        assert_eq!(mean, Tail { p50_ms: 10.0, p90_ms: 16.0, last_ms: 17.5 });
    }
}
