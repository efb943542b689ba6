//! The leader moves Raft's voters towards the goal, one committed step at a time.

use super::{
    handover::hand_over_to,
    quorum::{self, Change},
};
use crate::{
    durable::pace::HANG,
    raft::{
        Host, Incarnation, Raft, Witnesses,
        probe::{self, probe},
    },
    roles::submit::submit_as,
    schema::consensus::{Action, LogId, MemberChange},
};
use forkwood_trees::{AttemptId, Code, Result, ServerId};
use futures::future::join_all;
use openraft::{EntryPayload, Precondition, async_runtime::WatchReceiver};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Never returns.
pub async fn run(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    loop {
        node.applier.until(|position| position.goal().next_step(&position.voters).is_some()).await;
        if !raft.is_leader() {
            tokio::time::sleep(RETRY_PAUSE).await;
        } else if let Err(error) = step(node, run, raft).await {
            tracing::debug!(%error, "the change of voters must wait");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

async fn step(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    // An earlier leader's last commands may not be applied yet.
    node.applier.reach(run.confirmed_count().await?).await;
    let position = node.applier.position();
    let Some(next) = position.goal().next_step(&position.voters) else { return Ok(()) };
    let new = next.get_joint_config().last().expect("a membership has voters");
    if next.get_joint_config().len() > 1 {
        quorum::check(node, run, Change::Voters { next: new, absent: &BTreeSet::new() }).await?;
    } else if !new.contains(&node.me.id) {
        // A survey of the new voters would not hear a leader that is not among them.
        return hand_over_to(node, |id| new.contains(&id)).await.map(drop);
    }
    let last_membership_log_id = *position.voters.log_id();
    let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
    let appended = raft.append_membership(next, EntryPayload::Blank, [unchanged]).await;
    appended.map(drop).map_err(|error| Code::Unavailable.because(error.to_string()))
}

/// A change that all the old voters could forget would let them lead a chain of their own.
pub async fn check_witnesses(
    node: &Host,
    run: &Incarnation,
    next: &BTreeSet<ServerId>,
) -> Result<()> {
    let present = node.applier.position().voters.clone();
    let ask = |id| async move {
        match id == node.me.id {
            true => (id, Ok(run.standing(node, 0))),
            false => (id, probe(node, run, id, probe::TIMEOUT).await),
        }
    };
    let acknowledged = acknowledged(run)?;
    let mut witnesses = Witnesses::default();
    for (id, answer) in join_all(present.voter_ids().map(ask)).await {
        if id == node.me.id || acknowledged.get(&id) >= Some(present.log_id()) {
            witnesses.logged.insert(id);
        }
        if answer.is_ok_and(|standing| standing.recorded.log_id() >= present.log_id()) {
            witnesses.recorded.insert(id);
        }
    }
    witnesses.allow(&present, next).map_err(|why| Code::InvalidArgument.because(why))
}

/// The last entry that each member has synced, as far as this leader knows.
fn acknowledged(run: &Incarnation) -> Result<BTreeMap<ServerId, Option<LogId>>> {
    Ok(run.raft()?.metrics().borrow_watched().replication.clone().unwrap_or_default())
}

/// A survey of all voters waits for a server that is being added too, so one whose addition was
/// given up must not stay a member for ever. Never returns.
pub async fn dismiss_abandoned_newcomers(
    node: &Host,
    run: &Incarnation,
    raft: &Raft,
) -> Result<()> {
    loop {
        tokio::time::sleep(NEWCOMER_TIMEOUT / 60).await;
        let position = node.applier.position();
        let members = position.voters.nodes().map(|(id, _)| *id);
        let newcomers = members.filter(|id| raft.is_leader() && position.is_newcomer(*id));
        let abandoned = {
            let mut awaited = run.awaited.lock();
            let since = |id| (id, awaited.get(&id).copied().unwrap_or_else(Instant::now));
            *awaited = newcomers.map(since).collect();
            awaited.iter().find(|(_, at)| at.elapsed() > NEWCOMER_TIMEOUT).map(|(id, _)| *id)
        };
        if let Some(id) = abandoned {
            tracing::warn!(server = id.0, "giving up on a server that was to become a voter");
            if let Err(error) = dismiss(node, run, id).await {
                tracing::warn!(server = id.0, %error, "it stays until it is added or removed");
                run.awaited.lock().remove(&id);
            }
        }
    }
}

/// Takes a server out of the members, if it is only a newcomer that no command is adding. An
/// archive stays as the follower that it was, or the log would forget its history.
pub async fn dismiss(node: &Host, run: &Incarnation, id: ServerId) -> Result<()> {
    // A command that has just made it a voter must not be undone.
    let turn = run.change_turn.lock().await;
    let leader = node.within(HANG, run.settled_leadership(node)).await?;
    let is_wanted = run.being_added.lock().get(&id).is_some_and(|it| it.strong_count() > 0);
    let position = node.applier.position();
    if position.is_newcomer(id) && !is_wanted {
        let change = MemberChange { add: None, remove: Some(id) };
        let action = match position.possible_archives().contains(&id) {
            true => Action::Demote { id },
            false => Action::ChangeMembers { attempt: AttemptId(rand::random()), change },
        };
        submit_as(node, leader, action).await?;
        drop(turn);
        let is_done = node.applier.until(|at| at.goal().is_met_for(id, &at.voters));
        let _the_next_leader_finishes_it = tokio::time::timeout(HANG, is_done).await;
    }
    Ok(())
}

/// No server is [dismissed](dismiss) while this is held for it.
pub fn want(run: &Incarnation, id: ServerId) -> Arc<()> {
    let mut being_added = run.being_added.lock();
    being_added.retain(|_, commands| commands.strong_count() > 0);
    let wanted = being_added.get(&id).and_then(Weak::upgrade).unwrap_or_default();
    being_added.insert(id, Arc::downgrade(&wanted));
    wanted
}
