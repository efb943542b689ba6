//! A fork server's part in [admission](crate::raft::admission): its own, and that of the servers it needs.

use crate::{
    Role,
    peer::{HEARTBEAT_PERIOD, Request},
    raft::{Host, admission::ask},
    upkeep::relay,
};
use futures::future::join_all;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

/// Call it once the store is open, and before any peer is answered.
pub fn start_from_store(node: &Host) {
    if node.applier.store().is_err() {
        return;
    }
    let position = node.applier.position();
    let saved = position.voters.nodes().map(|(id, voter)| (*id, voter.addr.clone()));
    node.admission.start_from(saved, &node.config);
}

/// Runs a task that believes its upstream, which for a follower may be a revoked follower.
pub async fn once_upstream_is_sound(node: Arc<Host>, task: impl Future<Output = ()>) {
    if node.me.role == Role::Follower {
        node.admission.until_not_wary().await;
    }
    task.await;
}

pub async fn open(node: Arc<Host>) {
    let show_doubt = || {
        if node.me.role == Role::Follower {
            node.progress.lock().waiting = node.admission.doubt();
        }
    };
    let voters = || {
        show_doubt();
        node.run().iter().for_each(|run| node.admission.learn(&run.standing(&node, 0)));
        let position = node.applier.position();
        let peers = relay::upstream(&node).into_iter();
        peers.filter(|id| !position.followers.contains_key(id)).collect()
    };
    node.admission.ask_around(&node.links, &node.config, voters).await;
    show_doubt();
}

/// A voter that cannot catch up may be refused by a server that has just started, and all of whose voters
/// have been replaced. No hail is sure to come: there may be no leader, or it may be stuck too.
pub async fn introduce_while_stuck(node: Arc<Host>) {
    let mut committed = 0;
    loop {
        tokio::time::sleep(HEARTBEAT_PERIOD).await;
        let position = node.applier.position();
        let is_stuck = position.applied() < committed || !node.progress.lock().current;
        committed = node.run().map_or(0, |run| run.committed.load(SeqCst));
        if is_stuck {
            let others = position.followers.keys().chain(position.map.holders.keys());
            let others = BTreeSet::from_iter(others.filter(|id| **id != node.me.id));
            let request = Request::Introduce { address: node.me.address.clone() };
            join_all(others.into_iter().map(|id| ask::<()>(&node.links, *id, request.clone())))
                .await;
        }
    }
}
