//! The rule by which a starting voter learns what it may have forgotten. Pure, and model-checked.
//!
//! An old disk looks like a good one, so every start is treated as a loss of votes and entries.
//! `journal/catching-up.md` argues each clause.

use crate::{
    schema::{
        consensus::{LogId, Vote, Voters, are_majority},
        leaps,
    },
    state::room::Room,
};
use forkwood_trees::{Error, ServerId};
use itertools::Itertools;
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
    /// It leads, and its entries get to no majority.
    pub cannot_send: bool,
    /// How long its slowest kind of disk job takes of late.
    pub job_time: Duration,
    /// `None` until it has measured its disks.
    pub room: Option<Room>,
    /// Why its store wants no more blocks, while too many layers wait to be folded.
    pub pile: Option<Error>,
    /// Its store has damage that is not repaired yet.
    pub is_damaged: bool,
    /// The entries in its store. 0 without one.
    pub applied: u64,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The newest entry that it knows to be [chosen](super::chosen).
    pub chosen: Option<LogId>,
    /// The log holds only the entries after this one.
    pub purged: Option<LogId>,
    /// The newest in its log, committed or not. Empty if they are in a state that it has lost.
    pub voters: Voters,
    /// The voters before `voters`, until it has applied the change between them.
    pub previous_voters: Option<Voters>,
    /// The newest that it has known to be committed, which no old disk takes back. May be empty.
    pub recorded: Voters,
    /// A committed entry that its log has had, which no old disk takes back either.
    pub reached: Option<LogId>,
    /// `None` until its survey has ended.
    pub floor: Option<Floor>,
    /// The peers that it fails to call.
    pub unreachable: BTreeSet<ServerId>,
}

impl Standing {
    fn knows_voters(&self) -> bool {
        self.voters.voter_ids().next().is_some()
    }

    /// Entries that a peer has purged, and whose state it has lost, may hide a change of voters.
    fn hides_nothing_from(&self, longest: &Self) -> bool {
        self.knows_voters() || self.purged <= longest.last
    }

    /// Whether nothing shows that it has lost data.
    fn is_sound(&self) -> bool {
        self.intact && self.last >= self.reached
    }

    /// Whether this server, `id`, votes for a log that ends at `last` even if its own is longer. One
    /// that is being added cannot campaign, so nobody could win who needs its vote. That is safe
    /// since such a candidate needs a majority of the voters that this server knows, too.
    pub fn waives_its_log(&self, id: ServerId, last: Option<LogId>) -> bool {
        let is_newcomer =
            self.voters.get_node(&id).is_some() && self.voters.voter_ids().all(|voter| voter != id);
        is_newcomer
            && self.caught_up
            && self.previous_voters.is_none()
            && last >= *self.voters.log_id()
    }

    /// Its voters file stands in for a state that it has lost, and has yet to be given again.
    pub fn with_voters_from_its_file(self) -> Self {
        if self.knows_voters() { self } else { Self { voters: self.recorded.clone(), ..self } }
    }

    pub fn leaves_out(&self, id: ServerId) -> bool {
        self.knows_voters() && self.voters.get_node(&id).is_none()
    }
}

type VoterSet = BTreeSet<ServerId>;

/// No server has this id, so a vote for it elects no one.
pub const NOBODY: ServerId = ServerId(0);
pub const RESTORE: &str = "`forkwood restore` founds a new cluster from the data that is left";

/// At least what the voter can have promised. It takes this vote as its own, and until its log
/// is this long it does not campaign and votes only for candidates whose log is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// It notes this entry as chosen, once its log is that long.
    pub chosen: Option<LogId>,
}

/// By server, the surveyor included. All the runs in it were alive at one moment, and gave these
/// answers after it.
pub type Heard = BTreeMap<ServerId, Standing>;

