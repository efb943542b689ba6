//! Tells apart the histories before and after an operator's override.
//!
//! Skipping the catch-up can drop committed entries, which Raft takes to be impossible: a server
//! that had applied them would carry on beside the others, with different blocks under the same
//! numbers. So an override starts an era, by a leap in the term, and peers compare their eras.

use crate::{
    ServerId,
    consensus::{LogId, Vote},
};
use serde::{Deserialize, Serialize};

const TERMS: u64 = 1_000_000_000;

/// The first entry of each era but the founding one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Eras(Vec<LogId>);

fn era(term: u64) -> u64 {
    term / TERMS
}

/// A vote in the era after that of `highest`.
pub fn next(highest: Option<Vote>, me: ServerId) -> Vote {
    Vote::new((highest.map_or(0, |vote| era(vote.leader_id.term)) + 1) * TERMS, me)
}

impl Eras {
    pub fn note(&mut self, applied: LogId) {
        let present = self.0.last().map_or(0, |first| era(first.leader_id.term));
        if era(applied.leader_id.term) > present {
            self.0.push(applied);
        }
    }

    /// Whether a server with these eras has applied an entry that the other's history dropped.
    pub fn is_overruled_by(&self, applied: u64, other: &Self) -> bool {
        let shared = self.0.iter().zip(&other.0).take_while(|(own, other)| own == other).count();
        other.0.get(shared).is_some_and(|first| first.index < applied)
    }
}
