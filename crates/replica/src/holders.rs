//! Notices that this server is cut off from holders of a spread base, so that clients go elsewhere.
//!
//! Holders that nobody hears do not count. No other server would do better, and all else still works.

use crate::{
    node::Node,
    peer::{Lane, Request},
};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// By then the voters have missed holders that are dead, too.
const ROUNDS_BEFORE_ASKING: u32 = 3;

pub async fn watch(node: Arc<Node>) {
    let mut rounds = 0;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let parts = node.applier.store().map_or(Vec::new(), |store| store.unheard_parts());
        rounds = if parts.is_empty() { 0 } else { rounds + 1 };
        let is_worse_off = rounds > ROUNDS_BEFORE_ASKING && some_voter_hears_all(&node).await;
        node.progress.lock().cut_off_from_holders = is_worse_off
            .then(|| format!("it hears no holder of parts {parts:?}, though others do"));
    }
}

async fn some_voter_hears_all(node: &Node) -> bool {
    let position = node.applier.position();
    let ask =
        |id| node.links.call::<Vec<u16>>(id, Lane::Control, &Request::UnheardParts, CHECK_EVERY);
    let others = position.voters.voter_ids().filter(|id| *id != node.me.id);
    join_all(others.map(ask)).await.iter().flatten().any(Vec::is_empty)
}
