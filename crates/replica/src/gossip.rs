//! Tells every server what each of the others offers to clients.
//!
//! Load reports only steer clients, so they stay out of the log. A follower swaps all that it knows
//! with its relay, and a voter with the other voters, which needs no connection that blocks do not.
//! A server that gets no entries also asks who the members are.

use crate::{
    Role,
    load_reports::GossipTable,
    node::Node,
    peer::{Lane, Request},
    relay,
};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};

/// The pause between swaps starts short, so that a new cluster knows itself when clients come.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_millis(500);

pub async fn run(node: Arc<Node>) {
    let swap = async |peer| {
        let request = Request::LoadReports(node.load_reports.gossip_table());
        if let Ok(heard) = node.links.call(peer, Lane::Control, &request, TIMEOUT).await {
            node.load_reports.merge(node.me.id, heard);
        }
        if !node.in_touch()
            && let Ok(roster) =
                node.links.call(peer, Lane::Control, &Request::Roster, TIMEOUT).await
        {
            node.roster.note(roster, &node.links);
        }
    };
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        let peers = if node.me.role == Role::Voter { usize::MAX } else { 1 };
        join_all(relay::upstream(&node).into_iter().take(peers).map(swap)).await;
        pause = PAUSE.min(pause * 5 / 4);
    }
}

pub fn answer(node: &Node, heard: GossipTable) -> GossipTable {
    node.load_reports.merge(node.me.id, heard);
    node.load_reports.gossip_table()
}
