//! Checking a stopped store, of either format.

use super::Store;
use super::upgrade::verify_format_1;
use crate::archive::outside_runtime;
use crate::directory::DirectoryLock;
use crate::stopped::Stopped;
use crate::verify::Verified;
use forkwood_disk::Disk;
use forkwood_trees::Result;
use std::path::Path;
use std::sync::Weak;

impl Store {
    /// Checks the store in `dir`, which must not be open, on every core. The first fault is the
    /// error, as `Corrupt`. `progress` is told the work done so far and the work in all.
    pub fn verify(dir: &Path, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<Verified> {
        let (_lock, found) = DirectoryLock::of_store(dir, &Disk::read_only(), &Weak::new())?;
        found.check_keeps_history()?;
        if let Some(verified) = verify_format_1(dir, progress)? {
            return Ok(verified);
        }
        let store = Stopped::open(&Disk::read_only(), dir)?;
        let verified = store.verify(&|done, total| {
            progress(done, total);
            Ok(())
        })?;
        // A server mends both by itself, and may have stopped before it could.
        let is_final = !found.is_a_servers();
        if is_final {
            store.verify_has_parts()?;
        }
        let archived = outside_runtime(|| store.verify_archive(dir, is_final, progress))?;
        Ok(Verified { archived, ..verified })
    }
}
