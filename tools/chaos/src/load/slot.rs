//! One slot: builders, validators that replay the proposal, and a race to commit it.

use super::{Shared, traffic::Traffic};
use crate::probe::{Probe, RecordedFork};
use forkwood_trees::{BlockNumber, Op};
use futures::future::join_all;
use rand::Rng;
use std::sync::Arc;

pub async fn run(shared: Arc<Shared>) {
    let workload = &shared.workload;
    let mut traffic = shared.traffic();
    let txs = if traffic.rng.random_ratio(1, 10) { 0 } else { workload.txs_per_block };
    let proposal = traffic.block(txs);
    let mut crowd = tokio::task::JoinSet::new();
    for _ in 1..workload.builders {
        let mut traffic = shared.traffic();
        let changes = traffic.block(txs);
        crowd.spawn(take_part(shared.clone(), traffic, None, changes));
    }
    if traffic.rng.random_ratio(1, 4) {
        crowd.spawn(take_part(
            shared.clone(),
            shared.traffic(),
            None,
            traffic.with_detours(&proposal),
        ));
    }
    let builder = shared.probe.as_committer(&mut traffic.rng);
    // Each publication but the first can then extend the one before it.
    let mut in_parts = proposal.clone();
    for _ in 0..traffic.rng.random_range(0..=6_u8).saturating_sub(3) {
        in_parts.insert(traffic.rng.random_range(0..=in_parts.len()), Op::Publish);
    }
    if let Some(mut proposer) = execute(&builder, &mut traffic, None, &in_parts).await {
        if traffic.rng.random_ratio(3, 4) {
            proposer.submit(vec![Op::Publish]).await;
        }
        let base = Some(proposer.base().number);
        for _ in 0..workload.validators {
            let mut traffic = shared.traffic();
            let mut changes = traffic.recut(&proposal);
            if traffic.rng.random_ratio(1, 5) {
                changes.truncate(traffic.rng.random_range(0..=changes.len()));
                changes.extend(traffic.block(txs / 2));
            } else if traffic.rng.random_ratio(1, 4) {
                changes = traffic.with_detours(&changes);
            }
            crowd.spawn(take_part(shared.clone(), traffic, base, changes));
        }
        tokio::time::sleep(workload.slot_period.mul_f64(traffic.rng.random_range(0.0..0.2))).await;
        race(&shared, &mut traffic, proposer).await;
    }
    crowd.join_all().await;
}

/// A builder that did not get to propose, or a validator.
async fn take_part(
    shared: Arc<Shared>,
    mut traffic: Traffic,
    base: Option<BlockNumber>,
    changes: Vec<Op>,
) {
    let races = traffic.rng.random_ratio(1, if base.is_some() { 3 } else { 6 });
    let (probe, rng) = (&shared.probe, &mut traffic.rng);
    let identity = match (races, base) {
        (true, _) => probe.as_committer(rng),
        (false, None) => probe.as_proposer(rng).unwrap_or_else(|| probe.as_committer(rng)),
        (false, Some(_)) => probe.as_reader(rng),
    };
    let Some(mut fork) = execute(&identity, &mut traffic, base, &changes).await else { return };
    // A rival proposal.
    if base.is_none() && traffic.rng.random_ratio(1, 4) {
        fork.submit(vec![Op::Publish]).await;
    }
    if races {
        race(&shared, &mut traffic, fork).await;
    } else {
        shared.hold(&mut traffic, fork);
    }
}

pub async fn execute(
    identity: &Probe,
    traffic: &mut Traffic,
    base: Option<BlockNumber>,
    changes: &[Op],
) -> Option<RecordedFork> {
    let mut fork = identity.anywhere(&mut traffic.rng).fork(base).await.ok()?;
    let ops = traffic.with_reads(changes, &fork.base().trees);
    let (mut rest, mut in_flight) = (&ops[..], Vec::new());
    while !rest.is_empty() {
        let batch;
        (batch, rest) = rest.split_at(traffic.rng.random_range(1..=rest.len().min(6)));
        in_flight.push(fork.submit(batch.to_vec()));
        if traffic.rng.random_ratio(1, 4) {
            join_all(in_flight.drain(..)).await;
        }
    }
    join_all(in_flight).await;
    // A fork that was lost on the way goes on to its commit, which must then fail.
    Some(fork)
}

/// Commits, sometimes right behind a write that is still in flight. A loser carries on.
pub async fn race(shared: &Shared, traffic: &mut Traffic, mut fork: RecordedFork) {
    let verdict = match traffic.rng.random_ratio(1, 4) {
        true => fork.commit_behind(traffic.write(1)).await,
        false => fork.commit().await,
    };
    match verdict {
        Ok(header) => {
            let elsewhere = shared.probe.anywhere(&mut traffic.rng);
            let (fork, _) = tokio::join!(elsewhere.fork(Some(header.number)), elsewhere.tip());
            if let Ok(mut fork) = fork {
                fork.read_some(traffic).await;
            }
            if traffic.rng.random_ratio(1, 3) {
                elsewhere.witness(header.number, header.parent, Vec::new()).await;
            }
        }
        Err(_) if traffic.rng.random_ratio(1, 4) => {
            drop(fork.commit_behind(traffic.write(1)).await)
        }
        Err(_) => shared.hold(traffic, fork),
    }
}
