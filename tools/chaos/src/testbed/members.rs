//! Which of a testbed's servers are in its cluster, and as what.

use forkwood_trees::ServerId;
use std::collections::VecDeque;

#[derive(Clone, Debug)]
pub struct Members {
    pub voters: Vec<ServerId>,
    /// Followers and archives.
    pub others: Vec<ServerId>,
    /// The servers that only hold.
    pub holders: Vec<ServerId>,
    /// It runs with the others, though the cluster does not know of it.
    pub mirror: Option<ServerId>,
    /// Those of `holders` whose removal has begun.
    pub retiring: Vec<ServerId>,
    /// Former holders, which never come back.
    pub lost: Vec<ServerId>,
    /// Those that have been removed, and whose ids must be reinstated before they serve again.
    pub removed_holders: Vec<ServerId>,
    /// Configured as a voter, but outside the cluster and not running.
    pub spare: ServerId,
    /// The same, as holders.
    pub reserve: VecDeque<ServerId>,
}

impl Members {
    pub fn all(&self) -> Vec<ServerId> {
        [&self.voters[..], &self.others, &self.holders, self.mirror.as_slice()].concat()
    }

    pub fn fork_servers(&self) -> Vec<ServerId> {
        [&self.voters[..], &self.others].concat()
    }
}
