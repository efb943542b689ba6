//! Hashing on an idle core before a fork asks, while its client is a round trip away.

use super::lanes::Lanes;
use super::points::{Hashed, NEAR};
use super::{Cursor, Effect};
use crate::block::Block;
use crate::pace;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// Enough changes to fill the vector lanes.
const WORTH_HASHING_EARLY: u32 = 96;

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
    /// A fork that has asked for hashes before will likely ask again. If it follows others in
    /// writes of one size, this hashes where its next will end. Otherwise it hashes up to here.
    pub fn hash_early(&self, block: &Arc<Block>) {
        let Some(last) = &self.hashed else { return };
        let is_behind = |point: &Arc<Hashed>| self.count - point.count >= WORTH_HASHING_EARLY;
        if let Some(mut next) = self.next_stop() {
            let block = block.clone();
            // A followed segment keeps the point. The fork meets any error again when it asks.
            pace::spawn(async move { drop(next.hash(&block).await) });
        } else if is_behind(last)
            && self.segment.advancing.is_free()
            && self.is_at_front()
            && self.hashed_before().as_ref().is_some_and(is_behind)
            && pace::idle_cores() > 0
        {
            let (mut cursor, block) = (self.clone(), block.clone());
            pace::spawn(async move {
                if let Ok(Some(ahead)) = cursor.hash_ahead(&block, &Lanes::alone(&block)).await {
                    let _freed_unlocked =
                        std::mem::replace(&mut cursor.segment.hashes.lock().early, ahead.hashed);
                }
            });
        }
    }

    /// Where another write like the last would end, for the first fork to come this far.
    fn next_stop(&self) -> Option<Self> {
        let (segment, mut steps) = (&self.segment, self.strides.steady()?);
        if !segment.is_followed()
            || segment.foreseen_from.load(Relaxed) >= self.count
            || segment.foreseen_from.fetch_max(self.count, Relaxed) >= self.count
            || pace::idle_cores() == 0
        {
            return None;
        }
        let (log, mut next) = (segment.log.read(), self.clone());
        let mut ahead = log.changes[log.place(self.count)..].iter().peekable();
        while steps > 0 && next.count < log.end().min(self.count + 16 * NEAR) {
            let effect = ahead.next_if(|change| change.number == next.count).map(|c| c.effect);
            next.count += 1;
            next.padding += u32::from(effect.is_none());
            next.size += u64::from(matches!(effect, None | Some(Effect::Add)));
            steps -= usize::from(effect != Some(Effect::Link));
        }
        (steps == 0).then_some(next)
    }
}
