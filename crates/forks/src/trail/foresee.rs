//! Hashing the points of a published segment before its followers reach them.
//!
//! Validators that cut a block alike all ask for paths at the same points, and would all wait for
//! the first of them to hash each one.

use super::points::NEAR;
use super::{Cursor, Effect};
use crate::block::Block;
use forkwood_sched::Background;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// The next job starts when a fork has passed half of these. The rest last it through some tens of
/// milliseconds in which that job gets no core.
const POINTS_PER_JOB: usize = 16;

/// How many steps a fork's last two writes took in one tree, the newer first.
#[derive(Clone, Copy, Default)]
pub(super) struct Strides([usize; 2]);

impl Strides {
    pub fn note(&mut self, steps: usize) {
        self.0 = [steps, self.0[0]];
    }

    fn steady(self) -> Option<usize> {
        Some(self.0[0]).filter(|&steps| steps > 0 && steps == self.0[1])
    }
}

impl Cursor {
    /// If this fork is near the last point that was foreseen, and its writes are of one size,
    /// starts hashing where its next ones will end. One job at a time does that, so each point is
    /// made from the one before it.
    pub(super) fn foresee_points(&self, block: &Arc<Block>) {
        let Some(steps) = self.strides.steady() else { return };
        let foresee_at = &self.segment.foresee_at;
        let claim = |due| (due <= self.count).then_some(u32::MAX);
        if foresee_at.load(Relaxed) > self.count
            || !block.forest.has_memory_to_spare()
            || foresee_at.fetch_update(Relaxed, Relaxed, claim).is_err()
        {
            return;
        }
        let (mut cursor, block) = (self.clone(), block.clone());
        Background::detach_hurried(async move {
            let mut due = cursor.count + 1;
            for point in 0..POINTS_PER_JOB {
                // The segment keeps the point. A fork meets any error again when it asks.
                if !cursor.skip_steps(steps) || cursor.hash(&block).await.is_err() {
                    due = due.max(cursor.count);
                    break;
                }
                if point < POINTS_PER_JOB / 2 {
                    due = cursor.count;
                }
            }
            cursor.segment.foresee_at.store(due, Relaxed);
        });
    }

    /// Returns false, somewhere on the way, unless the segment has that many more within reach.
    fn skip_steps(&mut self, mut steps: usize) -> bool {
        let log = self.segment.log.read();
        let end = log.end().min(self.count + 16 * NEAR);
        let mut ahead = log.changes[log.place(self.count)..].iter().peekable();
        while steps > 0 && self.count < end {
            let effect = ahead.next_if(|change| change.number == self.count).map(|it| it.effect);
            self.count += 1;
            self.padding += u32::from(effect.is_none());
            self.size += u64::from(matches!(effect, None | Some(Effect::Add)));
            steps -= usize::from(effect != Some(Effect::Link));
        }
        steps == 0
    }
}
