//! Tells every server what each of the others offers to clients.
//!
//! Load reports only steer clients, so they stay out of the log. A follower swaps all that it knows
//! with its relay and the next in line, and a voter with the other voters, so they need no leader.
//! A server that gets no entries also asks who the members are, and the leader hails those
//! that may have nobody left to ask.

use crate::{
    Role,
    peer::{Health, Lane, Request},
    schema::load_reports::{GossipTable, SILENCE},
    state::node::Node,
    upkeep::{learning::learn_members, relay},
};
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// The pause between swaps starts short, so that a new cluster knows itself when clients come.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_millis(500);
/// Two, so that it can tell its own slow network from its relay's.
const FOLLOWER_PEERS: usize = 2;

pub async fn run(node: Arc<Node>) {
    let swap = async |peer| {
        let voters = node.applier.position().voters.clone();
        let request = Request::LoadReports { table: node.load_reports.gossip_table(), voters };
        let began = Instant::now();
        let reply = node.links.call(peer, Lane::Control, &request, TIMEOUT).await;
        let round_trip = reply.is_ok().then(|| (peer, began.elapsed()));
        if let Ok(heard) = reply {
            node.load_reports.merge(node.me.id, heard);
        }
        if !node.in_touch()
            && let Ok(roster) =
                node.links.call(peer, Lane::Control, &Request::Roster, TIMEOUT).await
        {
            node.note_roster(roster);
        }
        round_trip
    };
    let measure = async |donor| {
        let began = Instant::now();
        if node.links.call::<Health>(donor, Lane::Control, &Request::Ping, TIMEOUT).await.is_ok() {
            node.round_trips.lock().note_distance(donor, began.elapsed());
        }
    };
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        let peers = if node.me.role == Role::Voter { usize::MAX } else { FOLLOWER_PEERS };
        let peers = Vec::from_iter(relay::upstream(&node).into_iter().take(peers));
        // A follower that catches up has more donors than relays.
        let donors = node.round_trips.lock().take_donors();
        let others = donors.into_iter().filter(|id| !peers.contains(id));
        let (swaps, _) =
            tokio::join!(join_all(peers.iter().copied().map(swap)), join_all(others.map(measure)));
        node.round_trips.lock().note(swaps.into_iter().flatten());
        pause = PAUSE.min(pause * 5 / 4);
    }
}

/// Every voter that a follower or holder knows may have been replaced while it was away.
pub async fn hail_lost_followers(node: Arc<Node>) {
    loop {
        tokio::time::sleep(SILENCE).await;
        if node.leader_id() != Some(node.me.id) {
            continue;
        }
        let position = node.applier.position();
        let request = Request::Hail { address: node.me.address.clone() };
        let followers = position.followers.keys().copied();
        // A removed voter may pass on the reports of one that it cannot help.
        let is_ready = |id| node.load_reports.of(id, SILENCE).is_some_and(|it| it.is_ready);
        let holders = node.oversight.lock().silence.certain();
        let lost = followers.filter(|id| !is_ready(*id)).chain(holders);
        join_all(lost.map(|id| node.links.call::<()>(id, Lane::Control, &request, SILENCE))).await;
    }
}

pub async fn hailed(node: &Node, leader: ServerId, address: &str) {
    if !node.in_touch() {
        node.links.learn_address(leader, address);
        learn_members(node, [leader]).await;
    }
}

pub fn answer(node: &Node, heard: GossipTable) -> GossipTable {
    node.load_reports.merge(node.me.id, heard);
    node.load_reports.gossip_table()
}
