//! The age of every page of a part, which ties the page to the part's manifest.
//!
//! A page's *age* is the block of the last fold that wrote it, or 0 if none has. The checksum of
//! each record that ends in the page is masked with that age and with its file's salt. So a page
//! that is stale, or from another file, fails like any other damage, at every read.
//!
//! The ages are in memory, at 4 bytes a page. Each fold appends its changes to a log, and the
//! manifest has the log's length and digest. The log also says which tiles are short.

use super::{Folding, PartId, layout::Column};
use crate::record::{self, Mask};
use forkwood_disk::{Disk, File, Prefetch};
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

const FIRST_BUCKET_PAGES: usize = 1024;
/// The buckets of a table of ages, which are enough for a tree of the largest size.
const BUCKETS: usize = 28;
const PAGES_PER_ENTRY: usize = 1 << 16;
/// The log is written afresh when it is longer than this for each page, which is at least twice
/// what it then needs, and longer than the least below.
const MAX_LOG_BYTES_PER_PAGE: u64 = 12;
const MIN_COMPACTED_BYTES: u64 = 4096;

/// The low bits of a block's number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub(super) u32);

impl From<BlockNumber> for Age {
    fn from(block: BlockNumber) -> Self {
        Self(block.0 as u32)
    }
}

/// A random number for a part's checksums. It is drawn when a part is loaded or copied, so that no
/// file of another part or server passes in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(u64);

impl Salt {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Names the base whose top has this salt.
    pub fn of_base(self) -> u64 {
        self.0
    }

    pub fn of_file(self, part: PartId, tree: TreeId, column: Column) -> FileSalt {
        let [low, high, ..] = part.0.to_le_bytes();
        FileSalt(xxh3_64_with_seed(&[low, high, tree.0, column as u8], self.0) as u32)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FileSalt(u32);

impl FileSalt {
    #[inline]
    pub fn mask(self, age: Age) -> Mask {
        Mask(self.0 ^ age.0)
    }

    /// The age that `mask` stands for.
    #[inline]
    pub fn age(self, mask: Mask) -> Age {
        Age(self.0 ^ mask.0)
    }
}

/// The ages that a fold which has not finished may have given to a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsettled {
    after: Age,
    through: Age,
}

impl Unsettled {
    pub fn of(folding: Folding) -> Self {
        Self { after: folding.folded.into(), through: folding.started.into() }
    }

    /// The ages that are valid for a read that began at `self` and ended at `later`.
    #[inline]
    pub fn until(self, later: Self) -> Self {
        Self { through: later.through, ..self }
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.after == self.through
    }

    /// Whether a record of age `found` is current in a page whose settled age is `settled`.
    #[inline]
    pub fn admits(self, settled: Age, found: Age) -> bool {
        let since = |age: Age| age.0.wrapping_sub(self.after.0);
        found == settled || (1..=since(self.through)).contains(&since(found))
    }

    pub fn to_bits(self) -> u64 {
        u64::from(self.after.0) << 32 | u64::from(self.through.0)
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self { after: Age((bits >> 32) as u32), through: Age(bits as u32) }
    }
}

/// One file's ages. Each bucket is twice the one before, so the table grows and never moves.
#[derive(Default)]
pub struct PageAges([OnceLock<Box<[AtomicU32]>>; BUCKETS]);

impl PageAges {
    #[inline]
    pub fn get(&self, page: usize) -> Age {
        Age(self.slot(page).map_or(0, |slot| slot.load(Relaxed)))
    }

    /// Starts the age's way to the processor's cache.
    #[inline]
    pub fn hint(&self, page: usize) {
        if let Some(slot) = self.slot(page) {
            Prefetch::hint(slot);
        }
    }

    pub fn set(&self, page: usize, age: Age) {
        let (bucket, at) = place_of(page);
        let zeros = || (0..FIRST_BUCKET_PAGES << bucket).map(|_| AtomicU32::new(0)).collect();
        self.0[bucket].get_or_init(zeros)[at].store(age.0, Relaxed);
    }

