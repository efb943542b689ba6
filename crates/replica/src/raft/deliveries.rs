//! Whether a leader's entries get to its peers. They have a connection of their own, so answered
//! heartbeats do not show that. Only failures count: a slow link or disk is no reason for an election.

use crate::schema::consensus::{Leadership, Vote, Voters, are_majority};
use forkwood_trees::ServerId;
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

/// Many tries fail within this, and a peer that has restarted is dialled again.
const PATIENCE: Duration = Duration::from_secs(2);
/// Long enough for the command that made it the leader to be refused, and not make it that again.
const UNFIT_FOR: Duration = Duration::from_secs(20);

/// Of this voter's latest leadership.
#[derive(Default)]
pub struct Deliveries {
    leader: Option<Leadership>,
    /// Since when every try has failed.
    failing: HashMap<ServerId, Instant>,
    /// It sends no heartbeats, so that the others elect a leader.
    pub stands_aside: Option<Leadership>,
    pub stood_aside_at: Option<Instant>,
}

impl Deliveries {
    pub fn note(&mut self, leader: Leadership, to: ServerId, has_arrived: bool) {
        if self.leader < Some(leader) {
            *self = Self { leader: Some(leader), ..Self::default() };
        }
        if has_arrived {
            self.failing.remove(&to);
        } else if self.leader == Some(leader) {
            self.failing.entry(to).or_insert_with(Instant::now);
        }
    }

    pub fn has_just_stood_aside(&self) -> bool {
        self.stood_aside_at.is_some_and(|at| at.elapsed() < UNFIT_FOR)
    }

    /// Whether this voter, which has that `vote`, leads and gets its entries to no majority.
    pub fn fail(&self, vote: Option<Vote>, voters: &Voters) -> bool {
        let may_arrive = |id: &_| self.failing.get(id).is_none_or(|at| at.elapsed() < PATIENCE);
        vote.is_some_and(|vote| Some(vote.leader_id) == self.leader)
            && !are_majority(voters, may_arrive)
    }
}
