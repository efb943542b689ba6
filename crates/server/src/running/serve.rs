//! A server's life: founding its data, and running until it is to stop.

use crate::{
    ServerConfig,
    api::calls::Router,
    monitor,
    running::{full_disk::once_there_is_room, holder, listener::Listener, stopping, upkeep},
    settings::credentials::Identity,
    state::{
        limiting::Limiter,
        node::Node,
        tasks::{Tasks, control_threads},
    },
    transport::gate::{Gate, check_names_its_cluster, own_certificate_check},
};
use forkwood_control::FirstHolders;
use forkwood_replica::{Replica, ReplicaConfig, Role};
use forkwood_store::{Options, Store};
use forkwood_trees::{Code, Genesis, HashKernel, Result};
use std::sync::Arc;

/// Creates the data of one of a new cluster's servers. Without this, a server only ever joins.
pub fn found(
    config: &ServerConfig,
    genesis: &Genesis,
    history_blocks: u64,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    forkwood_replica::found(&checked_founder(config)?, genesis, history_blocks, progress)
}

/// [`found`] with a store of the caller's making, as in [`forkwood_replica::found_with`].
pub fn found_with(
    config: &ServerConfig,
    first_holders: FirstHolders,
    create: impl FnOnce(&Options) -> Result<()>,
    check: impl FnOnce(&Store) -> Result<()>,
) -> Result<()> {
    let config = ReplicaConfig { first_holders, ..checked_founder(config)? };
    forkwood_replica::found_with(&config, create, check)
}

fn checked_founder(config: &ServerConfig) -> Result<ReplicaConfig> {
    let checked = checked(config)?;
    check_names_its_cluster(config).map(|()| checked)
}

fn checked(config: &ServerConfig) -> Result<ReplicaConfig> {
    config.validate()?;
    config.check_may_record()?;
    check_hash_kernel()?;
    let config = config.replica_config()?;
    forkwood_replica::check_voters_file(&config).map(|()| config)
}

/// Runs a server until `shutdown` is ready, or until its replica can go on no longer.
///
/// It does not wait for its threads, since a disk may hang one for good. A thread that is still at
/// work keeps the data directory locked until it has finished, or the process ends.
pub async fn serve(config: ServerConfig, shutdown: impl Future<Output = ()>) -> Result<()> {
    let replica_config = checked(&config)?;
    let following = super::listed_names::follow(
        config.file.clone(),
        config.cluster.clone(),
        replica_config.revocations.clone(),
    );
    tokio::select! {
        ended = Box::pin(run(config, replica_config, shutdown)) => ended,
        never = following => match never {},
    }
}

async fn run(
    config: ServerConfig,
    mut replica_config: ReplicaConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let revocations = replica_config.revocations.clone();
    let gate_for = |protocol| Gate::new(&config, protocol, revocations.subscribe());
    let gate = gate_for("h2")?;
    let check_own = own_certificate_check(&config, revocations.subscribe());
    let limiter = Limiter::of(&config, &mut replica_config)?;
    if config.mirror.is_some() {
        // The cluster's revocations and limits are not for the clients of this server's owner.
        (replica_config.revocations, replica_config.take_limits) = Default::default();
    } else {
        let for_peers = config.tls.as_ref().map(|files| files.for_client_if(check_own));
        replica_config.tls = for_peers.transpose()?.map(Into::into);
        replica_config.admit_peer = gate.clone().map(Gate::for_dialling);
        replica_config.pin_of =
            gate.clone().map(|it| Arc::new(move |id, cert| it.pin_of(id, cert)) as _);
        replica_config.own_name = gate.clone().map(|it| Arc::new(move || it.own_name()) as _);
        replica_config.name_in = gate.is_some().then_some(|it| Identity::from_certificate(it).name);
    }
    let bind_monitor = async || monitor::Listener::bind(&config, gate_for("http/1.1")?).await;
    if config.member()?.role == Role::Holder {
        let monitor = bind_monitor().await?;
        return tokio::select! {
            ended = holder::serve(&config, replica_config, limiter, gate, monitor) => ended,
            () = shutdown => Ok(()),
        };
    }
    let listener = Listener::bind(&config, gate.clone()).await?;
    let monitor = bind_monitor().await?;
    replica_config.store.admit_copy = Some(limiter.admission.clone().admit_copy());
    let mut shutdown = std::pin::pin!(shutdown);
    let (tasks, owner) = Tasks::new();
    // Opening may upgrade the store or build its indexes, and can be cut short at any point.
    let replica = tokio::select! {
        biased;
        started = once_there_is_room(Replica::start, replica_config) => started?,
        () = &mut shutdown => return Ok(()),
        never = monitor.run_while_starting(&tasks) => match never {},
    };
    if let Some(Err(refusal)) = gate.as_ref().map(|gate| gate.check_may_start(&config)) {
        replica.shutdown().await;
        return Err(refusal);
    }
    let control = control_threads()?;
    let probe = crate::gauges::probe::Probe::start(&config.data_dir)?;
    let node = Node::new(
        config,
        replica,
        limiter,
        gate,
        tasks.clone(),
        control.handle().clone(),
        monitor.address,
    );
    crate::running::load_reports::report_load(&node);
    node.share_status();
    let (router, health) = Router::new(node.clone());
    health.set_service_status("", tonic_health::ServingStatus::NotServing).await;
    node.spawn(upkeep::run(node.clone(), health));
    node.spawn(crate::running::reclaiming::run(node.clone()));
    node.spawn(crate::running::load_reports::run(node.clone(), probe));
    node.spawn(crate::state::catching_up::run(node.clone()));
    node.spawn_on(&node.control, crate::state::readiness::run(node.clone()));
    node.spawn(listener.run(router));
    node.spawn_on(&node.control, monitor.run(monitor::Monitor::start(node.clone()), tasks));
    let (id, address) = (node.config.id, &node.config.member()?.address);
    tracing::info!(id = id.0, address, monitor = %node.monitor_address, "listening");

    let result = tokio::select! {
        failure = node.replica.stopped() => Err(failure),
        () = shutdown => Ok(()),
    };
    let (limit, is_requested) = (node.config.stop_timeout(), result.is_ok());
    let stop = async move {
        if is_requested {
            stopping::wind_down(&node).await;
        }
        // Peers must still be heard while the leadership is handed over.
        node.replica.shutdown().await;
        owner.end().await;
    };
    let stopped = stopping::in_time(limit, control.handle(), stop).await;
    result.and(stopped)
}

/// A server that hashed wrongly would take its own sound files for damaged, and replace them.
fn check_hash_kernel() -> Result<()> {
    if HashKernel::Auto.passes_self_test() {
        return Ok(());
    }
    Err(Code::Unavailable.because(format!(
        "the {:?} hash kernel gives wrong hashes on this processor; \
         FORKWOOD_PORTABLE_HASH=1 selects the portable one",
        HashKernel::in_use()
    )))
}
