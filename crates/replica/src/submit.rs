//! Gets an action into the log from any server, and waits until it is applied here.

use crate::{
    consensus::{Action, Leadership, Submission},
    node::Node,
    peer::{Lane, Request},
};
use forkwood_store::Verdict;
use forkwood_trees::{AttemptId, Code, Result};
use parking_lot::Mutex;
use std::{collections::VecDeque, future::pending, time::Duration};

const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// The newest attempts that this server has sent on without learning their verdict.
#[derive(Default)]
pub struct Unsettled(Mutex<VecDeque<AttemptId>>);

impl Unsettled {
    const MOST: usize = 4096;

    fn add(&self, attempt: AttemptId) {
        let mut attempts = self.0.lock();
        attempts.truncate(Self::MOST - 1);
        attempts.push_front(attempt);
    }
}

pub async fn submit(node: &Node, action: Action) -> Verdict {
    let attempt = action.attempt();
    // A verdict never changes, so a server that has it needs no majority.
    if let (Some(attempt), Ok(store)) = (attempt, node.machine.store())
        && let Ok(Some(verdict)) = store.verdict(attempt).await
    {
        return verdict;
    }
    if let Some(trouble) = node.trouble() {
        return Err(refusal(node, &action).because(trouble));
    }
    attempt.into_iter().for_each(|attempt| node.unsettled.add(attempt));
    node.machine.prepare(action.proposal());
    let submission = Submission { origin: node.me.id, nonce: rand::random(), action };
    let verdict = node.machine.expect_verdict(submission.nonce);
    let settled = async {
        tokio::select! {
            biased;
            Ok(verdict) = verdict => Ok(verdict),
            never = keep_offering(node, &submission) => never,
        }
    };
    node.within(PATIENCE, settled).await.map_err(|e| Code::OutcomeUnknown.because(e.message))?
}

/// What to call a refusal. Only a commit is sure not to have been sent by another server.
fn refusal(node: &Node, action: &Action) -> Code {
    let sent_before = |attempt| node.unsettled.0.lock().contains(attempt);
    match action.proposal() {
        Some(proposal) if !sent_before(&proposal.attempt) => Code::Storage,
        _ if action.attempt().is_some() => Code::OutcomeUnknown,
        _ => Code::Storage,
    }
}

async fn keep_offering<T>(node: &Node, submission: &Submission) -> T {
    let mut ended = None;
    loop {
        let leader = node.leader_other_than(ended).await;
        // Once an entry of a later leader is applied, this leader's entries are applied or gone.
        let superseded = node.machine.until(|at| at.last.is_some_and(|id| id.leader_id > leader));
        tokio::select! {
            biased;
            () = superseded => ended = Some(leader),
            () = offer(node, leader, submission) => {}
        }
        // The verdict may have come with that entry, and the caller looks at it first.
        tokio::task::yield_now().await;
    }
}

/// Returns only if the submission should be offered again.
async fn offer(node: &Node, leader: Leadership, submission: &Submission) {
    let sent: Result<bool> = if leader.node_id == node.me.id {
        async { node.run()?.propose(node, leader, submission.clone()).await }.await
    } else {
        let request = Request::Submit { leader, submission: submission.clone() };
        node.links.call(leader.node_id, Lane::Log, &request, PATIENCE).await
    };
    // An attempt gets one verdict however often it is logged, and the roster is a set.
    let harmless_twice = !matches!(&submission.action, Action::Chain(c) if c.attempt().is_none());
    if sent.unwrap_or(!harmless_twice) {
        pending::<()>().await;
    }
    let _ = tokio::time::timeout(RETRY_PAUSE, node.leader_other_than(Some(leader))).await;
}
