//! The newest commits, rewinds and finalizations, numbered alike on every replica.
//!
//! Events that were lost before a leap had the counts of those that follow it. So a cursor also has
//! the *mark* of the last leap before its event.

use forkwood_trees::{BlockNumber, Code, Error, EventCursor, EventKind, Result};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A block brings a commit and a finalization, so this covers two windows.
const EVENTS_PER_BLOCK: u64 = 4;
const SPARE_EVENTS: u64 = 256;
/// A cursor has this many bits below its mark.
pub const MARK_SHIFT: u32 = u32::BITS + 1;
/// Keeps a cursor below 2^53, which JSON and JavaScript hold exactly.
const MOST_MARKS: u64 = (1 << (f64::MANTISSA_DIGITS - MARK_SHIFT)) - 1;

const UNKNOWN: &str = "no event has had this cursor";

/// A leap of the block numbers that has kept the events.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Leap {
    /// Counts the events before it.
    events: u64,
    next_number: BlockNumber,
}

impl Leap {
    /// Never 0, which is the mark before any leap.
    fn mark(&self) -> u64 {
        (1 + u64::from(self.next_number.series()) % MOST_MARKS) << MARK_SHIFT
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// Counts the events before the oldest that is kept. A cursor is the low half of such a count.
    first: u64,
    events: VecDeque<(EventKind, BlockNumber)>,
    /// The index's checkpoint has them last.
    #[serde(skip)]
    pub(super) leaps: Vec<Leap>,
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

    pub(crate) fn leap_to(&mut self, next_number: BlockNumber) {
        self.leaps.push(Leap { events: self.first + self.events.len() as u64, next_number });
    }

    /// The high bits of a cursor that stands for this block.
    pub fn mark_of(&self, block: BlockNumber) -> u64 {
        self.leaps.iter().rfind(|leap| leap.next_number <= block).map_or(0, Leap::mark)
    }

    /// Whether this chain has given cursors with the high bits of this one.
    pub fn knows_mark_of(&self, EventCursor(cursor): EventCursor) -> bool {
        let mark = cursor >> MARK_SHIFT << MARK_SHIFT;
        mark == 0 || self.leaps.iter().any(|leap| leap.mark() == mark)
    }

    /// For a cursor that differs in its mark from this chain's at the same place.
    pub fn refusal_of(&self, cursor: EventCursor) -> Error {
        Code::InvalidArgument.because(match self.knows_mark_of(cursor) {
            true => {
                "the event of this cursor was lost, with a majority of the voters; follow from \
                     the last of your blocks that the chain still has"
            }
            false => UNKNOWN,
        })
    }

    pub fn end(&self) -> EventCursor {
        self.cursor_at(self.events.len())
    }

    fn cursor_at(&self, place: usize) -> EventCursor {
        let count = self.first + place as u64;
        let mark = self.leaps.iter().rfind(|leap| leap.events < count).map_or(0, Leap::mark);
        EventCursor(mark | u64::from(count as u32))
    }

    /// Refuses a cursor unless the events after it are kept.
    pub fn check(&self, cursor: EventCursor) -> Result<()> {
        self.place_of(cursor).map(drop)
    }

    fn place_of(&self, cursor: EventCursor) -> Result<usize> {
        let unknown = || Code::InvalidArgument.because(UNKNOWN);
        let count = self.knows_mark_of(cursor).then_some(cursor.0 as u32).ok_or_else(unknown)?;
        match usize::try_from(count.wrapping_sub(self.first as u32).cast_signed()) {
            Ok(place) if self.cursor_at(place) != cursor => Err(self.refusal_of(cursor)),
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
