//! The Raft log and the vote: checksummed segment files, with the newest entries in memory.

mod index;
mod place;
mod segments;
#[cfg(test)]
pub mod tests;
mod unapplied;
mod writer;

use crate::{
    durable::{
        pace::{HANG, Pace},
        watched,
    },
    schema::consensus::{self, Entry, LogId, Types, Vote},
};
use forkwood_disk::Disk;
use futures::{Stream, stream};
use index::{Index, Location, Record, Slot};
use itertools::Itertools;
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
    type_config::TypeConfigExt,
};
use parking_lot::{Mutex, MutexGuard};
pub use place::{DAMAGED_LOG, INTACT, RECORDED, is_blank, is_unreplaced, place_in};
pub use segments::verify;
use segments::{Progress, Segments};
use std::{
    fmt::Debug,
    io,
    ops::{Range, RangeBounds},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot, watch};
pub use unapplied::Unapplied;
use writer::Job;

#[derive(Clone)]
pub struct Log {
    shared: Arc<Shared>,
    jobs: mpsc::Sender<Job>,
}

/// No lock is held while another is taken.
struct Shared {
    disk: Disk,
    dir: PathBuf,
    index: Mutex<Index>,
    /// The segment last read back. A peer that is behind asks for its entries in order.
    loaded: Mutex<Option<(u64, Arc<Vec<Entry>>)>>,
    trouble: Mutex<Option<String>>,
    pace: Pace,
    /// The weight of the entries that wait for the writer.
    unwritten_bytes: watch::Sender<u64>,
    synced: watch::Sender<Progress>,
    /// When the last vote became durable, and how long that took.
    vote_saved: Mutex<Option<(Instant, Duration)>>,
    closing: AtomicBool,
    damaged: AtomicBool,
    /// This many entries lie in or before a segment that the scrub found damaged.
    condemned: AtomicU64,
}

