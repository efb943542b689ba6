//! How quickly holders have lately answered small messages, and what follows from that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The round trips whose median is the typical one.
const TYPICAL_SAMPLES: usize = 9;
const MIN_SAMPLES: usize = 3;
/// A holder is chosen by its mean, since a bad disk or a busy host spares most replies. The mean is
/// over this many at most, and over fewer if they are further apart than this in all.
const MEAN_SAMPLES: f64 = 24.0;
const MEAN_SPAN: Duration = Duration::from_secs(2);
/// Another copy has answered by then, so no reply counts for more than this many typical ones.
const MOST_WEIGHT: u32 = 4;
/// A holder that answers within this is as good as on this machine, and no other copy is tried.
const NEAR: Duration = Duration::from_micros(600);
/// It stays near for this many messages after such a reply.
const NEAR_MESSAGES: u64 = 64;
/// A holder is left only for one that saves a tenth of its round trip, and this much more. One
/// that [was near](Pace::was_near) is left only for one that saves half.
const MARGIN: Duration = Duration::from_micros(150);
/// After this long without a sample nothing is known, and a server goes back to its own copy.
const SAMPLE_LIFE: Duration = Duration::from_secs(10);
/// Another copy gets one round for so many messages, so that its pace stays known.
const MESSAGES_PER_TRIAL: u64 = 32;
/// Likewise where the trial takes a twin's place, and so adds no message.
const CALM_MESSAGES_PER_TRIAL: u64 = 8;

/// Of one holder.
#[derive(Default)]
pub(super) struct Pace {
    /// The newest first.
    round_trips: VecDeque<Duration>,
    mean: Duration,
    /// The samples that the mean stands for.
    weight: f64,
    noted_at: Option<Instant>,
    messages: u64,
    near_until_message: u64,
    near_at: Option<Instant>,
    last_trial_message: u64,
    trials: usize,
}

impl Pace {
    /// Gives the typical round trip, if there have been enough.
    pub fn note(&mut self, round_trip: Duration, now: Instant) -> Option<Duration> {
        self.round_trips.truncate(TYPICAL_SAMPLES - 1);
        self.round_trips.push_front(round_trip);
        self.messages += 1;
        if round_trip <= NEAR {
            self.near_until_message = self.messages + NEAR_MESSAGES;
            self.near_at = Some(now);
        }
        let mut sorted = [Duration::MAX; TYPICAL_SAMPLES];
        sorted.iter_mut().zip(&self.round_trips).for_each(|(to, from)| *to = *from);
        sorted.sort_unstable();
        let count = self.round_trips.len();
        let (typical, last) = (sorted[count / 2], self.noted_at.replace(now).unwrap_or(now));
        let kept = MEAN_SPAN.div_duration_f64(MEAN_SPAN + (now - last));
        self.weight = MEAN_SAMPLES.min(self.weight * kept + 1.0);
        self.mean = self.mean.mul_f64(1.0 - 1.0 / self.weight)
            + round_trip.min(MOST_WEIGHT * typical).div_f64(self.weight);
        if count == MIN_SAMPLES {
            // The first may have waited for a connection.
            self.mean = typical;
        }
        (count >= MIN_SAMPLES).then_some(typical)
    }

    pub fn mean(&self, now: Instant) -> Option<Duration> {
        let is_fresh = self.noted_at.is_some_and(|at| now < at + SAMPLE_LIFE);
        (is_fresh && self.round_trips.len() >= MIN_SAMPLES).then_some(self.mean)
    }

    /// Whether it may share this server's cores. Its delays are then this server's own queues, which
    /// more messages only lengthen.
    pub fn was_near(&self, now: Instant) -> bool {
        self.near_at.is_some_and(|at| now < at + SAMPLE_LIFE)
    }

    /// The mean round trip below which another copy is the better one, if there is any such.
    pub fn to_beat(&self, now: Instant) -> Option<Duration> {
        let limit = |it| if self.was_near(now) { it / 2 } else { it * 9 / 10 - MARGIN };
        self.mean(now).filter(|it| *it > NEAR).map(limit)
    }

    /// Whether the round that this holder is about to get should try another copy too, and whose
    /// turn among the others it then is.
    pub fn take_trial(&mut self, has_twin: bool, now: Instant) -> Option<usize> {
        let most = if has_twin { CALM_MESSAGES_PER_TRIAL } else { MESSAGES_PER_TRIAL };
        // The first trials come sooner.
        let gap = (self.last_trial_message / 2).min(most);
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
