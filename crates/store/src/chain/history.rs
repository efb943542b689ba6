//! The newest commits, rewinds and finalizations, numbered alike on every replica.

use forkwood_trees::{BlockNumber, Code, EventCursor, EventKind, EventsFrom, Result};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A block brings a commit and a finalization, so this covers two windows.
const EVENTS_PER_BLOCK: u64 = 4;
const SPARE_EVENTS: u64 = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The cursor before the oldest event that is kept.
    first: u64,
    events: VecDeque<(EventKind, BlockNumber)>,
}

impl History {
    pub fn push(&mut self, kind: EventKind, block: BlockNumber, history_blocks: u64) {
        self.events.push_back((kind, block));
        while self.events.len() as u64 > EVENTS_PER_BLOCK * history_blocks + SPARE_EVENTS {
            self.events.pop_front();
            self.first += 1;
        }
    }

    /// Events that an override dropped may have had the next cursors, so none of those resumes.
    pub fn skip(&mut self, blocks: u64) {
        self.first = self.end().0 + EVENTS_PER_BLOCK * blocks;
        self.events.clear();
    }

    pub fn end(&self) -> EventCursor {
        EventCursor(self.first + self.events.len() as u64)
    }

    /// The cursor at which events start. If `from` is a block, the caller has checked that it
    /// exists.
    pub fn locate(&self, from: EventsFrom) -> Result<EventCursor> {
        let pruned = |what: String| {
            Code::BlockPruned.because(format!(
                "the events after {what} are no longer kept; read the state at a block, and \
                 follow from that block"
            ))
        };
        match from {
            EventsFrom::Now => Ok(self.end()),
            EventsFrom::Cursor(cursor) if cursor > self.end() => {
                Err(Code::InvalidArgument.because(format!("no event has had cursor {}", cursor.0)))
            }
            EventsFrom::Cursor(cursor) if cursor.0 < self.first => {
                Err(pruned(format!("cursor {}", cursor.0)))
            }
            EventsFrom::Cursor(cursor) => Ok(cursor),
            EventsFrom::AfterBlock(BlockNumber(0)) if self.first == 0 => Ok(EventCursor(0)),
            EventsFrom::AfterBlock(block) => {
                let place = self.events.iter().position(|e| *e == (EventKind::Committed, block));
                let place = place.ok_or_else(|| pruned(format!("block {block}")))?;
                Ok(EventCursor(self.first + place as u64 + 1))
            }
        }
    }

    /// The events after `cursor`, each with the cursor that follows it. `cursor` comes from
    /// [`History::locate`].
    pub fn after(
        &self,
        cursor: EventCursor,
    ) -> impl Iterator<Item = (EventCursor, (EventKind, BlockNumber))> {
        let events = self.events.range((cursor.0 - self.first) as usize..).copied();
        (cursor.0 + 1..).map(EventCursor).zip(events)
    }
}
