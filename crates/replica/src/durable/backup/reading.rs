//! Reading a backup's log, which may be growing meanwhile.

use super::Decided;
use super::segments::{self, FOLLOWED, LOG, Segments};
use crate::schema::{consensus::weight_bytes, position::Position};
use forkwood_store::ChainSummary;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::{
    ops::Range,
    path::{Path, PathBuf},
};

/// The part of a backup's log that goes on from some state. All of it has been read once.
pub struct LoggedBlocks {
    dir: PathBuf,
    /// The entries that each segment has of it.
    segments: Vec<(u64, Range<u64>)>,
    /// The blocks that it commits, ascending, each with the count of entries that it takes, and
    /// the bytes of its own.
    blocks: Vec<(BlockNumber, u64, u64)>,
    /// As if all were applied.
    pub(crate) end: Position,
}

impl LoggedBlocks {
    /// Reads the log of the backup in `dir`, from the store that has this `stamp` on. A stretch that
    /// is missing or damaged is the error. It blocks.
    pub fn of(dir: &Path, stamp: &[u8]) -> Result<Self> {
        let (found, position) = (Segments::of(dir)?, Position::from_stamp(stamp)?);
        let (segments, blocks, end) = (Vec::new(), Vec::new(), position.clone());
        let mut log = Self { dir: dir.into(), segments, blocks, end };
        let needless = found.firsts.partition_point(|&first| first <= position.applied());
        for (at, &first) in found.firsts.iter().enumerate().skip(needless.saturating_sub(1)) {
            let start = log.end.applied();
            if first > start {
                let why = format!("entries {start} to {} are missing", first - 1);
                return Err(log.lack(&why, &found.firsts[at..]));
            }
            let added = segments::read(dir, first).and_then(|entries| log.add(entries));
            added.map_err(|error| match error.code {
                Code::PermissionDenied => error,
                _ => log.lack(&error.message, &found.firsts[at..]),
            })?;
            log.segments.push((first, start..log.end.applied()));
        }
        match found.lost_end() {
            Some(lost) => Err(log.lack(&format!("{LOG}/{} is missing", segments::name(lost)), &[])),
            None => Ok(log),
        }
    }

    fn add(&mut self, entries: Vec<Decided>) -> Result<()> {
        let start = self.end.applied();
        for Decided { founding, entry, block } in entries {
            if entry.log_id.index < start {
                continue;
            }
            if (entry.log_id.index, &founding) != (self.end.applied(), &self.end.founding) {
                return Err(Code::Corrupt.because("it has a segment of another log"));
            }
            self.end = self.end.after(&entry, false).0;
            self.end.registry.version.check_is_known(self.dir.display())?;
            let new = block.filter(|&block| Some(block) > self.last());
            self.blocks.extend(new.map(|block| (block, self.end.applied(), weight_bytes(&entry))));
        }
        Ok(())
    }

    /// Says which blocks are missing. `rest` are the segments from the fault on.
    fn lack(&self, why: &str, rest: &[u64]) -> Error {
        let sound = rest.iter().filter_map(|&first| segments::read(&self.dir, first).ok());
        let mut later = sound.flatten().filter(|it| it.founding == self.end.founding);
        let next = later.find_map(|it| it.block.filter(|&block| Some(block) > self.last()));
        let from = self.last().map_or("its copy of the state".into(), |it| format!("block {it}"));
        let to = next.map_or(String::new(), |next| format!(" and before block {next}"));
        let files = rest.first().map_or(String::new(), |&first| {
            format!(", and the files of {LOG}/ from {} on,", segments::name(first))
        });
        Code::Corrupt.because(format!(
            "{} lacks the blocks after {from}{to}: {why}. To give up all from there on, revocations \
             too, move `{FOLLOWED}`{files} out of it",
            self.dir.display()
        ))
    }

    /// In words, the blocks that it can be restored at, if it goes on from `chain`.
    pub fn covered(&self, chain: &ChainSummary) -> String {
        let (tip, next) = (chain.tip.number, chain.next_number);
        match self.last().filter(|&last| last >= next) {
            None => format!("block {tip}"),
            Some(last) if next.0 == tip.0 + 1 => format!("blocks {tip} to {last}"),
            Some(last) => format!("block {tip}, and blocks {next} to {last}"),
        }
    }

    /// The newest block that it commits, or whose commit it repeats.
    fn last(&self) -> Option<BlockNumber> {
        self.blocks.last().map(|&(block, ..)| block)
    }

    /// The count of entries with which `block` is committed.
    pub(crate) fn count_for(&self, block: BlockNumber) -> Option<u64> {
        let at = self.blocks.binary_search_by_key(&block, |&(block, ..)| block);
        at.ok().map(|at| self.blocks[at].1)
    }

    pub(crate) fn block_bytes(&self) -> impl Iterator<Item = u64> {
        self.blocks.iter().map(|&(.., bytes)| bytes)
    }

    /// Leaves out the entries from `count` on. [`Self::end`] stays.
    pub(crate) fn truncate(&mut self, count: u64) {
        self.blocks.retain(|&(_, needed, _)| needed <= count);
        self.segments.iter_mut().for_each(|(_, entries)| entries.end = entries.end.min(count));
    }

    pub(crate) fn entries(&self) -> u64 {
        self.segments.iter().map(|(_, entries)| entries.end.saturating_sub(entries.start)).sum()
    }

    /// Its entries, a segment at a time. Each step blocks.
    pub(crate) fn read(&self) -> impl Iterator<Item = Result<Vec<Decided>>> {
        self.segments.iter().filter(|(_, wanted)| !wanted.is_empty()).map(|(first, wanted)| {
            let mut entries = segments::read(&self.dir, *first)?;
            entries.retain(|it| wanted.contains(&it.entry.log_id.index));
            let is_whole = entries.len() as u64 == wanted.end - wanted.start;
            let changed = || format!("{} has changed meanwhile", self.dir.display());
            is_whole.then_some(entries).ok_or_else(|| Code::Corrupt.because(changed()))
        })
    }
}
