//! Gets revocations into the log.

use crate::{
    Revocations, Revoked,
    raft::Host,
    roles::{identities::members_named, submit::submit},
    schema::consensus::Action,
};
use forkwood_trees::{Code, Result};
use std::{sync::Arc, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The admin who asks stays one, so the cluster never loses its last.
pub async fn revoke(node: &Host, name: Revoked, by: Option<&str>) -> Result<()> {
    if let Some(by) = by.filter(|by| name.names(by)) {
        return Err(Code::InvalidArgument.because(format!(
            "{by:?} cannot revoke itself, as it may be the last admin; do it as another, which \
             `forkwood issue client NAME --role admin` makes"
        )));
    }
    // To revoke a member would get round all that guards a removal.
    if let Some(id) = members_named(node, &name).await?.first() {
        return Err(Code::InvalidArgument.because(format!(
            "that is the identity of server {id}, on which the cluster counts; first run \
             `forkwood admin remove {id}`"
        )));
    }
    let names = Revocations::from_iter([name]);
    submit(node, Action::Revoke { names: names.clone(), by: by.map(String::from) }).await?;
    let is_void = !names.without(&node.config.revocations.borrow().revoked).is_empty();
    by.filter(|_| is_void).map_or(Ok(()), |by| Err(Revocations::refusal(by)))
}

/// Call it once this server has all that was acknowledged before its start. It returns when the log
/// has all that this server refuses, such as the names in a config of an earlier release.
pub async fn reconcile(node: &Host) {
    let known = &node.config.revocations;
    known.send_if_modified(|known| !std::mem::replace(&mut known.is_caught_up, true));
    log_known(node).await;
}

/// Logs the names that are added to this server's config while it runs.
pub async fn keep_reconciled(node: Arc<Host>) {
    let mut known = node.config.revocations.subscribe();
    while known.changed().await.is_ok() {
        if known.borrow().is_caught_up {
            // Most news comes from the log, a moment before the position has it.
            node.applier.reach(node.read_index.count().await).await;
            log_known(&node).await;
        }
    }
}

async fn log_known(node: &Host) {
    let known = &node.config.revocations;
    loop {
        let names = known.borrow().revoked.without(&node.applier.position().registry.revoked);
        if names.is_empty() {
            return;
        }
        tracing::info!(?names, "revoking on every server what this one's config lists");
        if submit(node, Action::Revoke { names, by: None }).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
