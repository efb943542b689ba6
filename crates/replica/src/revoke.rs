//! Gets revocations into the log.

use crate::{consensus::Action, raft::Host, submit::submit};
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Call it once this server has all that was acknowledged before its start. It returns when the log
/// has all that this server refuses, such as the names in a config of an earlier release.
pub async fn reconcile(node: &Host) {
    let known = &node.config.revocations;
    known.send_if_modified(|known| !std::mem::replace(&mut known.is_caught_up, true));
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
