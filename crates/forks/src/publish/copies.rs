//! The published segments that a fork or a proposal keeps after its publication has ended.

use super::Publications;
use crate::trail::{Cursor, Holding};
use forkwood_sched as sched;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};

/// It only saves validators' time, so it can be taken from whatever keeps it.
pub struct PublishedCopy {
    pub publisher: String,
    ends: Mutex<Option<Vec<Cursor>>>,
}

impl PublishedCopy {
    /// One for each tree, unless it has been released.
    pub(crate) fn ends(&self) -> Option<Vec<Cursor>> {
        self.ends.lock().clone()
    }

    pub fn holdings(&self) -> Vec<Holding> {
        self.ends.lock().iter().flatten().flat_map(Cursor::holdings).collect()
    }

    pub fn release(&self) {
        sched::discard(self.ends.lock().take());
    }
}

impl Publications {
    pub(super) fn note_copy(&self, publisher: &str, ends: Vec<Cursor>) -> Arc<PublishedCopy> {
        let copy = Arc::new(PublishedCopy { publisher: publisher.into(), ends: Some(ends).into() });
        let mut copies = self.copies.lock();
        copies.retain(|copy| copy.strong_count() > 0);
        copies.push(Arc::downgrade(&copy));
        copy
    }

    /// Those that something keeps, oldest first.
    pub fn copies(&self) -> Vec<Arc<PublishedCopy>> {
        self.copies.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
