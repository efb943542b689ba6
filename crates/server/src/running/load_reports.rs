//! Tells the other servers of this one's load and speed, and acts on what they tell.

use crate::{
    gauges::{
        probe::Probe,
        rebalancing::{LOAD_REPORT_LIFE, avoided_servers},
        slowness::Slowness,
        stolen::Stolen,
    },
    state::node::Node,
};
use forkwood_replica::LoadReport;
use forkwood_trees::BlockNumber;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

const PERIOD: Duration = Duration::from_secs(1);

pub(crate) fn report_load(node: &Node) {
    let (takes_clients, is_closed) = (node.config.takes_clients, node.config.local_clients_only);
    node.replica.report_load(LoadReport {
        cores: if takes_clients && !is_closed { node.forks.load.cores as u32 } else { 0 },
        is_local_only: takes_clients && is_closed,
        is_ready: node.takes_forks(),
        is_voter: node.replica.status().role == forkwood_replica::Role::Voter,
        copy: node.replica.own_copy(),
        regulars: node.forks.rebalancing.regulars() as u32,
        probe_us: node.probe_us.load(Relaxed),
        slow_by_us: node.slow_by_us.load(Relaxed),
        stolen_percent: node.stolen_percent.load(Relaxed),
        next_entry: node.replica.next_entry(),
        ..LoadReport::default()
    });
}

pub(crate) async fn run(node: Arc<Node>, mut probe: Probe) {
    let (me, mut slowness) = (node.config.id, Slowness::default());
    let proc_stat = node.config.proc_stat.clone().unwrap_or("/proc/stat".into());
    let mut stolen = Stolen::default();
    loop {
        let began = Instant::now();
        tokio::time::sleep(PERIOD).await;
        let tip = node.replica.store().map(|store| store.tip().number);
        node.forks.rebalancing.forget_absent(tip.unwrap_or(BlockNumber(u64::MAX)));

        let reading = probe.read(node.replica.network_delay());
        let probe_us = u32::try_from(reading.as_micros()).unwrap_or(u32::MAX);
        let mut peers = node.replica.load_reports(LOAD_REPORT_LIFE);
        peers.retain(|id, peer| *id != me && peer.probe_us > 0);
        let (span, peers) = (began.elapsed(), Vec::from_iter(peers.into_values()));
        let slow_by_us = match node.replica.has_a_large_entry() {
            true => slowness.excuse(span),
            false => slowness.judge(probe_us, span, &peers),
        };
        node.probe_us.store(probe_us, Relaxed);
        match (node.slow_by_us.swap(slow_by_us, Relaxed), slow_by_us) {
            (0, 1..) => {
                tracing::warn!(probe_us, slow_by_us, "this machine is slower than the rest")
            }
            (1.., 0) => tracing::info!(probe_us, "this machine no longer counts as slow"),
            _ => {}
        }
        node.stolen_percent.store(stolen.read(&proc_stat), Relaxed);
        report_load(&node);
        let load_reports = node.replica.load_reports(LOAD_REPORT_LIFE);
        node.avoided_by_us.store(avoided_servers(&load_reports).remove(&me).unwrap_or(0), Relaxed);
        node.forks.rebalancing.review(me, &load_reports);
    }
}
