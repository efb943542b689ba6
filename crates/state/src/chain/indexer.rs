//! Builds the chain's index by replaying the `chain` file, and saves where a start can resume.
//!
//! All of it follows from the `chain` file, so whatever is missing or damaged is built again.

use super::index::{Reach, entries_of_event, entries_of_final};
use super::run::{Entry, RunId, SortedRun};
use super::{Chain, ChainIndex, Record};
use crate::record;
use bytes::Bytes;
use forkwood_disk::{Disk, Journal};
use forkwood_trees::{BlockNumber, Code, Error, Height, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const CHECKPOINT: &str = "checkpoint";
const MAGIC: &[u8] = b"FKWDCIDX\x03\0\0\0";
/// Version 1 has no digest, and 2 cannot find a header by its keys. Such an index is built again.
const OLD_MAGICS: [&[u8]; 2] = [b"FKWDCIDX\x01\0\0\0", b"FKWDCIDX\x02\0\0\0"];
/// Bounds the memory that indexing a long file takes.
const EVENTS_PER_STEP: usize = 8192;

/// The chain and the caller's stamp after some record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replay {
    pub(crate) chain: Chain,
    pub(crate) stamp: Vec<u8>,
    /// The last replayed record's place and hash, which tie the checkpoint to its `chain` file.
    last: (Range<u64>, u64),
}

impl Replay {
    /// Returns the index's entries for the at most `most` events that it replays.
    fn advance(&mut self, journal: &[u8], most: usize) -> Result<Vec<Entry>> {
        let (mut entries, oldest) = (Vec::new(), self.chain.oldest);
        for record in Journal::records(journal, self.end()).take(most) {
            let (place, bytes) = record?;
            let record = Record::decode(bytes)?;
            record.restamp(&mut self.stamp)?;
            entries.extend(entries_of_event(&record.event, place.start));
            self.chain.record(record.event);
            self.last = (place, hash(bytes));
        }
        let heights = (oldest.0..self.chain.oldest.0).map(Height);
        let finals = heights.map(|height| self.chain.at(height).expect("not indexed, so held"));
        entries.extend(finals.flat_map(|header| entries_of_final(header)));
        Ok(entries)
    }

    fn end(&self) -> u64 {
        self.last.0.end
    }

    fn rest_on(&mut self, journal: &Bytes, runs: Vec<Arc<SortedRun>>, before: &ChainIndex) {
        let journal = journal.slice(..self.end() as usize);
        let chain = &mut self.chain;
        let events = chain.events;
        let number = chain.numbering.next();
        let height = chain.oldest;
        let is_damaged = before.is_damaged.clone();
        let chain_index =
            ChainIndex { reach: Reach { events, number, height }, journal, runs, is_damaged };
        chain.rest_on(Arc::new(chain_index), BlockNumber(u64::MAX), |_| false);
    }
}

fn hash(record: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(record)
}

/// Indexes the `chain` file, and keeps its checkpoint. Every call blocks.
pub struct Indexer {
    disk: Disk,
    dir: PathBuf,
    /// The state in the checkpoint. Its index ends at the same event.
    saved: Replay,
    /// Why the checkpoint that was found at the start could not be used.
    pub(crate) found_damaged: Option<Error>,
}

impl Indexer {
    /// Opens the index in `dir`. `journal` may still have a torn tail.
    pub(crate) fn open(disk: &Disk, dir: &Path, journal: &Bytes) -> Self {
        let (saved, found_damaged) = Default::default();
        let mut indexer = Self { disk: disk.clone(), dir: dir.into(), saved, found_damaged };
        if forkwood_disk::may_exist(&dir.join(CHECKPOINT)) {
            match indexer.load(journal) {
                Ok(saved) => indexer.saved = saved,
                Err(error) => {
                    tracing::warn!(%error, "building the chain's index again");
                    indexer.found_damaged = Some(error);
                }
            }
        }
        indexer
    }

