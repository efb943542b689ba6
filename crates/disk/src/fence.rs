//! Ends the changes of a user of a directory, so that none of them lands under its next user.
//!
//! Work whose caller has given up goes on in a thread that nobody waits for.

use parking_lot::RwLock;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// See [`crate::Disk::fenced`].
#[derive(Debug, Default)]
pub struct Fence {
    is_closed: AtomicBool,
    /// Each change that is under way has it for reading.
    changes: RwLock<()>,
}

impl Fence {
    /// Refuses all further changes, and waits for those that are under way. It blocks.
    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        drop(self.changes.write());
    }

    /// The change is under way until the result is dropped.
    pub(crate) fn begin_change(&self) -> io::Result<impl Sized> {
        let change = self.changes.read_recursive();
        match self.is_closed.load(SeqCst) {
            true => Err(io::Error::other("its store has been closed")),
            false => Ok(change),
        }
    }
}
