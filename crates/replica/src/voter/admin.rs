//! The leader's side of changing the voters and handing over.

use super::{
    Raft, Run,
    probe::{self, probe},
    run::CLOSE_BEHIND_ENTRIES,
};
use crate::{AdminCommand, ServerId, node::Node};
use forkwood_trees::{Code, Error, Result};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::{BasicNode, ChangeMembers, LogIdOptionExt, Precondition};
use std::{collections::BTreeSet, fmt::Display, time::Duration};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const SUCCESSOR_PATIENCE: Duration = Duration::from_millis(300);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(2);

/// `Unavailable` means that the command should be sent again, to whoever leads by then.
pub async fn administer(node: &Node, command: AdminCommand) -> Result<()> {
    let run = node.run()?;
    let raft = run.raft()?;
    run.confirmed_count().await?;
    let (added, removed) = match command {
        AdminCommand::AddVoter { id, address } => (Some((id, address)), None),
        AdminCommand::Remove { id } => (None, Some(id)),
        AdminCommand::ReplaceVoter { old, new } => (Some((new.id, new.address)), Some(old)),
        AdminCommand::HandOver { to } => return hand_over(node, to).await,
        AdminCommand::SkipCatchUp => return Err(invalid("that command is not for the leader")),
    };
    if let Some((id, address)) = &added {
        bring_up(node, &run, raft, *id, address).await?;
    }

    // Of a change that another leader left half done, the second set is the goal.
    let current = run.voters(node);
    let mut voters = current.get_joint_config().last().cloned().unwrap_or_default();
    voters.extend(added.map(|(id, _)| id));
    voters.retain(|id| Some(*id) != removed);
    if *current.get_joint_config() != [voters.clone()] {
        check_majority_answers(node, &run, &voters).await?;
        let last_membership_log_id = *current.log_id();
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
        let change = ChangeMembers::ReplaceAllVoters(voters);
        raft.change_membership_if(change, false, [unchanged]).await.map_err(retry)?;
    }
    // A server that was being added and never caught up.
    if let Some(id) = removed.filter(|id| run.voters(node).get_node(id).is_some()) {
        let change = ChangeMembers::RemoveNodes([id].into());
        raft.change_membership(change, false).await.map_err(retry)?;
    }
    Ok(())
}

/// Sends the log to a server without counting it, until it is close behind.
async fn bring_up(node: &Node, run: &Run, raft: &Raft, id: ServerId, address: &str) -> Result<()> {
    let voters = run.voters(node);
    match voters.get_node(&id) {
        Some(known) if known.addr != address => {
            return Err(invalid(format!("server {id} is a member already, at {}", known.addr)));
        }
        Some(_) if voters.voter_ids().any(|voter| voter == id) => return Ok(()),
        Some(_) => {}
        None => {
            node.links.learn_address(id, address);
            probe(node, run, id, probe::PATIENCE).await.map_err(|error| {
                retry(format!("start the new server as a voter first: {}", error.message))
            })?;
            raft.add_learner(id, BasicNode::new(address), false).await.map_err(retry)?;
        }
    }
    while !is_fit(node, run, id, probe::PATIENCE).await? {
        run.confirmed_count().await?;
        tokio::time::sleep(CHECK_EVERY).await;
    }
    Ok(())
}

async fn is_fit(node: &Node, run: &Run, id: ServerId, patience: Duration) -> Result<bool> {
    let own = run.log.index().last().next_index();
    let standing = probe(node, run, id, patience).await?;
    Ok(standing.fit && standing.last.next_index() + CLOSE_BEHIND_ENTRIES >= own)
}

/// A change to voters that cannot form a majority would stop the cluster, and could not be undone.
async fn check_majority_answers(node: &Node, run: &Run, voters: &BTreeSet<ServerId>) -> Result<()> {
    let ready = |id| async move {
        id == node.me.id || probe(node, run, id, probe::PATIENCE).await.is_ok_and(|s| s.caught_up)
    };
    let count = join_all(voters.iter().copied().map(ready)).await.iter().filter(|ok| **ok).count();
    if count > voters.len() / 2 {
        return Ok(());
    }
    Err(invalid(format!("only {count} of the voters that would remain, {voters:?}, are caught up")))
}

/// Returns once another voter leads. By default any fit voter will do.
pub async fn hand_over(node: &Node, to: Option<ServerId>) -> Result<()> {
    let (run, leader) = (&*node.run()?, *node.leader.borrow());
    if to == Some(node.me.id) {
        return Ok(());
    }
    let fit = |id| async move { (id, is_fit(node, run, id, SUCCESSOR_PATIENCE).await) };
    let voters = run.voters(node);
    let others = voters.voter_ids().filter(|id| *id != node.me.id && to.is_none_or(|to| to == *id));
    let mut asked: FuturesUnordered<_> = others.map(fit).collect();
    let successor = loop {
        match asked.next().await {
            Some((id, Ok(true))) => break id,
            Some(_) => {}
            None => return Err(invalid("there is no such voter that is caught up and healthy")),
        }
    };
    run.raft()?.trigger().transfer_leader(successor).await.map_err(retry)?;
    let next = node.within(HAND_OVER_PATIENCE, async { Ok(node.leader_other_than(leader).await) });
    match next.await?.node_id {
        id if id != node.me.id && to.is_none_or(|to| to == id) => Ok(()),
        id => Err(retry(format!("server {id} won the election instead"))),
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Code::InvalidArgument.because(message)
}

fn retry(error: impl Display) -> Error {
    Code::Unavailable.because(error.to_string())
}
