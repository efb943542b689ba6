//! Checking a stopped store, of either format.

use super::Store;
use super::upgrade::verify_format_1;
use crate::archive::outside_runtime;
use crate::directory::lock_store;
use crate::stopped::Stopped;
use crate::verify::Verified;
use forkwood_disk::Disk;
use forkwood_trees::Result;
use std::path::Path;

impl Store {
    /// Checks the store in `dir`, which must not be open, on every core. The first fault is the
    /// error, as `Corrupt`. `progress` is told the work done so far and the work in all.
    pub fn verify(dir: &Path, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<Verified> {
        let _lock = lock_store(dir)?;
        if let Some(verified) = verify_format_1(dir, progress)? {
            return Ok(verified);
        }
        let store = Stopped::open(&Disk::read_only(), dir)?;
        let verified = store.verify(&|done, total| {
            progress(done, total);
            Ok(())
        })?;
        let archived = outside_runtime(|| store.verify_archive(dir, progress))?;
        Ok(Verified { archived, ..verified })
    }
}