    /// The pages that a fold has written, ascending.
    pub fn written(&self) -> impl Iterator<Item = (usize, Age)> {
        let buckets = self.0.iter().enumerate().filter_map(|(bucket, ages)| {
            let first = (FIRST_BUCKET_PAGES << bucket) - FIRST_BUCKET_PAGES;
            Some((first..).zip(ages.get()?.iter().map(|age| Age(age.load(Relaxed)))))
        });
        buckets.flatten().filter(|&(_, age)| age != Age::default())
    }

    #[inline]
    fn slot(&self, page: usize) -> Option<&AtomicU32> {
        let (bucket, at) = place_of(page);
        self.0.get(bucket)?.get().map(|ages| &ages[at])
    }
}

#[inline]
fn place_of(page: usize) -> (usize, usize) {
    let shifted = page + FIRST_BUCKET_PAGES;
    let bucket = (shifted / FIRST_BUCKET_PAGES).ilog2() as usize;
    (bucket, shifted - (FIRST_BUCKET_PAGES << bucket))
}

/// What a manifest says of the log. By default there is none, and every age is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    /// Which of its two file names the log has: 0 or 1. A log is written afresh under the other
    /// name.
    name: u8,
    bytes: u64,
    digest: u64,
}

impl LogEnd {
    pub fn is_empty(self) -> bool {
        self.bytes == 0
    }
}

/// Some pages of one of the part's files, each as its distance from the one before, and its age.
type Entry = (usize, Vec<(usize, Age)>);

/// What one fold has changed in each of a part's tables, ascending.
pub type Written = [Vec<(usize, Age)>];

/// The file in which a part logs the ages of its pages. Only the part's one writer uses it.
#[derive(Clone)]
pub struct AgeLog {
    disk: Disk,
    dir: PathBuf,
    end: LogEnd,
    hasher: Xxh3,
}

