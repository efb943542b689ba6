//! Copies of a cursor that work for it while its fork waits for something else.
//!
//! A copy leaves only steps and hashed points on the trail, as any other fork does. The cursor
//! finds those by their content, so no answer depends on what a copy did or failed to do.

use super::Cursor;

impl Cursor {
    /// Whether nobody else is on its segment, and nothing lies ahead of it there.
    pub(crate) fn is_alone_at_end(&self) -> bool {
        !self.is_shared() && self.segment.ends_at(self.count)
    }

    /// A copy to hash this point. It has the cursor's hashes until [`Cursor::take_hashes_of`],
    /// since only a point that one cursor holds can be updated in place.
    pub(crate) fn lend_hashes(&mut self) -> Self {
        let copy = self.clone();
        self.hashed = None;
        copy
    }

    /// A copy that does not keep this cursor's point from being updated in place.
    pub(crate) fn without_hashes(&self) -> Self {
        Self { hashed: None, ..self.clone() }
    }

    /// Whether its scout has taken the next steps.
    pub(crate) fn is_behind_scout(&self) -> bool {
        self.count < self.scouted_to
    }

    /// Call it before taking the steps that `scout`, a copy, has taken from here.
    pub(crate) fn note_scout(&mut self, scout: &Self) {
        self.scouted_to = scout.count;
    }
}
