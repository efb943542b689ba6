//! The superblocks of a locked directory, in memory. Whoever has the lock is their only writer, so
//! these count, whatever has happened to the slots since.
//!
//! An owner is found by its directory, so that no reader or writer in this process can pass it by.

use super::{Place, Superblock};
use parking_lot::{Mutex, MutexGuard};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Weak};

static OWNERS: Mutex<Vec<Weak<Owner>>> = Mutex::new(Vec::new());

/// Lock order: `changing`, `kept`.
pub(crate) struct Owner {
    /// Its directory's device and inode.
    dir: Option<(u64, u64)>,
    changing: Mutex<()>,
    kept: Mutex<Vec<Superblock>>,
}

impl Owner {
    /// For one who has just locked `dir` for writing. It has no superblock yet.
    pub(crate) fn new(dir: &Path) -> Arc<Self> {
        let (changing, kept) = Default::default();
        let owner = Arc::new(Self { dir: identity(dir), changing, kept });
        let mut owners = OWNERS.lock();
        owners.retain(|it| it.strong_count() > 0);
        owners.push(Arc::downgrade(&owner));
        owner
    }

    pub(super) fn of(dir: &Path) -> Option<Arc<Self>> {
        let dir = identity(dir)?;
        OWNERS.lock().iter().rev().filter_map(Weak::upgrade).find(|it| it.dir == Some(dir))
    }

    /// Held from reading a superblock to saving it.
    pub(super) fn begin_change(&self) -> MutexGuard<'_, ()> {
        self.changing.lock()
    }

    pub(super) fn get(&self, place: Place) -> Option<Superblock> {
        self.kept.lock().iter().find(|it| it.place == place).cloned()
    }

    pub(super) fn set(&self, place: Place, superblock: Option<Superblock>) {
        let mut kept = self.kept.lock();
        kept.retain(|it| it.place != place);
        kept.extend(superblock);
    }
}

/// A directory that cannot be looked at has no owner, and reading its slots tells why.
fn identity(dir: &Path) -> Option<(u64, u64)> {
    dir.metadata().ok().map(|found| (found.dev(), found.ino()))
}
