//! When a store has time for a peer that is catching up.

use forkwood_sched as sched;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const TIMED_BLOCKS: usize = 8;
/// A published block is taken to keep the links busy for this long, or until it is committed.
const SPREADING: Duration = Duration::from_secs(1);
/// Well within the time that an asker gives a reply to begin.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
const CHECK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct SpareTime {
    /// When the newest blocks came, oldest first.
    blocks: Mutex<VecDeque<Instant>>,
    announced: Mutex<Option<Instant>>,
}

impl SpareTime {
    pub fn note_announcement(&self) {
        *self.announced.lock() = Some(Instant::now());
    }

    pub fn note_block(&self) {
        *self.announced.lock() = None;
        let mut blocks = self.blocks.lock();
        if blocks.len() == TIMED_BLOCKS {
            blocks.pop_front();
        }
        blocks.push_back(Instant::now());
    }

    /// Waits until no slot needs this server, but only for so many of the chain's periods.
    pub async fn wait(&self, periods: f32) {
        let allowed = Duration::try_from_secs_f32(self.period().as_secs_f32() * periods);
        let (began, limit) = (Instant::now(), allowed.unwrap_or_default().min(LONGEST_WAIT));
        while self.is_busy()
            && let Some(left) = limit.checked_sub(began.elapsed()).filter(|it| !it.is_zero())
        {
            tokio::time::sleep(left.min(CHECK_EVERY)).await;
        }
    }

    fn is_busy(&self) -> bool {
        sched::is_serving() || self.announced.lock().is_some_and(|at| at.elapsed() < SPREADING)
    }

    /// The median, so that a rest of the chain does not count.
    fn period(&self) -> Duration {
        let blocks = self.blocks.lock();
        let mut gaps =
            Vec::from_iter(blocks.iter().zip(blocks.iter().skip(1)).map(|(a, b)| *b - *a));
        gaps.sort_unstable();
        gaps.get(gaps.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

#[tokio::test]
async fn a_piece_waits_while_a_block_spreads_for_its_share_of_the_usual_period() {
    let (time, now) = (SpareTime::default(), Instant::now());
    *time.blocks.lock() = [0, 2, 900, 902].map(|s| now + Duration::from_secs(s)).into();
    assert_eq!(time.period(), Duration::from_secs(2));
    time.note_announcement();
    time.wait(0.05).await;
    assert!(now.elapsed() >= Duration::from_millis(100));
}
