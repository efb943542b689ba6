//! The way of a submission to the leader. A follower that cannot call the leader goes by way of another
//! voter, since it is ready as long as its relay is.

use crate::{
    Role,
    durable::pace,
    peer::{Health, Lane, Request},
    schema::codec,
    state::node::Node,
    upkeep::{abridge, relay},
};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);
/// An answer may rightly take seconds, so a server is left only if it answers no ping either.
const PING_AFTER: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Sends a [`Request::Submit`]. Only one that its sender `may_repeat` is given up early.
pub async fn send(
    node: &Node,
    leader: ServerId,
    request: Request,
    may_repeat: bool,
) -> Result<bool> {
    let Some(other) = other_way(node, leader) else { return pass_on(node, leader, request).await };
    let to = if node.links.is_suspect(leader) { other } else { leader };
    let sent = tokio::select! {
        biased;
        sent = pass_on(node, to, request) => sent,
        silence = until_silent(node, to), if may_repeat => {
            node.links.suspect(to, &silence);
            return Err(silence);
        }
    };
    if sent.as_ref().is_err_and(|error| error.code == Code::Unavailable)
        && to == leader
        && let Err(silence) = ping(node, to).await
    {
        node.links.suspect(to, &silence);
    }
    sent
}

/// Sends a [`Request::Submit`] straight to `to`.
pub async fn pass_on(node: &Node, to: ServerId, request: Request) -> Result<bool> {
    let limit = TIMEOUT + pace::time_for(codec::encoded_bytes(&request) as u64);
    abridge::call(node, to, request, limit).await
}

/// A voter that cannot call the leader is not ready, so it needs none.
fn other_way(node: &Node, leader: ServerId) -> Option<ServerId> {
    let position = node.applier.position();
    let upstream = (node.me.role == Role::Follower).then(|| relay::upstream(node))?;
    let is_usable = |id: &ServerId| position.is_voter(*id) && !node.links.is_suspect(*id);
    upstream.into_iter().filter(is_usable).find(|id| *id != leader)
}

async fn until_silent(node: &Node, id: ServerId) -> Error {
    loop {
        tokio::time::sleep(PING_AFTER).await;
        if let Err(silence) = ping(node, id).await {
            return silence;
        }
    }
}

async fn ping(node: &Node, id: ServerId) -> Result<Health> {
    node.links.call(id, Lane::Control, &Request::Ping, PING_TIMEOUT).await
}
