//! How far a leader's entries have got in each of the [two rounds](super::chosen) of a commit.

use crate::schema::consensus::{Leadership, LogId, Voters, are_majority};
use forkwood_trees::ServerId;
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Tally {
    /// Of this voter's present vote.
    pub leader: Option<Leadership>,
    pub logged: Round,
    /// The newest entry that a majority has logged.
    pub chosen: Option<LogId>,
    pub noted: Round,
    /// The newest entry that a majority has noted as chosen.
    pub settled: Option<LogId>,
}

/// The newest entry that each server has acknowledged.
#[derive(Clone, Default)]
pub struct Round(BTreeMap<ServerId, Option<LogId>>);

impl Round {
    pub fn of(&self, id: ServerId) -> Option<LogId> {
        *self.0.get(&id)?
    }

    pub fn raise(&mut self, id: ServerId, to: Option<LogId>) {
        self.0.insert(id, to.max(self.of(id)));
    }

    /// The newest entry of `leader` that a majority has reached.
    pub fn on_a_majority(&self, voters: &Voters, leader: Leadership) -> Option<LogId> {
        let end = |id: &ServerId| self.of(*id).filter(|end| end.leader_id == leader);
        let is_on_most = |entry: &LogId| are_majority(voters, |id| end(id) >= Some(*entry));
        self.0.keys().filter_map(end).filter(is_on_most).max()
    }
}