pub fn floor(heard: &Heard) -> Floor {
    // A server that its own log gives no vote cannot campaign, so nobody may wait for that log.
    // Whatever it holds that was committed, a voter holds too.
    let may_lead = |(id, standing): &(&ServerId, &Standing)| {
        !standing.knows_voters() || standing.voters.voter_ids().any(|voter| voter == **id)
    };
    let voters = || heard.iter().filter(may_lead).map(|(_, standing)| standing);
    Floor {
        vote: highest_vote(heard.values()),
        last: voters().filter_map(|standing| standing.last).max(),
        chosen: voters().filter_map(|standing| standing.chosen).max(),
    }
}

/// The answer that says who the voters are.
fn longest(heard: &Heard) -> Result<&Standing, String> {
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
    Ok(longest)
}

/// Whether the answers for which `counts` holds include one from every majority.
fn meets_every_majority(heard: &Heard, longest: &Standing, counts: fn(&Standing) -> bool) -> bool {
    let vouches = |s: &&Standing| counts(s) && s.hides_nothing_from(longest);
    let count = |set: &VoterSet| set.iter().filter_map(|id| heard.get(id)).filter(vouches).count();
    let mut sets = in_force(longest, heard).into_iter().flat_map(|it| it.get_joint_config());
    sets.all(|set| count(set) >= enough(set))
}

/// Whether voters that are caught up vouch for all that was committed, so that no disk has to.
pub fn is_vouched_for(heard: &Heard) -> bool {
    // A leader that is not heard may still be counting on something that this voter told it.
    // So may the one before it, and only a chosen entry of the newer one makes up for that.
    let has_written =
        |leader| heard.values().any(|s| s.chosen.is_some_and(|id| id.leader_id >= leader));
    let leader_is_heard = highest_vote(heard.values().filter(|standing| standing.caught_up))
        .is_some_and(|vote| {
            heard.contains_key(&vote.leader_id.node_id) && has_written(vote.leader_id)
        });
    leader_is_heard
        && longest(heard).is_ok_and(|it| meets_every_majority(heard, it, |s| s.caught_up))
}

/// Whether `id` is a voter or is being added, by logs that have every change that was committed before
/// the first of these answers.
pub fn shows_member(heard: &Heard, id: ServerId) -> bool {
    longest(heard).is_ok_and(|it| {
        it.voters.get_node(&id).is_some() && meets_every_majority(heard, it, Standing::is_sound)
    })
}

/// The newest entry in any of the logs.
pub fn newest_entry(heard: &Heard) -> Option<LogId> {
    heard.values().filter_map(|standing| standing.last).max()
}

/// A voters file names only a committed entry, so some log of a sound majority has it. But one
/// that got that far without a change of voters which another records is of a second chain.
fn check_logs_reach_the_files(heard: &Heard) -> Result<(), String> {
    let change = heard.values().map(|standing| standing.recorded.log_id()).max();
    let mut files = heard.iter().filter(|(_, it)| Some(it.recorded.log_id()) == change);
    match files.find(|(_, standing)| standing.reached > newest_entry(heard)) {
        Some((id, _)) => Err(format!(
            "the `voters_file` of server {id} shows committed entries that every log lacks, so a \
             majority has older data than it had. If the newer cannot be put back, {RESTORE}. If \
             that file is of a chain that was given up before, delete it and restart its server"
        )),
        None => Ok(()),
    }
}

/// The floor, if enough voters have been heard to be sure of it. Otherwise why not.
pub fn decide(heard: &Heard) -> Result<Floor, String> {
    let longest = longest(heard)?;
    if is_vouched_for(heard) {
        return Ok(floor(heard));
    }

    let memberships = in_force(longest, heard);
    let silent = silent_members(&memberships, heard);
    if !silent.is_empty() {
        let sets = memberships.iter().flat_map(|voters| voters.get_joint_config());
        let needed = sets.map(enough).max().unwrap_or(0);
        let cure = match check_are_spared(heard, &silent) {
            Ok(()) => &format!("`forkwood admin lost {}` ends the wait", silent.iter().join(" ")),
            Err(_) => RESTORE,
        };
        return Err(format!(
            "before it votes it must hear from {needed} caught-up peers and their leader, or \
             from all voters; {:?} have not answered. If they cannot be started, {cure}",
            Vec::from_iter(&silent)
        ));
    }
    if !meets_every_majority(heard, longest, Standing::is_sound) {
        return Err(format!(
            "no majority of the voters has its log and its voters file, with a log that is as new \
             as that file, so acknowledged blocks may be lost. If those cannot be put back, \
             {RESTORE}"
        ));
    }
    check_logs_reach_the_files(heard).map(|()| floor(heard))
}

