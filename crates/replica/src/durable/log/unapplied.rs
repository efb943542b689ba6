//! The end of a stopped voter's log, read without changing its files.

use super::{index::Location, segments};
use crate::schema::consensus::{Entry, LogId};
use forkwood_disk::Disk;
use std::{io, path::Path};

/// What a log has beyond some state.
#[derive(Default)]
pub struct Unapplied {
    pub entries: Vec<Entry>,
    /// The last entry that the voter knew to be committed.
    pub committed: Option<LogId>,
}

impl Unapplied {
    /// Empty if the log ends before `applied`, or has another entry in its place. It blocks.
    pub fn read(dir: &Path, applied: LogId) -> io::Result<Self> {
        let disk = Disk::read_only();
        let index = segments::index_of(&disk, dir)?;
        if index.purged > Some(applied) {
            return Err(segments::damaged("it begins after the end of every state".into()));
        }
        if index.last() <= Some(applied) || !index.continues(applied) {
            return Ok(Self::default());
        }
        let (mut entries, mut loaded) = (Vec::new(), Vec::<Entry>::new());
        for slot in index.slots(applied.index + 1..) {
            let is_wanted = |entry: &Entry| entry.log_id == slot.id;
            if let (false, Location::LogSegment(number)) =
                (loaded.iter().any(is_wanted), &slot.place)
            {
                loaded = segments::read(&disk, dir, *number)?;
            }
            let lacking = || segments::damaged(format!("entry {} is missing", slot.id));
            entries
                .push(loaded.swap_remove(loaded.iter().position(is_wanted).ok_or_else(lacking)?));
        }
        Ok(Self { entries, committed: index.committed })
    }
}
