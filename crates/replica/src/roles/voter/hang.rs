//! A leader whose disk hangs, or takes no more log, makes way if the others would do better.
//!
//! Its heartbeats need no disk, so nothing else would depose it. But an election takes several
//! synced votes, so among voters that are slow or full it would only leave them without a leader.

use super::handover::hand_over_to;
use crate::{
    durable::pace::HANG,
    raft::{Host, Incarnation, Raft},
    schema::consensus::{Leadership, Vote, are_majority},
    state::node::HANGS,
};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::{collections::BTreeSet, time::Duration};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// How long an operator's command waits for one disk job.
const PATIENCE: Duration = Duration::from_secs(10);
/// Disks tend to fill together, so the others get this long to notice theirs.
const FULL_PATIENCE: Duration = Duration::from_secs(2);
/// How many times as fast as the leader a voter must be to count as better off.
const LEAST_ADVANTAGE: u32 = 2;

/// Never returns.
pub async fn make_way(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let is_full = run.log.trouble().is_some();
        let stuck_for = if is_full { run.log.pace().busy_for() } else { node.stuck_for() };
        let patience = if is_full { FULL_PATIENCE } else { HANG };
        if stuck_for < patience || !raft.is_leader() || node.leader_id() != Some(node.me.id) {
            continue;
        }
        // Any disk that takes writes is better than a full one, however long its last job waited.
        let limit = if is_full { Duration::MAX } else { stuck_for / LEAST_ADVANTAGE };
        let electors = electors(node, run, limit);
        if are_majority(&run.voters(node), |id| electors.contains(id))
            && let Ok(successor) = hand_over_to(node, |id| electors.contains(&id)).await
        {
            tracing::warn!(successor = successor.0, ?stuck_for, "the disk is stuck; handed over");
        }
    }
}

/// Raft stands still while it saves a vote, so then only the peers can say who leads since `own`.
pub fn leader_unknown_to_raft(node: &Host, run: &Incarnation, own: Vote) -> Option<Leadership> {
    if !node.hangs() {
        return None;
    }
    let answers = run.answers.lock();
    let votes = answers.values().filter_map(|answer| answer.standing.vote);
    votes.filter(|vote| vote.committed && *vote > own).map(|vote| vote.leader_id).max()
}

/// Returns once a disk job has lasted so long that a leader would have made way if it could.
pub async fn until_hopeless(node: &Host) -> Error {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        if node.stuck_for() > PATIENCE {
            return Code::OutcomeUnknown.because(format!("server {}: {HANGS}", node.me.id));
        }
    }
}

/// The voters that would save a vote within `limit`.
fn electors(node: &Host, run: &Incarnation, limit: Duration) -> BTreeSet<ServerId> {
    let is_quick = run.log.trouble().is_none() && run.log.pace().lately() < limit;
    let own = is_quick.then_some(node.me.id);
    let answers = run.answers.lock();
    let quick = answers.iter().filter(|(_, answer)| {
        let standing = &answer.standing;
        standing.caught_up && standing.can_write && standing.job_time < limit
    });
    quick.map(|(id, _)| *id).chain(own).collect()
}
