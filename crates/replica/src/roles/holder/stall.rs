//! Measures how long a duty has made no progress.

use forkwood_control::HolderReport;
use std::time::{Duration, Instant};

const LONGEST_STEP: Duration = Duration::from_millis(HolderReport::LONGEST_STEP_MS);

/// A duty's clock, which runs while the duty is under way.
#[derive(Default)]
pub struct Stall(Option<Standstill>);

struct Standstill {
    since: Instant,
    marks: Vec<u64>,
    failed_at: Instant,
}

impl Stall {
    /// A repeat after a failure goes on with the same clock.
    pub fn begin(&mut self, now: Instant) {
        self.0.get_or_insert(Standstill { since: now, marks: Vec::new(), failed_at: now });
    }

    pub fn fail(&mut self, now: Instant) {
        self.0.iter_mut().for_each(|standstill| standstill.failed_at = now);
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    /// The time that is known to have been in vain: up to the last failure, or all of it once no
    /// step can explain it. It is progress only if every mark has moved.
    pub fn ms_at(&mut self, marks: &[u64], now: Instant) -> u64 {
        let Some(it) = &mut self.0 else { return 0 };
        if it.marks.iter().zip(marks).all(|(before, now)| before != now) {
            (it.since, it.marks) = (now, marks.to_vec());
        }
        let until = if now >= it.since + LONGEST_STEP { now } else { it.failed_at };
        until.saturating_duration_since(it.since).as_millis() as u64
    }
}

#[test]
fn a_slow_duty_is_stalled_only_by_failing_or_by_outlasting_any_step() {
    let (mut stall, start) = (Stall::default(), Instant::now());
    let at = |s| start + Duration::from_secs(s);
    stall.begin(start);
    assert_eq!([0, 30].map(|s| stall.ms_at(&[1], at(s))), [0, 0]);
    stall.fail(at(31));
    stall.begin(at(32));
    assert_eq!([40, 60].map(|s| stall.ms_at(&[1], at(s))), [31_000, 60_000]);
    assert_eq!([61, 90].map(|s| stall.ms_at(&[2], at(s))), [0, 0]);
    stall.end();
    assert_eq!(stall.ms_at(&[2], at(900)), 0);
}
