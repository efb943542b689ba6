//! Who gets blocks from whom.
//!
//! Followers form a tree under the voters that do not lead, so the leader's work does not grow
//! with them. Every server works the tree out from the member list. A follower only ever turns
//! to a voter or to a follower with a lower id, so a detour cannot make a cycle.

use crate::{
    LoadReport,
    peer::{Health, Lane, Request},
    state::node::Node,
};
use forkwood_trees::{Code, Result, ServerId};
use futures::future::join_all;
use itertools::Itertools;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const FAN_OUT: usize = 4;
const RECHECK_EVERY: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_millis(300);

/// Whom this server asks for anything, best first. Slow servers come late, and suspects last.
pub fn upstream(node: &Node) -> Vec<ServerId> {
    let position = node.applier.position();
    let mut voters: Vec<_> = position.voters.voter_ids().collect();
    // These are all that an empty server knows, and may be newer than a stale one's.
    let surveyed = node.surveyed_voters.lock().clone();
    let newer = node.roster.voters_ahead_of(&position);
    let known = newer.into_iter().chain(node.config.voter_ids()).chain(surveyed).unique();
    let spare: Vec<_> = known.filter(|id| !position.is_voter(*id) && *id != node.me.id).collect();
    if voters.is_empty() {
        voters.clone_from(&spare);
    }
    let followers: Vec<_> = position.followers.keys().copied().collect();
    let mut order = rank(node.me.id, &voters, &followers, node.leader_id());
    order.extend(spare.iter().filter(|id| !voters.contains(id)));
    order.sort_by_cached_key(|id| (node.links.is_suspect(*id), node.load_reports.is_slow(*id)));
    order
}

pub fn choose(node: &Node) -> Result<ServerId> {
    upstream(node).first().copied().ok_or_else(|| Code::Unavailable.because("it has no peers"))
}

/// Orders a follower's sources: each ancestor in the tree, then a neighbour of it that is no
/// deeper, then all the voters.
fn rank(
    me: ServerId,
    voters: &[ServerId],
    followers: &[ServerId],
    leader: Option<ServerId>,
) -> Vec<ServerId> {
    let others = || voters.iter().copied().filter(|id| *id != me);
    let mut roots: Vec<_> = others().filter(|id| Some(*id) != leader).collect();
    let first_level = roots.len().max(1) * FAN_OUT;
    let mut order = Vec::new();
    let mut place = followers.binary_search(&me).unwrap_or(me.0 as usize % first_level);
    while place >= first_level {
        // Orphans go to different neighbours, so that no one relay takes them all.
        let parent = (place - first_level) / FAN_OUT;
        let birth = place % FAN_OUT;
        let neighbour = (parent + 1 + birth) % place;
        order.push(followers[parent]);
        order.extend((neighbour != parent).then(|| followers[neighbour]));
        place = parent;
    }
    let turn = place % roots.len().max(1);
    roots.rotate_left(turn);
    order.extend(roots.into_iter().chain(others().filter(|id| Some(*id) == leader)));
    order
}

/// The ready servers, those with the fewest clients first. A server that is catching up turns to
/// these, so that it takes no time from the slot.
pub fn idlest(node: &Node) -> Vec<ServerId> {
    let position = node.applier.position();
    let recent = node.load_reports.recent();
    let is_usable = |id: &ServerId| *id != node.me.id && !node.links.is_suspect(*id);
    let members = position.members().map(|member| member.id).chain(node.config.voter_ids());
    let load_reports = members.filter(is_usable).filter_map(|id| Some((id, *recent.get(&id)?)));
    rank_idlest(node.me.id, load_reports.collect())
}

/// The servers that may be asked for pieces of layers. Every commit waits for the leader's link.
pub fn spare_donors(node: &Node) -> Vec<ServerId> {
    let mut ids = idlest(node);
    ids.retain(|id| Some(*id) != node.leader_id() && !node.load_reports.is_unwell(*id));
    ids
}

/// Orders the ready servers by their clients. Among equals, each server starts at another.
fn rank_idlest(me: ServerId, mut load_reports: BTreeMap<ServerId, LoadReport>) -> Vec<ServerId> {
    load_reports.retain(|_, load_report| load_report.is_ready);
    let mut ids = Vec::from_iter(load_reports.keys().copied());
    ids.sort_by_key(|id| {
        let it = load_reports[id];
        (it.is_slow(), it.regulars, it.cores > 0, id.0.wrapping_sub(me.0))
    });
    ids
}

