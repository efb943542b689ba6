//! The slices that are kept for an extent while it is fetched, so that a fetch may take longer than
//! the fork servers keep their layers. They can be checked only once the extent is all here.

use crate::Inner;
use crate::files::Place;
use forkwood_state::base::Floor;
use forkwood_state::record;
use forkwood_transfer::peers::{Link, decode};
use forkwood_transfer::slice::Slice;
use forkwood_trees::{BlockNumber, ExtentId, Result};
use std::collections::BTreeMap;
use std::iter::successors;
use std::path::PathBuf;

impl Inner {
    /// Pulls up to the floor for each extent that is partly fetched, and can still be finished.
    pub(crate) fn spool_slices(&self, link: &Link, floor: Floor) -> Result<()> {
        let entries = self.entries.lock().clone();
        let mut partial = entries.into_iter().filter(|(_, entry)| entry.is_partial);
        partial.try_for_each(|(extent, _)| self.spool(link, extent, floor))
    }

    /// The caller holds `work`.
    pub(crate) fn spool(&self, link: &Link, extent: ExtentId, floor: Floor) -> Result<()> {
        let mut after = self.entry(extent).reached();
        while (floor.drop_to..floor.fold_to).contains(&after) {
            let pull = |server| self.pull(link, server, &[extent], after, floor.fold_to);
            let (Slice { block, .. }, bytes) = self.ask_in_turn(link, pull)?;
            let disk = &self.files.disk;
            disk.create_dir(&self.files.path(extent, Place::Spool))?;
            disk.write_atomic(&self.run_path(extent, after, block), &record::sealed(&bytes))?;
            self.update(extent, |entry| entry.pulled = Some(block));
            after = block;
        }
        Ok(())
    }

    /// The end of the unbroken runs that follow `after`.
    pub(crate) fn spooled_to(&self, extent: ExtentId, after: BlockNumber) -> BlockNumber {
        let runs = self.runs(extent);
        successors(Some(after), |after| runs.get(after).copied()).last().unwrap_or(after)
    }

    /// The run that follows `after`, if it is kept for just these extents and is not damaged.
    pub(crate) fn spooled(&self, extents: &[ExtentId], after: BlockNumber) -> Option<Slice> {
        let &[extent] = extents else { return None };
        let path = self.run_path(extent, after, *self.runs(extent).get(&after)?);
        decode(record::open(&self.files.disk.read(&path).ok()?, 0)?).ok()
    }

    /// From the block before each run to its last.
    fn runs(&self, extent: ExtentId) -> BTreeMap<BlockNumber, BlockNumber> {
        let parse = |name: &String| {
            let (after, last) = name.split_once('-')?;
            Some((BlockNumber(after.parse().ok()?), BlockNumber(last.parse().ok()?)))
        };
        let names =
            self.files.disk.list(&self.files.path(extent, Place::Spool)).unwrap_or_default();
        names.iter().filter_map(parse).filter(|(after, last)| after < last).collect()
    }

    fn run_path(&self, extent: ExtentId, after: BlockNumber, last: BlockNumber) -> PathBuf {
        self.files.path(extent, Place::Spool).join(format!("{after}-{last}"))
    }
}
