//! Pulls a block's layer from a peer, when no fork here has the block's content.

use crate::{
    Role,
    consensus::{self, Entry},
    node::Node,
    peer::{Incoming, Lane, Request},
    relay,
};
use bytes::Bytes;
use forkwood_store::{LayerSource, peers::layer_request};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use itertools::Itertools;
use std::time::Duration;

/// How long the peer that should have the layer first may take over it, for a small block. It is
/// slow mostly when all servers are busy, and then hashing again would be slower still.
const WAIT: Duration = Duration::from_millis(1500);
/// Any other peer may be waiting for this server in turn, so it is given little.
const BRIEF_WAIT: Duration = Duration::from_millis(50);
const SLACK: Duration = Duration::from_millis(400);
/// The next peer is asked too when no reply has begun after this.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const MOST_PEERS: usize = 4;
const IDLE_PEERS: usize = 2;

/// The source of one entry's layer.
pub struct Peers<'a> {
    node: &'a Node,
    /// Those that will have the layer without waiting for this server, best first.
    sources: Vec<ServerId>,
    /// Asked before those, while this server is catching up and so in no hurry.
    idle: Vec<ServerId>,
    wait: Duration,
}

impl<'a> Peers<'a> {
    pub fn new(node: &'a Node, entry: &Entry, relay: Option<ServerId>) -> Self {
        let origin = consensus::submission(entry).map(|submission| submission.origin);
        // If the origin has lost its fork, all the others are waiting for it.
        let origin = origin.filter(|origin| *origin != node.me.id);
        let with_forks = origin.and_then(|origin| relay::layer_sources(node, origin));
        let hops = if node.me.role == Role::Follower || with_forks.is_some() { 2 } else { 1 };
        let sources =
            with_forks.unwrap_or_else(|| Vec::from_iter(origin.map(|id| relay.unwrap_or(id))));
        let per_mib = Duration::from_millis(100 * (consensus::weight_bytes(entry) >> 20));
        let is_behind = !node.progress.lock().current || !node.in_touch();
        let mut idle = if is_behind && origin.is_some() { relay::idlest(node) } else { Vec::new() };
        idle.truncate(IDLE_PEERS);
        Self { node, sources, idle, wait: (WAIT + per_mib) * hops }
    }

    /// A block `is_old` once a peer has pruned it. A peer that has yet to apply such a block is a
    /// whole window behind, like this server, and if each waited for the other neither would catch up.
    async fn ask(&self, peer: ServerId, block: BlockNumber, is_old: bool) -> Result<Incoming> {
        let wait = match (is_old, self.sources.contains(&peer)) {
            (true, _) => Duration::ZERO,
            (false, true) => self.wait,
            (false, false) => BRIEF_WAIT,
        };
        let request = Request::StoreAfter { block, wait, request: layer_request(block) };
        self.node.links.fetch(peer, Lane::Layers, &request, wait + SLACK).await
    }

    async fn download(&self, block: BlockNumber) -> Option<Bytes> {
        let others = relay::upstream(self.node).into_iter();
        let others = others.filter(|id| !self.node.links.is_suspect(*id));
        let peers = self.idle.iter().chain(&self.sources).copied().chain(others).unique();
        let peers = Vec::from_iter(peers.take(self.idle.len() + MOST_PEERS));
        let mut peers = peers.into_iter().peekable();
        let mut asked = FuturesUnordered::new();
        let mut is_old = false;
        loop {
            let peer = peers.next();
            asked.extend(peer.map(|peer| self.ask(peer, block, is_old)));
            // A suspect may be the only one with the layer, and well again, but is not waited for.
            if peer.is_some_and(|peer| self.node.links.is_suspect(peer)) {
                continue;
            }
            let timeout = if peers.peek().is_some() { HEDGE_AFTER } else { Duration::MAX };
            let Ok(begun) = tokio::time::timeout(timeout, asked.next()).await else { continue };
            is_old |= matches!(&begun, Some(Err(error)) if error.code == Code::BlockPruned);
            match begun.and_then(Result::ok) {
                Some(incoming) => match incoming.bytes().await {
                    Ok(layer) => return Some(layer),
                    Err(error) => tracing::warn!(%block, %error, "a layer did not arrive whole"),
                },
                None if asked.is_empty() && peers.peek().is_none() => return None,
                None => {}
            }
        }
    }
}

impl LayerSource for Peers<'_> {
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(self.download(block))
    }
}