/// Whom to ask for the layer of a block from `origin`, if some servers take no clients. Only the
/// others can have it from a fork of their own, so it comes from them and not down the tree.
pub fn layer_sources(node: &Node, origin: ServerId) -> Option<Vec<ServerId>> {
    let position = node.applier.position();
    let recent = node.load_reports.recent();
    let members = position.voters.voter_ids().chain(position.followers.keys().copied());
    let takes_clients = |id: &ServerId| recent.get(id).is_some_and(|offer| offer.cores > 0);
    let passes_on = |id: &ServerId| takes_clients(id) && !node.load_reports.is_unwell(*id);
    let (takers, rest): (Vec<_>, Vec<_>) = members.filter(|id| *id != origin).partition(passes_on);
    let is_set_apart = |id: &ServerId| recent.contains_key(id) && !takes_clients(id);
    rest.iter().any(is_set_apart).then(|| rank_sources(node.me.id, origin, takers, &rest))
}

/// The takers form a tree under `origin`, and the rest share them evenly. Gives a first choice and
/// a second, neither of which turns to `me`.
fn rank_sources(
    me: ServerId,
    origin: ServerId,
    mut takers: Vec<ServerId>,
    rest: &[ServerId],
) -> Vec<ServerId> {
    takers.push(origin);
    takers.sort_unstable_by_key(|id| id.0.wrapping_sub(origin.0));
    let parent = |place: usize| place.saturating_sub(1) / FAN_OUT;
    let first = match takers.iter().position(|id| *id == me) {
        Some(place) => parent(place),
        None => rest.iter().filter(|id| **id < me).count() % takers.len(),
    };
    let mut sources = vec![takers[first], takers[parent(first)]];
    sources.dedup();
    sources
}

/// Pings a follower's suspects, so that it returns to one without betting a block on it.
pub async fn recheck_suspects(node: Arc<Node>) {
    loop {
        tokio::time::sleep(RECHECK_EVERY).await;
        let (links, upstream) = (&node.links, upstream(&node));
        let recheck = async |id| {
            let ping = links.call::<Health>(id, Lane::Control, &Request::Ping, PING_TIMEOUT);
            if !upstream.contains(&id) || ping.await.is_ok_and(|health| health.in_touch) {
                links.trust(id);
            }
        };
        join_all(links.suspects().into_keys().map(recheck)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [ServerId; 5] = [ServerId(1), ServerId(2), ServerId(3), ServerId(4), ServerId(5)];

    fn ranks() -> Vec<(ServerId, Vec<ServerId>)> {
        let followers: Vec<_> = (6..206).map(ServerId).collect();
        followers.iter().map(|&id| (id, rank(id, &VOTERS, &followers, Some(ServerId(3))))).collect()
    }

    #[test]
    fn no_server_feeds_more_than_the_fan_out_and_the_leader_feeds_none() {
        let ranks = ranks();
        let fed_by = |relay| ranks.iter().filter(|(_, order)| order[0] == relay).count();
        assert_eq!(fed_by(ServerId(3)), 0);
        assert_eq!((1..206).map(ServerId).map(fed_by).max(), Some(FAN_OUT));
    }

    #[test]
    fn layers_come_from_servers_with_clients_evenly_and_without_a_cycle() {
        let origin = ServerId(50);
        let rest = Vec::from_iter((1..=40).map(ServerId));
        let takers = || (41..=60).map(ServerId);
        let sources =
            |me| rank_sources(me, origin, takers().filter(|id| *id != origin).collect(), &rest);
        for taker in takers() {
            assert_eq!(rest.iter().filter(|id| sources(**id)[0] == taker).count(), 2);
        }
        for me in takers().filter(|id| *id != origin) {
            let distance = |id: ServerId| id.0.wrapping_sub(origin.0);
            assert!(
                sources(me).iter().all(|id| *id > ServerId(40) && distance(*id) < distance(me))
            );
        }
    }

    #[test]
    fn a_server_that_is_catching_up_turns_to_those_without_clients() {
        let load_report =
            |cores, regulars| LoadReport { cores, regulars, is_ready: true, ..<_>::default() };
        let unready = LoadReport { is_ready: false, ..load_report(0, 0) };
        let load_reports =
            [load_report(8, 100), load_report(8, 0), load_report(0, 0), unready, load_report(0, 0)];
        let ranked = |me| rank_idlest(me, (1..).map(ServerId).zip(load_reports).collect());
        assert_eq!(ranked(ServerId(4)), [5, 3, 2, 1].map(ServerId));
        assert_eq!(ranked(ServerId(6)), [3, 5, 2, 1].map(ServerId));
    }

    #[test]
    fn every_detour_leads_towards_the_voters_and_ends_with_the_leader() {
        for (id, order) in ranks() {
            assert!(order.iter().all(|relay| *relay < id), "{id}: {order:?}");
            assert!(VOTERS.iter().all(|voter| order.contains(voter)));
            assert_eq!(order.last(), Some(&ServerId(3)));
        }
    }
}
