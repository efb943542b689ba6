//! Which parts of a strided base a directory should have, so that a check can miss one.

use super::{Base, PartId};
use forkwood_disk::{Disk, may_exist};
use forkwood_trees::{Code, Result};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// In the base's directory. Release 0.3.0 left an empty file there for each part that it was given.
pub(crate) const HOLDS: &str = "holds";

impl Base {
    /// The parts that were here when a key index was built. One may have been given up since.
    pub fn parts_ever_indexed(&self) -> BTreeSet<PartId> {
        let indexes = self.layouts.iter().filter_map(|layout| self.index(layout.tree));
        indexes.flat_map(|index| index.keys.scope().parts.clone()).map(PartId).collect()
    }

    /// Whether it was given only some of the parts, as opposed to having had all and lost one.
    pub fn was_dealt_a_share(&self) -> bool {
        let indexed = self.parts_ever_indexed();
        let had_all = indexed.len() == self.cut().parts().into();
        self.is_a_share()
            && self.cut().ids().any(|id| !may_exist(&self.part_dir(id)))
            && (!had_all || check(self.dir(), None, indexed).is_ok())
    }
}

/// Refuses the base in `dir` if it lacks a part that it should have, and has not handed over. Which
/// those are is told by its own record, or else by the `configured` ones, or else by the `presumed`.
pub fn check(
    dir: &Path,
    configured: Option<&BTreeSet<PartId>>,
    presumed: BTreeSet<PartId>,
) -> Result<()> {
    let known = recorded(dir)?.or(configured.cloned());
    let remark = match known {
        Some(_) => "its leaves must come from another copy",
        None => {
            "if this is no backup, but a holder's share from an earlier release, name its config \
             with --config"
        }
    };
    let is_missing = |id: &PartId| {
        !may_exist(&dir.join(id.to_string())) && !may_exist(&handed_over_path(dir, *id))
    };
    match known.unwrap_or(presumed).into_iter().find(is_missing) {
        Some(id) => Err(Code::Corrupt.because(format!("the base's {id} is missing; {remark}"))),
        None => Ok(()),
    }
}

/// This file names the server that took the part over. It outlasts a restart, at which the settings
/// may still list the part.
fn handed_over_path(dir: &Path, id: PartId) -> PathBuf {
    dir.join(id.to_string()).with_extension("handed-over")
}

fn recorded(dir: &Path) -> Result<Option<BTreeSet<PartId>>> {
    let dir = dir.join(HOLDS);
    let names = dir.try_exists()?.then(|| Disk::read_only().list(&dir)).transpose()?;
    Ok(names.map(|names| names.iter().filter_map(|it| it.parse().ok()).map(PartId).collect()))
}
