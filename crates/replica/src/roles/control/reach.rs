//! Keeps a fork server's connections to one copy of the base open, so that no request waits for a
//! handshake. If it is cut off from some extent, clients are sent elsewhere.
//!
//! An extent that no voter reaches does not count. No server would do better, and all else works.

use super::routes;
use crate::{
    peer::{HEARTBEAT_PERIOD, Lane, Request},
    state::node::Node,
};
use forkwood_store::Route;
use forkwood_trees::{ExtentId, ServerId};
use futures::future::join_all;
use std::collections::BTreeSet;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// By then the voters have missed holders that are dead, too.
const ROUNDS_BEFORE_ASKING: u32 = 3;

pub async fn watch(node: &Node, silent: watch::Receiver<BTreeSet<ServerId>>) {
    let mut rounds = 0;
    loop {
        node.applier.until(|position| position.map.is_spread()).await;
        let routes = routes::of(node.me.id, &node.applier.position(), &silent.borrow());
        let unreached = unreached(node, routes).await;
        node.progress.lock().reaches_holders = unreached.is_none();
        rounds = if unreached.is_none() { 0 } else { rounds + 1 };
        let is_worse_off = rounds > ROUNDS_BEFORE_ASKING && some_voter_reaches_all(node).await;
        let why = |extent| format!("it reaches no holder of {extent}, though others do");
        node.progress.lock().cut_off_from_holders = unreached.filter(|_| is_worse_off).map(why);
        sleep(HEARTBEAT_PERIOD).await;
    }
}

/// Turns to the holders in the order that a read would.
async fn unreached(node: &Node, mut routes: Vec<Route>) -> Option<ExtentId> {
    let mut left = BTreeSet::from_iter(routes.iter().flat_map(|it| &it.extents).copied());
    routes.sort_by_key(|route| route.is_silent);
    loop {
        let mut uncovered = left.clone();
        let covers_more =
            |it: &mut Route| it.extents.iter().filter(|it| uncovered.remove(it)).count() > 0;
        let asked = Vec::from_iter(routes.extract_if(.., covers_more));
        if asked.is_empty() {
            return left.first().copied();
        }
        let reached = join_all(asked.into_iter().map(|route| reached_by(node, route))).await;
        reached.iter().flatten().for_each(|extent| _ = left.remove(extent));
    }
}

async fn reached_by(node: &Node, Route { holder, extents, .. }: Route) -> Vec<ExtentId> {
    if holder == node.me.id {
        return extents;
    }
    node.links.keep_open_for_large_rounds(holder);
    let ping = timeout(HEARTBEAT_PERIOD, node.links.ask(holder, &Request::Ping));
    if matches!(ping.await, Ok(Ok(_))) { extents } else { Vec::new() }
}

async fn some_voter_reaches_all(node: &Node) -> bool {
    let position = node.applier.position();
    let ask = |id| node.links.call(id, Lane::Control, &Request::ReachesHolders, HEARTBEAT_PERIOD);
    let others = position.voters.voter_ids().filter(|id| *id != node.me.id);
    join_all(others.map(ask)).await.contains(&Ok(true))
}
