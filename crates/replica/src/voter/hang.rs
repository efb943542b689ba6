//! A leader whose disk hangs, or takes no more log, makes way if the others would do better.
//!
//! Its heartbeats need no disk, so nothing else would depose it. But an election takes several
//! synced votes, so among voters that are slow or full it would only leave them without a leader.

use super::handover::hand_over_to;
use crate::{
    consensus::{Leadership, Vote, are_majority},
    node::HANGS,
    pace::HANG,
    raft::{Host, Incarnation, Raft},
};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::{collections::BTreeSet, time::Duration};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// How long an operator's command waits for one disk job.
const PATIENCE: Duration = Duration::from_secs(10);
/// A disk that refuses the log is not just slow, so the leader waits less for it.
const FULL_PATIENCE: Duration = Duration::from_secs(1);
/// How many times as fast as the leader a voter must be to count as better off.
const LEAST_ADVANTAGE: u32 = 2;

/// Never returns.
pub async fn make_way(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let (stuck_for, patience) = match run.log.trouble() {
            Some(_) => (run.log.pace().busy_for(), FULL_PATIENCE),
            None => (node.stuck_for(), HANG),
        };
        if stuck_for < patience || !raft.is_leader() || node.leader_id() != Some(node.me.id) {
            continue;
        }
        let electors = electors(node, run, stuck_for / LEAST_ADVANTAGE);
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
    let own = (run.log.pace().lately() < limit).then_some(node.me.id);
    let answers = run.answers.lock();
    let quick = answers.iter().filter(|(_, answer)| {
        let standing = &answer.standing;
        standing.caught_up && standing.can_write && standing.job_time < limit
    });
    quick.map(|(id, _)| *id).chain(own).collect()
}
