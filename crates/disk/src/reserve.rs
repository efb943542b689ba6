//! Room that is set aside for this process's own writes.
//!
//! It is given up in pieces, each to a write that has just met a full disk. Room that lay free any
//! longer could be taken by another program.

use parking_lot::Mutex;
use std::{
    fs, io,
    sync::{Arc, Weak},
};

/// Tells file systems apart: a device, and which of a simulator's volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Volume(pub(crate) rustix::fs::Dev, pub(crate) Option<usize>);

/// Holds room on one file system until it is dropped, in a file without a name.
#[derive(Debug)]
pub struct Reserve {
    volume: Volume,
    /// With its length.
    file: Mutex<(fs::File, u64)>,
}

/// The reserves of one disk. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reserves(Arc<Mutex<Vec<Weak<Reserve>>>>);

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

    /// Gives what it holds beyond `bytes` back to the file system.
    pub fn shrink_to(&self, bytes: u64) {
        let (file, held) = &mut *self.file.lock();
        if bytes < *held && file.set_len(bytes).is_ok() {
            *held = bytes;
        }
    }

    fn give(&self, bytes: usize) -> bool {
        let (file, held) = &mut *self.file.lock();
        let left = held.saturating_sub(bytes as u64);
        file.set_len(left).is_ok() && std::mem::replace(held, left) > left
    }
}

impl Reserves {
    pub fn add(&self, file: fs::File, volume: Volume) -> Arc<Reserve> {
        let reserve = Arc::new(Reserve { volume, file: Mutex::new((file, 0)) });
        let mut reserves = self.0.lock();
        reserves.retain(|it| it.strong_count() > 0);
        reserves.push(Arc::downgrade(&reserve));
        reserve
    }

    /// Frees up to `bytes` on a volume. False if there was nothing to give.
    pub fn give(&self, volume: Volume, bytes: usize) -> bool {
        let reserves = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        reserves.iter().any(|reserve| reserve.volume == volume && reserve.give(bytes))
    }
}
