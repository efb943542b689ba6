//! How a holder, which follows no log, comes by the revocations, keeps them and passes on its own.

use super::{beating::ask, node::HolderNode};
use crate::{
    peer::{HEARTBEAT_PERIOD, Request},
    schema::known_revocations::KnownRevocations,
    state::roster::Roster,
};
use forkwood_trees::{Result, ServerId};
use std::sync::Arc;
use tokio::time::sleep;

pub async fn open_admission(node: Arc<HolderNode>) {
    let known = || node.voters().into_iter().chain(*node.leader.lock()).collect();
    node.admission.ask_around(&node.links, &node.config, known).await;
}

/// A server may have been revoked while this holder was cut off. Any voter can tell, also with no leader.
/// Each is heard once in an outage that outlasts an election, since a roster is large.
pub async fn learn_revocations(node: Arc<HolderNode>, voter: ServerId) {
    let mut heard_after = None;
    loop {
        let briefed = *node.briefed.lock();
        // Without the pins, a new holder takes no call from a member whose certificate is nameless.
        let lacks_pins =
            node.config.tls.is_some() && node.config.revocations.borrow().past.pins.is_none();
        let is_due = lacks_pins
            || heard_after != Some(briefed)
                && briefed.is_none_or(|at| at.elapsed() > 5 * HEARTBEAT_PERIOD)
                && !node.stamp.lock().founding.is_empty();
        if is_due && let Ok(roster) = ask::<Roster>(&node, voter, Request::Roster).await {
            roster.enforce(&node.config);
            heard_after = Some(briefed);
            let _the_next_briefing_saves_them_too = save_revocations(&node).await;
        }
        sleep(HEARTBEAT_PERIOD).await;
    }
}

/// A name in this holder's config must bind every server, and only a fork server can log it. What
/// else it refuses it may have from a forger, or from a config that has since been corrected.
pub async fn pass_on_revocations(node: &HolderNode, via: ServerId) -> Result<()> {
    let listed = node.config.revocations.borrow().listed.clone();
    let names = node.roster.unlogged(&listed);
    if names.is_empty() || node.config.tls.is_none() {
        return Ok(());
    }
    ask(node, via, Request::Revoke(names)).await
}

pub async fn save_revocations(node: &HolderNode) -> Result<()> {
    node.save(|stamp| {
        let KnownRevocations { revoked, past, .. } = node.config.revocations.borrow().clone();
        stamp.revoked = revoked;
        stamp.set_past(past);
    })
    .await
}