impl AgeLog {
    /// Fills `tables`, which are those of the part's files, from the log up to `end`.
    pub fn open(disk: &Disk, dir: &Path, end: LogEnd, tables: &[&PageAges]) -> Result<Self> {
        let mut log = Self { disk: disk.clone(), dir: dir.into(), end, hasher: Xxh3::new() };
        if end.bytes == 0 {
            return Ok(log);
        }
        let map = super::part::open_file(disk, &log.path(end.name))?.map()?;
        let mut rest = map.get(..end.bytes as usize).unwrap_or_default();
        log.hasher.update(rest);
        if log.hasher.digest() != end.digest {
            let path = log.path(end.name);
            return Err(Code::Corrupt.because(format!("{} is not its manifest's", path.display())));
        }
        while !rest.is_empty() {
            let damaged = || record::damaged("the log of ages".into());
            let (file, pages): Entry;
            ((file, pages), rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
            let table = tables.get(file).ok_or_else(damaged)?;
            let mut page = 0;
            for (distance, age) in pages {
                page += distance;
                table.set(page, age);
            }
        }
        Ok(log)
    }

    /// Durably logs the `written` entries, and returns the longer log. That counts only once a
    /// manifest has its [`AgeLog::end`]. The part has `pages` in all.
    pub fn extended(&self, tables: &[&PageAges], pages: u64, written: &Written) -> Result<Self> {
        let limit = MIN_COMPACTED_BYTES.max(pages * MAX_LOG_BYTES_PER_PAGE);
        let path = self.path(self.end.name);
        let (mut log, file) = if (1..=limit).contains(&self.end.bytes) && path.try_exists()? {
            (self.clone(), self.disk.open(&path)?)
        } else {
            self.compacted(tables)?
        };
        for (number, pages) in written.iter().enumerate() {
            log.append(&file, number, pages.iter().copied())?;
        }
        file.sync()?;
        Ok(log)
    }

    /// A new log of what is in `tables`, under the name that no manifest has. Not yet synced.
    pub fn compacted(&self, tables: &[&PageAges]) -> Result<(Self, File)> {
        let end = LogEnd { name: 1 - self.end.name, ..LogEnd::default() };
        let mut log =
            Self { disk: self.disk.clone(), dir: self.dir.clone(), end, hasher: Xxh3::new() };
        let file = self.disk.create(&self.path(end.name))?;
        self.disk.sync_dir(&self.dir)?;
        for (number, table) in tables.iter().enumerate() {
            log.append(&file, number, table.written())?;
        }
        Ok((log, file))
    }

    /// Takes over from `self`, now that the manifest has the end of `next`.
    pub fn replace_by(&mut self, next: Self) {
        let old = std::mem::replace(self, next);
        if old.end.name != self.end.name {
            // If it stays, it is replaced when its name is next used.
            let _ = self.disk.remove_all(&self.path(old.end.name));
        }
    }

    /// Deletes a file of the part that this log has replaced. If it stays, it is never read.
    pub fn remove_superseded(&self, name: &Path) {
        let _ = self.disk.remove_all(&self.dir.join(name));
    }

    pub fn end(&self) -> LogEnd {
        self.end
    }

    /// Whether the file on the disk is still what the manifest says.
    pub fn is_sound(&self) -> bool {
        let digest = |file: File| {
            let map = file.map().ok()?;
            Some(xxh3_64_with_seed(map.get(..self.end.bytes as usize)?, 0))
        };
        let file = || self.disk.open(&self.path(self.end.name)).ok();
        self.end.bytes == 0 || file().and_then(digest) == Some(self.end.digest)
    }

    fn append(
        &mut self,
        file: &File,
        number: usize,
        pages: impl Iterator<Item = (usize, Age)>,
    ) -> Result<()> {
        for pages in &pages.chunks(PAGES_PER_ENTRY) {
            let mut before = 0;
            let distances =
                pages.map(|(page, age)| (page - std::mem::replace(&mut before, page), age));
            let entry: Entry = (number, distances.collect());
            let bytes = postcard::to_stdvec(&entry).expect("an entry is plain data");
            file.write_at(&bytes, self.end.bytes)?;
            self.hasher.update(&bytes);
            self.end.bytes += bytes.len() as u64;
        }
        self.end.digest = self.hasher.digest();
        Ok(())
    }

    fn path(&self, name: u8) -> PathBuf {
        self.dir.join(format!("ages-{name}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_gives_back_its_ages_through_compactions_and_abandoned_folds() {
        let (disk, dir) = (Disk::default(), tempfile::tempdir().unwrap());
        let table = PageAges::default();
        let mut log = AgeLog::open(&disk, dir.path(), LogEnd::default(), &[&table]).unwrap();
        let mut compactions = 0;
        for block in 1..40 {
            let age = Age(block as u32);
            let pages: Vec<_> = (0..5000).step_by(block).map(|page| (page, age)).collect();
            log.extended(&[&table], 100, &[vec![(1, age), (2, age)]]).unwrap();
            let next = log.extended(&[&table], 100, std::slice::from_ref(&pages)).unwrap();
            compactions += usize::from(next.end.name != log.end.name);
            log.replace_by(next);
            pages.into_iter().for_each(|(page, age)| table.set(page, age));

            let reopened = PageAges::default();
            assert!(AgeLog::open(&disk, dir.path(), log.end(), &[&reopened]).unwrap().is_sound());
            assert!(reopened.written().eq(table.written()));
        }
        assert!(compactions > 1);
        assert_eq!((table.get(4999), table.get(4995), table.get(5000)), (Age(1), Age(37), Age(0)));
    }

    #[test]
    fn only_the_settled_age_and_those_of_unfinished_folds_are_admitted() {
        for folded in [7, u64::from(u32::MAX) - 1] {
            let age = |ahead: i64| Age::from(BlockNumber(folded.wrapping_add_signed(ahead)));
            let started = BlockNumber(folded + 3);
            let unsettled = Unsettled::of(Folding { folded: BlockNumber(folded), started });
            let admitted = (-5..6).filter(|&ahead| unsettled.admits(age(-2), age(ahead)));
            assert_eq!(admitted.collect::<Vec<_>>(), [-2, 1, 2, 3]);
        }
    }
}
