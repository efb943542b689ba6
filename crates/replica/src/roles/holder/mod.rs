//! A holder of extents. It follows no log, and does what the leader's orders say.

pub mod beating;
mod duties;
mod fold_turns;
mod node;
mod revocations;
mod service;
mod stall;
mod stamp;
mod status;

pub use node::HolderNode;
pub use stamp::{KeptExtents, revoked_on};

use crate::{
    ReplicaConfig,
    durable::directory,
    peer::{HEARTBEAT_PERIOD, PeerService},
    raft::admission::Admission,
    state::node::blocking,
    upkeep::disk_watch,
};
use forkwood_proto::proto::ServerStatus;
use forkwood_store::{Claim, Holder};
use forkwood_trees::{Code, Error, Result};
use std::sync::Arc;

/// A holder at work, on the runtime that started it. Dropping it stops it as a crash would.
pub struct Holding(pub Arc<HolderNode>);

impl Drop for Holding {
    fn drop(&mut self) {
        self.0.halt(Code::Unavailable.because("it was dropped"));
        self.0.store.send_replace(None);
    }
}

impl Holding {
    /// `None` unless the config is a holder's. The caller has claimed the data directory with other
    /// options than these, sends the heartbeats, and opens the admission.
    pub async fn start(config: ReplicaConfig, admission: Arc<Admission>) -> Result<Option<Self>> {
        let Some(own) = config.holder.clone() else { return Ok(None) };
        let holding = Self(Arc::new(HolderNode::new(config, own, admission)));
        let (node, config) = (&holding.0, holding.0.config.clone());
        if Holder::exists(&config.extents_dir()) {
            let open = move || Holder::open(&config.extents_dir(), config.store.clone());
            match blocking(open).await? {
                Err(error) if error.code == Code::Corrupt => tracing::warn!(%error, "joining anew"),
                opened => {
                    node.install(opened?)?;
                    node.admission.start_from(node.stamp.lock().voters.clone(), &node.config);
                }
            }
        }
        node.spawn(duties::run(node.clone()));
        let watched = node.clone();
        node.spawn(async move {
            watched.halt(disk_watch::failure(&watched.config.store.disk, HEARTBEAT_PERIOD).await)
        });
        Ok(Some(holding))
    }
}

/// A server that only holds. Dropping it stops it as a crash would.
pub struct HolderServer {
    holding: Holding,
    _claim: Arc<Claim>,
}

impl HolderServer {
    /// `config.members` are the servers to ask first. On an empty directory it joins as a spare.
    pub async fn start(config: ReplicaConfig) -> Result<Self> {
        let mut claiming = config.clone();
        let _claim = claiming.store.claim(&config.data_dir)?;
        blocking(move || directory::check_is_own(&claiming)).await??;
        let unset = || Code::InvalidArgument.because("a holder's config needs its zone");
        let holding = Holding::start(config, Arc::default()).await?.ok_or_else(unset)?;
        holding.0.spawn(revocations::open_admission(holding.0.clone()));
        holding.0.spawn(beating::run(holding.0.clone()));
        Ok(Self { holding, _claim })
    }

    /// For peers only: whoever reaches it can read the state.
    pub fn peer_service(&self) -> PeerService {
        PeerService::new(self.holding.0.clone())
    }

    /// As its heartbeats carry it. It blocks.
    pub fn status(&self) -> ServerStatus {
        status::status(&self.holding.0)
    }

    /// Waits until it cannot go on, as after a failed sync.
    pub async fn stopped(&self) -> Error {
        self.holding.0.stopped().await
    }
}
