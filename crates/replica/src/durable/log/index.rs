//! What the log holds, in memory. Replaying the records on disk rebuilds it.

use crate::Revocations;
use crate::schema::consensus::{self, Action, Entry, LogId, Vote, Voters};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Bound, RangeBounds},
    sync::Arc,
};

/// Every change is appended, so one sync covers a batch and a crash leaves a prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Entry(Entry),
    Vote(Vote),
    TruncateAfter(Option<LogId>),
    PurgeThrough(LogId),
    /// Only a hint, which is synced with whatever comes next.
    Committed(LogId),
    /// No entry up to this one may be dropped by `admin lost`.
    Chosen(LogId),
}

#[derive(Clone)]
pub enum Location {
    Memory(Arc<Entry>),
    LogSegment(u64),
}

#[derive(Clone)]
pub struct Slot {
    pub id: LogId,
    pub bytes: u64,
    pub place: Location,
}

#[derive(Default)]
pub struct Index {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// An entry that is in the log, or was purged from it, and is known to be committed.
    pub committed: Option<LogId>,
    /// The newest [`Record::Chosen`]. A log from before release 0.5.0 has none.
    pub(super) note: Option<LogId>,
    /// No [`Action::ChangeMembers`] lies beyond this many entries.
    pub members_settled_at: u64,
    /// The names of each [`Action::Revoke`], by its index.
    pub revocations: BTreeMap<u64, Revocations>,
    slots: VecDeque<Slot>,
    /// The entries that change the voters, oldest first.
    voters: Vec<Voters>,
    bytes: u64,
}

impl Index {
    pub fn record(&mut self, record: Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Chosen(id) => self.note = self.note.max(Some(id)),
            Record::Committed(id) => self.committed = self.committed.max(Some(id)),
            Record::Entry(entry) => {
                self.truncate(entry.log_id.index);
                self.voters.extend(consensus::voters(&entry));
                let action = consensus::submission(&entry).map(|submission| &submission.action);
                if matches!(action, Some(Action::ChangeMembers { .. })) {
                    self.members_settled_at = entry.log_id.index + 1;
                }
                if let Some(Action::Revoke { names, .. }) = action {
                    self.revocations.insert(entry.log_id.index, names.clone());
                }
                let bytes = consensus::weight_bytes(&entry);
                self.bytes += bytes;
                let (id, place) = (entry.log_id, Location::Memory(entry.into()));
                self.slots.push_back(Slot { id, bytes, place });
            }
            Record::TruncateAfter(last) => self.truncate(last.next_index()),
            Record::PurgeThrough(last) => {
                let gone = self.slots.drain(..self.place_of(last.index + 1));
                self.bytes -= gone.map(|slot| slot.bytes).sum::<u64>();
                self.voters.retain(|voters| voters.log_id().index() > Some(last.index));
                self.purged = self.purged.max(Some(last));
            }
        }
    }

    fn truncate(&mut self, from: u64) {
        self.committed.take_if(|id| id.index >= from);
        self.members_settled_at = self.members_settled_at.min(from);
        self.revocations.split_off(&from);
        self.bytes -= self.slots.drain(self.place_of(from)..).map(|slot| slot.bytes).sum::<u64>();
        self.voters.retain(|voters| voters.log_id().next_index() <= from);
    }

    fn place_of(&self, index: u64) -> usize {
        self.slots.partition_point(|slot| slot.id.index < index)
    }

    pub fn last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.id).or(self.purged)
    }

    /// How far entries are noted as chosen. Earlier releases may have acknowledged any entry.
    pub fn noted(&self) -> Option<LogId> {
        self.note.or(self.last())
    }

    /// The newest of its entries that is known to be chosen.
    pub fn chosen(&self) -> Option<LogId> {
        let count = self.slots.partition_point(|slot| Some(slot.id) <= self.noted());
        let newest = self.slots.range(..count).next_back().map(|slot| slot.id);
        newest.max(self.committed).max(self.purged)
    }

    /// The entries that change the voters, oldest first.
    pub fn voters(&self) -> &[Voters] {
        &self.voters
    }

    /// Whether the log continues a state that has applied `id`.
    pub fn continues(&self, id: LogId) -> bool {
        self.purged.index() >= Some(id.index)
            || self.slots(id.index..).next().is_some_and(|slot| slot.id == id)
    }

    /// The entry before the one at `index`, if the log has it or ends its purged ones with it.
    pub fn before(&self, index: u64) -> Option<LogId> {
        let held = self.slots(index.checked_sub(1)?..index).map(|slot| slot.id);
        held.chain(self.purged).find(|id| id.index + 1 == index)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_gap(&self) -> bool {
        let indices = self.slots.iter().map(|slot| slot.id.index);
        !indices.eq((self.purged.next_index()..).take(self.slots.len()))
    }

    pub fn slots(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Slot> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let from_start = self.slots.range(self.place_of(start)..);
        from_start.take_while(move |slot| range.contains(&slot.id.index))
    }

    /// The first index of the longest tail that fits in `bytes`.
    pub fn tail_within(&self, bytes: u64) -> u64 {
        let mut left = self.bytes;
        let first_kept = self.slots.iter().find(|slot| {
            let fits = left <= bytes;
            left -= slot.bytes;
            fits
        });
        first_kept.map_or(self.last().next_index(), |slot| slot.id.index)
    }

    /// Frees the memory of entries that can be read back from `segment`.
    pub fn evict(&mut self, segment: u64, ids: &[LogId]) {
        for id in ids {
            let place = self.place_of(id.index);
            if let Some(slot) = self.slots.get_mut(place).filter(|slot| slot.id == *id) {
                slot.place = Location::LogSegment(segment);
            }
        }
    }
}
