//! A voter: learns what it may have forgotten, then runs Raft until something breaks.

mod admin;
mod files;
mod handover;
#[cfg(test)]
mod model;
mod network;
mod probe;
mod reconfigure;
mod run;
mod state_machine;
mod survey;
mod upkeep;

pub use admin::{Order, administer};
pub use files::{Files, verify_log};
pub use handover::hand_over;
pub use run::Run;

use crate::{
    ReplicaConfig,
    consensus::Types,
    node::{Node, blocking},
};
use forkwood_trees::{Code, Error, Result};
use network::Network;
use openraft::{LogIdOptionExt, RaftLogReader, SnapshotPolicy, storage::RaftLogStorage};
use state_machine::StateMachine;
use std::{convert::Infallible, fmt::Display, sync::Arc, time::Duration};

type Raft = openraft::Raft<Types, StateMachine>;

const RESTART_PAUSE: Duration = Duration::from_millis(500);

/// Runs Raft until the replica stops. After a failure it starts again, as if from a crash.
pub async fn supervise(node: Arc<Node>) {
    while !node.stop.is_cancelled() {
        let Err(error) = node.unless_stopped(one_run(&node)).await;
        let run = node.run.lock().take();
        if let Some(run) = run {
            run.close().await;
        }
        if node.stop.is_cancelled() {
            return;
        }
        tracing::error!(%error, "Raft stopped; starting it again");
        node.leader.send_replace(None);
        node.progress.lock().waiting = Some(error.message);
        node.stop.run_until_cancelled(tokio::time::sleep(RESTART_PAUSE)).await;
    }
}

async fn one_run(node: &Arc<Node>) -> Result<Infallible> {
    let files = Files::new(&node.config);
    let run = Arc::new(blocking(move || Run::open(files)).await??);
    *node.run.lock() = Some(run.clone());
    let work = async {
        let raft = start_raft(node, &run).await?;
        upkeep::run(node, &run, raft).await
    };
    tokio::select! {
        failure = work => failure,
        never = probe::run(node, &run) => never,
    }
}

/// Until this returns, the voter neither votes nor acknowledges.
async fn start_raft<'a>(node: &Arc<Node>, run: &'a Arc<Run>) -> Result<&'a Raft> {
    let floor = probe::survey(node, run).await;
    let mut log = run.log.clone();
    if let Some(vote) = floor.vote
        && log.read_vote().await?.is_none_or(|own| own < vote)
    {
        log.save_vote(&vote).await?;
    }

    // Raft needs a state that reaches its log.
    let needed = log.index().purged.next_index().max(1);
    node.machine.want(needed);
    node.machine.reach(needed).await;
    let position = node.machine.position();
    node.machine.make_durable(position.applied()).await;
    log.skip_to(position.last.ok_or_else(|| stopped("the state was just discarded"))?).await?;

    let network = Network { node: node.clone(), run: run.clone(), target: 0 };
    let machine = StateMachine::new(node.clone(), run.clone(), &position);
    let raft = Raft::new(node.me.id, raft_config(&node.config)?, network, log, machine).await;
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

fn stopped(error: impl Display) -> Error {
    Code::Unavailable.because(format!("Raft is not running: {error}"))
}
