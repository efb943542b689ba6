//! Checks a stopped store's archive: each span's first state, and then every block's changes.

use crate::archive::Archive;
use crate::offline::OfflineStore;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Height, Result};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

impl OfflineStore {
    /// Returns the blocks that it has checked. `progress` starts again for each span, in blocks.
    /// If it `is_final`, no server will repair it: the history has to go on to the base, and no span's
    /// key index may be half built.
    pub fn verify_archive(
        &self,
        disk: &Disk,
        dir: &Path,
        is_final: bool,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Vec<RangeInclusive<BlockNumber>>> {
        if !Archive::exists(dir)? {
            return Ok(Vec::new());
        }
        let archive = Archive::open(disk, dir, self.state())?;
        archive.lasting_damage().map_or(Ok(()), Err)?;
        let folded = self.base.folded();
        if archive.span_reaching(folded).is_none() && is_final {
            let why = format!("its history ends before block {folded}, at which its state begins");
            return Err(Code::Corrupt.because(why));
        }
        let mut checked = Vec::new();
        for span in archive.spans() {
            let header = |block| self.state().header(block);
            let first = header(span.first())?;
            let last = header(span.last())?;
            span.verify_manifest()?;
            if is_final {
                span.verify_keys()?;
            }
            span.verify_state(&first, &|| Ok(()))?;
            let origin = header(span.origin())?.height.0;
            let done = AtomicU64::new(0);
            (origin + 1..=last.height.0).into_par_iter().try_for_each(|height| {
                let lookup = self.chain.read().canonical_at(Height(height));
                let lacking = || Code::Corrupt.because(format!("the chain lacks height {height}"));
                let header = lookup.read()?.ok_or_else(lacking)?;
                progress(done.fetch_add(1, Relaxed), last.height.0 - origin);
                span.verify_block(header.number)?.check_belongs_to(&header)
            })?;
            checked.push(first.number..=last.number);
        }
        Ok(checked)
    }
}
