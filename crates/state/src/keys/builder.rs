//! Builds the on-disk index in bulk, on many threads.

use super::{
    FoldedKeys, Leaves,
    directory::{Directory, Scope, Version},
    entry::{Entry, settle, trim},
    level::Level,
    merge::{BOTTOM, Levels, Merger, SPARE_BYTES, Shape, within},
    pieces,
    segment::IndexSegment,
};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Field, LeafIndex, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{collections::HashSet, mem, path::Path, sync::Arc};

/// Takes each leaf's key once, in any order and from any thread. Keys are written as sorted runs,
/// and only runs that overlap are written a second time.
pub struct KeysBuilder {
    directory: Directory,
    shape: Shape,
    unsorted: Mutex<Vec<Entry>>,
    runs: Mutex<Vec<Arc<IndexSegment>>>,
}

impl KeysBuilder {
    pub fn new(disk: &Disk, dir: &Path) -> Result<Self> {
        Self::shaped(disk, dir, Shape::default())
    }

    pub fn shaped(disk: &Disk, dir: &Path, shape: Shape) -> Result<Self> {
        let directory = Directory::create(disk, dir)?;
        Ok(Self { directory, shape, unsorted: Mutex::default(), runs: Mutex::default() })
    }

    /// Adds all the keys of some range, which ascend. Each call makes at least one file.
    pub fn add_sorted(&self, keys: &[(Field, LeafIndex)]) -> Result<()> {
        if !keys.is_sorted() {
            return Err(Code::InvalidArgument.because("the keys are not in ascending order"));
        }
        let mut runs = pieces(keys, self.shape.segment_entries[BOTTOM]);
        runs.try_for_each(|keys| self.write_run(whole(keys).collect(), BOTTOM))
    }

    pub fn add_unsorted(&self, entries: &[impl Into<Entry> + Copy]) -> Result<()> {
        let mut unsorted = self.unsorted.lock();
        unsorted.extend(entries.iter().map(|&entry| entry.into()));
        if unsorted.len() < self.shape.run_entries {
            return Ok(());
        }
        let run = mem::take(&mut *unsorted);
        drop(unsorted);
        self.write_unsorted(run)
    }

    /// Makes the index durable, as of `block`. `leaves` must serve every leaf that was added.
    pub fn finish(self, scope: Scope, block: BlockNumber, leaves: &dyn Leaves) -> Result<()> {
        self.finish_with(None, scope, block, leaves)
    }

    /// [`KeysBuilder::finish`], with the entries that an `older` index has for held leaves too.
    pub fn finish_with(
        self,
        older: Option<&FoldedKeys>,
        scope: Scope,
        block: BlockNumber,
        leaves: &dyn Leaves,
    ) -> Result<()> {
        self.write_unsorted(mem::take(&mut self.unsorted.lock()))?;
        let mut runs = mem::take(&mut *self.runs.lock());
        runs.extend(older.into_iter().flat_map(FoldedKeys::all_segments));
        runs.sort_by_key(|run| *run.first());
        let merger = Merger { directory: &self.directory, shape: &self.shape, leaves };
        let (mut segments, mut rest) = (Vec::new(), &runs[..]);
        while !rest.is_empty() {
            let overlapping = rest.split_off(..overlapping(rest)).expect("it counts within `rest`");
            match overlapping {
                // The files of an older index are in another directory.
                [run] if older.is_none() && run.len() <= self.shape.segment_entries[BOTTOM] => {
                    segments.push(run.clone());
                }
                _ => segments.extend(merge(&merger, overlapping)?),
            }
        }
        let mut version = Version { block, scope, levels: Levels::default() };
        version.levels[BOTTOM] = Arc::new(Level::new(segments));
        self.directory.save(&version, &HashSet::new())
    }

    fn write_unsorted(&self, mut run: Vec<Entry>) -> Result<()> {
        run.sort_unstable();
        self.write_run(run, 0)
    }

    fn write_run(&self, mut run: Vec<Entry>, level: usize) -> Result<()> {
        if !run.is_empty() {
            trim(&mut run, SPARE_BYTES[level], &|_: LeafIndex| {
                unreachable!("every entry is whole")
            })?;
            let run = self.directory.write(&run)?;
            self.runs.lock().push(run);
        }
        Ok(())
    }
}

fn whole(keys: &[(Field, LeafIndex)]) -> impl Iterator<Item = Entry> {
    keys.iter().map(|(key, index)| Entry::whole(key, *index))
}

/// How many of the runs, which are sorted by their first entries, are chained to the first.
fn overlapping(runs: &[Arc<IndexSegment>]) -> usize {
    let mut last = runs[0].last();
    let chained = runs[1..].iter().take_while(|run| {
        // An older index may have one leaf in several levels, or one that has come back.
        let overlaps = run.first() <= last;
        last = last.max(run.last());
        overlaps
    });
    1 + chained.count()
}

/// Cuts the key space at the runs' own fences, and merges each stretch on its own.
fn merge(merger: &Merger, runs: &[Arc<IndexSegment>]) -> Result<Vec<Arc<IndexSegment>>> {
    let mut fences: Vec<Entry> = runs.iter().flat_map(|run| run.fences.iter().copied()).collect();
    let entries: usize = runs.iter().map(|run| run.len()).sum();
    // A little under a full segment, since a stretch's size is only an estimate.
    let stretch = fences.len() * (merger.shape.segment_entries[BOTTOM] * 7 / 8) / entries;
    fences.retain(|fence| merger.leaves.is_held(fence.index()));
    fences.par_sort_unstable();
    let mut cuts: Vec<Entry> = fences.into_iter().step_by(stretch.max(1)).skip(1).collect();
    cuts.iter_mut().try_for_each(|cut| cut.complete(merger.leaves))?;
    cuts.sort_unstable();

    let merge_stretch = |at: usize| {
        let bounds @ [start, end] = [at.checked_sub(1).map(|at| &cuts[at]), cuts.get(at)];
        let (mut merged, mut read) = (Vec::new(), Vec::new());
        let is_apart = |run: &IndexSegment| {
            start.is_some_and(|start| run.last().ceiling < start.ceiling)
                || end.is_some_and(|end| end.ceiling < run.first().ceiling)
        };
        for run in runs.iter().filter(|run| !is_apart(run)) {
            // A page's first entry may rank above `end` and yet stand for a key below it.
            let past =
                end.map_or(usize::MAX, |end| run.fences.rank(end) + 1).min(run.listing.pages);
            let first = start.map_or(0, |start| run.fences.rank(start).saturating_sub(1));
            read.clear();
            run.read_pages_into(first..past, &mut read)?;
            read.retain(|entry| merger.leaves.is_held(entry.index()));
            let wanted = within(&mut read, bounds, merger.leaves)?;
            merged.extend(&read[wanted]);
        }
        settle(&mut merged, merger.leaves)?;
        merger.write(BOTTOM, &mut merged)
    };
    let stretches: Result<Vec<_>> = (0..=cuts.len()).into_par_iter().map(merge_stretch).collect();
    Ok(stretches?.concat())
}
