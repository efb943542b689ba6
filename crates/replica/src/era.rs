//! Tells apart the histories before and after an operator's override.
//!
//! Skipping the catch-up can drop committed entries, which Raft takes to be impossible: a server
//! that had applied them would carry on beside the others, with different blocks under the same
//! numbers. So an override starts an era, by a leap in the term, and peers compare their eras.
//! A server that is cut off cannot compare, so the block numbers leap too: what it still answers
//! about a dropped block, no other server answers differently.
//!
//! The numbers leap at the era's first entry, so all before it must have been committed in the era
//! before. A voter therefore drops the rest of its log before it takes a vote of a newer era.

use crate::consensus::{LogId, Vote};
use forkwood_store::HOW_TO_EMPTY;
use forkwood_trees::{BlockNumber, Code, Error, ServerId};
use serde::{Deserialize, Serialize};

/// Why a running voter starts Raft again.
pub const OVERRIDE_HEARD: &str = "an operator has let another voter skip its catch-up";
const TERMS: u64 = 1_000_000_000;

/// The first entry of each era but the founding one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Eras(Vec<LogId>);

fn era(term: u64) -> u64 {
    term / TERMS
}

pub fn of(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| era(vote.leader_id.term))
}

pub fn of_entry(id: Option<LogId>) -> u64 {
    id.map_or(0, |id| era(id.leader_id.term))
}

/// A vote in the era after that one.
pub fn next(era: u64, me: ServerId) -> Vote {
    Vote::new((era + 1) * TERMS, me)
}

impl Eras {
    pub fn note(&mut self, applied: LogId) {
        if self.numbers_skipped_by(applied) > 0 {
            self.0.push(applied);
        }
    }

    /// Not zero only for the first entry of an era, which is a leader's blank one. An era that
    /// this history never saw may have skipped numbers and used the next, so it counts too.
    pub fn numbers_skipped_by(&self, entry: LogId) -> u64 {
        let present = self.0.last().map_or(0, |first| era(first.leader_id.term));
        era(entry.leader_id.term).saturating_sub(present) * BlockNumber::LEAP
    }

    /// Whether a server with these eras has applied an entry that the other's history dropped.
    pub fn is_overruled_by(&self, applied: u64, other: &Self) -> bool {
        let shared = self.0.iter().zip(&other.0).take_while(|(own, other)| own == other).count();
        other.0.get(shared).is_some_and(|first| first.index < applied)
    }
}

pub fn overruled(id: ServerId) -> Error {
    Code::PermissionDenied.because(format!(
        "server {id} has entries that were dropped when an operator skipped a catch-up; \
         {HOW_TO_EMPTY}"
    ))
}
