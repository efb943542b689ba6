//! A bound on how often something may happen, with room for a burst.

use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(1);
const BURST: u32 = 4096;

/// The time by which all that has been taken will have been earned.
#[derive(Default)]
pub(crate) struct Ration(Mutex<Option<Instant>>);

impl Ration {
    pub fn take(&self, now: Instant) -> Result<()> {
        let mut earned_at = self.0.lock();
        let next = earned_at.map_or(now, |at| at.max(now)) + PERIOD;
        if next > now + BURST * PERIOD {
            return Err(Code::Overloaded.because("this has been asked for too often"));
        }
        *earned_at = Some(next);
        Ok(())
    }
}

#[test]
fn after_a_burst_one_more_comes_in_each_period() {
    let (ration, now) = (Ration::default(), Instant::now());
    let taken_at = |now| (0..2 * BURST).filter(|_| ration.take(now).is_ok()).count() as u32;
    assert_eq!([now, now + 3 * PERIOD, now + 9 * BURST * PERIOD].map(taken_at), [BURST, 3, BURST]);
}
