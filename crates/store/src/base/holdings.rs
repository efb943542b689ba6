//! Which parts a directory should have, so that a check can miss one without the server's settings.

use super::{Base, PartId};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// In the base's directory. It has an empty file for each part that the settings last gave it.
pub(crate) const HOLDS: &str = "holds";

impl Base {
    /// The record serves only a check, so a full disk must not keep the store from serving.
    pub(crate) fn record_holdings(&self) {
        if let Err(error) = self.write_holdings() {
            tracing::warn!(%error, "until the next start, `verify` may need this holder's config");
            let _a_wrong_record_is_worse_than_none = self.disk.remove_all(&self.dir.join(HOLDS));
        }
    }

    fn write_holdings(&self) -> Result<()> {
        let Some(holders) = self.reports.as_ref().filter(|_| !self.disk.is_read_only()) else {
            return Ok(());
        };
        let (dir, holds) = (self.dir.join(HOLDS), &holders.spread().holds);
        let before = recorded(&self.dir)?;
        if before.as_ref() == Some(holds) {
            return Ok(());
        }
        let (before, path) = (before.unwrap_or_default(), |id: &PartId| dir.join(id.0.to_string()));
        self.disk.create_dir(&dir)?;
        holds.difference(&before).try_for_each(|id| self.disk.create(&path(id)).map(drop))?;
        before.difference(holds).try_for_each(|id| self.disk.remove(&path(id)))?;
        Ok(self.disk.sync_dir(&dir)?)
    }

    /// The parts that were here when a key index was built. One may have been given up since.
    pub(crate) fn parts_ever_indexed(&self) -> BTreeSet<PartId> {
        let indexes = self.layouts.iter().filter_map(|layout| self.index(layout.tree));
        indexes.flat_map(|index| index.keys.scope().parts.clone()).map(PartId).collect()
    }
}

/// Refuses the base in `dir` if it lacks a part that it should have, and has not handed over. Which
/// those are is told by its own record, or else by the `configured` ones, or else by the `presumed`.
pub(crate) fn check(
    dir: &Path,
    configured: Option<&BTreeSet<PartId>>,
    presumed: BTreeSet<PartId>,
) -> Result<()> {
    let known = recorded(dir)?.or(configured.cloned());
    let remark = match known {
        Some(_) => "its server fetches that from another copy when it runs",
        None => {
            "if this is no backup, but a holder's share from an earlier release, name its config \
             with --config"
        }
    };
    let is_missing =
        |id: &PartId| !dir.join(id.to_string()).exists() && !handed_over_path(dir, *id).exists();
    match known.unwrap_or(presumed).into_iter().find(is_missing) {
        Some(id) => Err(Code::Corrupt.because(format!("the base's {id} is missing; {remark}"))),
        None => Ok(()),
    }
}

/// This file names the server that took the part over. It outlasts a restart, at which the settings
/// may still list the part.
pub(super) fn handed_over_path(dir: &Path, id: PartId) -> PathBuf {
    dir.join(id.to_string()).with_extension("handed-over")
}

fn recorded(dir: &Path) -> Result<Option<BTreeSet<PartId>>> {
    let dir = dir.join(HOLDS);
    let names = dir.try_exists()?.then(|| Disk::read_only().list(&dir)).transpose()?;
    Ok(names.map(|names| names.iter().filter_map(|it| it.parse().ok()).map(PartId).collect()))
}
