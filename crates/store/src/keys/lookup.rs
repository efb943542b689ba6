//! Batched look-ups in the levels of the on-disk index.

use super::{
    Candidates,
    entry::Entry,
    level::Level,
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

/// How far the search for one key has got in one level.
#[derive(Clone, Copy)]
enum Search<'a> {
    /// Memory settled it: the key lies between segments.
    Done {
        below: Option<&'a Entry>,
        above: Option<&'a Entry>,
    },
    Reading {
        segment: &'a Segment,
        page: usize,
        cell: usize,
    },
}

/// Brackets `(key, index)` in every level for each key, and has `choose` name the candidates.
pub async fn search(
    levels: &Levels,
    keys: &[Field],
    index: LeafIndex,
    choose: impl Fn(&Entry, &[Bracket; LEVELS]) -> Candidates,
) -> Result<Vec<Candidates>> {
    let mut prefetch = Prefetch::new();
    let begin = |key| {
        let probe = Entry::whole(key, index);
        (probe, levels.each_ref().map(|level| begin(level, &probe, &mut prefetch)))
    };
    let mut searches: Vec<_> = keys.iter().map(begin).collect();
    prefetch.wait().await?;

    // The pages are in memory by now, so this one only warms the processor's cache.
    let mut hints = Prefetch::new();
    let mut found = Vec::with_capacity(keys.len());
    for chunk in searches.chunks_mut(OVERLAPPED_KEYS) {
        // In a loop that does nothing else, the cache misses on the fences overlap.
        for search in chunk.iter().flat_map(|(_, searches)| searches) {
            if let Search::Reading { segment, page, .. } = *search {
                black_box([segment.fences[page].ceiling[0], segment.fences[page + 1].ceiling[0]]);
            }
        }
        for (probe, searches) in chunk.iter_mut() {
            for search in searches {
                if let Search::Reading { segment, page, cell } = search {
                    *cell = segment.page(*page).cell_for(probe)?;
                    let at = *page * PAGE_BYTES + *cell * CELL_BYTES;
                    hints.want(&segment.map, at..at + CELL_BYTES);
                }
            }
        }
        for (probe, searches) in chunk.iter() {
            let mut brackets = [Bracket::default(); LEVELS];
            for (bracket, search) in brackets.iter_mut().zip(searches) {
                *bracket = match *search {
                    Search::Done { below, above } => {
                        Bracket { below: below.copied(), above: above.copied() }
                    }
                    Search::Reading { segment, page, cell } => {
                        segment.page(page).bracket(cell, probe)?
                    }
                };
            }
            found.push(choose(probe, &brackets));
        }
    }
    Ok(found)
}

#[inline]
fn begin<'a>(level: &'a Level, probe: &Entry, prefetch: &mut Prefetch) -> Search<'a> {
    let next = level.firsts.rank(probe);
    let above = level.firsts.get(next);
    let Some(segment) = next.checked_sub(1).map(|at| &*level.segments[at]) else {
        return Search::Done { below: None, above };
    };
    let page = segment.fences.rank(probe) - 1;
    if page == segment.listing.pages {
        return Search::Done { below: Some(segment.last()), above };
    }
    prefetch.want(&segment.map, page * PAGE_BYTES..page * PAGE_BYTES + CELL_BYTES);
    Search::Reading { segment, page, cell: 0 }
}

/// The entries that may be the largest at or below the probe's key, the largest first.
#[inline]
pub fn low_candidates(probe: &Entry, brackets: &[Bracket; LEVELS]) -> Candidates {
    let belows = || brackets.iter().filter_map(|bracket| bracket.below.as_ref());
    let at_least = belows().map(Entry::floor).max().unwrap_or_default();
    let mut entries: SmallVec<[&Entry; 2 * LEVELS]> = covering(probe, brackets).collect();
    entries.extend(belows().filter(|below| below.ceiling >= at_least));
    entries.sort_unstable_by(|a, b| b.cmp(a));
    entries.iter().map(|entry| entry.index()).collect()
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
