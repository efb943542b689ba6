//! Tells the other servers of this one's load, and acts on what they tell.

use crate::{
    node::Node,
    rebalancing::{LOAD_REPORT_LIFE, gathering, is_open},
    steal::Ticks,
};
use forkwood_replica::LoadReport;
use forkwood_trees::{BlockNumber, ServerId};
use std::{sync::Arc, time::Duration};

const PERIOD: Duration = Duration::from_secs(1);

/// For `Describe`: the servers on which validators gather, or none if any server will do.
pub(crate) fn validator_servers(node: &Node) -> Vec<ServerId> {
    let load_reports = node.replica.load_reports(LOAD_REPORT_LIFE);
    let gathering = gathering(&load_reports);
    let is_all =
        gathering.len() == load_reports.values().filter(|load_report| is_open(load_report)).count();
    if is_all { Vec::new() } else { gathering.into_iter().collect() }
}

pub(crate) fn report_load(node: &Node) {
    let config = &node.config;
    let (stolen_percent, is_slow) = node.forks.rebalancing.stolen();
    node.replica.report_load(LoadReport {
        cores: if config.takes_clients { node.forks.load.cores as u32 } else { 0 },
        is_ready: node.is_ready(),
        is_voter: node.replica.status().role == forkwood_replica::Role::Voter,
        copy: config.spread.as_ref().map(|spread| spread.copy),
        regulars: node.forks.rebalancing.regulars() as u32,
        stolen_percent,
        is_slow,
        next_entry: node.replica.next_entry(),
    });
}

pub(crate) async fn run(node: Arc<Node>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        let tip = node.replica.store().map(|store| store.tip().number);
        node.forks.rebalancing.forget_absent(tip.unwrap_or(BlockNumber(u64::MAX)));
        if let Some(ticks) = Ticks::now() {
            let is_slow = node
                .forks
                .rebalancing
                .note_steal(ticks, &node.replica.load_reports(LOAD_REPORT_LIFE));
            if node.forks.load.set_slow(is_slow) != is_slow {
                tracing::info!(
                    is_slow,
                    "the time that this machine's host takes from it has changed"
                );
            }
        }
        report_load(&node);
        node.forks.rebalancing.review(node.config.id, &node.replica.load_reports(LOAD_REPORT_LIFE));
    }
}
