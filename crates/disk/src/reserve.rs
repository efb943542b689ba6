//! Room that is set aside for this process's own writes.
//!
//! It is given up in pieces, each to a write that has just met a full disk. Room that lay free any
//! longer could be taken by another program.

use crate::{Disk, PAGE_BYTES, at, parent, sim::Change};
use parking_lot::Mutex;
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, Weak},
};

/// Tells file systems apart: a device, and which of a simulator's volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Volume(u64, Option<usize>);

/// Holds room on one file system until it is dropped, in a file without a name.
#[derive(Debug)]
pub struct Reserve {
    volume: Volume,
    /// With its length.
    file: Mutex<(fs::File, u64)>,
}

pub(crate) type Reserves = Arc<Mutex<Vec<Weak<Reserve>>>>;

impl Reserve {
    pub fn bytes(&self) -> u64 {
        self.file.lock().1
    }

    /// After an error it holds as much as before.
    pub fn grow_to(&self, bytes: u64) -> io::Result<()> {
        let (file, held) = &mut *self.file.lock();
        if bytes > *held {
            let taken =
                rustix::fs::fallocate(&*file, rustix::fs::FallocateFlags::empty(), 0, bytes);
            taken.inspect_err(|_| drop(file.set_len(*held)))?;
            *held = bytes;
        }
        Ok(())
    }

    /// False if it had nothing to give.
    fn give(&self, bytes: usize) -> bool {
        let (file, held) = &mut *self.file.lock();
        let left = held.saturating_sub(bytes as u64);
        file.set_len(left).is_ok() && std::mem::replace(held, left) > left
    }
}

impl Disk {
    /// The file system that `path` is on.
    pub fn volume(&self, path: &Path) -> io::Result<Volume> {
        let device = at(path, path.metadata())?.dev();
        Ok(Volume(device, self.simulator.as_ref().and_then(|it| it.volume(path))))
    }

    /// An empty reserve on the file system of `dir`, for the writes through this disk.
    pub fn reserve(&self, dir: &Path) -> io::Result<Arc<Reserve>> {
        let file = Mutex::new((at(dir, tempfile::tempfile_in(dir))?, 0));
        let reserve = Arc::new(Reserve { volume: self.volume(dir)?, file });
        let mut reserves = self.reserves.lock();
        reserves.retain(|it| it.strong_count() > 0);
        reserves.push(Arc::downgrade(&reserve));
        Ok(reserve)
    }

    /// Makes a change, and makes it again with room from a reserve for as long as the disk is full.
    /// `make` is told whether it has just been given some.
    pub(crate) fn with_reserve<T>(
        &self,
        path: &Path,
        change: Change,
        make: impl Fn(bool) -> io::Result<T>,
    ) -> io::Result<T> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        let bytes = match change {
            // A second sync would report success for what the first has lost.
            Change::Sync { .. } | Change::SyncDir => return make(false),
            Change::Write { bytes, .. } => bytes.len(),
            _ => 0,
        };
        let give = || self.reserve_for(path).is_some_and(|it| it.give(bytes + 2 * PAGE_BYTES));
        let mut made = make(false);
        while made.as_ref().is_err_and(|e| matches!(e.kind(), StorageFull | QuotaExceeded))
            && give()
        {
            made = make(true);
        }
        made
    }

    fn reserve_for(&self, path: &Path) -> Option<Arc<Reserve>> {
        let volume = self.volume(path).or_else(|_| self.volume(parent(path))).ok()?;
        self.reserves.lock().iter().filter_map(Weak::upgrade).find(|it| it.volume == volume)
    }
}
