//! The newest committed entries, kept in memory for the followers that this server feeds.

use crate::schema::consensus::{self, Entry, LogId};
use openraft::LogIdOptionExt;
use std::collections::VecDeque;

const MOST_BYTES: u64 = 32 << 20;
/// A follower that is further behind gets its entries from a voter's log.
const MOST_ENTRIES: usize = 1024;

#[derive(Default)]
pub struct Recent {
    entries: VecDeque<Entry>,
    /// The entry before them.
    dropped: Option<LogId>,
    bytes: u64,
    /// The count of entries known to be committed.
    committed: u64,
}

impl Recent {
    /// Empty, after this entry.
    pub fn after(last: Option<LogId>) -> Self {
        Self { dropped: last, committed: last.next_index(), ..Self::default() }
    }

    /// The entry before the one at `index`, if it is known.
    pub fn before(&self, index: u64) -> Option<LogId> {
        let back = self.committed.checked_sub(index)?;
        let ids = self.dropped.into_iter().chain(self.entries.iter().map(|entry| entry.log_id));
        ids.rev().nth(back as usize)
    }

    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn push(&mut self, entry: Entry, keep_bytes: u64) {
        if entry.log_id.index != self.committed {
            *self = Self { committed: entry.log_id.index, ..Self::default() };
        }
        self.committed += 1;
        self.bytes += consensus::weight_bytes(&entry);
        self.entries.push_back(entry);
        let most_bytes = keep_bytes.min(MOST_BYTES);
        while self.entries.len() > if self.bytes > most_bytes { 1 } else { MOST_ENTRIES } {
            self.dropped = self.entries.front().map(|entry| entry.log_id);
            self.bytes -= self.entries.pop_front().as_ref().map_or(0, consensus::weight_bytes);
        }
    }

    /// `None` if `from` is older than what is kept.
    pub fn message(&self, from: u64) -> Option<Vec<Entry>> {
        let skipped = from.checked_sub(self.committed - self.entries.len() as u64)?;
        let entries = self.entries.iter().skip(skipped as usize).cloned();
        Some(consensus::one_message(entries, consensus::weight_bytes))
    }
}
