//! The leader passes the leadership to a voter that is fit for it.

use super::quorum::{self, Change};
use crate::raft::{Host, stopped};
use forkwood_trees::{Code, Result, ServerId};
use std::time::Duration;

const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);
const TRIES_BEFORE_STOPPING: u32 = 3;

/// Returns once another voter leads.
pub async fn hand_over(node: &Host) -> Result<ServerId> {
    hand_over_to(node, |_| true).await
}

/// For a leader that stops. If its successor is slow to save the last entries, Raft has this leader
/// campaign, and it is likely to win. If no voter is fit it does not wait, since all may be stopping.
pub async fn hand_over_for_good(node: &Host) -> Result<ServerId> {
    for _ in 1..TRIES_BEFORE_STOPPING {
        match (hand_over(node).await, node.leader_id()) {
            (_, Some(id)) if id != node.me.id => return Ok(id),
            (Err(error), _) if error.code == Code::Unavailable => {}
            (outcome, _) => return outcome,
        }
    }
    hand_over(node).await
}

/// Asks an `eligible` voter under which the chain can go on to take over. Returns whichever then leads.
pub async fn hand_over_to(node: &Host, eligible: impl Fn(ServerId) -> bool) -> Result<ServerId> {
    let (run, leader) = (&*node.run()?, *node.leader.borrow());
    let voters = run.voters(node);
    let others = voters.voter_ids().filter(|id| *id != node.me.id && eligible(*id)).collect();
    let successor = quorum::check(node, run, Change::HandOver(&others)).await?;
    let (stuck_for, is_slow) = (node.stuck_for(), node.load_reports.is_slow(node.me.id));
    tracing::info!(successor = successor.0, ?stuck_for, is_slow, "asking a voter to take over");
    run.raft()?.trigger().transfer_leader(successor).await.map_err(stopped)?;
    let next = node.within(HAND_OVER_TIMEOUT, async { Ok(node.leader_other_than(leader).await) });
    match next.await?.node_id {
        id if id == node.me.id => Err(Code::Unavailable.because("this server was elected again")),
        id => Ok(id),
    }
}
