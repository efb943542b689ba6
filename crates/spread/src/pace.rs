//! How quickly holders have lately answered small messages, and what follows from that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The round trips whose median is the typical one.
const TYPICAL_SAMPLES: usize = 9;
const MIN_SAMPLES: usize = 3;
/// A holder that answers within this is as good as on this machine, and no other copy is tried.
const NEAR: Duration = Duration::from_micros(600);
/// It stays near for this many messages after such a reply.
const NEAR_MESSAGES: u64 = 64;
/// A holder is left only for one that saves a fifth of its round trip, and this much more.
const MARGIN: Duration = Duration::from_micros(500);
/// After this long without a sample nothing is known, and a server goes back to its own copy.
const SAMPLE_LIFE: Duration = Duration::from_secs(10);
/// Another copy gets one round for so many messages, so that its pace stays known.
const MESSAGES_PER_TRIAL: u64 = 32;

/// The share of all replies that count as late, and so the most that asking again adds.
const LATE_SHARE: f64 = 0.05;
/// A reply is late at between these multiples of its holder's typical round trip.
const LEAST_LATE_FACTOR: f64 = 1.5;
const MOST_LATE_FACTOR: f64 = 4.0;
/// What a late reply adds to that multiple.
const LATE_STEP: f64 = 0.02;
/// Timers are no finer.
const LEAST_LATENESS: Duration = Duration::from_millis(1);

/// Of one holder.
#[derive(Default)]
pub(super) struct Pace {
    /// The newest first.
    round_trips: VecDeque<Duration>,
    /// With the time of its newest sample.
    typical: Option<(Duration, Instant)>,
    messages: u64,
    near_until_message: u64,
    last_trial_message: u64,
    trials: usize,
}

impl Pace {
    pub fn note(&mut self, round_trip: Duration, now: Instant) {
        self.round_trips.truncate(TYPICAL_SAMPLES - 1);
        self.round_trips.push_front(round_trip);
        self.messages += 1;
        if round_trip <= NEAR {
            self.near_until_message = self.messages + NEAR_MESSAGES;
        }
        let mut sorted = [Duration::MAX; TYPICAL_SAMPLES];
        sorted.iter_mut().zip(&self.round_trips).for_each(|(to, from)| *to = *from);
        sorted.sort_unstable();
        let count = self.round_trips.len();
        self.typical = (count >= MIN_SAMPLES).then(|| (sorted[count / 2], now));
    }

    pub fn typical(&self, now: Instant) -> Option<Duration> {
        self.typical.filter(|&(_, at)| now < at + SAMPLE_LIFE).map(|(typical, _)| typical)
    }

    /// The typical round trip below which another copy is the better one, if there is any such.
    pub fn to_beat(&self, now: Instant) -> Option<Duration> {
        self.typical(now).filter(|it| *it > NEAR).map(|it| (it * 4 / 5).saturating_sub(MARGIN))
    }

    /// Whether the round that this holder is about to get should try another copy too, and whose
    /// turn among the others it then is.
    pub fn take_trial(&mut self, now: Instant) -> Option<usize> {
        // The first trials come sooner.
        let gap = (self.last_trial_message / 2).min(MESSAGES_PER_TRIAL);
        if self.messages < self.last_trial_message + gap || self.to_beat(now).is_none() {
            return None;
        }
        self.last_trial_message = self.messages;
        self.trials += 1;
        Some(self.trials - 1)
    }

    /// A round waits for the latest of all its holders, so on a network even small differences
    /// between replies are worth a second message (journal/large-run.md).
    pub fn is_worth_a_twin(&self) -> bool {
        self.messages >= self.near_until_message.max(MESSAGES_PER_TRIAL)
    }
}

/// When a reply is late. It is one rule for all holders, so that one that often stalls is not
/// excused by its own habits. Where all are erratic, as when this server is, it allows more.
pub(super) struct Lateness {
    factor: f64,
}

impl Default for Lateness {
    fn default() -> Self {
        Self { factor: (LEAST_LATE_FACTOR + MOST_LATE_FACTOR) / 2.0 }
    }
}

impl Lateness {
    /// Takes a reply of a holder whose round trips are typically so long, and gives the time after
    /// which its next is late.
    pub fn note(&mut self, round_trip: Duration, typical: Duration) -> Duration {
        let limit = |factor| typical.mul_f64(factor).max(typical + LEAST_LATENESS);
        let is_late = f64::from(round_trip > limit(self.factor));
        self.factor += LATE_STEP * (is_late - LATE_SHARE);
        self.factor = self.factor.clamp(LEAST_LATE_FACTOR, MOST_LATE_FACTOR);
        limit(self.factor)
    }
}

#[test]
fn replies_are_late_soon_where_they_are_steady_and_seldom_where_they_are_erratic() {
    let late_after_ms = |spread_us: u64| {
        let (mut lateness, us) = (Lateness::default(), Duration::from_micros);
        let limits =
            (0..20_000).map(|at| lateness.note(us(4000 + at * 7919 % spread_us), us(4000)));
        limits.fold(0, |_, limit| limit.as_millis())
    };
    assert_eq!([1000, 7000, 90_000].map(late_after_ms), [6, 10, 16]);
}
