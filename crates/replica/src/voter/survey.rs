//! The rule by which a starting voter learns what it may have forgotten. Pure, and model-checked.
//!
//! An old disk looks like a good one, so every start is treated as a loss of votes and entries.
//! `docs/replication.md` argues each clause.

use crate::{
    ServerId,
    consensus::{LogId, Vote, Voters},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A voter's account of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// Random, and new at each start.
    pub run: u64,
    /// What a candidate must quote to get this voter's vote.
    pub ticket: u64,
    pub caught_up: bool,
    /// False if it knows that its log was lost or damaged, and has not caught up since.
    pub intact: bool,
    /// Whether it could take over the leadership.
    pub fit: bool,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub voters: Voters,
}

/// At least what the voter can have promised. It takes this vote as its own, and until its log
/// is this long it does not campaign and votes only for candidates whose log is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
}

/// By server, the surveyor included. All the runs in it were alive at one moment, and gave these
/// answers after it.
pub type Heard = BTreeMap<ServerId, Standing>;

pub fn floor(heard: &Heard) -> Floor {
    Floor {
        vote: highest_vote(heard.values()),
        last: heard.values().filter_map(|standing| standing.last).max(),
    }
}

/// The floor, if enough voters have been heard to be sure of it. Otherwise why not.
pub fn decide(heard: &Heard) -> Result<Floor, String> {
    let longest_log = heard.values().filter(|s| s.last.is_some()).max_by_key(|s| s.last);
    let Some(Standing { voters, .. }) = longest_log else {
        return Err("it has no state, and no peer that has one has answered".into());
    };
    let sets = voters.get_joint_config();
    let count = |set: &BTreeSet<ServerId>, counts: fn(&Standing) -> bool| {
        set.iter().filter(|id| heard.get(id).is_some_and(counts)).count()
    };

    let meets_every_majority = |set: &BTreeSet<_>| count(set, |s| s.caught_up) >= enough(set);
    // A leader that is not heard may still be counting on something that this voter told it.
    let leader_is_heard = highest_vote(heard.values().filter(|standing| standing.caught_up))
        .is_some_and(|vote| vote.committed && heard.contains_key(&vote.leader_id.node_id));
    if sets.iter().all(meets_every_majority) && leader_is_heard {
        return Ok(floor(heard));
    }

    let silent: Vec<_> = voters.voter_ids().filter(|id| !heard.contains_key(id)).collect();
    if !silent.is_empty() {
        let needed = sets.iter().map(enough).max().unwrap_or(0);
        return Err(format!(
            "before it votes it must hear from {needed} caught-up peers and their leader, or \
             from all voters; {silent:?} have not answered"
        ));
    }
    if sets.iter().any(|set| count(set, |s| s.intact) <= set.len() / 2) {
        return Err("no majority of the voters has its log, so acknowledged blocks may be lost; \
                    only an operator can decide to go on"
            .into());
    }
    Ok(floor(heard))
}

/// How many voters it takes to include one of every majority.
fn enough(set: &BTreeSet<ServerId>) -> usize {
    set.len().div_ceil(2)
}

fn highest_vote<'a>(standings: impl Iterator<Item = &'a Standing>) -> Option<Vote> {
    standings.filter_map(|s| s.vote).max_by_key(|vote| (vote.leader_id, vote.committed))
}
