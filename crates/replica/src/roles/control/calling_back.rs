//! The leader calls the holders back. One that can only call out would get extents and report them,
//! and yet answer no read.

use crate::{
    peer::{HEARTBEAT_PERIOD, Lane, Request},
    state::node::Node,
};
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub async fn run(node: &Node) {
    loop {
        let due = node.oversight.lock().callers.due();
        let call = async |(id, address): (ServerId, String)| {
            let is_reached =
                reaches(node, id, &address).await || another_voter_reaches(node, id, address).await;
            node.oversight.lock().callers.note_call(id, is_reached);
        };
        tokio::join!(join_all(due.into_iter().map(call)), sleep(HEARTBEAT_PERIOD / 2));
    }
}

/// `address` is for a holder that the map does not have yet.
pub async fn reaches(node: &Node, id: ServerId, address: &str) -> bool {
    node.links.learn_address(id, address);
    let ping = timeout(PING_TIMEOUT, node.links.ask(id, &Request::CallBack));
    id == node.me.id || matches!(ping.await, Ok(Ok(_)))
}

async fn another_voter_reaches(node: &Node, id: ServerId, address: String) -> bool {
    let (position, request) = (node.applier.position(), Request::Reaches { id, address });
    let ask = |voter| node.links.call(voter, Lane::Control, &request, PING_TIMEOUT);
    let others = position.voters.voter_ids().filter(|voter| ![node.me.id, id].contains(voter));
    join_all(others.map(ask)).await.contains(&Ok(true))
}
