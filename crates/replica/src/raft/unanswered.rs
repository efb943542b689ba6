//! A leader that is cut off withdraws the entries that no peer has answered.
//!
//! The others may give those blocks' numbers to other blocks, and then lose them. After `admin lost`
//! the first would be committed under the same numbers. So the leader notes in its log that it has
//! committed none of them, and takes that back before Raft hears an answer. Entries with that note
//! are as if they had never reached its disk, which Raft allows of a leader.

use super::{Incarnation, Raft, stopped, survey::NOBODY};
use crate::{
    schema::consensus::{LogId, Vote, are_majority},
    state::node::Node,
};
use forkwood_trees::Result;
use openraft::{Instant, async_runtime::WatchReceiver, raft::AppendEntriesRequest};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Answered {
    /// The last entry whose answer Raft may have heard. It changes only under `is_noted`.
    last: Mutex<Option<LogId>>,
    /// Whether the disk may have the note. Raft hears of no later entry while this is held.
    is_noted: tokio::sync::Mutex<bool>,
}

/// Never returns, unless the log fails.
pub async fn keep_noted(node: &Node, run: &Incarnation, raft: &Raft) -> Result<()> {
    let lease = node.config.leader_lease;
    loop {
        tokio::time::sleep(lease / 5).await;
        let (vote, acked) = {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.vote, metrics.last_quorum_acked)
        };
        if vote.leader_id.node_id != node.me.id || acked.is_none_or(|at| at.elapsed() < lease) {
            continue;
        }
        let mut is_noted = run.answered.is_noted.lock().await;
        // It could commit with no answer, now or after the change's last step.
        let voters = run.voters(node);
        let may_be_alone =
            voters.get_joint_config().len() > 1 || are_majority(&voters, |id| *id == node.me.id);
        if *is_noted || may_be_alone || run.log.trouble().is_some() {
            continue;
        }
        let answered = *run.answered.last.lock();
        *is_noted = run.log.note_unanswered(vote.leader_id, answered).await?;
    }
}

/// Call it before Raft hears that a peer has the log up to `last`.
pub(super) async fn hear(run: &Incarnation, last: Option<LogId>) -> Result<()> {
    if last <= *run.answered.last.lock() {
        return Ok(());
    }
    let mut is_noted = run.answered.is_noted.lock().await;
    if *is_noted {
        run.log.note_answered().await?;
        *is_noted = false;
    }
    let mut answered = run.answered.last.lock();
    *answered = last.max(*answered);
    Ok(())
}

/// Call it before each heartbeat. A leader whose disk does not let it hear answers then falls silent,
/// and the others elect another.
pub(super) async fn until_it_can_hear(run: &Incarnation) {
    drop(run.answered.is_noted.lock().await);
}

/// Withdraws them from a running Raft. A log that is opened has done so by itself.
pub(super) async fn withdraw(run: &Incarnation) -> Result<()> {
    let _no_answer_is_heard = run.answered.is_noted.lock().await;
    let Some(first) = run.log.index().unanswered else { return Ok(()) };
    // Raft drops entries only for a later leader that has others. Any real one outranks this one.
    let vote = Vote::new_committed(first.leader_id.term + 1, NOBODY);
    let prev_log_id = Some(LogId::new(vote.leader_id, first.index));
    let request = AppendEntriesRequest { vote, prev_log_id, entries: vec![], leader_commit: None };
    run.raft()?.append_entries(request).await.map(drop).map_err(stopped)
}