/// The vote that all of `heard` must sync to go on without the `lost` members. Otherwise why they
/// may not.
///
/// A member that is called lost may only be cut off, and lead. It may count a copy that a starting
/// voter has forgotten, so no more of its entries may reach the others. And the operator may be
/// wrong, so the block numbers `leap` by so many series.
pub fn fence(heard: &Heard, lost: &VoterSet, leap: u32) -> Result<Vote, String> {
    check_are_spared(heard, lost)?;
    let highest = highest_vote(heard.values()).map_or(0, |vote| vote.leader_id.term);
    Ok(Vote::new(leaps::term_after(highest, leap), NOBODY))
}

/// [`decide`] without the `lost` members. The same runs gave the answers behind [`fence`], all
/// synced that vote, and only then were asked for these.
pub fn decide_without(heard: &Heard, lost: &VoterSet, fence: Vote) -> Result<Floor, String> {
    if let Some((id, _)) = heard.iter().find(|(_, standing)| standing.vote < Some(fence)) {
        return Err(format!("server {id} has not saved the vote that fences the others off"));
    }
    check_are_spared(heard, lost).map(|()| floor(heard))
}

/// The last entry that stays after a fence, if those behind it may be dropped. No sound majority
/// lacks the note of an entry that was committed, unless a lone voter committed it.
pub fn last_kept(heard: &Heard) -> Option<LogId> {
    let memberships = in_force(longest(heard).ok()?, heard);
    let mut sets = memberships.iter().flat_map(|voters| voters.get_joint_config());
    let recorded = heard.values().map(|it| it.reached).filter(|it| *it <= newest_entry(heard));
    recorded.fold(floor(heard).chosen, Ord::max).filter(|_| sets.all(|set| set.len() > 1))
}

fn check_are_spared(heard: &Heard, lost: &VoterSet) -> Result<(), String> {
    if let Some(id) = lost.iter().find(|id| heard.contains_key(id)) {
        return Err(format!("server {id} answers, so it is not lost"));
    }
    let longest = longest(heard)?;
    let memberships = in_force(longest, heard);
    let silent = silent_members(&memberships, heard);
    if let Some(id) = lost.difference(&silent).next() {
        return Err(format!("server {id} is not a voter"));
    }
    if let Some(id) = silent.difference(lost).next() {
        return Err(format!("server {id} has not answered either; start it, or name it too"));
    }
    let is_sound = |id: &ServerId| {
        heard.get(id).is_some_and(|s| s.is_sound() && s.hides_nothing_from(longest))
    };
    let Some(voters) = memberships.iter().find(|voters| !are_majority(voters, is_sound)) else {
        return check_logs_reach_the_files(heard);
    };
    let unsound = Vec::from_iter(voters.voter_ids().filter(|id| !is_sound(id)));
    Err(format!(
        "voters {unsound:?} are silent or have lost data, and are no minority, so the rest may \
         lack acknowledged blocks. If they cannot be brought back, {RESTORE}"
    ))
}

/// Whether `heard` shows that nobody waits for `id`, though a config may still name it.
pub fn has_no_say(id: ServerId, heard: &Heard) -> bool {
    longest(heard).is_ok_and(|it| in_force(it, heard).iter().all(|set| set.get_node(&id).is_none()))
}

/// A server that is being added may lead already, by a change that none of the others has.
fn silent_members(memberships: &[&Voters], heard: &Heard) -> VoterSet {
    let members = memberships.iter().flat_map(|voters| voters.nodes()).map(|(id, _)| *id);
    members.filter(|id| !heard.contains_key(id)).collect()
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

fn highest_vote<'a>(standings: impl Iterator<Item = &'a Standing>) -> Option<Vote> {
    standings.filter_map(|s| s.vote).max_by_key(|vote| (vote.leader_id, vote.committed))
}
