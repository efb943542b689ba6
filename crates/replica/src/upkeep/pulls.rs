//! Gets the layers for a run of entries, so that a distant server spends no round trip on each.
//!
//! A block's layer is pulled together with those of the next few. It is also some twenty times the
//! size of the entry, so a server that is behind hashes the steps where the link is slower than that.

use crate::{
    schema::consensus::{self, Action, Entry},
    state::node::Node,
    upkeep::layers::{self, Peers},
};
use bytes::Bytes;
use forkwood_store::{LayerSource, gather::Ways};
use forkwood_trees::{BlockNumber, ServerId};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// Of the entries whose layers are pulled early. Those can take forty times as much memory.
const AHEAD_BYTES: u64 = 1 << 20;
const AHEAD_BLOCKS: usize = 16;
/// How long a pull may take before hashing is the quicker way, and how much more for each MiB of the
/// entry.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_PER_MIB: Duration = Duration::from_secs(1);

/// Dropping it ends the pulls that are under way.
pub struct Pulls {
    node: Arc<Node>,
    relay: Option<ServerId>,
    begun: Mutex<BTreeMap<BlockNumber, Pull>>,
    ways: Arc<Ways>,
    /// The last block whose pull took too long.
    given_up: Mutex<Option<BlockNumber>>,
}

struct Pull {
    layer: AbortOnDropHandle<Option<Bytes>>,
    overdue_at: Instant,
}

struct Source<'a> {
    pulls: &'a Pulls,
    entry: &'a Entry,
    later: &'a [Entry],
}

impl Pulls {
    /// `relay` is the server that the entries came from, unless they are from this one's log.
    pub fn new(node: &Arc<Node>, relay: Option<ServerId>) -> Self {
        let (begun, ways, given_up) = Default::default();
        Self { node: node.clone(), relay, begun, ways, given_up }
    }

    /// Applies `entry`, which the `later` ones follow.
    pub async fn apply(&self, entry: &Entry, later: &[Entry]) {
        self.node.applier.apply(entry, &Source { pulls: self, entry, later }).await;
    }

    fn begin(&self, block: BlockNumber, entry: &Entry) -> Pull {
        let (node, peers) = (self.node.clone(), Peers::new(&self.node, entry, self.relay));
        let ways = self.ways.clone();
        let download = async move { peers.download(&node, block, &ways).await };
        let mib = consensus::weight_bytes(entry) as f64 / f64::from(1 << 20);
        Pull {
            layer: AbortOnDropHandle::new(self.node.runtime.spawn(download)),
            overdue_at: Instant::now() + PATIENCE + PATIENCE_PER_MIB.mul_f64(mib),
        }
    }

    async fn layer(&self, block: BlockNumber, entry: &Entry, later: &[Entry]) -> Option<Bytes> {
        let early = {
            let mut begun = self.begun.lock();
            begun.retain(|it, _| *it >= block);
            begun.remove(&block)
        };
        let given_up = *self.given_up.lock();
        let has_had_a_hashings_time = early.is_some() && given_up.map(next) == Some(block);
        let Pull { layer, overdue_at } = early.unwrap_or_else(|| self.begin(block, entry));
        for (block, entry) in likely_blocks(block, later) {
            self.begun.lock().entry(block).or_insert_with(|| self.begin(block, entry));
        }
        // Hashing needs the leaves. If it is asked for the same block again, hashing has failed.
        let has_leaves = self.node.applier.store().is_ok_and(|store| !store.is_top_only());
        if !has_leaves || given_up == Some(block) || !layers::is_behind(&self.node) {
            return layer.await.ok()?;
        }
        let deadline = if has_had_a_hashings_time { Instant::now() } else { overdue_at };
        let pulled = timeout_at(deadline, layer).await;
        pulled.inspect_err(|_| *self.given_up.lock() = Some(block)).ok()?.ok()?
    }
}

impl LayerSource for Source<'_> {
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(self.pulls.layer(block, self.entry, self.later))
    }
}

fn next(block: BlockNumber) -> BlockNumber {
    BlockNumber(block.0 + 1)
}

/// The next blocks after `tip`, with their entries. A wrong guess only wastes a request, since each
/// layer is checked against the entry that it is used for.
fn likely_blocks(mut tip: BlockNumber, later: &[Entry]) -> Vec<(BlockNumber, &Entry)> {
    let (mut blocks, mut bytes) = (Vec::new(), 0);
    for entry in later {
        bytes += consensus::weight_bytes(entry);
        if bytes > AHEAD_BYTES || blocks.len() == AHEAD_BLOCKS {
            break;
        }
        if let Some(Action::Chain(command)) = consensus::submission(entry).map(|it| &it.action)
            && let Some(candidate) = command.candidate()
            && (candidate.base == tip || command.links().parent.is_some())
        {
            tip = next(tip);
            blocks.push((tip, entry));
        }
    }
    blocks
}
