//! The log's files: numbered journals, of which only the last is written.

use super::index::{Index, Record};
use crate::schema::{
    codec,
    consensus::{Entry, LogId, Vote},
};
use forkwood_disk::{Disk, Journal};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
};

pub const MAGIC: [u8; 8] = *b"FWRAFLOG";
pub const VERSION: u16 = 3;
/// The last two segments are in memory, and small entries take far more there than on disk.
const MOST_ENTRIES: usize = 512;

struct LogSegment {
    number: u64,
    entries: Vec<LogId>,
}

/// The newest records of two kinds.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The last entry that was written since the log was opened.
    pub last: Option<LogId>,
    pub chosen: Option<LogId>,
}

pub struct Segments {
    disk: Disk,
    dir: PathBuf,
    segment_bytes: u64,
    sealed: VecDeque<LogSegment>,
    active: LogSegment,
    /// Of the active segment. `None` while the disk has been too full to open it for writing.
    journal: Option<Journal>,
    /// As written so far. They are written again before a segment is deleted.
    vote: Option<Vote>,
    purged: Option<LogId>,
    pub written: Progress,
    /// The active segment is damaged, and takes no more records.
    must_seal: bool,
}

impl Segments {
    /// Replays the files. Damage is [`io::ErrorKind::InvalidData`]. On a full disk it only reads, and
    /// what it finds is durable only after [`Segments::sync`].
    pub fn open(disk: &Disk, dir: &Path, segment_bytes: u64) -> io::Result<(Self, Index)> {
        let mut numbers = if dir.try_exists()? { numbers(disk, dir)? } else { Vec::new() };
        let is_new = numbers.is_empty();
        let newest = numbers.pop().unwrap_or(0);
        let mut replay = Replay::of(disk, dir, numbers)?;
        let (journal, records) = match open_journal(disk, dir, newest) {
            Ok((journal, records)) => (Some(journal), records),
            Err(error) if !is_full(&error) => return Err(error),
            Err(_) if is_new => (None, Vec::new()),
            Err(_) => (None, records(disk, dir, newest)?),
        };
        replay.add(newest, records)?;
        let (index, mut sealed) = replay.finish(dir)?;
        let active = sealed.pop_back().expect("it was added just now");
        let disk = disk.clone();
        let dir = dir.to_owned();
        let vote = index.vote;
        let purged = index.purged;
        let written = Progress { last: None, chosen: index.note };
        let must_seal = false;
        Ok((
            Self {
                disk,
                dir,
                segment_bytes,
                sealed,
                active,
                journal,
                vote,
                purged,
                written,
                must_seal,
            },
            index,
        ))
    }

    /// May be called again after an error.
    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        self.journal()?.append(&codec::encode(record))?;
        match record {
            Record::Entry(entry) => {
                self.active.entries.push(entry.log_id);
                self.written.last = Some(entry.log_id);
            }
            Record::Chosen(id) => self.written.chosen = self.written.chosen.max(Some(*id)),
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::PurgeThrough(last) => self.purged = self.purged.max(Some(*last)),
            Record::TruncateAfter(_) | Record::Committed(_) => {}
        }
        Ok(())
    }

    /// Nothing is durable in a file that has lost its name, so that is written again first.
    pub fn sync(&mut self) -> io::Result<()> {
        self.journal()?.sync()?;
        if self.journal.as_mut().expect("it is open by now").put_back(&self.disk)? {
            tracing::warn!("wrote the log's last segment again, which was deleted or replaced");
        }
        Ok(())
    }

    fn journal(&mut self) -> io::Result<&mut Journal> {
        let open = || Ok(open_journal(&self.disk, &self.dir, self.active.number)?.0);
        let journal: io::Result<_> = self.journal.take().map_or_else(open, Ok);
        Ok(self.journal.insert(journal?))
    }

    /// Seals a damaged segment. Returns how many entries must be purged for it to be deleted, or
    /// `None` if it has been.
    pub fn condemn(&mut self, number: u64) -> Option<u64> {
        self.must_seal |= number == self.active.number;
        let all = self.sealed.iter().chain([&self.active]);
        let doomed = all.take_while(|segment| segment.number <= number);
        let end = |segment: &LogSegment| segment.entries.iter().map(|id| id.index + 1).max();
        doomed.map(|segment| end(segment).unwrap_or(0)).max()
    }

    /// Starts a new segment if this one is full, and deletes purged ones. Follows a sync.
    pub fn tidy(&mut self, index: &Mutex<Index>) -> io::Result<()> {
        let is_full = self.journal()?.bytes() >= self.segment_bytes
            || self.active.entries.len() >= MOST_ENTRIES;
        if is_full || self.must_seal {
            let number = self.active.number + 1;
            self.journal =
                Some(Journal::open(&self.disk, &path(&self.dir, number), MAGIC, VERSION)?.0);
            // The segment that is sealed now stays in memory, as peers may be about to read it.
            if let Some(older) = self.sealed.back() {
                index.lock().evict(older.number, &older.entries);
            }
            let full =
                std::mem::replace(&mut self.active, LogSegment { number, entries: Vec::new() });
            self.sealed.push_back(full);
            self.must_seal = false;
        }
        let purged = self.purged.map(|last| last.index);
        let spent =
            |segment: &&LogSegment| segment.entries.iter().all(|id| Some(id.index) <= purged);
        let count = self.sealed.iter().take_while(spent).count();
        if count > 0 {
            let state = [
                self.vote.map(Record::Vote),
                self.purged.map(Record::PurgeThrough),
                self.written.chosen.map(Record::Chosen),
            ];
            state.iter().flatten().try_for_each(|record| self.append(record))?;
            self.sync()?;
        }
        for _ in 0..count {
            self.disk.remove(&path(&self.dir, self.sealed[0].number))?;
            self.sealed.pop_front();
        }
        Ok(())
    }
}

