//! When large rounds leave for the holders of a wide copy.
//!
//! Each holder of a wide copy has the answers to few of a round's queries, and yet is woken for it.
//! So the rounds of a long list, which come in a burst, wait for each other and share their messages.

use std::time::{Duration, Instant};

/// A burst has ended when no round has come for this long.
const GAP: Duration = Duration::from_millis(2);
/// Well under the least time after which a large round is hedged.
const LONGEST_WAIT: Duration = Duration::from_millis(10);

/// `T` is what one round asks of one holder.
pub(super) struct Convoy<T> {
    waiting: Vec<T>,
    queries: usize,
    /// When the waiting rounds leave if no other comes, and at the latest.
    due_at: Option<[Instant; 2]>,
    /// Whether a task will look again at [`Convoy::due_at`].
    pub is_timed: bool,
}

impl<T> Default for Convoy<T> {
    fn default() -> Self {
        Self { waiting: Vec::new(), queries: 0, due_at: None, is_timed: false }
    }
}

impl<T> Convoy<T> {
    /// Adds a round of so many `queries`. With `enough` of those, all leave at once.
    pub fn add(
        &mut self,
        errands: impl Iterator<Item = T>,
        queries: usize,
        enough: usize,
        now: Instant,
    ) {
        self.waiting.extend(errands);
        self.queries += queries;
        let latest = self.due_at.map_or(now + LONGEST_WAIT, |[_, latest]| latest);
        let soonest = if self.queries >= enough { now } else { latest.min(now + GAP) };
        self.due_at = Some([soonest, latest]);
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.due_at.map(|[soonest, _]| soonest)
    }

    /// All that waits, if it may leave now.
    pub fn take_due(&mut self, now: Instant) -> Vec<T> {
        if self.due_at.take_if(|[soonest, _]| *soonest <= now).is_none() {
            return Vec::new();
        }
        self.queries = 0;
        std::mem::take(&mut self.waiting)
    }
}

#[test]
fn rounds_leave_when_they_are_enough_when_no_more_come_or_when_the_first_has_waited_long() {
    let (mut convoy, start) = (Convoy::default(), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let mut after_round = |ms, queries| {
        convoy.add([ms].into_iter(), queries, 2000, at(ms));
        (convoy.take_due(at(ms)).len(), convoy.due_at())
    };
    assert_eq!(after_round(0, 1000), (0, Some(at(2))));
    assert_eq!(after_round(1, 1000), (2, None));
    (20..29).for_each(|ms| assert_eq!(after_round(ms, 1), (0, Some(at(ms + 2)))));
    assert_eq!(after_round(29, 1), (0, Some(at(30))));
    assert_eq!(after_round(30, 1), (11, None));
}
