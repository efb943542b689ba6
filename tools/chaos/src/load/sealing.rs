//! Sealing a chain of proposals, and validating one.

use super::{Shared, Traffic};
use crate::probe::RecordedFork;
use forkwood_trees::{Op, Proposal, ProposalId};

/// A proposal with the changes that led to it.
pub struct Built {
    pub proposal: Proposal,
    pub changes: Vec<Op>,
}

/// Seals one proposal for each block, for as long as the fork lives.
pub async fn build(
    fork: &mut RecordedFork,
    traffic: &mut Traffic,
    blocks: &[Vec<Op>],
) -> Vec<Built> {
    let mut chain = Vec::new();
    for changes in blocks {
        fork.submit(traffic.with_reads(changes, &fork.trees())).await;
        let mut sealed = fork.seal().await;
        if sealed.is_err() {
            let checkpoints = changes.iter().filter(|op| **op == Op::Checkpoint);
            fork.submit(checkpoints.map(|_| Op::Keep).collect()).await;
            sealed = fork.seal().await;
        }
        let Ok(proposal) = sealed else { break };
        chain.push(Built { proposal, changes: changes.clone() });
    }
    chain
}

/// A reader forks `parent`, which must fail unless that is published, and makes the changes.
pub async fn validate(shared: &Shared, parent: ProposalId, changes: Vec<Op>) {
    let mut traffic = shared.traffic();
    let reader = shared.probe.as_reader(&mut traffic.rng).anywhere(&mut traffic.rng);
    let Ok(mut fork) = reader.fork_proposal(parent, reader.has_readers()).await else { return };
    if fork.submit(traffic.with_reads(&changes, &fork.trees())).await {
        shared.hold(&mut traffic, fork);
    }
}
