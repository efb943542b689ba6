//! Counting refusals, and logging events that clients can cause at any rate.

use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

const LINES_PER_PERIOD: u32 = 10;
const PERIOD: Duration = Duration::from_secs(1);

/// Refused ops, commits and calls.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<BTreeMap<Code, u64>>);

impl Refusals {
    pub fn count(&self, code: Code) {
        *self.0.lock().entry(code).or_default() += 1;
    }

    pub fn count_among<'a, T: 'a>(&self, results: impl IntoIterator<Item = &'a Result<T>>) {
        for refusal in results.into_iter().filter_map(|result| result.as_ref().err()) {
            self.count(refusal.code);
        }
    }

    pub(crate) fn by_code(&self) -> BTreeMap<Code, u64> {
        self.0.lock().clone()
    }
}

/// Limits the log lines of one kind.
#[derive(Default)]
pub(crate) struct Throttle(Mutex<Lines>);

#[derive(Default)]
struct Lines {
    period_end: Option<Instant>,
    logged: u32,
    unlogged: u64,
}

impl Throttle {
    /// If a line may be written now, how many were left out since the last one.
    pub fn admit(&self) -> Option<u64> {
        self.admit_at(Instant::now())
    }

    fn admit_at(&self, now: Instant) -> Option<u64> {
        let mut lines = self.0.lock();
        if lines.period_end.is_none_or(|end| now >= end) {
            lines.period_end = Some(now + PERIOD);
            lines.logged = 0;
        }
        if lines.logged == LINES_PER_PERIOD {
            lines.unlogged += 1;
            return None;
        }
        lines.logged += 1;
        Some(std::mem::take(&mut lines.unlogged))
    }
}

#[test]
fn the_next_line_says_how_many_were_left_out() {
    let (throttle, now) = (Throttle::default(), Instant::now());
    assert_eq!((0..25).filter_map(|_| throttle.admit_at(now)).count(), 10);
    assert_eq!(throttle.admit_at(now + PERIOD), Some(15));
    assert_eq!(throttle.admit_at(now + PERIOD), Some(0));
}