    fn load(&self, journal: &Bytes) -> Result<Replay> {
        let bytes = self.disk.read(&self.dir.join(CHECKPOINT))?;
        let body = record::open(&bytes, 0);
        if body.is_some_and(|body| OLD_MAGICS.iter().any(|old| body.starts_with(old))) {
            return Ok(Replay::default());
        }
        let body = body.and_then(|body| body.strip_prefix(MAGIC));
        // One of release 0.4.0 ends before the leaps, and zeros are an empty list and `None`.
        let decoded = body.and_then(|body| postcard::from_bytes(&[body, &[0, 0]].concat()).ok());
        let (mut saved, runs, version_raises, leaps, declared_final): (
            Replay,
            Vec<RunId>,
            u64,
            _,
            _,
        ) = decoded.ok_or_else(|| record::damaged("the checkpoint of the chain's index".into()))?;
        (saved.chain.version_raises, saved.chain.history.leaps) = (version_raises, leaps);
        saved.chain.declared_final = declared_final;
        if saved.last.1 != hash(Journal::record(journal, saved.last.0.start)?) {
            return Err(Code::Corrupt.because("the chain's index belongs to another chain file"));
        }
        let runs =
            runs.into_iter().map(|id| SortedRun::open(&self.disk, &self.dir, id).map(Arc::new));
        saved.rest_on(journal, runs.try_collect()?, self.chain_index());
        Ok(saved)
    }

    pub fn chain_index(&self) -> &Arc<ChainIndex> {
        &self.saved.chain.chain_index
    }

    /// Where the records that are not indexed begin.
    pub(crate) fn offset(&self) -> u64 {
        self.saved.end()
    }

    /// The state at the end of `journal`.
    pub(crate) fn replay(&self, journal: &[u8]) -> Result<Replay> {
        let mut replay = self.saved.clone();
        replay.advance(journal, usize::MAX).map(|_| replay)
    }

    /// Forgets the index if a reader has found it or the `chain` file damaged, and says so.
    pub fn forget_if_damaged(&mut self) -> Result<bool> {
        let is_damaged = self.chain_index().is_damaged.clone();
        if !is_damaged.load(Relaxed) {
            return Ok(false);
        }
        self.disk.remove_all(&self.dir.join(CHECKPOINT))?;
        is_damaged.store(false, Relaxed);
        self.saved = Replay::default();
        self.saved.chain.chain_index = Arc::new(ChainIndex { is_damaged, ..ChainIndex::default() });
        Ok(true)
    }

    /// Indexes `journal`, which is durable, while at least `least` events are left. An error from
    /// `go_on` ends it.
    pub fn catch_up(
        &mut self,
        journal: &Bytes,
        least: u64,
        go_on: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        loop {
            let mut next = self.saved.clone();
            let entries = next.advance(journal, EVENTS_PER_STEP)?;
            if next.chain.unindexed_events() < least.max(1) {
                return Ok(());
            }
            self.disk.create_dir(&self.dir)?;
            let runs = self.add_run(next.chain.events, entries, go_on);
            next.rest_on(
                journal,
                runs.map_err(|e| self.chain_index().record_corruption(e))?,
                self.chain_index(),
            );
            self.save(next)?;
        }
    }

    /// Merges the newest runs into the new one, so that their number stays logarithmic.
    fn add_run(
        &self,
        events: u64,
        mut entries: Vec<Entry>,
        go_on: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<Arc<SortedRun>>> {
        let mut runs = self.chain_index().runs.clone();
        let mut merged = Vec::new();
        let mut count = entries.len() as u64;
        while let Some(run) = runs.pop_if(|run| run.id.entries <= 2 * count) {
            count += run.id.entries;
            merged.push(run);
        }
        entries.sort_unstable();
        let comes_first = |a: &Result<Entry>, b: &Result<Entry>| a.as_ref().ok() < b.as_ref().ok();
        let old = merged.iter().map(|run| run.entries()).kmerge_by(comes_first);
        let all = old.merge_by(entries.into_iter().map(Ok), comes_first);
        let all = all.map(|entry| go_on().and(entry));
        runs.push(Arc::new(SortedRun::write(&self.disk, &self.dir, events, all)?));
        self.disk.sync_dir(&self.dir)?;
        Ok(runs)
    }

    fn save(&mut self, next: Replay) -> Result<()> {
        let runs: Vec<_> = next.chain.chain_index.runs.iter().map(|run| run.id).collect();
        let content = (
            &next,
            &runs,
            next.chain.version_raises,
            &next.chain.history.leaps,
            next.chain.declared_final,
        );
        let body = postcard::to_extend(&content, MAGIC.to_vec()).expect("it is plain data");
        self.disk.write_atomic(&self.dir.join(CHECKPOINT), &record::sealed(&body))?;
        self.saved = next;
        for name in self.disk.list(&self.dir)? {
            if name != CHECKPOINT && !runs.iter().any(|run| run.events.to_string() == name) {
                self.disk.remove(&self.dir.join(name))?;
            }
        }
        Ok(())
    }
}
