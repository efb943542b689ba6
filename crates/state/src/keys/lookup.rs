//! Batched look-ups in the levels of the on-disk index.

use super::{
    Candidates, Search,
    entry::Entry,
    merge::{LEVELS, Levels},
    page::{Bracket, CELL_BYTES},
    segment::IndexSegment,
};
use forkwood_disk::{PAGE_BYTES, Prefetch};
use forkwood_trees::{Error, Field, LeafIndex, MAX_TREE_SIZE, Result};
use smallvec::SmallVec;
use std::hint::black_box;

/// Keys whose cache misses are allowed to overlap.
const OVERLAPPED_KEYS: usize = 16;

/// The search for one key in every level.
struct Descent<'a> {
    search: Search,
    probe: Entry,
    levels: [Progress<'a>; LEVELS],
}

#[derive(Clone, Copy, Default)]
struct Progress<'a> {
    /// The last segment that starts below the probe, unless the probe is past its end.
    segment: Option<&'a IndexSegment>,
    page: usize,
    cell: usize,
    /// The answer if there is no such segment.
    below: Option<&'a Entry>,
    above: Option<&'a Entry>,
}

/// Brackets each key in every level of its index, and returns the candidates of each. An error
/// comes with the place in `asked` of the key that met it.
///
/// In a large index each step of a search misses the cache. So a step is taken for several keys
/// and all levels in one short loop, where the processor can wait for the misses together.
pub async fn search<'a>(
    asked: impl Iterator<Item = (&'a Levels, Search, &'a Field)>,
) -> Result<Vec<Candidates>, (usize, Error)> {
    let mut searches: Vec<Descent> = asked.map(Descent::begin).collect();
    let mut prefetch = Prefetch::new();
    for searches in searches.chunks_mut(OVERLAPPED_KEYS) {
        step(searches, |probe, segment, _| {
            segment.fences.touch(probe);
            black_box(segment.map.len());
        });
        step(searches, |probe, segment, progress| {
            progress.page = segment.fences.rank(probe) - 1;
            if progress.page == segment.listing.pages {
                (progress.segment, progress.below) = (None, Some(segment.last()));
            }
        });
        step(searches, |_, segment, progress| progress.want(segment, &mut prefetch));
    }
    forkwood_sched::wait_for_pages(prefetch).await.map_err(|error| (0, error.into()))?;

    // The pages are in memory by now, so this one only warms the processor's cache.
    let mut hints = Prefetch::new();
    let mut found = Vec::with_capacity(searches.len());
    for searches in searches.chunks_mut(OVERLAPPED_KEYS) {
        step(searches, |_, segment, &mut Progress { page, .. }| {
            black_box([segment.fences[page].ceiling[0], segment.fences[page + 1].ceiling[0]]);
        });
        for (search, place) in searches.iter_mut().zip(found.len()..) {
            search.find_cells().map_err(|error| (place, error))?;
        }
        step(searches, |_, segment, progress| progress.want(segment, &mut hints));
        for search in searches {
            let brackets = search.finish().map_err(|error| (found.len(), error))?;
            found.push(candidates(search.search, &search.probe, &brackets));
        }
    }
    Ok(found)
}

/// Takes one step of every search that has a segment to read.
#[inline(always)]
fn step<'a>(
    searches: &mut [Descent<'a>],
    mut take: impl FnMut(&Entry, &'a IndexSegment, &mut Progress<'a>),
) {
    for Descent { probe, levels, .. } in searches {
        for progress in levels {
            if let Some(segment) = progress.segment {
                take(probe, segment, progress);
            }
        }
    }
}

impl<'a> Descent<'a> {
    #[inline]
    fn begin((levels, search, key): (&'a Levels, Search, &Field)) -> Self {
        let probe = match search {
            Search::Low => Entry::whole(key, LeafIndex(MAX_TREE_SIZE)),
            Search::Find { from } => Entry::whole(key, from),
        };
        let levels = levels.each_ref().map(|level| {
            let next = level.firsts.rank(&probe);
            let segment = next.checked_sub(1).map(|at| &*level.segments[at]);
            Progress { segment, above: level.firsts.get(next), ..Progress::default() }
        });
        Self { search, probe, levels }
    }

    #[inline]
    fn find_cells(&mut self) -> Result<()> {
        for progress in &mut self.levels {
            if let Some(segment) = progress.segment {
                progress.cell = segment.page(progress.page).cell_for(&self.probe)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn finish(&self) -> Result<[Bracket; LEVELS]> {
        let mut brackets = [Bracket::default(); LEVELS];
        for (bracket, progress) in brackets.iter_mut().zip(&self.levels) {
            *bracket = match progress.segment {
                Some(segment) => segment.page(progress.page).bracket(progress.cell, &self.probe)?,
                None => Bracket { below: progress.below.copied(), above: progress.above.copied() },
            };
        }
        Ok(brackets)
    }
}

impl Progress<'_> {
    #[inline]
    fn want(&self, segment: &IndexSegment, prefetch: &mut Prefetch) {
        let at = self.page * PAGE_BYTES + self.cell * CELL_BYTES;
        prefetch.want(&segment.map, at..at + CELL_BYTES);
    }
}

#[inline]
fn candidates(search: Search, probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    match search {
        Search::Low => low_candidates(probe, brackets),
        Search::Find { .. } => find_candidates(probe, brackets),
    }
}

/// The leaves that may be the low leaf of the probe's key, the one with the largest key first.
#[inline]
fn low_candidates(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    let belows = || brackets.iter().filter_map(|bracket| bracket.below.as_ref());
    let at_least = belows().map(Entry::floor).max().unwrap_or_default();
    let mut entries: SmallVec<[&Entry; 2 * LEVELS]> = covering(probe, brackets).collect();
    entries.extend(belows().filter(|below| below.ceiling >= at_least));
    entries.sort_unstable_by(|a, b| b.cmp(a));
    // A leaf whose gap has shrunk has an entry in several levels, and the shortest reach holds.
    let short = entries.iter().filter(|entry| !entry.reaches(&probe.ceiling));
    let short: Candidates = short.map(|entry| entry.index()).collect();
    let mut candidates = Candidates::new();
    for index in entries.iter().map(|entry| entry.index()) {
        if !short.contains(&index) && !candidates.contains(&index) {
            candidates.push(index);
        }
    }
    candidates
}

/// The entries that may have the probe's key at or after its index, the lowest index first.
#[inline]
fn find_candidates(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    let indices = covering(probe, brackets).map(Entry::index);
    let mut indices: Candidates = indices.filter(|index| *index >= probe.index()).collect();
    indices.sort_unstable();
    indices.dedup();
    indices
}

#[inline]
fn covering<'a>(probe: &'a Entry, brackets: &'a [Bracket]) -> impl Iterator<Item = &'a Entry> {
    let aboves = brackets.iter().filter_map(|bracket| bracket.above.as_ref());
    aboves.filter(|above| above.covers(&probe.ceiling))
}
