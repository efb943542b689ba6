//! Tells a store's directory from a copy of it, when both lead to one volume.
//!
//! A copy has every file of its original, and in another container even its path. But it is another
//! directory to the file system, so each volume notes which one has last opened it. A server notes
//! nothing: a copy of its directory is an older disk of its own, from which it must heal.

use super::{entries, volumes::TIED};
use crate::names::TIE;
use forkwood_disk::{Disk, is_attached, last_owner};
use forkwood_trees::{Code, Result};
use std::{os::unix::fs::MetadataExt, path::Path, time::UNIX_EPOCH};

/// Refuses a link or a mount that another directory may still use. Returns whether there is one
/// that passes from another, if it can be taken.
pub(super) fn check(dir: &Path) -> Result<bool> {
    let (own, mut passes) = (note_of(dir)?, false);
    for volume in TIED.map(|name| dir.join(name)) {
        let notes = notes_in(&volume)?;
        // Where that directory can be seen, taking the volume finds out whether it still leads here.
        let is_seen = |other: &Path| note_of(other).is_ok_and(|its| notes.contains(&its));
        let is_anothers = notes.iter().any(|note| *note != own) && is_attached(&volume);
        passes |= is_anothers;
        if is_anothers && !last_owner(&volume).is_some_and(|other| is_seen(&other)) {
            let (volume, prefix) = (volume.display(), prefix());
            return Err(Code::InvalidArgument.because(format!(
                "{volume} is another store's, since another directory has last used that volume. \
                 Give each a volume of its own. If the other is no longer used, run `rm \
                 {volume}/{prefix}*`"
            )));
        }
    }
    Ok(passes)
}

pub(super) fn note(disk: &Disk, dir: &Path) -> Result<()> {
    let own = note_of(dir)?;
    for volume in TIED.map(|name| dir.join(name)) {
        let notes = notes_in(&volume)?;
        if notes != [&*own] {
            notes.iter().try_for_each(|note| disk.remove(&volume.join(note)))?;
            // A store on a full disk still opens.
            if disk.create(&volume.join(&own)).is_ok() {
                disk.sync_dir(&volume)?;
            }
        }
    }
    Ok(())
}

fn notes_in(volume: &Path) -> Result<Vec<String>> {
    let prefix = prefix();
    Ok(entries(volume)?.into_iter().filter(|name| name.starts_with(&prefix)).collect())
}

/// Devices may be numbered anew at each boot, so the time of its making tells file systems apart.
fn note_of(dir: &Path) -> Result<String> {
    let found = dir.metadata()?;
    let made = found.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{}{:x}-{:x}", prefix(), found.ino(), made.unwrap_or_default().as_nanos()))
}

fn prefix() -> String {
    format!("{TIE}used-by-")
}
