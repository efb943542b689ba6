//! Slowly rereads the log and the `chain` file, and repairs them while the peers' copies are sound.
//!
//! Neither is read in normal service. Damage would otherwise build up on every voter unseen, and
//! show only at a restart of all.

use crate::{
    peer::{Lane, Request},
    state::node::{Node, blocking},
    upkeep::relay,
};
use forkwood_store::ChainCheck;
use forkwood_trees::{Code, Result};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// The pause between two passes.
const PAUSE: Duration = Duration::from_secs(5);
/// The store's own scrub keeps the rest of the configured rate.
const RATE_DIVISOR: u64 = 4;
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn scrub_log(node: Arc<Node>) {
    loop {
        sleep(PAUSE).await;
        let Some(log) = node.log.lock().clone().filter(|_| bytes_per_s(&node) > 0) else {
            continue;
        };
        for number in log.segment_numbers().await.unwrap_or_default() {
            // An error means that the log has been closed.
            let Ok(bytes) = log.scrub(number).await else { break };
            if !throttle(&node, bytes).await {
                break;
            }
        }
    }
}

pub async fn scrub_chain(node: Arc<Node>) {
    let mut from = 0;
    loop {
        if from == 0 {
            sleep(PAUSE).await;
        }
        // A reader that meets damage starts a pass at full speed.
        let is_urgent = node.damage().is_some();
        if !is_urgent && bytes_per_s(&node) == 0 {
            from = 0;
            continue;
        }
        let next = chain_step(&node, from).await.unwrap_or_else(|error| {
            tracing::debug!(%error, "the pass over the chain file ended early");
            0
        });
        if !is_urgent {
            throttle(&node, next.saturating_sub(from)).await;
        }
        from = next;
    }
}

/// Returns where to go on, which is 0 at the end.
async fn chain_step(node: &Node, from: u64) -> Result<u64> {
    let store = node.applier.store()?;
    let resume = match blocking(move || store.check_chain_file(from)).await?? {
        ChainCheck::SoundUpTo(next) => return Ok(next),
        ChainCheck::SoundToTheEnd => return Ok(0),
        ChainCheck::Damaged { resume } => resume,
    };
    // The record at `from` is itself damaged, and a repair needs the one before it.
    if resume == 0 && from > 0 {
        return Ok(0);
    }
    let mut failure = Code::Unavailable.because("there is no peer");
    for peer in relay::upstream(node) {
        let repair = async {
            let request = Request::ChainRecords { from: resume };
            let theirs: Vec<_> =
                node.links.call(peer, Lane::Copies, &request, PEER_TIMEOUT).await?;
            let store = node.applier.store()?;
            blocking(move || store.repair_chain_file(resume, &theirs)).await?
        };
        match repair.await {
            Ok(()) => {
                tracing::warn!(
                    peer = peer.0,
                    after_byte = resume,
                    "repaired damaged records of the chain"
                );
                return Ok(resume);
            }
            Err(error) => failure = error,
        }
    }
    tracing::error!(error = %failure, after_byte = resume, "the chain file is damaged");
    Err(failure)
}

fn bytes_per_s(node: &Node) -> u64 {
    node.config.store.budgets().scrub_bytes_per_s.div_ceil(RATE_DIVISOR)
}

/// Waits for as long as `bytes` take at a rate that may change. Returns whether the scrub is still on.
async fn throttle(node: &Node, mut bytes: u64) -> bool {
    while let rate @ 1.. = bytes_per_s(node) {
        if bytes == 0 {
            return true;
        }
        let step = bytes.min(rate);
        sleep(Duration::from_secs_f64(step as f64 / rate as f64)).await;
        bytes -= step;
    }
    false
}
