//! Reading what a holder has found on its disk, since the scrub takes hours to meet what has happened
//! to that while it was stopped.
//!
//! An extent may be served only long after the start, so each keeps what is left to read of it.

use crate::copies::{Entry, ExtentCopy, Unread};
use crate::{Holder, Inner};
use forkwood_state::scrub::Throttle;
use forkwood_trees::{Code, Result};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

const REPAIR_POLL: Duration = Duration::from_millis(20);
/// A round waits for its slowest holder, so one that answers gives the reading only one part in this
/// many of a core's and its disk's time. At the scrub's rate it would be unready for an hour.
const BUSY_SLOWDOWN: u32 = 8;
/// A step that has waited for something else must not cost as much again.
const MAX_PAUSE: Duration = Duration::from_millis(200);

fn pause_after(step: Duration, is_serving: bool) -> Duration {
    if is_serving { (step * (BUSY_SLOWDOWN - 1)).min(MAX_PAUSE) } else { Duration::ZERO }
}

impl Holder {
    /// Reads what is unread of the extents that are served. It returns once any damage is repaired,
    /// or shows in [`Holder::extents`]. Call it again now and then, for those that are served later.
    /// With nothing to do it costs nothing.
    pub async fn read_extents(&self) -> Result<()> {
        if self.inner.due_to_be_read().is_empty() {
            return Ok(());
        }
        let (inner, upkeep) = (self.inner.clone(), Arc::downgrade(&self._upkeep));
        let read = move || {
            let mut began = Instant::now();
            inner.read_extents(&mut |_| {
                sleep(pause_after(began.elapsed(), forkwood_sched::is_serving()));
                began = Instant::now();
                let closed = || Code::Unavailable.because("the holder has been closed");
                (upkeep.strong_count() > 0).then_some(()).ok_or_else(closed)
            })
        };
        forkwood_sched::off_thread(read).await
    }
}

impl Inner {
    fn due_to_be_read(&self) -> Vec<ExtentCopy> {
        let mut due = self.copies(|it| it.unread != Unread::Nothing && it.damage.is_none());
        due.retain(|copy| self.is_served(copy.extent));
        due
    }

    fn read_extents(&self, throttle: Throttle) -> Result<()> {
        if !self.has_read_indexes.load(Relaxed) {
            self.here.scrub_indexes(throttle)?;
            self.has_read_indexes.store(true, Relaxed);
        }
        loop {
            self.due_to_be_read().iter().try_for_each(|copy| self.read_extent(copy, throttle))?;
            if self.due_to_be_read().is_empty() {
                return Ok(());
            }
            // A failed stripe is noted. To read it again before its repair would only note it again.
            let mut pause = || throttle(0).map(|()| sleep(REPAIR_POLL));
            pause()?;
            while self.awaits_repair() {
                pause()?;
            }
        }
    }

    /// Whether pieces are noted as damaged, and no repair has failed yet.
    fn awaits_repair(&self) -> bool {
        // One that is under way has taken its pieces off the list, and has yet to sync them.
        let _no_repair = self.work.lock();
        let has_pieces = self.here.damage.lock().has_pieces();
        has_pieces && self.copies(|it| it.damage.is_some()).is_empty()
    }

    fn read_extent(&self, copy: &ExtentCopy, throttle: Throttle) -> Result<()> {
        let ExtentCopy { extent, part, .. } = copy;
        let layout = &self.here.layouts[extent.tree.at()];
        let stripes = match self.entry(*extent).unread {
            Unread::Nothing => return Ok(()),
            Unread::All => layout.stripes_in(part.id, part.size(extent.tree)).collect(),
            Unread::Stripes(stripes) => stripes,
        };
        let mut failed = Vec::new();
        for stripe in stripes {
            let bytes = self.here.check_stripe(layout, stripe);
            failed.extend(bytes.is_none().then_some(stripe));
            throttle(bytes.unwrap_or(0))?;
        }
        // It may have been released or replaced meanwhile.
        let is_same =
            |entry: &&mut Entry| entry.copy.as_ref().is_some_and(|it| Arc::ptr_eq(&it.part, part));
        if let Some(entry) = self.entries.lock().get_mut(extent).filter(is_same) {
            entry.unread =
                if failed.is_empty() { Unread::Nothing } else { Unread::Stripes(failed) };
        }
        Ok(())
    }
}
