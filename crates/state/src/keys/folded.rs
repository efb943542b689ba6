//! The base's ordered index of one tree's keys, on disk.

use super::{
    Candidates, Leaves, Search,
    directory::{Directory, Scope, Version},
    entry::Entry,
    filter::{Cell, Filter},
    lookup,
    merge::{LEVELS, Levels, Merger, Shape},
    segment::IndexSegment,
};
use arc_swap::{ArcSwap, Guard};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Field, LeafIndex, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;

/// One stray key in this many passes a level's filter. The upper levels are small, so theirs can be
/// finer.
const FILTER_CELLS_PER_ENTRY: [usize; LEVELS] = [64, 32, 8];

/// Maps keys to the few leaves that might hold them. Readers take a snapshot and no lock.
pub struct FoldedKeys {
    directory: Directory,
    shape: Shape,
    current: ArcSwap<Version>,
    /// Held by whoever changes `current`.
    writer: Mutex<Writer>,
}

/// An index at one moment.
pub struct IndexSnapshot(Guard<Arc<Version>>);

/// What an index's filters say of one key. Those of many keys are best made before any is read, so
/// that their cache misses overlap.
#[derive(Clone, Copy)]
pub struct Screening<'a>([Cell<'a>; LEVELS]);

impl Screening<'_> {
    pub const PASSED: Self = Self([Cell::MARKED; LEVELS]);

    /// False only if the search would give no candidate.
    #[inline]
    pub fn passes(&self) -> bool {
        self.0.iter().fold(false, |passes, cell| passes | cell.is_marked())
    }
}

impl IndexSnapshot {
    /// The last block whose keys it has.
    pub fn block(&self) -> BlockNumber {
        self.0.block
    }

    /// `with_gaps` is as in [`FoldedKeys::make_filters`].
    #[inline]
    pub fn screen(&self, search: Search, key: &Field, with_gaps: bool) -> Screening<'_> {
        if search == Search::Low && !with_gaps {
            return Screening::PASSED;
        }
        let probe = Entry::whole(key, LeafIndex(u64::MAX));
        Screening(self.0.levels.each_ref().map(|level| level.cell_of(&probe, with_gaps)))
    }

    /// [`FoldedKeys::candidates`] for keys of several indexes in one pass. An error comes with the
    /// place of the key that met it.
    pub async fn candidates(
        asked: impl Iterator<Item = (&Self, Search, &Field)>,
    ) -> Result<Vec<Candidates>, (usize, Error)> {
        lookup::search(asked.map(|(index, search, key)| (&index.0.levels, search, key))).await
    }
}

struct Writer {
    /// Segments that are known to be durable.
    synced: HashSet<u64>,
    /// Segments that a manifest on disk may list. A failed save may have taken effect.
    listed: HashSet<u64>,
    /// Whether `current` may differ from the durable manifest.
    unsaved: bool,
}

impl FoldedKeys {
    /// Opens what a [`super::KeysBuilder`] made, as of its last [`Self::sync`].
    pub fn open(disk: &Disk, dir: &Path) -> Result<Self> {
        Self::open_shaped(disk, dir, Shape::default())
    }

    pub fn open_shaped(disk: &Disk, dir: &Path, shape: Shape) -> Result<Self> {
        let (directory, version) = Directory::open(disk, dir)?;
        let writer = Writer { synced: version.ids(), listed: version.ids(), unsaved: true };
        Ok(Self { directory, shape, current: Arc::new(version).into(), writer: writer.into() })
    }

    pub fn snapshot(&self) -> IndexSnapshot {
        IndexSnapshot(self.current.load())
    }

    /// The last block whose keys were added.
    pub fn block(&self) -> BlockNumber {
        self.current.load().block
    }

    pub fn scope(&self) -> Scope {
        self.current.load().scope.clone()
    }

    /// Takes a part out of the scope before an add that leaves out its keys, or puts one in that
    /// has no keys so far.
    pub fn set_parts(&self, parts: &BTreeSet<u64>) {
        let mut writer = self.writer.lock();
        let mut version = Version::clone(&self.current.load());
        writer.unsaved |= version.scope.parts != *parts;
        version.scope.parts.clone_from(parts);
        self.current.store(Arc::new(version));
    }

    pub(super) fn all_segments(&self) -> Vec<Arc<IndexSegment>> {
        self.current.load().segments().cloned().collect()
    }

    pub fn entries(&self) -> u64 {
        self.current.load().segments().map(|segment| segment.len() as u64).sum()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.current.load().segments().map(|segment| segment.map.len() as u64).sum()
    }

    /// For each key, the leaves among which is the one that `search` is for.
    ///
    /// Low leaves come in descending order of key as far as the index can tell, so a present key is
    /// nearly always in the first, and an absent one nearly always has only one. Those of a `find`
    /// come by ascending index, and an absent value nearly always has none.
    pub async fn candidates(&self, search: Search, keys: &[Field]) -> Result<Vec<Candidates>> {
        let version = self.current.load_full();
        let asked = keys.iter().map(|key| (&version.levels, search, key));
        lookup::search(asked).await.map_err(|(_, error)| error)
    }

    /// Adds the keys of the blocks after [`Self::block`] up to `block`, and does their share of
    /// merging. `leaves` must serve their leaves too. Repeating a call does no harm.
    /// A leaf that has an entry may be given again, to shorten its reach. Returns the steps that
    /// moved entries to a lower level.
    pub fn add(
        &self,
        block: BlockNumber,
        entries: &[impl Into<Entry> + Copy],
        leaves: &dyn Leaves,
    ) -> Result<u64> {
        self.add_throttled(block, entries, leaves, &mut || Ok(()))
    }

