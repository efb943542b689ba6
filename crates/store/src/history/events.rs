//! The chain's events, a page at a time.
//!
//! Only the newest events are kept, and a dropped block's changes for less long still. So whoever
//! follows from a block may get a *shortcut*: the fewest events that lead from there to the tip.

use crate::Store;
use forkwood_state::chain::{Chain, MARK_SHIFT};
use forkwood_trees::{BlockNumber, ChainEvent, EventCursor, EventKind, EventsFrom, EventsPage};
use forkwood_trees::{Header, Height, Result};
use std::sync::Arc;

/// The most events on one page.
pub const EVENTS_PER_PAGE: usize = 64;
/// A cursor within a shortcut has this bit, with the serial and the mark of the block that the
/// follower has reached.
const SHORTCUT: u64 = 1 << u32::BITS;

impl Store {
    /// A cursor's bits above so many mark the last leap before its event. A server mixes its
    /// cluster's tag into them.
    pub const CURSOR_BITS: u32 = MARK_SHIFT;

    /// Whether this store has given cursors with the high bits of this one.
    pub fn knows_mark_of(&self, cursor: EventCursor) -> bool {
        self.inner.chain.read().history().knows_mark_of(cursor)
    }

    /// The cursor after the newest event.
    pub fn event_cursor(&self) -> EventCursor {
        self.inner.chain.read().history().end()
    }

    /// How many events this store has after `cursor`. `None` if that is within a shortcut, whose
    /// events depend on the tip.
    pub fn events_after(&self, cursor: EventCursor) -> Option<u64> {
        let count = |cursor: EventCursor| cursor.0 % SHORTCUT;
        (cursor.0 & SHORTCUT == 0).then(|| count(self.event_cursor()).saturating_sub(count(cursor)))
    }

    /// The next events, without waiting for any. For a pruned block's header this reads the disk.
    pub fn events(&self, from: EventsFrom) -> Result<EventsPage> {
        let chain = self.inner.chain.read();
        let start = match from {
            EventsFrom::Now => Ok(chain.history().end()),
            EventsFrom::Cursor(cursor) if cursor.0 & SHORTCUT != 0 => {
                let block = chain.number_of(cursor.0 as u32);
                if cursor != cursor_in_a_shortcut(&chain, block) {
                    return Err(chain.history().refusal_of(cursor));
                }
                Err(block)
            }
            EventsFrom::Cursor(cursor) => Ok(chain.history().check(cursor).map(|()| cursor)?),
            EventsFrom::AfterBlock(block) => replayable_after(&chain, block).ok_or(block),
        };
        let found = start.iter().flat_map(|start| chain.history().after(*start));
        let found = Vec::from_iter(found.take(EVENTS_PER_PAGE));
        drop(chain);
        let start = match start {
            Ok(cursor) => cursor,
            Err(block) => return self.shortcut_from(block),
        };
        let event = |&(cursor, (kind, block))| {
            Ok(ChainEvent { kind, block: Header::clone(&*self.header(block)?), cursor })
        };
        let next = found.last().map_or(start, |(cursor, _)| *cursor);
        Ok(EventsPage { events: found.iter().map(event).collect::<Result<_>>()?, next })
    }

    /// The first block with at least this number, if any. For a pruned block this reads the disk.
    pub fn header_from(&self, block: BlockNumber) -> Result<Option<Arc<Header>>> {
        let number = self.inner.chain.read().number_from(block);
        number.map(|number| self.header(number)).transpose()
    }

    /// A rewind if `block` was dropped, the commits of the canonical blocks from there on, and at
    /// the tip the latest finalization.
    fn shortcut_from(&self, block: BlockNumber) -> Result<EventsPage> {
        let mut shared = self.header(block)?;
        let (later, summary, end) = loop {
            let chain = self.inner.chain.read();
            let at = |ahead| chain.canonical_at(Height(shared.height.0 + ahead as u64));
            let (same_height, later) = (at(0), Vec::from_iter((1..EVENTS_PER_PAGE - 1).map(at)));
            let at_one_moment = (later, chain.summary(), chain.history().end());
            drop(chain);
            if same_height.read()?.is_some_and(|it| it.number == shared.number) {
                break at_one_moment;
            }
            shared = self.header(shared.parent)?;
        };
        let event = |kind, block: &Header| {
            let cursor = cursor_in_a_shortcut(&self.inner.chain.read(), block.number);
            ChainEvent { kind, block: block.clone(), cursor }
        };
        let mut events = Vec::new();
        events.extend((shared.number != block).then(|| event(EventKind::Rewound, &shared)));
        for header in later {
            events.extend(header.read()?.map(|header| event(EventKind::Committed, &header)));
        }
        if let Some(last) = events.last().filter(|last| last.block.number != summary.tip.number) {
            return Ok(EventsPage { next: last.cursor, events });
        }
        let finalized = Some(&summary.finalized).filter(|block| block.height > Height(0));
        events.extend(finalized.map(|block| event(EventKind::Finalized, block)));
        if let Some(last) = events.last_mut() {
            last.cursor = end;
        }
        Ok(EventsPage { events, next: end })
    }
}

fn cursor_in_a_shortcut(chain: &Chain, block: BlockNumber) -> EventCursor {
    EventCursor(chain.history().mark_of(block) | SHORTCUT | u64::from(block.serial()))
}

/// The cursor of the block's commit, if every event since is kept, and so are the changes of every
/// block that has been dropped since.
fn replayable_after(chain: &Chain, block: BlockNumber) -> Option<EventCursor> {
    let start = chain.history().after_commit_of(block)?;
    // The commits so far that no rewind has dropped, each with its parent.
    let (mut tip, mut commits) = (block, Vec::new());
    for (_, (kind, block)) in chain.history().after(start) {
        match kind {
            EventKind::Committed => commits.push([block, tip]),
            EventKind::Rewound => {
                let kept = commits.partition_point(|[commit, _]| *commit <= block);
                commits.drain(kept..).flatten().all(|it| chain.is_readable(it)).then_some(())?;
            }
            EventKind::Finalized => continue,
        }
        tip = block;
    }
    Some(start)
}
