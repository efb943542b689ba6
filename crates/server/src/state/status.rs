//! What a server counts and reports about itself.

use crate::{
    ServerConfig,
    gauges::memory::Memory,
    state::{limiting::Limiter, node::Node},
};
use forkwood_disk::hung_read;
use forkwood_proto::proto::{BlockRange, ServerStatus};
use forkwood_proto::wire::Traffic;
use forkwood_replica::{ReplicaStatus, StatusSource};
use forkwood_store::{ArchiveSummary, ClusterVersion, Store};
use forkwood_trees::{BlockNumber, Code, Error};
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::HashSet,
    net::SocketAddr,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

/// What a server of any role says of its process.
pub(crate) fn of_process(
    config: &ServerConfig,
    limiter: &Limiter,
    memory: &Memory,
    traffic: &Traffic,
    started: Instant,
    monitor: SocketAddr,
) -> ServerStatus {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    ServerStatus {
        cpu_s: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
        memory_bytes: memory.used_bytes.load(Relaxed),
        peak_memory_bytes: memory.peak_bytes.load(Relaxed),
        bytes_sent: traffic.bytes_sent.load(Relaxed),
        bytes_received: traffic.bytes_received.load(Relaxed),
        uptime_s: started.elapsed().as_secs_f64(),
        monitor: monitor.to_string(),
        hash_kernel: format!("{:?}", forkwood_trees::HashKernel::in_use()),
        version: config.build.unwrap_or(env!("CARGO_PKG_VERSION")).into(),
        newest_version: ClusterVersion::NEWEST.0,
        limits: Some(limiter.report()),
        pid: std::process::id(),
        ..ServerStatus::default()
    }
}

impl Node {
    /// Lets the leader ask for [`Self::status`]. The pointer is weak, as this owns the replica.
    pub fn share_status(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        let status = move || node.upgrade().map(|node| node.status()).unwrap_or_default();
        self.replica.set_status_source(StatusSource(Arc::new(status)));
    }

    pub fn status(&self) -> ServerStatus {
        let (replica, forks) = (self.replica.status(), self.forks.all());
        let mut pins: HashSet<_> = forks.iter().map(|fork| fork.watcher.base().number).collect();
        pins.extend(self.proposal_leases().iter().map(|lease| lease.base.number));
        let leads = replica.leader == Some(replica.id);
        let counters = self.own_counters(&replica);
        let (takes_forks, lack) = (self.takes_forks(), self.lack());
        let mut status = ServerStatus {
            id: replica.id.0,
            role: match (replica.is_member, leads) {
                _ if self.config.mirror.is_some() => "mirror".into(),
                (false, _) => "non-member".into(),
                (true, true) => "leader".into(),
                (true, false) => replica.role.to_string(),
            },
            ready: takes_forks && lack.is_none(),
            catching_up: takes_forks && lack.is_some(),
            waiting_for: hung_read().unwrap_or(replica.reason),
            joining: replica.is_joining,
            returning: replica.is_returning,
            leader: replica.leader.map(|id| id.0),
            term: replica.term,
            cluster_version: self.replica.version().0,
            applied_entries: replica.applied_entries,
            relay: replica.relay.map(|id| id.0),
            forks: forks.len() as u64,
            pins: pins.len() as u64,
            cores: self.forks.load.cores as u32,
            draining: self.draining.load(Relaxed),
            takes_clients: Some(self.config.takes_clients),
            revoked: self.gate.iter().flat_map(|gate| gate.revoked()).collect(),
            runs: self.replica.runs(),
            held_heads: self.replica.held_heads(),
            ..of_process(
                &self.config,
                &self.limiter,
                &self.memory,
                &self.traffic,
                self.started,
                self.monitor_address,
            )
        };
        add_counters(&mut status, counters);
        if let Ok(store) = self.replica.store() {
            add_store(&mut status, &store);
            add_counters(&mut status, self.blocks_left(&store, replica.room_bytes));
        }
        if let Some(holder) = self.replica.holder_status() {
            add_holder(&mut status, holder);
        }
        if let Some(lack) = lack.filter(|_| takes_forks) {
            let fault = Some(status.waiting_for).filter(|it| !it.is_empty());
            status.waiting_for = fault.map_or(lack.clone(), |fault| format!("{lack}; {fault}"));
        }
        if let (Some(limits), true) = (&status.limits, status.waiting_for.is_empty()) {
            status.waiting_for = limits.misfit.clone();
        }
        status
    }

