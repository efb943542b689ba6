//! Takes an operator's command on any server, and gets it to where it is carried out.

use crate::{
    AdminCommand, Role,
    consensus::Action,
    node::Node,
    peer::{Lane, Request},
    submit::submit,
    voter,
};
use forkwood_trees::{Code, Result};
use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

/// A new voter may have the whole state to copy.
const CHANGE_PATIENCE: Duration = Duration::from_secs(600);
const LEADER_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub async fn run(node: &Node, command: AdminCommand) -> Result<()> {
    let invalid = |message: String| Err(Code::InvalidArgument.because(message));
    if command == AdminCommand::SkipCatchUp {
        return skip_catch_up(node);
    }
    let leader_before = node.within(LEADER_PATIENCE, current_leader(node)).await?;
    let position = node.machine.position();
    match &command {
        AdminCommand::Remove { id } if position.followers.contains_key(id) => {
            return submit(node, Action::RemoveFollower { id: *id }).await.map(drop);
        }
        AdminCommand::Remove { id } | AdminCommand::ReplaceVoter { old: id, .. }
            if position.voters.get_node(id).is_none() =>
        {
            return invalid(format!("server {id} is not a member"));
        }
        AdminCommand::ReplaceVoter { old, new } if *old == new.id || new.role != Role::Voter => {
            return invalid("the replacement must be a voter with an id of its own".into());
        }
        _ => {}
    }

    let mut give_up = None;
    loop {
        let leader = node.leader_other_than(None).await.node_id;
        if command == (AdminCommand::HandOver { to: None }) && leader != leader_before {
            return Ok(());
        }
        let done = if leader == node.me.id {
            node.within(CHANGE_PATIENCE, voter::administer(node, command.clone())).await
        } else {
            let request = Request::Admin(command.clone());
            node.links.call(leader, Lane::Control, &request, CHANGE_PATIENCE).await
        };
        let give_up = *give_up.get_or_insert_with(|| Instant::now() + LEADER_PATIENCE);
        match done {
            Err(error) if error.code == Code::Unavailable && Instant::now() < give_up => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            done => return done,
        }
    }
}

async fn current_leader(node: &Node) -> Result<crate::ServerId> {
    node.machine.reach(node.barrier.count().await).await;
    Ok(node.leader_other_than(None).await.node_id)
}

fn skip_catch_up(node: &Node) -> Result<()> {
    let run = node.run()?;
    if run.is_caught_up() {
        return Err(Code::InvalidArgument.because("this voter has caught up already"));
    }
    tracing::warn!("an operator lets this voter go on with only the peers that it hears");
    node.skip_catch_up.store(true, Ordering::SeqCst);
    Ok(())
}
