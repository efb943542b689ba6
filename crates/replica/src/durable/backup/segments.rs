//! The files of a backup's log: journals in `backup-log/`, each named by the index of its first entry.

use super::Decided;
use crate::schema::codec;
use forkwood_disk::{Disk, Journal};
use forkwood_trees::{Code, Result};
use std::path::{Path, PathBuf};

pub const MAGIC: [u8; 8] = *b"FWBAKLOG";
pub const VERSION: u16 = 2;
pub const LOG: &str = "backup-log";
/// Has the newest segment's name, so that a log which has lost its end is not taken for a shorter one.
pub const FOLLOWED: &str = "followed";

/// Whether `dir` is a backup with blocks beyond those of its store, or may be.
pub fn is_followed(dir: &Path) -> bool {
    [FOLLOWED, LOG].iter().any(|name| forkwood_disk::may_exist(&dir.join(name)))
}

/// Whether this path within a backup is of its log, and not of its copy of the state.
pub fn is_of_the_log(path: &Path) -> bool {
    path.starts_with(LOG) || path.starts_with(FOLLOWED)
}

pub fn name(first: u64) -> String {
    format!("{first:020}")
}

pub fn path(dir: &Path, first: u64) -> PathBuf {
    dir.join(LOG).join(name(first))
}

/// What a backup has of its log.
pub struct Segments {
    /// Ascending.
    pub firsts: Vec<u64>,
    /// The segment that [`FOLLOWED`] names. A crash may have left a later one.
    newest: Option<u64>,
}

impl Segments {
    pub fn of(dir: &Path) -> Result<Self> {
        let (disk, followed, log) = (Disk::read_only(), dir.join(FOLLOWED), dir.join(LOG));
        // Before the listing, since a writer may be adding segments.
        let newest = disk.read_note(&followed)?;
        let damaged = || Code::Corrupt.because(format!("{} is damaged", followed.display()));
        let parse = |text: Vec<u8>| first_of(&String::from_utf8_lossy(&text)).ok_or_else(damaged);
        let names = if log.try_exists()? { disk.list(&log)? } else { Vec::new() };
        let mut firsts = Vec::from_iter(names.iter().filter_map(|name| first_of(name)));
        firsts.sort_unstable();
        Ok(Self { firsts, newest: newest.map(parse).transpose()? })
    }

    /// The newest segment, if that is missing.
    pub fn lost_end(&self) -> Option<u64> {
        self.newest.filter(|&newest| self.firsts.last() < Some(&newest))
    }
}

fn first_of(text: &str) -> Option<u64> {
    text.parse().ok().filter(|&first| name(first) == text)
}

/// It blocks.
pub fn read(dir: &Path, first: u64) -> Result<Vec<Decided>> {
    let records = Journal::read(&Disk::read_only(), &path(dir, first), MAGIC, VERSION)?;
    records.into_iter().map(|record| codec::decode("an entry of a backup", &record)).collect()
}