impl Log {
    /// Opens the log, and blocks while it reads the files. Damage is
    /// [`io::ErrorKind::InvalidData`].
    pub fn open(disk: &Disk, dir: &Path, segment_bytes: u64) -> io::Result<Self> {
        let (segments, index) = Segments::open(disk, dir, segment_bytes)?;
        let shared = Arc::new(Shared {
            disk: disk.clone(),
            dir: dir.to_owned(),
            index: Mutex::new(index),
            loaded: Mutex::default(),
            trouble: Mutex::default(),
            pace: Pace::default(),
            unwritten_bytes: watch::Sender::default(),
            synced: watch::Sender::default(),
            vote_saved: Mutex::default(),
            closing: AtomicBool::new(false),
            damaged: AtomicBool::new(false),
            condemned: AtomicU64::new(0),
        });
        let (jobs, queue) = mpsc::channel(writer::QUEUE_JOBS);
        let for_writer = shared.clone();
        std::thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || writer::run(segments, for_writer, queue))?;
        Ok(Self { shared, jobs })
    }

    /// Notes that `entry` is chosen. [`Self::synced`] tells when that is durable.
    pub async fn note_chosen(&self, entry: LogId) -> io::Result<()> {
        self.write(vec![self.note_of(entry)], IOFlushed::noop()).await
    }

    pub async fn note_chosen_durably(&self, entry: LogId) -> io::Result<()> {
        self.write_durably(vec![self.note_of(entry)]).await
    }

    /// The first note also covers all that an earlier release has logged.
    fn note_of(&self, entry: LogId) -> Record {
        Record::Chosen(self.index().noted().map_or(entry, |noted| noted.max(entry)))
    }

    /// It changes with each sync.
    pub fn synced(&self) -> watch::Receiver<Progress> {
        self.shared.synced.subscribe()
    }

    /// Includes changes that are not durable yet.
    pub fn index(&self) -> MutexGuard<'_, Index> {
        self.shared.index.lock()
    }

    /// Why the writer is stuck, while it is.
    pub fn trouble(&self) -> Option<String> {
        self.shared.trouble.lock().clone()
    }

    /// Of the writer's batches, each with its sync.
    pub fn pace(&self) -> &Pace {
        &self.shared.pace
    }

    pub async fn until_unwritten_within(&self, bytes: u64) {
        watched::until(&self.shared.unwritten_bytes, |unwritten| *unwritten <= bytes).await;
    }

    /// Whether a read has met a bad checksum.
    pub fn is_damaged(&self) -> bool {
        self.shared.damaged.load(Ordering::Relaxed)
    }

    /// From the oldest file to the newest, whether or not those between are still there.
    pub async fn segment_numbers(&self) -> io::Result<Range<u64>> {
        let shared = self.shared.clone();
        let list = move || segments::numbers(&shared.disk, &shared.dir);
        let numbers = tokio::task::spawn_blocking(list).await??;
        Ok(numbers.first().map_or(0, |first| *first)..numbers.last().map_or(0, |last| last + 1))
    }

    /// Checks one segment, and returns the bytes read. A damaged one is deleted as soon as the
    /// store has its entries, so the log is whole again and has only become shorter.
    pub async fn scrub(&self, number: u64) -> io::Result<u64> {
        let shared = self.shared.clone();
        let read = move || segments::records(&shared.disk, &shared.dir, number);
        // A first read may meet the writer in the middle of the header.
        let error = match tokio::task::spawn_blocking(move || read().or_else(|_| read())).await? {
            Ok(records) => return Ok(records.iter().map(|record| record.len() as u64).sum()),
            Err(error) => error,
        };
        if !matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) {
            return Err(error);
        }
        let (reply, condemned) = oneshot::channel();
        self.jobs.send(Job::Condemn(number, reply)).await.map_err(|_| closed())?;
        if let Some(count) = condemned.await.map_err(|_| closed())? {
            tracing::warn!(%error, "a log segment is damaged; purging the log past it");
            self.shared.condemned.fetch_max(count, Ordering::Relaxed);
        }
        Ok(0)
    }

    /// How many entries should be purged, to be rid of damaged segments.
    pub fn condemned(&self) -> u64 {
        self.shared.condemned.load(Ordering::Relaxed)
    }

    pub fn vote_saved(&self) -> Option<(Instant, Duration)> {
        *self.shared.vote_saved.lock()
    }

    /// Returns once every change so far is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.write_durably(Vec::new()).await
    }

    /// Whether the disk refuses a write, or hangs in one.
    pub fn is_stuck(&self) -> bool {
        self.trouble().is_some() || self.pace().busy_for() >= HANG
    }

    /// Whether a vote could be saved now. It saves the present one again to find out.
    pub async fn try_write(&self) -> bool {
        let write = async {
            let (permit, (done, written)) = (self.jobs.reserve().await.ok()?, Types::oneshot());
            {
                // Under the lock, so that it overtakes no later vote.
                let index = self.index();
                let vote = Vec::from_iter(index.vote.map(Record::Vote));
                permit.send(Job::Write(vote, IOFlushed::signal(done)));
            }
            written.await.ok()?.ok()
        };
        !self.is_stuck() && tokio::time::timeout(HANG, write).await == Ok(Some(()))
    }

    /// Makes the log resume right after `applied`, if it ends before or has another entry in that
    /// place. What it holds by then is either in the store or was never committed.
    pub async fn skip_to(&self, applied: LogId) -> io::Result<()> {
        if self.index().continues(applied) {
            return Ok(());
        }
        self.write_durably(vec![Record::PurgeThrough(applied), Record::TruncateAfter(None)]).await
    }

    /// The first entries of `range` that fit in one message.
    pub async fn message(&self, range: Range<u64>) -> io::Result<Vec<Entry>> {
        let slots = consensus::one_message(self.index().slots(range).cloned(), |slot| slot.bytes);
        self.load(slots).await
    }

    /// Returns when the files are no longer written.
    pub async fn close(&self) {
        self.abandon();
        // An error means that the writer has ended already.
        let _ = self.jobs.send(Job::Close).await;
        self.jobs.closed().await;
    }

    /// Stops waiting for room on a full disk.
    pub fn abandon(&self) {
        self.shared.closing.store(true, Ordering::Relaxed);
    }

    async fn write(&self, records: Vec<Record>, callback: IOFlushed<Types>) -> io::Result<()> {
        let permit = self.jobs.reserve().await.map_err(|_| closed())?;
        self.enqueue(permit, &mut self.index(), records, callback);
        Ok(())
    }

    fn enqueue(
        &self,
        permit: mpsc::Permit<Job>,
        index: &mut Index,
        records: Vec<Record>,
        callback: IOFlushed<Types>,
    ) {
        records.iter().for_each(|record| index.record(record.clone()));
        self.shared.unwritten_bytes.send_modify(|bytes| *bytes += writer::weight_bytes(&records));
        permit.send(Job::Write(records, callback));
    }

    async fn write_durably(&self, records: Vec<Record>) -> io::Result<()> {
        let (done, written) = Types::oneshot();
        self.write(records, IOFlushed::signal(done)).await?;
        written.await.map_err(|_| closed())?
    }

    async fn load(&self, slots: Vec<Slot>) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::with_capacity(slots.len());
        for slot in slots {
            match slot.place {
                Location::Memory(entry) => entries.push(Arc::unwrap_or_clone(entry)),
                Location::LogSegment(number) => match self.read_back(number, slot.id).await {
                    Ok(entry) => entries.push(entry),
                    // It was purged meanwhile, and so was everything before it.
                    Err(_) if self.index().purged >= Some(slot.id) => entries.clear(),
                    Err(error) => {
                        self.shared.damaged.store(true, Ordering::Relaxed);
                        return Err(error);
                    }
                },
            }
        }
        Ok(entries)
    }

    async fn read_back(&self, number: u64, id: LogId) -> io::Result<Entry> {
        let loaded = self.shared.loaded.lock().clone().filter(|(loaded, _)| *loaded == number);
        let entries = match loaded {
            Some((_, entries)) => entries,
            None => {
                let shared = self.shared.clone();
                let read = move || segments::read(&shared.disk, &shared.dir, number);
                let entries = Arc::new(tokio::task::spawn_blocking(read).await??);
                *self.shared.loaded.lock() = Some((number, entries.clone()));
                entries
            }
        };
        let found = entries.iter().find(|entry| entry.log_id == id).cloned();
        found.ok_or_else(|| segments::damaged(format!("log segment {number} lacks entry {id}")))
    }
}

