//! Gets an action into the log from any server, and waits until it is applied here.

use crate::{
    abridge,
    consensus::{Action, Leadership, Submission},
    peer::{Lane, Request},
    raft::Host,
};
use forkwood_store::{Command, Verdict};
use forkwood_trees::{AttemptId, Code, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{future::pending, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(10);
const ASK_PEERS_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub async fn submit(node: &Host, action: Action) -> Verdict {
    let attempt = action.attempt();
    // A verdict never changes, so a server that has it needs no majority.
    if let (Some(attempt), Ok(store)) = (attempt, node.applier.store())
        && let Ok(Some(verdict)) = store.verdict(attempt).await
    {
        return verdict;
    }
    let for_lack_of_room = refusal(node, &action);
    if let Some(trouble) = node.trouble() {
        let verdict =
            if let Some(attempt) = attempt { ask_peers(node, attempt).await } else { None };
        return verdict.unwrap_or_else(|| Err(for_lack_of_room.because(trouble)));
    }
    attempt.into_iter().for_each(|attempt| node.unsettled.add(attempt));
    node.applier.prepare(action.candidate());
    let submission = Submission { origin: node.me.id, nonce: rand::random(), action };
    let verdict = node.applier.expect_verdict(submission.nonce);
    let settled = async {
        tokio::select! {
            biased;
            Ok(verdict) = verdict => Ok(verdict),
            why = keep_offering(node, &submission) => Ok(Err(for_lack_of_room.because(why))),
        }
    };
    node.within(TIMEOUT, settled).await.map_err(|e| Code::OutcomeUnknown.because(e.message))?
}

/// As [`submit`], but a server whose own disk hangs gets the verdict from a peer.
pub async fn submit_for_client(node: &Host, command: Command) -> Verdict {
    let attempt = command.attempt();
    let from_a_peer = async {
        let Some(attempt) = attempt else { return pending().await };
        loop {
            tokio::time::sleep(ASK_PEERS_EVERY).await;
            if let Some(verdict) = ask_peers(node, attempt).await {
                return verdict;
            }
        }
    };
    tokio::select! {
        verdict = submit(node, Action::Chain(command)) => verdict,
        verdict = from_a_peer => verdict,
    }
}

/// Any server that has a verdict has the final one.
async fn ask_peers(node: &Host, attempt: AttemptId) -> Option<Verdict> {
    let request = Request::Verdict(attempt);
    let position = node.applier.position();
    let ask = |id| node.links.call::<Option<Verdict>>(id, Lane::Control, &request, ASK_PEERS_EVERY);
    let voters = position.voters.voter_ids().filter(|id| *id != node.me.id);
    let mut replies: FuturesUnordered<_> = voters.map(ask).collect();
    while let Some(reply) = replies.next().await {
        if let Ok(Some(verdict)) = reply {
            return Some(verdict);
        }
    }
    None
}

/// What to call a refusal. Only a commit is sure not to have been sent by another server.
fn refusal(node: &Host, action: &Action) -> Code {
    match action.candidate() {
        Some(candidate) if !node.unsettled.contains(candidate.attempt) => Code::Storage,
        _ if action.attempt().is_some() => Code::OutcomeUnknown,
        _ => Code::Storage,
    }
}

/// Returns only if the voters have no room for it, and no earlier offer can have been logged.
async fn keep_offering(node: &Host, submission: &Submission) -> String {
    let mut ended = None;
    let mut is_first_offer = true;
    loop {
        let leader = node.leader_other_than(ended).await;
        // Once an entry of a later leader is applied, this leader's entries are applied or gone.
        let superseded = node.applier.until(|at| at.last.is_some_and(|id| id.leader_id > leader));
        tokio::select! {
            biased;
            () = superseded => ended = Some(leader),
            refused = offer(node, leader, submission) => {
                if let Some(why) = refused.filter(|_| is_first_offer) {
                    return why;
                }
            }
        }
        is_first_offer = false;
        // The verdict may have come with that entry, and the caller looks at it first.
        tokio::task::yield_now().await;
    }
}

/// Returns only if the submission may be offered again, with the reason if there is no room for it.
async fn offer(node: &Host, leader: Leadership, submission: &Submission) -> Option<String> {
    let sent: Result<bool> = if leader.node_id == node.me.id {
        async { node.run()?.propose(node, leader, submission.clone()).await }.await
    } else {
        let built_on = submission.action.candidate().and(node.applier.digest_up_to(u64::MAX));
        let request = Request::Submit { leader, submission: submission.clone(), built_on };
        abridge::call(node, leader.node_id, request, TIMEOUT).await
    };
    // An attempt gets one verdict however often it is logged, and the roster is a set.
    let harmless_twice = !matches!(&submission.action, Action::Chain(c) if c.attempt().is_none());
    let no_room = sent.clone().err().filter(|error| error.code == Code::Storage);
    if sent.unwrap_or(!harmless_twice) {
        pending::<()>().await;
    }
    let _ = tokio::time::timeout(RETRY_PAUSE, node.leader_other_than(Some(leader))).await;
    no_room.map(|error| error.message)
}
