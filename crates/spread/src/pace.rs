//! How quickly one holder has lately answered small messages, and what follows from that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The round trips that are kept, and the newest of them that give the typical one.
const KEPT_SAMPLES: usize = 64;
const TYPICAL_SAMPLES: usize = 9;
const MIN_SAMPLES: usize = 3;
/// A holder is left only for one that saves a fifth of its round trip, and this much more.
const MARGIN: Duration = Duration::from_micros(500);
/// After this long without a sample nothing is known, and a server goes back to its own copy.
const SAMPLE_LIFE: Duration = Duration::from_secs(10);
/// Another copy gets one round for so many messages, so that its pace stays known.
const MESSAGES_PER_TRIAL: u64 = 32;

#[derive(Default)]
pub(super) struct Pace {
    /// The newest first.
    round_trips: VecDeque<Duration>,
    /// With the time of its newest sample.
    typical: Option<(Duration, Instant)>,
    is_asked_twice: bool,
    messages: u64,
    last_shared_message: u64,
    last_trial_message: u64,
    trials: usize,
}

impl Pace {
    /// Takes the round trip of a message that carried this many rounds.
    pub fn note(&mut self, round_trip: Duration, rounds: usize, now: Instant) {
        self.round_trips.truncate(KEPT_SAMPLES - 1);
        self.round_trips.push_front(round_trip);
        self.messages += 1;
        if rounds > 1 {
            self.last_shared_message = self.messages;
        }
        let mut newest = Vec::from_iter(self.round_trips.iter().copied().take(TYPICAL_SAMPLES));
        newest.sort_unstable();
        self.typical = (newest.len() >= MIN_SAMPLES).then(|| (newest[newest.len() / 2], now));
        // Where rounds queue, the asker's packets are the limit, and more would lengthen the tail.
        let is_calm = self.messages - self.last_shared_message >= MESSAGES_PER_TRIAL;
        // A round waits for the latest of all its holders, so on a network even small differences
        // between replies are worth a second message (journal/large-run.md).
        self.is_asked_twice = is_calm && self.round_trips.iter().all(|it| *it > MARGIN);
    }

    pub fn typical(&self, now: Instant) -> Option<Duration> {
        self.typical.filter(|&(_, at)| now < at + SAMPLE_LIFE).map(|(typical, _)| typical)
    }

    /// The typical round trip below which another copy is the better one, if there is any such.
    pub fn to_beat(&self, now: Instant) -> Option<Duration> {
        self.typical(now).map(worth_leaving).filter(|limit| !limit.is_zero())
    }

    /// Whether the round that this holder is about to get should go to another copy too, and whose
    /// turn among the others it then is.
    pub fn take_second(&mut self, now: Instant) -> Option<usize> {
        // The first trials come sooner.
        let gap = (self.last_trial_message / 2).min(MESSAGES_PER_TRIAL);
        let is_trial =
            self.messages >= self.last_trial_message + gap && self.to_beat(now).is_some();
        if is_trial {
            self.last_trial_message = self.messages;
            self.trials += 1;
            return Some(self.trials - 1);
        }
        self.is_asked_twice.then_some(0)
    }
}

/// The round trip for which one of this length is worth leaving.
fn worth_leaving(round_trip: Duration) -> Duration {
    (round_trip * 4 / 5).saturating_sub(MARGIN)
}
