//! Stops a server that its cluster has revoked from serving, since it hears of no later revocation.

use crate::{
    Revocations,
    peer::{Lane, Request},
    state::{node::Node, roster::Roster},
    upkeep::relay,
};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use std::{sync::Arc, time::Duration};

const ROUND: Duration = Duration::from_secs(1);

/// Answers [`Request::Farewell`]. From now on this server only tells its clients who the members are.
pub fn take_leave(node: &Node, roster: Roster) {
    set_serving(node, false);
    node.note_roster(roster);
    node.roster.farewell.send_replace(());
}

/// A server that was out of reach has missed its farewell, and finds out by itself. A member that
/// only had the wrong certificate serves again once it has caught up.
pub async fn run(node: Arc<Node>) {
    loop {
        tokio::time::sleep(ROUND).await;
        if !node.config.revocations.borrow().is_caught_up {
            node.applier.reach(node.read_index.count().await).await;
            if node.applier.position().member_ids().contains(&node.me.id) {
                set_serving(&node, true);
            }
        } else if !node.can_relay() && is_refused(&node).await {
            tracing::warn!("the cluster has revoked this server, so it serves no more clients");
            set_serving(&node, false);
        }
    }
}

fn set_serving(node: &Node, serves: bool) {
    node.config.revocations.send_modify(|known| known.is_caught_up = serves);
}

async fn is_refused(node: &Node) -> bool {
    let words = Revocations::expulsion(&node.config.cluster);
    let refuses = async |id| {
        let reply = node.links.call_raw(id, Lane::Control, &Request::Ping, ROUND).await;
        reply.is_err_and(|error| error.message.ends_with(&words))
    };
    // All that it usually asks may be gone.
    let others = node.applier.position().member_ids().into_iter().filter(|id| *id != node.me.id);
    let another = others.choose(&mut rand::rng());
    join_all(relay::upstream(node).into_iter().chain(another).map(refuses)).await.contains(&true)
}
