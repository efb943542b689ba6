//! Takes an operator's command on any server, and gets it to where it is carried out.

use crate::{
    AdminCommand, Credential, Losses,
    peer::{Lane, Request},
    raft::{Host, lost},
    roles::{identities, voter},
    schema::{consensus::Leadership, position::Position, status::Order},
};
use forkwood_proto::wire::is_verdict;
use forkwood_trees::{AttemptId, Code, Result, ServerId};
use std::time::{Duration, Instant};

/// A new voter may have the whole state to copy.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);
/// The leader waits for a silent leaver, and then logs an entry.
const FINISH_TIMEOUT: Duration = Duration::from_secs(20);
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the reply waits for this server to apply the change too. A removed one never does.
const APPLY_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub async fn run(
    node: &Host,
    attempt: AttemptId,
    command: AdminCommand,
    accepted: Losses,
    by: Option<&Credential>,
) -> Result<()> {
    if let AdminCommand::Lost { voters, runs } = &command {
        return lost::declare(node, &*node.run()?, voters, runs, by).await;
    }
    let leader_before = node.within(LEADER_TIMEOUT, current_leader(node)).await?;
    // This server has caught up just now.
    by.map_or(Ok(()), |by| node.config.revocations.borrow().check(by))?;
    let order = Order { attempt, command, accepted, leader_before };
    tokio::select! {
        biased;
        () = until_it_has_removed_this_server(node, &order.command) => Ok(()),
        done = deliver(node, &order) => done,
    }
}

/// A server loses its links with its membership, and so gets no reply but the leader's farewell.
async fn until_it_has_removed_this_server(node: &Host, command: &AdminCommand) {
    // It may have been removed before, and added again.
    node.roster.farewell.subscribe().changed().await.expect("the sender is part of this node");
    let has_come = match command {
        AdminCommand::ReplaceVoter { new, .. } => {
            node.roster.voters_ahead_of(&Position::default()).contains(&new.id)
        }
        _ => true,
    };
    if leaver(command) != Some(node.me.id) || !has_come {
        std::future::pending().await
    }
}

async fn deliver(node: &Host, order: &Order) -> Result<()> {
    let mut give_up = None;
    let count = loop {
        let error = match send(node, order.clone()).await {
            Ok(count) => break count,
            Err(error) if is_verdict(error.code) => return Err(error),
            // An earlier step may have taken effect, as a removal has before its farewell.
            Err(error) => error,
        };
        if *give_up.get_or_insert_with(|| Instant::now() + LEADER_TIMEOUT) < Instant::now() {
            return Err(Code::OutcomeUnknown.because(error.message));
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    let _late = tokio::time::timeout(APPLY_TIMEOUT, node.applier.reach(count)).await;
    Ok(())
}

async fn send(node: &Host, order: Order) -> Result<u64> {
    let leader = node.within(LEADER_TIMEOUT, async { Ok(node.leader_other_than(None).await) });
    let (leader, leaver) = (leader.await?, leaver(&order.command));
    let count = send_to(node, leader, order).await?;
    let Some(id) = leaver else { return Ok(count) };
    let finished = match leader.node_id {
        me if me == node.me.id => Box::pin(identities::finish_removal(node, id)).await,
        to => node.links.call(to, Lane::Control, &Request::FinishRemoval(id), FINISH_TIMEOUT).await,
    };
    // The leaver may lose its links in that step, and so get no reply.
    if id == node.me.id { Ok(count) } else { finished.map(|()| count) }
}

fn leaver(command: &AdminCommand) -> Option<ServerId> {
    match command {
        AdminCommand::Remove { id } | AdminCommand::ReplaceVoter { old: id, .. } => Some(*id),
        _ => None,
    }
}

async fn send_to(node: &Host, leader: Leadership, order: Order) -> Result<u64> {
    if leader.node_id == node.me.id {
        return node.within(CHANGE_TIMEOUT, Box::pin(voter::administer(node, order))).await;
    }
    let request = Request::Admin(order);
    tokio::select! {
        biased;
        done = node.links.call(leader.node_id, Lane::Control, &request, CHANGE_TIMEOUT) => done,
        _ = node.leader_other_than(Some(leader)) => Err(Code::OutcomeUnknown.because("a new leader")),
    }
}

async fn current_leader(node: &Host) -> Result<ServerId> {
    node.applier.reach(node.read_index.count().await).await;
    Ok(node.leader_other_than(None).await.node_id)
}
