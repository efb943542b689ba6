//! Adding to a backup's log.

use super::segments::{self, FOLLOWED, LOG, MAGIC, Segments, VERSION};
use super::{BackupRequest, Batch, Decided};
use crate::schema::{codec, consensus::LogId, position::Position};
use forkwood_disk::{Disk, Journal};
use forkwood_store::{ClusterVersion, raise_version};
use forkwood_trees::{BlockNumber, Code, Header, Result, TreeState};
use std::{
    fs::File,
    path::{Path, PathBuf},
};

/// A segment is read whole.
const SEGMENT_BYTES: u64 = if cfg!(test) { 200 } else { 32 << 20 };

/// The only writer of one backup's log. Every call blocks.
pub struct BackupLog {
    disk: Disk,
    dir: PathBuf,
    founding: Vec<u8>,
    /// Its directory has at least this one.
    version: ClusterVersion,
    journal: Journal,
    /// The index of the entry that it takes next.
    next: u64,
    /// The entry before that.
    last: Option<LogId>,
    /// `None` while the log has no block.
    newest: Option<(BlockNumber, Vec<TreeState>)>,
    _lock: File,
}

impl BackupLog {
    /// Begins or goes on with the log of the backup in `dir`, whose store has this `stamp`.
    pub fn open(disk: Disk, dir: &Path, stamp: &[u8], cluster: &str) -> Result<Self> {
        let refusal = |why: &str| Code::InvalidArgument.because(format!("{} {why}", dir.display()));
        let position = (!stamp.is_empty()).then(|| Position::from_stamp(stamp)).transpose()?;
        let position = position.ok_or_else(|| refusal("holds a store that is no backup"))?;
        if position.cluster != cluster {
            return Err(refusal(&format!("is of the cluster `{}`", position.cluster)));
        }
        if position.registry.renumbered.is_some() || position.registry.is_altered {
            return Err(refusal("was restored, and has left the cluster's chain"));
        }
        disk.create_dir(&dir.join(LOG))?;
        let _lock = File::open(dir.join(LOG))?;
        _lock.try_lock().map_err(|_| refusal("is being followed by another command"))?;

        let found = Segments::of(dir)?;
        let damaged = |why: String| {
            Code::Corrupt.because(format!("{why}. Begin a new backup, and keep this one as it is"))
        };
        if let Some(lost) = found.lost_end() {
            return Err(damaged(format!("{} is missing", segments::path(dir, lost).display())));
        }
        let first = found.firsts.last().copied().unwrap_or(position.applied());
        let (journal, count) =
            open_segment(&disk, dir, first).map_err(|error| match error.code {
                Code::Corrupt => damaged(error.message),
                _ => error,
            })?;
        let (founding, next, last) = (position.founding, first + count, position.last);
        let (version, newest) = Default::default();
        let mut log =
            Self { disk, dir: dir.into(), founding, version, journal, next, last, newest, _lock };
        for &first in found.firsts.iter().rev() {
            let entries = segments::read(dir, first).map_err(|error| damaged(error.message))?;
            entries.iter().for_each(|decided| log.note(decided));
            if log.newest.is_some() {
                break;
            }
        }
        Ok(log)
    }

    fn note(&mut self, decided: &Decided) {
        self.last = self.last.max(Some(decided.entry.log_id));
        if decided.block > self.newest.as_ref().map(|(block, _)| *block) {
            self.newest = decided.state();
        }
    }

    /// The request for what it lacks. `copied` is the tip of the backup's store.
    pub fn request(&self, copied: &Header) -> BackupRequest {
        let newest = self.newest.clone().unwrap_or_else(|| (copied.number, copied.trees.clone()));
        let last_term = self.last.map_or(0, |entry| entry.leader_id.term);
        BackupRequest::Entries {
            founding: self.founding.clone(),
            from: self.next,
            newest,
            last_term,
            supports: ClusterVersion::NEWEST,
        }
    }

    /// Says how far the backup of this name has got.
    pub fn has_seen(&self, name: &str) -> BackupRequest {
        BackupRequest::HasSeen {
            name: name.into(),
            founding: self.founding.clone(),
            entry: self.last,
        }
    }

    /// The batch is durable on return.
    pub fn append(&mut self, batch: &Batch) -> Result<()> {
        if batch.version > self.version {
            raise_version(&self.disk, &self.dir, batch.version)?;
            self.version = batch.version;
        }
        for decided in &batch.entries {
            if (decided.entry.log_id.index, &decided.founding) != (self.next, &self.founding) {
                return Err(
                    Code::Corrupt.because("a voter has sent other entries than were asked for")
                );
            }
            self.journal.append(&codec::encode(decided))?;
            self.next += 1;
            self.note(decided);
        }
        self.journal.sync()?;
        if self.journal.bytes() >= SEGMENT_BYTES {
            self.journal = open_segment(&self.disk, &self.dir, self.next)?.0;
        }
        Ok(())
    }

    /// Fails if its files have been deleted or moved, so that nobody takes the backup for current.
    pub fn check_is_in_place(&self) -> Result<()> {
        use std::os::unix::fs::MetadataExt;
        let id = |file: std::fs::Metadata| (file.dev(), file.ino());
        let found = self.dir.join(LOG).metadata().ok().map(id);
        let gone = || Code::Storage.because(format!("{} has been moved", self.dir.display()));
        (found == Some(id(self._lock.metadata()?))).then_some(()).ok_or_else(gone)
    }
}

/// Makes a segment the newest, and returns it with the count of its entries.
fn open_segment(disk: &Disk, dir: &Path, first: u64) -> Result<(Journal, u64)> {
    let (journal, records) = Journal::open(disk, &segments::path(dir, first), MAGIC, VERSION)?;
    disk.write_note(&dir.join(FOLLOWED), segments::name(first).as_bytes())?;
    Ok((journal, records.len() as u64))
}