fn closed() -> io::Error {
    io::Error::other("the log is closed")
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let slots = self.index().slots(range).cloned().collect();
        self.load(slots).await
    }

    /// Raft caps a message by count alone, and one entry may be megabytes.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.message(start..end).await
    }

    /// Raft gathers all that is committed before it applies any, which may be more than memory holds.
    /// So it gets no submissions here, and the state machine reads them as it goes.
    async fn entries_stream<R>(&mut self, range: R) -> impl Stream<Item = io::Result<Entry>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let index = self.index();
        let hollow = |slot: &Slot| {
            let change = index.voters().iter().find(|voters| *voters.log_id() == Some(slot.id));
            let change = change.map(|voters| EntryPayload::Membership(voters.membership().clone()));
            Ok(Entry { log_id: slot.id, payload: change.unwrap_or(EntryPayload::Blank) })
        };
        stream::iter(Vec::from_iter(index.slots(range).map(hollow)))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.index().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let index = self.index();
        Ok(LogState { last_purged_log_id: index.purged, last_log_id: index.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let start = Instant::now();
        self.write_durably(vec![Record::Vote(*vote)]).await?;
        *self.shared.vote_saved.lock() = Some((Instant::now(), start.elapsed()));
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        if let Some(record) = committed.map(Record::Committed) {
            self.index().record(record.clone());
            let _raft_must_not_wait = self.jobs.try_send(Job::Hint(record));
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let (last, has_notes) = {
            let index = self.index();
            (index.last(), index.note.is_some())
        };
        let ids = last.into_iter().chain(entries.iter().map(|entry| entry.log_id));
        if let Some((last, next)) = ids.tuple_windows().find(|(a, b)| b.index > a.index + 1) {
            return Err(io::Error::other(format!("entry {next} would leave a hole after {last}")));
        }
        // Or these entries would pass for those of an earlier release.
        let first_note = (!has_notes).then(|| self.note_of(consensus::founding_entry()));
        let records = first_note.into_iter().chain(entries.into_iter().map(Record::Entry));
        self.write(records.collect(), callback).await
    }

    // Neither of these waits for the disk: whatever is acknowledged next is synced behind them.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(vec![Record::TruncateAfter(last)], IOFlushed::noop()).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.write(vec![Record::PurgeThrough(last)], IOFlushed::noop()).await
    }
}
