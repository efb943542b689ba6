//! Whether a stopped server has a log, and where.

use forkwood_disk::{Disk, Journal, LOST_AND_FOUND};
use forkwood_store::{RAFT, RAFT_LOG};
use std::{
    io,
    path::{Path, PathBuf},
};

/// In [`RAFT`]. With it, the voter has run and written a voters file, so one that is missing was
/// lost. It says where, unless a release before 0.4.0 wrote it.
pub const RECORDED: &str = "recorded";
/// In [`RAFT`]. The last log that could not be read.
pub const DAMAGED_LOG: &str = "damaged-log";
/// An empty file in [`RAFT`]. Without it, the voter knows that it has lost a log since it was last
/// caught up.
pub const INTACT: &str = "intact";

/// `None` unless the directory is a voter's, or if an operator has moved the log out to give it up.
/// A volume that is not mounted passes for neither. A log that was set aside counts until its
/// successor has a record. It blocks.
pub fn place_in(data_dir: &Path) -> io::Result<Option<PathBuf>> {
    let raft = data_dir.join(RAFT);
    let log = raft.join(RAFT_LOG);
    let Some(own) = names_in(&raft)? else { return Ok(None) };
    let bare = match names_in(&log)? {
        _ if own.is_empty() => raft,
        Some(segments) if segments.is_empty() && own.iter().any(|name| name == RECORDED) => log,
        _ if is_unreplaced(&raft)? => return Ok(Some(raft.join(DAMAGED_LOG))),
        segments => return Ok(segments.map(|_| log)),
    };
    Err(io::Error::other(format!(
        "{} is empty or leads nowhere, and may have had acknowledged blocks. Mount its volume. If \
         that is lost, move it out of its directory",
        bare.display()
    )))
}

/// Whether a log was set aside in `raft`, and nothing has been logged since. It blocks.
pub fn is_unreplaced(raft: &Path) -> io::Result<bool> {
    let has = |name| raft.join(name).try_exists();
    Ok(has(DAMAGED_LOG)? && !has(INTACT)? && is_blank(raft)?)
}

/// Whether `raft` has no log, or one without any record. It blocks.
pub fn is_blank(raft: &Path) -> io::Result<bool> {
    let next = raft.join(RAFT_LOG);
    let names = names_in(&next)?.unwrap_or_default();
    names.iter().try_fold(true, |all, name| Ok(all && Journal::is_blank(&next.join(name))?))
}

/// `None` if nothing has that name.
fn names_in(dir: &Path) -> io::Result<Option<Vec<String>>> {
    match Disk::read_only().list(dir) {
        Ok(names) => Ok(Some(names.into_iter().filter(|name| name != LOST_AND_FOUND).collect())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Ok(forkwood_disk::is_link(dir)?.then(Vec::new))
        }
        Err(error) => Err(error),
    }
}