    /// [`Self::add`], which calls `give_way` before each step. After its error the keys are added,
    /// and the next add does the rest of the merging.
    pub fn add_throttled(
        &self,
        block: BlockNumber,
        entries: &[impl Into<Entry> + Copy],
        leaves: &dyn Leaves,
        give_way: &mut dyn FnMut() -> Result<()>,
    ) -> Result<u64> {
        let mut writer = self.writer.lock();
        let version = self.current.load_full();
        if block <= version.block {
            return Ok(0);
        }
        let mut steps = 0;
        let merger = Merger { directory: &self.directory, shape: &self.shape, leaves };
        let entries = entries.iter().map(|&entry| entry.into()).collect();
        let mut next = Some(merger.insert(&version.levels, entries)?);
        while let Some(levels) = next {
            self.publish(&mut writer, block, &levels)?;
            give_way()?;
            next = merger.sink(&levels)?;
            steps += u64::from(next.is_some());
        }
        Ok(steps)
    }

    fn publish(&self, writer: &mut Writer, block: BlockNumber, levels: &Levels) -> Result<()> {
        let version = Arc::new(Version { block, scope: self.scope(), levels: levels.clone() });
        writer.unsaved = true;
        let (kept, old) = (version.ids(), self.current.swap(version));
        // Removed before the kernel writes it back, a short-lived file never reaches the disk.
        let needed = |id| kept.contains(id) || writer.listed.contains(id);
        let mut unneeded = old.segments().filter(|segment| !needed(&segment.listing.id));
        unneeded.try_for_each(|segment| self.directory.remove(segment))
    }

    /// Makes every add so far durable, and frees the files that merges have replaced.
    pub fn sync(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        if writer.unsaved {
            let version = self.current.load_full();
            writer.listed.extend(version.ids());
            self.directory.save(&version, &writer.synced)?;
            *writer = Writer { synced: version.ids(), listed: version.ids(), unsaved: false };
        }
        Ok(())
    }

    /// Writes the manifest again if the disk does not have it as it is here, and returns whether it
    /// did. Otherwise only the next start would read it.
    pub fn repair_manifest(&self) -> Result<bool> {
        let mut writer = self.writer.lock();
        if self.directory.has_saved(&self.current.load()) {
            return Ok(false);
        }
        writer.unsaved = true;
        drop(writer);
        self.sync().map(|()| true)
    }

    /// Loads the pages that are locked in memory, for as long as `go_on` says. It blocks.
    pub fn load_resident(&self, go_on: &dyn Fn() -> bool) {
        for segment in self.current.load_full().segments() {
            while go_on() && segment.map.load_resident() {}
        }
    }

    /// Gives a filter to each segment that has none, for as long as `go_on` says. It blocks.
    /// `with_gaps` is for an index whose entries have a reach, and is the same in every call.
    pub fn make_filters(&self, with_gaps: bool, go_on: &dyn Fn() -> bool) -> Result<()> {
        let (version, mut entries) = (self.current.load_full(), Vec::new());
        for (level, cells) in version.levels.iter().zip(FILTER_CELLS_PER_ENTRY) {
            for segment in level.segments.iter().filter(|it| it.filter.get().is_none() && go_on()) {
                entries.clear();
                segment.read_into(&mut entries)?;
                segment.filter.get_or_init(|| Filter::new(&entries, cells, with_gaps));
            }
        }
        Ok(())
    }

    /// The memory that the filters take.
    pub fn filter_bytes(&self) -> u64 {
        self.current.load().segments().filter_map(|it| it.filter.get()).map(Filter::bytes).sum()
    }

    /// The file name and the length of each segment.
    pub fn segments(&self) -> Vec<(String, usize)> {
        let version = self.current.load();
        version.segments().map(|segment| (segment.listing.file_name(), segment.map.len())).collect()
    }

    /// Checks every stored page's checksums, without reading a leaf. `throttle` is called with the
    /// bytes just read, and may sleep.
    pub fn scrub(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        let mut entries = Vec::new();
        for segment in self.current.load_full().segments() {
            entries.clear();
            segment.read_into(&mut entries)?;
            segment.check_stored_fences()?;
            throttle(segment.map.len() as u64)?;
        }
        Ok(())
    }

    /// Checks that every entry agrees with its leaf and is in order, and returns their number.
    /// A leaf with entries in several levels counts for each.
    /// Whether every leaf has an entry is for the caller to check, by looking it up.
    pub fn verify(&self, leaves: &dyn Leaves) -> Result<u64> {
        let version = self.current.load_full();
        let disorder = |segment: &IndexSegment| {
            Code::Corrupt.because(format!("key segment {} is out of order", segment.listing.id))
        };
        for pair in version.levels.iter().flat_map(|level| level.segments.windows(2)) {
            if pair[0].last() >= pair[1].first() {
                return Err(disorder(&pair[1]));
            }
        }
        let check = |segment: &Arc<IndexSegment>| {
            let mut entries = Vec::new();
            segment.read_into(&mut entries)?;
            let mut held = entries.iter().filter(|entry| leaves.is_held(entry.index()));
            held.try_for_each(|entry| entry.checked_whole(leaves).map(drop))?;
            let apart = |a: &Entry, b: &Entry| a.ceiling < b.floor() || a.is_repeated_by(b);
            let sound = entries.len() == segment.len() && entries.is_sorted_by(apart);
            if sound { Ok(entries.len() as u64) } else { Err(disorder(segment)) }
        };
        version.segments().collect::<Vec<_>>().into_par_iter().map(check).sum()
    }
}
