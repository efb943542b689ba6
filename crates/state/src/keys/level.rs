//! A level of the on-disk index: segments whose ranges ascend and do not overlap.

use super::{entry::Entry, fences::Fences, filter::Cell, segment::IndexSegment};
use std::{ops::Range, sync::Arc};

#[derive(Default)]
pub struct Level {
    pub segments: Vec<Arc<IndexSegment>>,
    /// Each segment's first entry.
    pub firsts: Fences,
}

impl Level {
    pub fn new(segments: Vec<Arc<IndexSegment>>) -> Self {
        let firsts = Fences::new(segments.iter().map(|segment| *segment.first()).collect());
        Self { segments, firsts }
    }

    pub fn entries(&self) -> usize {
        self.segments.iter().map(|segment| segment.len()).sum()
    }

    /// The segment that `entry` belongs in. Each is home to the gap after it, and the first also
    /// to the gap before it.
    pub fn home_of(&self, entry: &Entry) -> usize {
        self.firsts.rank(entry).saturating_sub(1)
    }

    /// The cell that is marked if a search for the probe's key may find something in this level.
    /// The probe comes after every entry of that key.
    #[inline]
    pub fn cell_of(&self, probe: &Entry, with_gaps: bool) -> Cell<'_> {
        let Some(at) = self.firsts.rank(probe).checked_sub(1) else { return Cell::CLEAR };
        let (segment, key) = (&self.segments[at], &probe.ceiling);
        let last = segment.fences.end();
        match segment.filter.get() {
            Some(filter) if *key <= last.ceiling => filter.cell_of(key),
            Some(_) if !(with_gaps && last.reaches(key)) => Cell::CLEAR,
            _ => Cell::MARKED,
        }
    }

    /// The entries that bound what segment `home` is home to: from the first, up to the second.
    pub fn bounds_of(&self, home: usize) -> [Option<&Entry>; 2] {
        [self.firsts.get(home).filter(|_| home > 0), self.firsts.get(home + 1)]
    }

    /// The segments that exist among `places`.
    pub fn existing(&self, places: Range<usize>) -> Range<usize> {
        places.start..places.end.min(self.segments.len())
    }

    pub fn replace(&self, places: Range<usize>, with: Vec<Arc<IndexSegment>>) -> Arc<Self> {
        let mut segments = self.segments.clone();
        segments.splice(places, with);
        Arc::new(Self::new(segments))
    }
}
