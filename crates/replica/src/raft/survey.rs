//! The rule by which a starting voter learns what it may have forgotten. Pure, and model-checked.
//!
//! An old disk looks like a good one, so every start is treated as a loss of votes and entries.
//! `docs/replication.md` argues each clause.

use crate::{
    consensus::{LogId, Vote, Voters, are_majority},
    era,
    room::Room,
};
use forkwood_trees::{Error, ServerId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A voter's account of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// Random, and new at each start.
    pub run: u64,
    /// What a candidate must quote to get this voter's vote.
    pub ticket: u64,
    pub caught_up: bool,
    /// False if it knows that its log or its voters file was lost or damaged, and has not caught up since.
    pub intact: bool,
    /// Whether it could take over the leadership.
    pub fit: bool,
    /// False while its disk refuses writes, or hangs.
    pub can_write: bool,
    /// How long its slowest kind of disk job takes of late.
    pub job_time: Duration,
    /// `None` until it has measured its disks.
    pub room: Option<Room>,
    /// Why its store wants no more blocks, while too many layers wait to be folded.
    pub pile: Option<Error>,
    /// The entries in its store. 0 without one.
    pub applied: u64,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The newest entry that it knows to be committed.
    pub committed: Option<LogId>,
    /// The log holds only the entries after this one.
    pub purged: Option<LogId>,
    /// The newest in its log, committed or not. Empty if they are in a state that it has lost.
    pub voters: Voters,
    /// The voters before `voters`, until it has applied the change between them.
    pub previous_voters: Option<Voters>,
    /// The newest that it has known to be committed, which no old disk takes back. May be empty.
    pub recorded: Voters,
    /// The newest era that it has entered, which no old disk takes back either.
    pub era: u64,
    /// The peers that it fails to call.
    pub unreachable: BTreeSet<ServerId>,
}

impl Standing {
    fn knows_voters(&self) -> bool {
        self.voters.voter_ids().next().is_some()
    }

    pub fn leaves_out(&self, id: ServerId) -> bool {
        self.knows_voters() && self.voters.get_node(&id).is_none()
    }
}

type VoterSet = BTreeSet<ServerId>;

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
    floor_with(highest_vote(heard.values()), heard)
}

/// The floor that an operator's override gives: a vote in an era that none of `heard` has seen.
pub fn overridden_floor(heard: &Heard, me: ServerId) -> Floor {
    // The vote is lost with the log, and the voters file may be lost too.
    let eras = heard.values().flat_map(|s| {
        [s.era, era::of(s.vote), era::of_entry(s.last), era::of_entry(*s.recorded.log_id())]
    });
    floor_with(Some(era::next(eras.max().unwrap_or(0), me)), heard)
}

/// `vote` is at least the highest in `heard`.
pub fn floor_with(vote: Option<Vote>, heard: &Heard) -> Floor {
    // A server that its own log gives no vote cannot campaign, so nobody may wait for that log.
    // Whatever it holds that was committed, a voter holds too.
    let may_lead = |(id, standing): &(&ServerId, &Standing)| {
        !standing.knows_voters() || standing.voters.voter_ids().any(|voter| voter == **id)
    };
    let kept = |standing: &Standing| match era::of(standing.vote) < era::of(vote) {
        true => surely_committed(standing, heard),
        false => standing.last,
    };
    Floor { vote, last: heard.iter().filter(may_lead).filter_map(|(_, s)| kept(s)).max() }
}

/// The newest entry of `own` that is committed, whatever the voters that are not heard have done.
/// Only that much of its log goes into a newer era.
pub fn surely_committed(own: &Standing, heard: &Heard) -> Option<LogId> {
    let Some(last) = own.last else { return own.committed };
    let has_been_cut = era::of(own.vote) > era::of_entry(own.last);
    // Raft's own rule: a majority took the entry from the leader that wrote it.
    let took_it = |id: &ServerId| {
        heard.get(id).is_some_and(|s| {
            s.last >= own.last && s.vote.is_some_and(|vote| vote.leader_id == last.leader_id)
        })
    };
    let is_held = own.knows_voters() && are_majority(&own.voters, took_it);
    if has_been_cut || is_held { own.last } else { own.committed }
}

