//! Spreads the holders' folds over the time between two rises of the floor.
//!
//! A fold takes a small holder's core for a second or two. If all began at once, every round of that
//! slot would wait for one, and no other copy would be quicker.

use forkwood_trees::BlockNumber;
use std::time::{Duration, Instant};

/// The fork servers keep the layers meanwhile: four more blocks at the peak load.
const LONGEST_WAIT: Duration = Duration::from_secs(25);
/// With fewer searches a second, too few rounds would notice the fold.
const BUSY_KEYS_PER_S: f64 = 1000.0;

#[derive(Default)]
pub struct FoldTurns {
    /// The floor, and the keys searched, when the floor last rose.
    last: Option<(BlockNumber, u64, Instant)>,
}

impl FoldTurns {
    /// `draw` is from 0 to 1. A fold keeps two fifths of the period, so it ends before the next.
    pub fn wait_before(
        &mut self,
        fold_to: BlockNumber,
        keys: u64,
        now: Instant,
        draw: f64,
    ) -> Duration {
        if self.last.is_some_and(|(last, ..)| last == fold_to) {
            return Duration::ZERO;
        }
        let busy_period = self.last.replace((fold_to, keys, now)).and_then(|(_, before, at)| {
            let least_keys = BUSY_KEYS_PER_S * (now - at).as_secs_f64();
            (keys.saturating_sub(before) as f64 >= least_keys).then_some(now - at)
        });
        (busy_period.unwrap_or_default() * 3 / 5).min(LONGEST_WAIT).mul_f64(draw)
    }
}

#[test]
fn only_a_busy_holder_waits_and_only_once_for_a_share_of_the_last_period() {
    let (mut turns, start) = (FoldTurns::default(), Instant::now());
    let mut wait_s = |(block, keys, at_s)| {
        let now = start + Duration::from_secs(at_s);
        turns.wait_before(BlockNumber(block), keys, now, 0.5).as_secs()
    };
    let rises =
        [(8, 0, 0), (16, 40_000, 40), (16, 90_000, 41), (24, 79_000, 80), (32, 900_000, 680)];
    assert_eq!(rises.map(&mut wait_s), [0, 12, 0, 0, 12]);
}
