//! When a holder's reply is late, so that another copy is asked too.
//!
//! It is one rule for all holders, so that one that often stalls is not excused by its own habits.
//! Where all are erratic, as when this server is, it allows more. So overload does not feed itself.

use std::time::Duration;

/// The share of all replies that count as late, and so about the most that asking again adds.
const LATE_SHARE: f64 = 0.1;
/// A reply is late at between these multiples of the typical round trip.
const LEAST_FACTOR: f64 = 1.5;
const MOST_FACTOR: f64 = 16.0;
/// The share by which one reply can move an estimate.
const STEP: f64 = 0.05;
/// Timers are no finer.
const LEAST_SMALL_EXCESS: Duration = Duration::from_millis(1);
/// Large rounds come in bursts, whose last message takes many times as long as their first.
const LEAST_LARGE_EXCESS: Duration = Duration::from_millis(30);

/// Of the messages of one size.
pub(super) struct Lateness {
    factor: f64,
    /// It follows the median of all holders' large messages.
    typical: Option<Duration>,
}

impl Default for Lateness {
    fn default() -> Self {
        Self { factor: 2.0 * LEAST_FACTOR, typical: None }
    }
}

impl Lateness {
    /// Takes the reply of a holder whose round trips are typically so long, and gives the time after
    /// which its next is late. A holder that is always slow is left by its [pace](super::pace).
    pub fn of_small(&mut self, round_trip: Duration, typical: Duration) -> Duration {
        self.note(round_trip, typical, LEAST_SMALL_EXCESS)
    }

    /// Likewise for a large message. Its time is mostly the disk's, so it is judged beside the
    /// other holders'.
    pub fn of_large(&mut self, round_trip: Duration) -> Duration {
        let typical = self.typical.unwrap_or(round_trip);
        let step = if round_trip > typical { STEP } else { -STEP };
        self.typical = Some(typical.mul_f64(1.0 + step).max(Duration::from_micros(10)));
        self.note(round_trip, typical, LEAST_LARGE_EXCESS)
    }

    fn note(&mut self, round_trip: Duration, typical: Duration, least: Duration) -> Duration {
        let limit = |factor| typical.mul_f64(factor).max(typical + least);
        let is_late = f64::from(round_trip > limit(self.factor));
        self.factor *= 1.0 + STEP * (is_late - LATE_SHARE);
        self.factor = self.factor.clamp(LEAST_FACTOR, MOST_FACTOR);
        limit(self.factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 5,000 replies that take from `least_ms` to `most_ms`, the share that are late in percent,
    /// and the last limit in ms.
    fn judge(
        mut note: impl FnMut(Duration) -> Duration,
        least_ms: u64,
        most_ms: u64,
    ) -> (usize, u128) {
        let mut limit = Duration::MAX;
        let us = |at: u64| 1000 * least_ms + at * 2_654_435_761 % (1000 * (most_ms - least_ms));
        let replies = (0..5000).map(|at| Duration::from_micros(us(at)));
        let late = replies.filter(|&it| it > std::mem::replace(&mut limit, note(it))).count();
        (late / 50, limit.as_millis())
    }

    #[test]
    fn a_reply_is_late_soon_where_replies_are_steady_and_seldom_where_they_are_erratic() {
        let mut lateness = Lateness::default();
        let mut small = |it| lateness.of_small(it, Duration::from_millis(4));
        assert_eq!(judge(&mut small, 3, 5), (0, 6));
        assert!(matches!(judge(&mut small, 3, 40), (8..=12, 30..=40)));
        assert_eq!(judge(&mut small, 3, 5), (0, 6));
    }

    #[test]
    fn few_large_replies_are_late_when_all_holders_slow_down() {
        let mut lateness = Lateness::default();
        assert!(matches!(judge(|it| lateness.of_large(it), 5, 15), (0, 35..=45)));
        assert!(matches!(judge(|it| lateness.of_large(it), 200, 600), (0..=12, 400..=900)));
    }
}
