//! One run of Raft on a voter: the survey before it, the gate in front of it, and its adapters.

mod backlog;
mod deliveries;
mod files;
mod followers;
mod incarnation;
mod intake;
pub mod lost;
#[cfg(test)]
mod model;
mod network;
pub mod probe;
mod propose;
mod state_machine;
mod survey;
pub mod tail;
pub mod tenure;
pub mod to_leader;
pub mod voters_file;
mod witnesses;

pub use files::{Files, verify_log};
pub use incarnation::{CLOSE_BEHIND_ENTRIES, Incarnation};
pub use propose::FULL_DISK_PATIENCE;
pub use survey::{Floor, Standing};
pub use witnesses::Witnesses;

use crate::{ReplicaConfig, schema::consensus::Types, state::node::Node};
use forkwood_trees::{Code, Error, Result, ServerId};
use network::Network;
use openraft::{LogIdOptionExt, SnapshotPolicy};
use parking_lot::Mutex;
use state_machine::StateMachine;
use std::{fmt::Display, ops::Deref, sync::Arc};

pub type Raft = openraft::Raft<Types, StateMachine>;

/// A node, with the run of Raft that it has while it is a voter. Raft itself sees only the node.
pub struct Host {
    pub shared: Arc<Node>,
    run: Mutex<Option<Arc<Incarnation>>>,
}

impl Host {
    pub fn new(node: Node) -> Self {
        Self { shared: Arc::new(node), run: Mutex::default() }
    }

    pub fn run(&self) -> Result<Arc<Incarnation>> {
        let absent = || format!("server {} is not running as a voter", self.me.id);
        self.run.lock().clone().ok_or_else(|| Code::Unavailable.because(absent()))
    }

    /// Returns the run before.
    pub fn replace_run(&self, run: Option<Arc<Incarnation>>) -> Option<Arc<Incarnation>> {
        self.progress.lock().may_vote = false;
        *self.log.lock() = run.as_ref().map(|run| run.log.clone());
        std::mem::replace(&mut self.run.lock(), run)
    }
}

impl Deref for Host {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.shared
    }
}

/// Until this returns, the voter neither votes nor acknowledges.
pub async fn start<'a>(node: &Arc<Node>, run: &'a Arc<Incarnation>) -> Result<&'a Raft> {
    let (floor, heard) = probe::survey(node, run).await;
    let log = run.log.clone();
    // A log that was opened on a full disk is not yet known to be durable.
    log.flush().await?;
    if let Some(vote) = floor.vote {
        run.raise_vote(vote).await?;
    }

    let is_below = log.index().last() < floor.last;
    let holder = if is_below { tail::source(node, run, floor, &heard).await } else { None };
    // Raft needs a state that reaches its log.
    let needed = log.index().purged.next_index().max(1);
    node.applier.want(needed);
    node.applier.reach(needed).await;
    let position = node.applier.position();
    node.applier.make_durable(position.applied()).await;
    log.skip_to(position.last.ok_or_else(|| stopped("the state was just discarded"))?).await?;
    if let Some((holder, last)) = holder.zip(floor.last)
        && let Err(error) = tail::copy(node, run, holder, position.applied(), last).await
    {
        tracing::warn!(%error, holder = holder.0, "the longest log could not be copied");
    }

    let network = Network { node: node.clone(), run: run.clone(), target: ServerId(0) };
    let applier = StateMachine::new(node.clone(), run.clone(), &position);
    let _turn = run.vote_turn.lock().await;
    let raft = Raft::new(node.me.id, raft_config(&node.config)?, network, log, applier).await;
    Ok(run.started(raft.map_err(stopped)?))
}

fn raft_config(config: &ReplicaConfig) -> Result<Arc<openraft::Config>> {
    let lease_ms = config.leader_lease.as_millis() as u64;
    let config = openraft::Config {
        cluster_name: config.cluster.clone(),
        heartbeat_interval: lease_ms / 6,
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        enable_pre_vote: Some(true),
        backoff: Some("50ms 100ms ...200ms".into()),
        // A voter campaigns only once it has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe only because such a voter learns what it forgot before it answers.
        allow_log_reversion: Some(true),
        // Upkeep purges the log by size.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Heartbeats go on while the store is stuck. The commands hold no entries, only ranges.
        enable_unbounded_state_machine_buffer: Some(true),
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    };
    Ok(Arc::new(config.validate().map_err(|e| Code::InvalidArgument.because(e.to_string()))?))
}

pub fn stopped(error: impl Display) -> Error {
    Code::Unavailable.because(format!("Raft is not running: {error}"))
}
