//! Asks how far the log is committed, for reads of the tip.
//!
//! The leader confirms that it still leads with a round of heartbeats, so no clock is trusted.
//! A voter asks the leader, and a follower its relay, which batches it with its own askers.

use crate::{
    Role,
    peer::{Lane, Request},
    raft::Host,
    upkeep::relay,
};
use forkwood_trees::{Code, Result};
use std::{sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<Host>) {
    node.read_index.serve(|| ask(&node)).await;
}

async fn ask(node: &Host) -> Result<u64> {
    let call = async |to, leader_only| {
        node.links.call(to, Lane::Control, &Request::ReadIndex { leader_only }, TIMEOUT * 2).await
    };
    if node.me.role == Role::Follower {
        return call(relay::choose(node)?, false).await;
    }
    let leader = node.leader_other_than(None).await;
    if leader.node_id == node.me.id {
        return node.run()?.confirmed_count().await;
    }
    tokio::select! {
        count = call(leader.node_id, true) => count,
        _ = node.leader_other_than(Some(leader)) => Err(Code::Unavailable.because("a new leader")),
    }
}

pub async fn answer(node: &Host, leader_only: bool) -> Result<u64> {
    // Two voters that each took the other for the leader would otherwise wait on each other.
    if leader_only && node.leader_id() != Some(node.me.id) {
        return Err(Code::Unavailable.because(format!("server {} does not lead", node.me.id)));
    }
    node.within(TIMEOUT, async { Ok(node.read_index.count().await) }).await
}
