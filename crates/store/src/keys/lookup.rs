//! Batched look-ups in the levels of the on-disk index.

use super::{
    Candidates, Suggestion,
    entry::{Entry, KEY_BYTES},
    merge::{LEVELS, Levels},
    page::{Bracket, CELL_BYTES},
    segment::Segment,
};
use forkwood_disk::{PAGE_BYTES, Prefetch};
use forkwood_trees::{Field, LeafIndex, Result};
use smallvec::SmallVec;
use std::hint::black_box;

/// Keys whose cache misses are allowed to overlap.
const OVERLAPPED_KEYS: usize = 16;

/// The search for one key in every level.
struct Search<'a> {
    probe: Entry,
    levels: [Progress<'a>; LEVELS],
}

#[derive(Clone, Copy, Default)]
struct Progress<'a> {
    /// The last segment that starts below the probe, unless the probe is past its end.
    segment: Option<&'a Segment>,
    page: usize,
    cell: usize,
    /// The answer if there is no such segment.
    below: Option<&'a Entry>,
    above: Option<&'a Entry>,
}

/// Brackets `(key, index)` in every level for each key, and has `choose` name the candidates.
///
/// In a large index each step of a search misses the cache. So a step is taken for several keys
/// and all levels in one short loop, where the processor can wait for the misses together.
pub async fn search<T>(
    levels: &Levels,
    keys: &[Field],
    index: LeafIndex,
    choose: impl Fn(&Entry, &[Bracket; LEVELS]) -> T,
) -> Result<Vec<T>> {
    let begin = |key| Search::begin(levels, Entry::whole(key, index));
    let mut searches: Vec<Search> = keys.iter().map(begin).collect();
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
    prefetch.wait().await?;

    // The pages are in memory by now, so this one only warms the processor's cache.
    let mut hints = Prefetch::new();
    let mut found = Vec::with_capacity(keys.len());
    for searches in searches.chunks_mut(OVERLAPPED_KEYS) {
        step(searches, |_, segment, &mut Progress { page, .. }| {
            black_box([segment.fences[page].ceiling[0], segment.fences[page + 1].ceiling[0]]);
        });
        let mut sound = Ok(());
        step(searches, |probe, segment, progress| {
            match segment.page(progress.page).cell_for(probe) {
                Ok(cell) => progress.cell = cell,
                Err(damage) => sound = Err(damage),
            }
        });
        sound?;
        step(searches, |_, segment, progress| progress.want(segment, &mut hints));
        for search in searches {
            found.push(choose(&search.probe, &search.finish()?));
        }
    }
    Ok(found)
}

/// Takes one step of every search that has a segment to read.
#[inline(always)]
fn step<'a>(
    searches: &mut [Search<'a>],
    mut take: impl FnMut(&Entry, &'a Segment, &mut Progress<'a>),
) {
    for Search { probe, levels } in searches {
        for progress in levels {
            if let Some(segment) = progress.segment {
                take(probe, segment, progress);
            }
        }
    }
}

impl<'a> Search<'a> {
    #[inline]
    fn begin(levels: &'a Levels, probe: Entry) -> Self {
        let levels = levels.each_ref().map(|level| {
            let next = level.firsts.rank(&probe);
            let segment = next.checked_sub(1).map(|at| &*level.segments[at]);
            Progress { segment, above: level.firsts.get(next), ..Progress::default() }
        });
        Self { probe, levels }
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
    fn want(&self, segment: &Segment, prefetch: &mut Prefetch) {
        let at = self.page * PAGE_BYTES + self.cell * CELL_BYTES;
        prefetch.want(&segment.map, at..at + CELL_BYTES);
    }
}

#[inline]
pub fn low_candidates(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    lows(probe, brackets).iter().map(|entry| entry.index()).collect()
}

pub fn low_suggestion(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Suggestion {
    let entries = lows(probe, brackets);
    let is_present = match entries[..] {
        [only] if !only.covers(&probe.ceiling) => Some(false),
        [only] if only.known() == KEY_BYTES => Some(true),
        _ => None,
    };
    Suggestion { candidates: entries.iter().map(|entry| entry.index()).collect(), is_present }
}

/// The entries that may be the largest at or below the probe's key, the largest first.
#[inline]
fn lows<'a>(
    probe: &'a Entry,
    brackets: &'a [Bracket; LEVELS],
) -> SmallVec<[&'a Entry; 2 * LEVELS]> {
    let belows = || brackets.iter().filter_map(|bracket| bracket.below.as_ref());
    let at_least = belows().map(Entry::floor).max().unwrap_or_default();
    let mut entries: SmallVec<[&Entry; 2 * LEVELS]> = covering(probe, brackets).collect();
    entries.extend(belows().filter(|below| below.ceiling >= at_least));
    entries.sort_unstable_by(|a, b| b.cmp(a));
    entries
}

/// The entries that may have the probe's key at or after its index, the lowest index first.
#[inline]
pub fn find_candidates(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    let indices = covering(probe, brackets).map(Entry::index);
    let mut indices: Candidates = indices.filter(|index| *index >= probe.index()).collect();
    indices.sort_unstable();
    indices
}

#[inline]
fn covering<'a>(probe: &'a Entry, brackets: &'a [Bracket]) -> impl Iterator<Item = &'a Entry> {
    let aboves = brackets.iter().filter_map(|bracket| bracket.above.as_ref());
    aboves.filter(|above| above.covers(&probe.ceiling))
}
