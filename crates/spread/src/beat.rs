//! When small rounds leave for their holders.
//!
//! A message costs both servers far more than the queries in it, so under load rounds wait and share
//! their messages. A round needs all its holders. If each holder's messages kept their own time, it
//! would wait for the latest of them, so all leave on one beat.

use super::round::Round;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A round leaves at once unless this many, the last to have left, are all still open.
const OPEN_ROUNDS: usize = 3;
/// Otherwise it leaves a round trip after them, or this long where round trips are short.
const MIN_GAP: Duration = Duration::from_millis(1);

/// `T` is what one round asks of one holder.
pub(super) struct Beat<T> {
    waiting: Vec<T>,
    /// The newest of the rounds that wait, and of those that have left.
    next: VecDeque<Arc<Round>>,
    last: VecDeque<Arc<Round>>,
    left_at: Instant,
    /// A moving average over all holders.
    round_trip: Duration,
    /// Whether a task will look again at [`Beat::due_at`], in case nothing else happens.
    pub is_timed: bool,
}

fn keep_newest(rounds: &mut VecDeque<Arc<Round>>, round: Arc<Round>) {
    rounds.truncate(OPEN_ROUNDS - 1);
    rounds.push_front(round);
}

impl<T> Beat<T> {
    pub fn new(now: Instant) -> Self {
        let (waiting, next, last, round_trip, is_timed) = Default::default();
        Self { waiting, next, last, left_at: now, round_trip, is_timed }
    }

    pub fn add(&mut self, round: &Arc<Round>, errands: impl IntoIterator<Item = T>) {
        self.waiting.extend(errands);
        keep_newest(&mut self.next, round.clone());
    }

    /// Takes what one holder's round trips have lately been.
    pub fn note(&mut self, round_trip: Duration) {
        self.round_trip = (self.round_trip * 15 + round_trip) / 16;
    }

    /// The latest time at which the waiting rounds leave, if there are any.
    pub fn due_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.left_at + self.round_trip.max(MIN_GAP))
    }

    /// All that waits, if it may leave now.
    pub fn take_due(&mut self, now: Instant) -> Vec<T> {
        let is_busy = || self.last.iter().filter(|round| round.is_open()).count() == OPEN_ROUNDS;
        if self.due_at().is_none_or(|due_at| now < due_at && is_busy()) {
            return Vec::new();
        }
        self.left_at = now;
        self.next.drain(..).rev().for_each(|round| keep_newest(&mut self.last, round));
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_state::base::{Cut, Effort, PartId, manifest::Manifest};

    #[test]
    fn few_rounds_never_wait_and_more_leave_together_after_a_round_trip() {
        let own = Manifest::new(PartId::TOP, Cut::Whole, Default::default(), vec![0]);
        let new = || Arc::new(Round::new(&[], [].into(), Cut::Whole, &own, Effort::Insist));
        let (start, rounds) = (Instant::now(), Vec::from_iter((0..9).map(|_| new())));
        let at = |ms| start + Duration::from_millis(ms);
        let beat = &mut Beat { round_trip: Duration::from_millis(4), ..Beat::new(start) };
        let ask = |beat: &mut Beat<usize>, round: usize, ms| {
            beat.add(&rounds[round], [round]);
            beat.take_due(at(ms))
        };
        assert_eq!([0, 1, 2].map(|round| ask(beat, round, 1)), [[0], [1], [2]]);
        assert!(ask(beat, 3, 2).is_empty() && ask(beat, 4, 4).is_empty());
        assert_eq!(beat.due_at(), Some(at(5)));
        assert_eq!(ask(beat, 5, 5), [3, 4, 5]);
        assert!(ask(beat, 6, 5).is_empty());
        rounds[4].close();
        assert_eq!(beat.take_due(at(5)), [6]);
        assert_eq!(beat.due_at(), None);

        // Rounds that hang do not hold up a client whose own are answered.
        for round in [7, 8] {
            rounds[round - 1].close();
            assert_eq!(ask(beat, round, 5), [round]);
        }
    }
}
