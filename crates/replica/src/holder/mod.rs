//! A server that only holds extents. It follows no log, and does what the leader's orders say.

mod beating;
mod duties;
mod node;
mod service;
mod stall;
mod status;

pub use node::HolderConfig;

use crate::{
    ReplicaConfig, disk_watch,
    node::blocking,
    peer::{HEARTBEAT_PERIOD, PeerService},
};
use forkwood_proto::proto::ServerStatus;
use forkwood_store::{Holder, HolderStats};
use forkwood_trees::{Code, Error, Result};
use node::HolderNode;
use std::sync::Arc;

/// A running holder, on the runtime that started it. Dropping it stops it as a crash would.
pub struct HolderServer(Arc<HolderNode>);

impl Drop for HolderServer {
    fn drop(&mut self) {
        self.0.halt(Code::Unavailable.because("it was dropped"));
        self.0.store.send_replace(None);
    }
}

impl HolderServer {
    /// `config.members` are the servers to ask first. On an empty directory it joins as a spare.
    pub async fn start(config: ReplicaConfig, holder: HolderConfig) -> Result<Self> {
        let server = Self(Arc::new(HolderNode::new(config, holder)));
        let (node, config) = (&server.0, server.0.config.clone());
        if Holder::exists(&config.data_dir) {
            let open = move || Holder::open(&config.data_dir, config.store.clone());
            node.install(blocking(open).await??)?;
        }
        node.spawn(beating::run(node.clone()));
        node.spawn(duties::run(node.clone()));
        let watched = node.clone();
        node.spawn(async move {
            watched.halt(disk_watch::failure(&watched.config.store.disk, HEARTBEAT_PERIOD).await)
        });
        Ok(server)
    }

    /// For peers only: whoever reaches it can read the state.
    pub fn peer_service(&self) -> PeerService {
        PeerService::new(self.0.clone())
    }

    /// `None` until a new holder has joined.
    pub fn stats(&self) -> Option<HolderStats> {
        self.0.store().ok().map(|store| store.stats())
    }

    /// As its heartbeats carry it. It blocks.
    pub fn status(&self) -> ServerStatus {
        status::status(&self.0)
    }

    /// Waits until it cannot go on, as after a failed sync.
    pub async fn stopped(&self) -> Error {
        self.0.stopped().await
    }
}
