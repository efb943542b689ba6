//! Checking a stopped store, of either format.

use crate::Store;
use forkwood_disk::Disk;
use forkwood_state::archive::{Archive, outside_runtime};
use forkwood_state::base::{PartId, holdings};
use forkwood_state::directory::DirectoryLock;
use forkwood_state::inventory::BlockSet;
use forkwood_state::migration::format_1::verify_format_1;
use forkwood_state::offline::OfflineStore;
use forkwood_state::orders::Orders;
use forkwood_state::record::damaged;
use forkwood_state::superblock::Superblock;
use forkwood_state::verify::Verified;
use forkwood_transfer::copy::canonical_among;
use forkwood_trees::{Code, Result};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Weak;

impl Store {
    /// Checks the store in `dir`, which must not be open, on every core. The first fault is the
    /// error, as `Corrupt`. `progress` is told the work done so far and the work in all.
    pub fn verify(dir: &Path, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<Verified> {
        Self::verify_share(dir, None, progress)
    }

    /// [`Store::verify`] for a holder whose settings give it the parts `holds`. Those count only if
    /// its directory has no record of them, as none of an earlier release has.
    pub fn verify_share(
        dir: &Path,
        holds: Option<&BTreeSet<PartId>>,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Verified> {
        let (lock, found) = DirectoryLock::of_store(dir, &Disk::read_only(), &Weak::new())?;
        Superblock::verify(dir)?;
        Self::check_old_share(dir, holds)?;
        if let Some(verified) = verify_format_1(dir, progress)? {
            return Ok(verified);
        }
        let disk = lock.disk.reader();
        let store = OfflineStore::open(&disk, dir)?;
        let verified = store.verify(&|done, total| {
            progress(done, total);
            Ok(())
        })?;
        holdings::check(store.base.dir(), holds, store.base.parts_ever_indexed())?;
        verify_orders(&disk, dir, &store)?;
        // A server joins its history to its state by itself, and may have stopped before it could.
        let is_final = !found.is_a_servers();
        let archived = outside_runtime(|| store.verify_archive(&disk, dir, is_final, progress))?;
        Ok(Verified { archived, ..verified })
    }
}

fn verify_orders(disk: &Disk, dir: &Path, store: &OfflineStore) -> Result<()> {
    let (chain, is_archive) = (&store.chain, Archive::exists(dir)?);
    let orders = Orders::new(disk, dir, is_archive);
    for block in orders.scrub(chain, &mut |_| Ok(()))?.numbers() {
        // A write that failed may have left half a file, beside a whole one or of a dropped block.
        let header = chain.read().if_canonical(block)?;
        if header.is_ok_and(|header| orders.read(&header).is_err()) {
            return Err(damaged(format!("the order of block {block}'s writes")));
        }
    }
    if is_archive && let Some(first) = Archive::superblock(dir)?.first_order {
        let own = orders.inventory(chain)?;
        let kept = own.possible.orders.first().map_or(BlockSet::after(own.tip), BlockSet::since);
        let lost = canonical_among(chain, &BlockSet::since(first).without(&kept))?;
        if !lost.is_empty() {
            return Err(Code::Corrupt.because(format!(
                "it has lost the witnesses of {lost}; to go on without them, run `forkwood \
                 adopt --gaps` on it"
            )));
        }
    }
    Ok(())
}
