//! The rule by which a change of voters may begin. Pure, and model-checked.
//!
//! A survey of the old voters must always learn of the change, though removed servers are wiped
//! and a minority of the rest loses its disks. `journal/earlier-voters.md` argues each clause.

use crate::schema::consensus::{Voters, are_majority};
use forkwood_trees::ServerId;
use std::collections::BTreeSet;

/// Who is known to have the newest entry that names the members.
#[derive(Default)]
pub struct Witnesses {
    pub logged: BTreeSet<ServerId>,
    /// In the file outside the data directory.
    pub recorded: BTreeSet<ServerId>,
}

impl Witnesses {
    /// Whether the voters may go from `present` to `next`. Otherwise why not, and what to do.
    pub fn allow(&self, present: &Voters, next: &BTreeSet<ServerId>) -> Result<(), String> {
        let voters = BTreeSet::from_iter(present.voter_ids());
        let unaware = &(&voters & next) - &self.logged;
        if let Some(leaver) = voters.difference(next).find(|id| self.logged.contains(id))
            && !unaware.is_empty()
        {
            return Err(format!(
                "without voter {leaver}, too few would remember who the voters are; first start \
                 voters {:?} and let them catch up, or remove or replace them",
                Vec::from_iter(unaware)
            ));
        }
        for newcomer in next.difference(&voters) {
            if present.get_node(newcomer).is_none() {
                return Err(format!("server {newcomer} was removed while it caught up"));
            }
            if !are_majority(present, |id| self.recorded.contains(id)) {
                return Err(format!(
                    "voters {:?} have not recorded server {newcomer}; they must be up, and able to \
                     write the `voters_file` of their configs",
                    Vec::from_iter(voters.difference(&self.recorded))
                ));
            }
        }
        Ok(())
    }
}
