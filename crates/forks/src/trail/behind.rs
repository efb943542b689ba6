//! Keeping a builder's hashes one write behind it, on other cores while its next round is out.
//!
//! A path needs the hashes of all earlier writes. If those had piled up since the last path, they
//! would outlast the round, and the request's own write could not be hashed as its replies come in.
//! Hashing each write to the top repeats the highest levels. `journal/a-write-behind.md` has the
//! numbers.

use super::Cursor;
use super::lanes::Lanes;
use super::points::{Hashed, NEAR};
use crate::block::Block;
use forkwood_sched::Background;
use forkwood_trees::Result;
use parking_lot::Mutex;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

/// Fewer changes would leave vector lanes empty, and more are a bulk write's.
const CHANGES: RangeInclusive<u32> = 32..=NEAR;

/// Keeps the newest point alive that was hashed behind a fork, in one tree. The fork finds it on the
/// trail like any other, so it does no harm after a revert.
#[derive(Clone, Default)]
pub(crate) struct Behind(Arc<Mutex<Option<Arc<Hashed>>>>);

#[cfg(test)]
impl Behind {
    /// Waits until no job shares it with its `owners`.
    pub async fn until_hashed(&self, owners: usize) {
        while Arc::strong_count(&self.0) > owners {
            tokio::task::yield_now().await;
        }
    }
}

impl Cursor {
    /// Whether the fork has asked for hashes of this tree, and so is likely to again.
    pub(crate) fn has_hashed(&self) -> bool {
        self.hashed.is_some()
    }

    /// Starts hashing the point here. Nothing waits for that, unless it needs the hashes.
    pub(crate) fn hash_behind(&self, block: &Arc<Block>, behind: &Behind) {
        let cursor = Self { cuts_finer: false, ..self.without_hashes() };
        let (block, behind) = (block.clone(), behind.clone());
        // The fork meets any error again when it asks.
        Background::detach_hurried(async move { _ = cursor.hash_into(&behind, &block).await });
    }

    /// Goes on from the nearest point, which can then be updated in place.
    pub(crate) fn take_over(&mut self, behind: &Behind) {
        let _alive_until_found = behind.0.lock().take();
        self.hashed = self.hashed_before();
    }

    async fn hash_into(mut self, behind: &Behind, block: &Arc<Block>) -> Result<()> {
        let segment = self.segment.clone();
        // If the write before is still being hashed, this one goes with the next.
        let Ok(_turn) = segment.advancing.take(self.count) else { return Ok(()) };
        let is_due = |last: Arc<Hashed>| CHANGES.contains(&(self.count - last.count));
        if !self.is_at_front() || !self.hashed_before().is_some_and(is_due) {
            return Ok(());
        }
        self.take_over(behind);
        // The fork may have used the point up meanwhile.
        if self.has_hashed() {
            let point = segment.hashes.lock().point(self.count);
            self.hash_at(block, &Lanes::alone(block), point, Instant::now()).await?;
            *behind.0.lock() = self.hashed;
        }
        Ok(())
    }
}
