//! Gets an action into the log from any server, and waits until it is applied here.

use crate::{
    Revocations,
    durable::pace,
    peer::{Lane, Request},
    raft::{FULL_DISK_PATIENCE, Host, Incarnation, tenure, to_leader},
    schema::{
        codec,
        consensus::{Action, Leadership, Submission},
    },
};
use forkwood_store::{Command, Verdict};
use forkwood_trees::{AttemptId, Code, Error, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{future::pending, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(10);
/// This server may be slow to apply its own entry, as on a hung disk, while the voters have the
/// verdict.
const ASK_PEERS_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub async fn submit(node: &Host, action: Action) -> Verdict {
    submit_by(node, action, None).await
}

/// As [`submit`], but the leader refuses it if `by` is revoked.
pub async fn submit_by(node: &Host, action: Action, by: Option<&str>) -> Verdict {
    submit_on(node, action, Terms { by, under: None }).await
}

/// As [`submit`], for what this server has checked as the `leader`. No other leader is offered it.
pub async fn submit_as(node: &Host, leader: Leadership, action: Action) -> Verdict {
    submit_on(node, action, Terms { by: None, under: Some(leader) }).await
}

/// Offers an action once, and says whether the voters have committed it. That does not wait for this
/// server, which may be far behind.
pub async fn commit_ahead(node: &Host, action: Action) -> bool {
    let submission = Submission { origin: node.me.id, nonce: rand::random(), action };
    let sent =
        async { send(node, node.leader_other_than(None).await, submission, None, None).await };
    node.within(TIMEOUT, Box::pin(sent)).await == Ok(true)
}

#[derive(Clone, Copy)]
struct Terms<'a> {
    by: Option<&'a str>,
    under: Option<Leadership>,
}

async fn submit_on(node: &Host, action: Action, terms: Terms<'_>) -> Verdict {
    // To give up ends the transfer, and a repeat would begin it again.
    let limit = TIMEOUT + pace::time_for(codec::encoded_bytes(&action) as u64);
    // Each caller would hold several copies of so large a future, and a few overflow a stack.
    let settled = Box::pin(async { Ok(settle(node, action, terms).await) });
    node.within(limit, settled).await.map_err(|e| Code::OutcomeUnknown.because(e.message))?
}

async fn settle(node: &Host, action: Action, terms: Terms<'_>) -> Verdict {
    let attempt = action.attempt();
    // A verdict never changes, so a server that has it logs nothing.
    if let (Some(attempt), Ok(store)) = (attempt, node.applier.store())
        && let Ok(Some(verdict)) = store.verdict(attempt).await
    {
        return verdict;
    }
    let trouble = lasting_trouble(node).await;
    let is_unsent = is_unsent(node, &action);
    let refused =
        |why: Error| if is_unsent { why } else { Code::OutcomeUnknown.because(why.message) };
    if let Some(trouble) = trouble {
        let verdict =
            if let Some(attempt) = attempt { ask_peers(node, attempt).await } else { None };
        return verdict.unwrap_or_else(|| Err(refused(Code::Storage.because(trouble))));
    }
    attempt.into_iter().for_each(|attempt| node.unsettled.add(attempt));
    node.applier.prepare(&action);
    let submission = Submission { origin: node.me.id, nonce: rand::random(), action };
    let verdict = node.applier.expect_verdict(submission.nonce);
    tokio::select! {
        biased;
        Ok(verdict) = verdict => verdict,
        why = keep_offering(node, &submission, terms) => Err(refused(why)),
    }
}

/// The server learns that there is room again only when it next tries to write.
async fn lasting_trouble(node: &Host) -> Option<String> {
    let passed = async {
        while node.trouble().is_some() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    tokio::time::timeout(FULL_DISK_PATIENCE, passed).await.err().and_then(|_| node.trouble())
}

/// As [`submit`], but a server whose own disk hangs gets the verdict from a peer. The leader
/// refuses it if `by` is revoked.
pub async fn submit_for_client(node: &Host, command: Command, by: Option<&str>) -> Verdict {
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
        verdict = submit_by(node, Action::Chain(command), by) => verdict,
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

/// Whether a refusal is final. Only a commit is sure not to have been sent by another server.
fn is_unsent(node: &Host, action: &Action) -> bool {
    match action.candidate() {
        Some(candidate) => !node.unsettled.contains(candidate.attempt),
        None => action.attempt().is_none(),
    }
}

/// How an offer ended, if the submission may be offered again.
enum Offered {
    NotLogged,
    /// Not logged, as the voters have no room for it or are too far behind, or for its [`tenure`].
    Refused(Error),
    Doubtful,
}

/// Returns only if the leader refuses it, and no earlier offer can have been logged, or if the one
/// leader that may log it is gone.
async fn keep_offering(node: &Host, submission: &Submission, terms: Terms<'_>) -> Error {
    let Terms { by, under } = terms;
    let layer_bytes = match (&submission.action, node.applier.store()) {
        (Action::Chain(command), Ok(store)) => store.layer_bytes_of(command),
        _ => None,
    };
    let mut ended = None;
    let mut may_be_logged = false;
    loop {
        let leader = node.leader_other_than(ended).await;
        if under.is_some_and(|only| only != leader) {
            return Code::OutcomeUnknown.because("the leader that checked it has been replaced");
        }
        // Once an entry of a later leader is applied, this leader's entries are applied or gone.
        let superseded = node.applier.until(|at| at.last.is_some_and(|id| id.leader_id > leader));
        tokio::select! {
            biased;
            () = superseded => (ended, may_be_logged) = (Some(leader), true),
            offered = offer(node, leader, submission, layer_bytes, by) => match offered {
                Offered::Refused(why) if !may_be_logged => return why,
                Offered::Doubtful => may_be_logged = true,
                _ => {}
            }
        }
        // The verdict may have come with that entry, and the caller looks at it first.
        tokio::task::yield_now().await;
    }
}

/// Returns only if the submission may be offered again.
async fn offer(
    node: &Host,
    leader: Leadership,
    submission: &Submission,
    layer_bytes: Option<u64>,
    by: Option<&str>,
) -> Offered {
    let sent = send(node, leader, submission.clone(), layer_bytes, by).await;
    let offered = match sent {
        Ok(false) => Offered::NotLogged,
        Err(why) if matches!(why.code, Code::Storage | Code::Overloaded) => Offered::Refused(why),
        Err(why) if by.is_some_and(|by| why == Revocations::refusal(by)) => Offered::Refused(why),
        Err(_) if is_harmless_twice(&submission.action) => Offered::Doubtful,
        _ => pending().await,
    };
    let _ = tokio::time::timeout(RETRY_PAUSE, node.leader_other_than(Some(leader))).await;
    offered
}

/// An attempt gets one verdict however often it is logged, and the roster is a set.
fn is_harmless_twice(action: &Action) -> bool {
    !matches!(action, Action::Chain(command) if command.attempt().is_none())
}

/// Whether the leader may log what `by` asks for. It cannot tell while its log has a revocation that
/// it has yet to apply, since another server may have acknowledged that one.
pub fn is_cleared(node: &Host, run: &Incarnation, by: Option<&str>) -> Result<bool> {
    let Some(by) = by else { return Ok(true) };
    let applied = node.applier.applied();
    let is_settled = run.log.index().revocations.range(applied..).next().is_none();
    node.config.revocations.borrow().revoked.check(by).map(|()| is_settled)
}

/// As the leader's `propose`.
async fn send(
    node: &Host,
    leader: Leadership,
    submission: Submission,
    layer_bytes: Option<u64>,
    by: Option<&str>,
) -> Result<bool> {
    let at = node.applier.position();
    tenure::vouch(node, &at, &submission)?;
    if leader.node_id == node.me.id {
        let run = node.run()?;
        return Ok(is_cleared(node, &run, by)?
            && run.propose(node, leader, submission, layer_bytes, at.applied()).await?);
    }
    let built_on = submission.action.candidate().and(node.applier.digest_up_to(at.applied()));
    let may_repeat = is_harmless_twice(&submission.action);
    let by = by.map(String::from);
    let request = Request::Submit { leader, submission, built_on, layer_bytes, by };
    to_leader::send(node, leader.node_id, request, may_repeat).await
}