fn open_journal(disk: &Disk, dir: &Path, number: u64) -> io::Result<(Journal, Vec<Vec<u8>>)> {
    disk.create_dir(dir)?;
    Journal::open(disk, &path(dir, number), MAGIC, VERSION)
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The entries of a sealed segment, checked again.
pub fn read(disk: &Disk, dir: &Path, number: u64) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for bytes in records(disk, dir, number)? {
        if let Record::Entry(entry) = decode(&bytes)? {
            entries.push(entry);
        }
    }
    Ok(entries)
}

/// Replays the files without changing them.
pub fn verify(disk: &Disk, dir: &Path) -> io::Result<()> {
    index_of(disk, dir).map(drop)
}

/// What the files amount to, with no entry in memory.
pub fn index_of(disk: &Disk, dir: &Path) -> io::Result<Index> {
    Ok(Replay::of(disk, dir, numbers(disk, dir)?)?.finish(dir)?.0)
}

/// The numbers of the segments in `dir`, in order.
pub fn numbers(disk: &Disk, dir: &Path) -> io::Result<Vec<u64>> {
    Ok(disk.list(dir)?.iter().filter_map(|name| name.parse().ok()).collect())
}

pub fn records(disk: &Disk, dir: &Path, number: u64) -> io::Result<Vec<Vec<u8>>> {
    Journal::read(disk, &path(dir, number), MAGIC, VERSION)
}

/// What the segments that have been read so far amount to.
#[derive(Default)]
struct Replay {
    index: Index,
    segments: VecDeque<LogSegment>,
    /// Of a segment that is left out, with all before it.
    damage: Option<io::Error>,
}

impl Replay {
    fn of(disk: &Disk, dir: &Path, sealed: Vec<u64>) -> io::Result<Self> {
        let mut replay = Self::default();
        for number in sealed {
            match records(disk, dir, number) {
                Ok(records) => replay.add(number, records)?,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    replay.add(number, Vec::new())?;
                    replay.segments.iter_mut().for_each(|segment| segment.entries.clear());
                    (replay.index, replay.damage) = (Index::default(), Some(error));
                }
                Err(error) => return Err(error),
            }
            let segment = replay.segments.back().expect("it was added just now");
            replay.index.evict(number, &segment.entries);
        }
        Ok(replay)
    }

    fn add(&mut self, number: u64, records: Vec<Vec<u8>>) -> io::Result<()> {
        let mut entries = Vec::new();
        for bytes in records {
            let record = decode(&bytes)?;
            if let Record::Entry(entry) = &record {
                entries.push(entry.log_id);
            }
            self.index.record(record);
        }
        self.segments.push_back(LogSegment { number, entries });
        Ok(())
    }

    /// A power cut can bring a deleted segment back with any content. So damage does not count if
    /// the later segments have a vote, and every entry from the first that is not purged.
    fn finish(self, dir: &Path) -> io::Result<(Index, VecDeque<LogSegment>)> {
        let Self { index, segments, damage } = self;
        let mut written = segments.iter().flat_map(|segment| &segment.entries);
        let is_whole =
            index.vote.is_some() && written.any(|id| id.index <= index.purged.next_index());
        match damage {
            Some(error) if !is_whole => Err(error),
            _ if index.has_gap() => Err(damaged(format!("{}: entries are missing", dir.display()))),
            _ => Ok((index, segments)),
        }
    }
}

fn decode(bytes: &[u8]) -> io::Result<Record> {
    let record = codec::decode("a log record", bytes).map_err(|error| damaged(error.message))?;
    let id = match &record {
        Record::Entry(Entry { log_id: id, .. })
        | Record::PurgeThrough(id)
        | Record::Chosen(id)
        | Record::Committed(id) => Some(*id),
        Record::TruncateAfter(id) => *id,
        Record::Vote(_) => None,
    };
    // Everything that follows adds to indices without checking.
    if id.is_some_and(|id| id.index > i64::MAX as u64) {
        return Err(damaged("a log record has an impossible index".into()));
    }
    Ok(record)
}

pub fn damaged(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:012}"))
}