/// The floor, if enough voters have been heard to be sure of it. Otherwise why not.
pub fn decide(heard: &Heard) -> Result<Floor, String> {
    let informed = heard.values().filter(|s| s.last.is_some() && s.knows_voters());
    let Some(longest) = informed.max_by_key(|standing| standing.last) else {
        return Err("it has no state, and no peer that has one has answered".into());
    };
    // That change was committed, so the voters in `longest` no longer have a say.
    if let Some((id, later)) = heard.iter().find(|(_, s)| *s.recorded.log_id() > longest.last) {
        let members = later.recorded.nodes().map(|(id, _)| id);
        return Err(format!(
            "the voters have changed since any log that it has heard of, as the `voters_file` of \
             server {id} shows; it must hear from one of {:?} that has the change",
            Vec::from_iter(members)
        ));
    }
    let memberships = in_force(longest, heard);
    let sets = Vec::from_iter(memberships.iter().flat_map(|voters| voters.get_joint_config()));
    let meets_every_majority = |counts: fn(&Standing) -> bool| {
        // Entries that a peer has purged, and whose state it has lost, may hide a change of voters.
        let vouches = |s: &&Standing| counts(s) && (s.knows_voters() || s.purged <= longest.last);
        let count =
            |set: &VoterSet| set.iter().filter_map(|id| heard.get(id)).filter(vouches).count();
        sets.iter().all(|set| count(set) >= enough(set))
    };

    // A leader that is not heard may still be counting on something that this voter told it.
    // So may the one before it, and only a log with an entry of the newer one makes up for that.
    let has_written =
        |leader| heard.values().any(|s| s.last.is_some_and(|id| id.leader_id >= leader));
    let leader_is_heard = highest_vote(heard.values().filter(|standing| standing.caught_up))
        .is_some_and(|vote| {
            heard.contains_key(&vote.leader_id.node_id) && has_written(vote.leader_id)
        });
    if leader_is_heard && meets_every_majority(|standing| standing.caught_up) {
        return Ok(floor(heard));
    }

    // A server that is being added may lead already, by a change that none of the others has.
    let members = memberships.iter().flat_map(|voters| voters.nodes()).map(|(id, _)| id);
    let silent: BTreeSet<_> = members.filter(|id| !heard.contains_key(id)).collect();
    if !silent.is_empty() {
        let needed = sets.iter().copied().map(enough).max().unwrap_or(0);
        return Err(format!(
            "before it votes it must hear from {needed} caught-up peers and their leader, or \
             from all voters; {:?} have not answered. A voter that is lost can be started again \
             on an empty directory",
            Vec::from_iter(silent)
        ));
    }
    if !meets_every_majority(|standing| standing.intact) {
        return Err("no majority of the voters has its log and its voters file, so acknowledged \
                    blocks may be lost; only an operator can decide to go on"
            .into());
    }
    Ok(floor(heard))
}

/// The voters whose majority may have elected a leader or committed an entry that `longest` lacks.
///
/// Each change passes through a joint step, which needs a majority of the old set. And before a
/// server is added, such a majority records it. So no change that all of `heard` lack was committed.
/// But the newest one in `longest` may never be, and until it is, a server that it removes can still
/// be elected.
fn in_force<'a>(longest: &'a Standing, heard: &Heard) -> Vec<&'a Voters> {
    let has_applied_it =
        |s: &Standing| s.voters.log_id() == longest.voters.log_id() && s.previous_voters.is_none();
    let previous = longest.previous_voters.as_ref().filter(|_| !heard.values().any(has_applied_it));
    previous.into_iter().chain([&longest.voters]).collect()
}

/// How many voters it takes to include one of every majority.
fn enough(set: &VoterSet) -> usize {
    set.len().div_ceil(2)
}

pub fn highest_vote<'a>(standings: impl Iterator<Item = &'a Standing>) -> Option<Vote> {
    standings.filter_map(|s| s.vote).max_by_key(|vote| (vote.leader_id, vote.committed))
}