    fn own_counters(&self, replica: &ReplicaStatus) -> Vec<(&'static str, u64)> {
        vec![
            ("reads", self.counters.reads.load(Relaxed)),
            ("writes", self.counters.writes.load(Relaxed)),
            ("digests_missed", self.counters.digests_missed.load(Relaxed)),
            ("forks_opened", self.counters.forks_opened.load(Relaxed)),
            ("requests_stopped", self.counters.requests_stopped.load(Relaxed)),
            ("witnesses_made", self.counters.witnesses_made.load(Relaxed)),
            ("witnesses_sent", self.counters.witnesses_sent.load(Relaxed)),
            ("forks_resumed", self.counters.forks_resumed.load(Relaxed)),
            ("forks_lost", self.counters.forks_lost.load(Relaxed)),
            ("calls_sent_on", self.counters.calls_sent_on.load(Relaxed)),
            ("regulars", self.forks.rebalancing.regulars()),
            ("probe_us", self.probe_us.load(Relaxed).into()),
            ("slow_by_us", self.slow_by_us.load(Relaxed).into()),
            ("stolen_percent", self.stolen_percent.load(Relaxed).into()),
            ("avoided_by_us", self.avoided_by_us.load(Relaxed).into()),
            ("log_bytes", replica.log_bytes),
            ("purged_entries", replica.purged_entries),
            ("peer_bytes_sent", replica.peer_bytes_sent),
            ("copied_bytes", replica.copied_bytes),
        ]
    }
}

fn add_counters(
    status: &mut ServerStatus,
    counters: impl IntoIterator<Item = (&'static str, u64)>,
) {
    status.counters.extend(counters.into_iter().map(|(name, count)| (name.into(), count)));
}

fn add_holder(status: &mut ServerStatus, holder: ServerStatus) {
    status.base_bytes += holder.base_bytes;
    status.disk_bytes += holder.disk_bytes;
    for (name, count) in holder.counters {
        *status.counters.entry(name).or_default() += count;
    }
    // Why it is not ready is the server's `lack`.
    if status.waiting_for.is_empty() && holder.ready {
        status.waiting_for = holder.waiting_for;
    }
}

fn add_store(status: &mut ServerStatus, store: &Store) {
    let (chain, stats) = (store.chain(), store.stats());
    status.tip = chain.tip.number.0;
    status.tip_height = chain.tip.height.0;
    status.finalized = chain.finalized.number.0;
    status.oldest_readable = chain.oldest.number.0;
    status.history_blocks = chain.history_blocks;
    status.fork_bytes = stats.fork_bytes;
    status.base_bytes = stats.base_bytes;
    status.folded = stats.folded.0;
    status.parts = stats.parts.iter().copied().map(u32::from).collect();
    status.disk_bytes = stats.base_bytes + stats.layer_bytes;
    status.counters.extend(store.publication_times());
    if let Some(archive) = store.archive() {
        add_counters(
            status,
            [
                ("archive_bytes", archive.disk_bytes),
                ("archive_gaps", archive.blocks.len() as u64 - 1),
                ("archive_faults", archive.fault.is_some().into()),
            ],
        );
        add_archive(status, archive);
    }
    add_counters(
        status,
        [
            ("layers", stats.layers),
            ("layer_bytes", stats.layer_bytes),
            ("finality_lag_blocks", stats.finality_lag_blocks),
            ("window_keys", stats.window_keys),
            ("hash_cache_bytes", stats.hash_cache_bytes),
            ("repairs", stats.repairs),
            ("key_merges", stats.key_merges),
            ("holder_rounds", stats.holder_rounds),
            ("keys_searched", stats.keys_searched),
            ("leaves_suggested", stats.leaves_suggested),
            ("scrubs", stats.scrubs),
            ("audits", stats.audits),
            ("folded_bytes", stats.folded_bytes),
            ("pruned_pins", stats.pins),
            ("proposals", stats.proposals),
            ("blocks_adopted", stats.blocks_adopted),
            ("blocks_pulled", stats.blocks_pulled),
            ("blocks_rehashed", stats.blocks_rehashed),
            ("previews", stats.previews),
            ("publications_refused", stats.publications_refused),
            ("proofs_failed", stats.proofs_failed),
        ],
    );
}

fn add_archive(status: &mut ServerStatus, archive: ArchiveSummary) {
    let range =
        |it: RangeInclusive<BlockNumber>| BlockRange { first: it.start().0, last: it.end().0 };
    status.archived = archive.blocks.into_iter().map(range).collect();
    status.disk_bytes += archive.disk_bytes;
    let gap = status.archived.last_chunk().map(|[before, after]| {
        let (last, first) = (before.last, after.first);
        format!("its archive lacks the blocks between {last} and {first}, until another has them")
    });
    let unwitnessed = Some(archive.unwitnessed).filter(|blocks| !blocks.is_empty());
    let unwitnessed = unwitnessed.map(|it| {
        format!("its archive lacks the witnesses of {it}, until another server has them")
    });
    if status.waiting_for.is_empty() {
        status.waiting_for =
            archive.fault.map(with_cure).or(gap).or(unwitnessed).unwrap_or_default();
    }
}

fn with_cure(fault: Error) -> String {
    match fault.code {
        Code::Corrupt => format!(
            "{}; that is copied from any archive that has it, and a restored backup will do",
            fault.message
        ),
        _ => fault.message,
    }
}
