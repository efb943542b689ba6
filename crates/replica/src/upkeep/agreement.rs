//! Compares this server's chain with the voters', and stops a server whose chain differs.
//!
//! Replicas cannot diverge unless an assumption has failed or the code is wrong. If they do, a
//! server that goes on would give other answers for the same block, and no client could tell.

use crate::{
    durable::{applier::Digest, directory},
    peer::{Lane, Request},
    schema::consensus::Voters,
    state::{
        node::{Node, blocking},
        roster::Roster,
    },
    upkeep::relay,
};
use forkwood_trees::{Code, ServerId};
use futures::future::join_all;
use openraft::LogIdOptionExt;
use std::{sync::Arc, time::Duration};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long silent voters get to break a tie, before both sides of it stop.
const MOST_TIED_ROUNDS: u32 = 5;

#[derive(Debug, PartialEq)]
pub enum Finding {
    Agrees,
    /// Some voters differ, and no majority is known to be on either side.
    Tied(Vec<ServerId>),
    Outvoted(Vec<ServerId>),
}

pub async fn stop_when_diverged(node: Arc<Node>) {
    if let Some(finding) = node.stop.run_until_cancelled(watch(&node)).await {
        stop(&node, finding).await;
    }
}

pub async fn stop(node: &Node, finding: Finding) {
    let (Finding::Tied(others) | Finding::Outvoted(others)) = &finding else { return };
    let error = Code::Corrupt.because(format!(
        "the chain of server {} has diverged from that of servers {others:?}; keep a copy of its \
         data directory, and empty it if theirs is the right one",
        node.me.id
    ));
    tracing::error!(%error, "stopping");
    let is_outvoted = matches!(finding, Finding::Outvoted(_));
    let (store, config) = (node.applier.discard(), node.config.clone());
    node.halt(error);
    let noted = blocking(move || {
        drop(store);
        is_outvoted.then(|| directory::update(&config, |it| it.has_diverged = true))
    });
    if let Ok(Some(Err(error))) = noted.await {
        tracing::error!(%error, "after a restart, this server must find again that it diverged");
    }
}

/// Returns the finding on which this server must stop.
async fn watch(node: &Node) -> Finding {
    let mut tied_rounds = 0;
    loop {
        tokio::time::sleep(COMPARE_EVERY).await;
        let position = node.applier.position();
        // Many followers would be too many for the voters, so each asks its relay first.
        if !position.is_voter(node.me.id)
            && let Ok(relay) = relay::choose(node)
            && agrees_with(node, relay).await == Some(true)
            && tied_rounds == 0
        {
            continue;
        }
        let ask = |id| async move {
            match agrees_with(node, id).await {
                Some(false) if !may_contradict(node, id).await => (id, None),
                answer => (id, answer),
            }
        };
        match judge(&join_all(position.voters.voter_ids().map(ask)).await) {
            Finding::Agrees => tied_rounds = 0,
            Finding::Tied(_) if tied_rounds < MOST_TIED_ROUNDS => tied_rounds += 1,
            finding => return finding,
        }
    }
}

/// Whether a peer has the same chain. `None` if it is silent, or too far ahead or behind to
/// compare.
async fn agrees_with(node: &Node, peer: ServerId) -> Option<bool> {
    if peer == node.me.id {
        return Some(true);
    }
    let position = node.applier.position();
    let request = Request::Digest { applied: position.applied() };
    let reply = node.links.call::<Option<Digest>>(peer, Lane::Control, &request, PEER_TIMEOUT);
    let theirs = reply.await.ok()??;
    // In one history, no entry follows that of a later leader.
    if theirs.last?.leader_id > position.last?.leader_id {
        return Some(false);
    }
    let own =
        node.applier.digest_up_to(theirs.applied).filter(|it| it.applied == theirs.applied)?;
    Some(own == theirs)
}

/// A peer that has gone back to before this voter was added, or to before a follower's voters, is
/// the one that must give way.
async fn may_contradict(node: &Node, peer: ServerId) -> bool {
    let (me, position) = (node.me.id, node.applier.position());
    let roster = node.links.call::<Roster>(peer, Lane::Control, &Request::Roster, PEER_TIMEOUT);
    roster.await.is_ok_and(|it| !it.is_from_before_voter(me, &position))
}

/// Compares with committed voters that this server has only been told of. They may be too far ahead
/// to have a digest for it, but they keep every header.
pub async fn compare_with_later(node: &Node, later: &Voters) -> Finding {
    let Ok(tip) = node.applier.store().map(|store| store.tip()) else { return Finding::Agrees };
    let position = node.applier.position();
    if position.last.index() >= later.log_id().index() && position.voters.log_id() < later.log_id()
    {
        return outvoted_by(node, later);
    }
    let Some(state) = node.applier.digest_up_to(u64::MAX) else { return Finding::Agrees };
    let request = &Request::HasHad { state, block: (*tip).clone() };
    let ask = |id| async move {
        match id == node.me.id {
            true => (id, Some(true)),
            false => (id, node.links.call(id, Lane::Control, request, PEER_TIMEOUT).await.ok()),
        }
    };
    let round = async || judge(&join_all(later.voter_ids().map(ask)).await);
    match round().await {
        // A round that spans the end of a partition hears only some of them.
        tie @ Finding::Tied(_) => {
            Some(round().await).filter(|it| *it != Finding::Agrees).unwrap_or(tie)
        }
        finding => finding,
    }
}

pub fn outvoted_by(node: &Node, voters: &Voters) -> Finding {
    Finding::Outvoted(voters.voter_ids().filter(|id| *id != node.me.id).collect())
}

fn judge(voters: &[(ServerId, Option<bool>)]) -> Finding {
    let with = |answer| voters.iter().filter(move |(_, agrees)| *agrees == Some(answer));
    let others: Vec<_> = with(false).map(|(id, _)| *id).collect();
    if others.is_empty() || with(true).count() > voters.len() / 2 {
        Finding::Agrees
    } else if others.len() > voters.len() / 2 {
        Finding::Outvoted(others)
    } else {
        Finding::Tied(others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_settles_a_difference() {
        let (same, other) = (Some(true), Some(false));
        assert_eq!(
            judge(&[(ServerId(1), same), (ServerId(2), None), (ServerId(3), None)]),
            Finding::Agrees
        );
        assert_eq!(
            judge(&[(ServerId(1), same), (ServerId(2), same), (ServerId(3), other)]),
            Finding::Agrees
        );
        assert_eq!(
            judge(&[(ServerId(1), same), (ServerId(2), None), (ServerId(3), other)]),
            Finding::Tied(vec![ServerId(3)])
        );
        assert_eq!(
            judge(&[(ServerId(1), same), (ServerId(2), other), (ServerId(3), other)]),
            Finding::Outvoted(vec![ServerId(2), ServerId(3)])
        );
    }
}
