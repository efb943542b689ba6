//! The newest commits, rewinds and finalizations, numbered alike on every replica.

use forkwood_trees::{BlockNumber, Code, EventCursor, EventKind, Result};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A block brings a commit and a finalization, so this covers two windows.
const EVENTS_PER_BLOCK: u64 = 4;
const SPARE_EVENTS: u64 = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// Counts the events before the oldest that is kept. A cursor is the low half of such a count.
    first: u64,
    events: VecDeque<(EventKind, BlockNumber)>,
}

impl History {
    pub(crate) fn push(&mut self, kind: EventKind, block: BlockNumber, history_blocks: u64) {
        self.events.push_back((kind, block));
        while self.events.len() as u64 > EVENTS_PER_BLOCK * history_blocks + SPARE_EVENTS {
            self.events.pop_front();
            self.first += 1;
        }
    }

    /// Events that were lost may have had the next cursors, so none of those resumes. A restore
    /// leaves the cursors as they are, and its servers refuse the old cluster's by their tag.
    pub(crate) fn skip(&mut self, blocks: u64) {
        self.first += self.events.len() as u64 + EVENTS_PER_BLOCK * blocks;
        self.events.clear();
    }

    pub fn end(&self) -> EventCursor {
        self.cursor_at(self.events.len())
    }

    fn cursor_at(&self, place: usize) -> EventCursor {
        EventCursor(((self.first + place as u64) as u32).into())
    }

    /// Refuses a cursor unless the events after it are kept.
    pub fn check(&self, cursor: EventCursor) -> Result<()> {
        self.place_of(cursor).map(drop)
    }

    fn place_of(&self, EventCursor(cursor): EventCursor) -> Result<usize> {
        let unknown = || Code::InvalidArgument.because("no event has had this cursor");
        let count = u32::try_from(cursor).map_err(|_| unknown())?;
        match usize::try_from(count.wrapping_sub(self.first as u32).cast_signed()) {
            Ok(place) if place <= self.events.len() => Ok(place),
            Err(_) if self.first > 0 => Err(Code::BlockPruned.because(
                "the events after this cursor are no longer kept; follow from the last block that \
                 you have",
            )),
            _ => Err(unknown()),
        }
    }

    /// The cursor of the block's commit, if the events after it are kept.
    pub fn after_commit_of(&self, block: BlockNumber) -> Option<EventCursor> {
        if block == BlockNumber(0) {
            return (self.first == 0).then_some(EventCursor(0));
        }
        let place = self.events.iter().position(|event| *event == (EventKind::Committed, block))?;
        Some(self.cursor_at(place + 1))
    }

    /// The events after a [checked](History::check) cursor, each with the cursor that follows it.
    pub fn after(
        &self,
        cursor: EventCursor,
    ) -> impl Iterator<Item = (EventCursor, (EventKind, BlockNumber))> {
        let place = self.place_of(cursor).expect("it was checked");
        (place + 1..).map(|place| self.cursor_at(place)).zip(self.events.range(place..).copied())
    }
}
