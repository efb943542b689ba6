//! How entries enter the top level and sink to the bottom one, a few files at a time.

use super::{
    Leaves,
    directory::Directory,
    entry::{Entry, KEY_BYTES, settle, trim},
    level::Level,
    piece_len,
    segment::IndexSegment,
};
use forkwood_trees::Result;
use std::{ops::Range, sync::Arc};

/// The levels of an index. Every look-up probes each level, and each level multiplies the bytes
/// written by half the ratio of sizes. With three, that ratio is 40 at a billion entries.
pub const LEVELS: usize = 3;
pub const BOTTOM: usize = LEVELS - 1;
/// Key bytes kept beyond those that tell an entry from its neighbours. An entry will have closer
/// neighbours as it sinks, and reading its leaf to learn more is slow.
pub const SPARE_BYTES: [usize; LEVELS] = [4, 3, 2];
/// The most segments that one step takes entries from.
const MAX_SOURCES: usize = 4;

/// The newest and smallest first.
pub type Levels = [Arc<Level>; LEVELS];

/// The sizes that the index aims for. They may change from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The entries expected in a block.
    pub block_entries: usize,
    /// The most entries in a file, for each level from the top. It bounds a merge step.
    pub segment_entries: [usize; LEVELS],
    /// The unsorted entries that the builder sorts in memory at once, on each thread.
    pub run_entries: usize,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            block_entries: 16_000,
            segment_entries: [1 << 16, 1 << 17, 1 << 19],
            run_entries: 1 << 21,
        }
    }
}

pub struct Merger<'a> {
    pub directory: &'a Directory,
    pub shape: &'a Shape,
    pub leaves: &'a dyn Leaves,
}

/// Moves what some segments of one level hold for one segment of the next.
struct Step {
    sources: Range<usize>,
    home: usize,
    /// Entries moved for each entry written.
    gain: f64,
}

impl Merger<'_> {
    /// Adds whole entries to the top level.
    pub fn insert(&self, levels: &Levels, mut entries: Vec<Entry>) -> Result<Levels> {
        let mut levels = levels.clone();
        let top = &levels[0];
        if let Some((least, most)) = entries.iter().min().zip(entries.iter().max()) {
            let homes = top.existing(top.home_of(least)..top.home_of(most) + 1);
            self.read(&top.segments[homes.clone()], &mut entries)?;
            settle(&mut entries, self.leaves)?;
            levels[0] = top.replace(homes, self.write(0, &mut entries)?);
        }
        Ok(levels)
    }

    /// Takes one step, if a level is over its size.
    pub fn sink(&self, levels: &Levels) -> Result<Option<Levels>> {
        let sizes = levels.each_ref().map(|level| level.entries() as f64);
        let block = self.shape.block_entries as f64;
        let ratio = (sizes.iter().sum::<f64>() / block).powf(1.0 / LEVELS as f64).max(2.0);
        let Some(upper) = (0..BOTTOM).rfind(|&n| sizes[n] > block * ratio.powi(n as i32 + 1))
        else {
            return Ok(None);
        };
        let (from, to) = (&levels[upper], &levels[upper + 1]);
        let steps = (0..to.segments.len().max(1)).map(|home| plan(from, to, home));
        let step = steps.max_by(|a, b| a.gain.total_cmp(&b.gain)).expect("there is always a home");

        let mut staying = Vec::new();
        self.read(&from.segments[step.sources.clone()], &mut staying)?;
        let moving = within(&mut staying, to.bounds_of(step.home), self.leaves)?;
        let mut moving: Vec<Entry> = staying.drain(moving).collect();
        let home = to.existing(step.home..step.home + 1);
        self.read(&to.segments[home.clone()], &mut moving)?;
        settle(&mut moving, self.leaves)?;

        let mut levels = levels.clone();
        levels[upper + 1] = to.replace(home, self.write(upper + 1, &mut moving)?);
        levels[upper] = from.replace(step.sources, self.write(upper, &mut staying)?);
        Ok(Some(levels))
    }

    fn read(&self, segments: &[Arc<IndexSegment>], entries: &mut Vec<Entry>) -> Result<()> {
        entries.reserve(segments.iter().map(|segment| segment.len()).sum());
        segments.iter().try_for_each(|segment| segment.read_into(entries))?;
        entries.retain(|entry| self.leaves.is_held(entry.index()));
        Ok(())
    }

    /// Writes sorted entries that are apart as segments of equal size.
    pub fn write(&self, level: usize, entries: &mut [Entry]) -> Result<Vec<Arc<IndexSegment>>> {
        let each = piece_len(entries.len(), self.shape.segment_entries[level]);
        let write = |entries: &mut [Entry]| {
            trim(entries, SPARE_BYTES[level], self.leaves)?;
            self.directory.write(entries)
        };
        entries.chunks_mut(each).map(write).collect()
    }
}

/// Plans one step of merging. It counts fences, so a step with any gain is sure to move an entry.
fn plan(from: &Level, to: &Level, home: usize) -> Step {
    let [start, end] = to.bounds_of(home);
    let first = start.map_or(0, |start| from.segments.partition_point(|s| s.last() < start));
    let past = end.map_or(from.segments.len(), |end| from.firsts.rank(end));
    let sources = first..past.min(first + MAX_SOURCES);
    let mut moved = 0;
    let mut written = to.segments.get(home).map_or(1, |home| home.len());
    for source in &from.segments[sources.clone()] {
        // A fence that might lie on either side of `start` is left out of the count.
        let before = |start: &Entry| {
            let rank = source.fences.rank(start);
            let unsure = |fence: &Entry| fence.known() < KEY_BYTES && fence.covers(&start.ceiling);
            rank + usize::from(source.fences.get(rank).is_some_and(unsure))
        };
        let fences = end.map_or(source.fences.len(), |end| source.fences.rank(end));
        let fences = fences.saturating_sub(start.map_or(0, before));
        moved += (fences * source.len()).div_ceil(source.fences.len());
        written += source.len();
    }
    Step { sources, home, gain: moved as f64 / written as f64 }
}

/// Where sorted `entries` that are apart lie from one whole bound up to another.
pub fn within(
    entries: &mut [Entry],
    [start, end]: [Option<&Entry>; 2],
    leaves: &dyn Leaves,
) -> Result<Range<usize>> {
    let len = entries.len();
    let mut place = |bound: &Entry| {
        let at = entries.partition_point(|entry| entry.ceiling < bound.ceiling);
        if let Some(unsure) = entries.get_mut(at).filter(|entry| entry.covers(&bound.ceiling)) {
            unsure.complete(leaves)?;
        }
        Result::<usize>::Ok(entries.partition_point(|entry| entry < bound))
    };
    Ok(start.map_or(Ok(0), &mut place)?..end.map_or(Ok(len), place)?)
}
