//! A sequencer that works ahead of its commits, with a twin, validators and other committers.
//! Some are proposers, who leave every commit to those.

use super::sealing::{Built, build, validate};
use super::{Shared, Traffic, slot, sub_blocks};
use crate::probe::Probe;
use forkwood_trees::ExpectedRoots;
use futures::future::{OptionFuture, join_all};
use rand::Rng;
use std::{sync::Arc, time::Instant};

/// In slot periods: the longest that the slots wait for a pipeline, and their least time between.
const LONGEST_PAUSE: u32 = 10;
const BETWEEN_PAUSES: u32 = 12;

/// The slots wait for some pipelines, or they would nearly always take the tip first.
pub async fn run(shared: Arc<Shared>) {
    let period = shared.workload.slot_period;
    let slots_wait = {
        let mut until = shared.slots_wait_until.lock();
        let is_due = until.elapsed() >= BETWEEN_PAUSES * period;
        *until = if is_due { Instant::now() + LONGEST_PAUSE * period } else { *until };
        is_due
    };
    if slots_wait {
        tokio::time::sleep(2 * period).await;
    }
    work_ahead(shared.clone()).await;
    sub_blocks::run(&shared).await;
    if slots_wait {
        let mut until = shared.slots_wait_until.lock();
        *until = Instant::now().min(*until);
    }
}

async fn work_ahead(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let proposer =
        shared.probe.as_proposer(&mut traffic.rng).filter(|_| traffic.rng.random_ratio(1, 3));
    let may_commit = proposer.is_none();
    let builder = proposer.unwrap_or_else(|| shared.probe.as_committer(&mut traffic.rng));
    let Ok(mut fork) = builder.anywhere(&mut traffic.rng).fork(None).await else { return };
    let txs = shared.workload.txs_per_block.div_ceil(3);
    let blocks: Vec<_> = (0..traffic.rng.random_range(2..=4)).map(|_| traffic.block(txs)).collect();
    let chain = build(&mut fork, &mut traffic, &blocks).await;
    let Some(last) = chain.last() else { return };

    // The same first roots under another id, whose commit must not let `chain` go on.
    let mut twins = Vec::new();
    if may_commit
        && traffic.rng.random_ratio(1, 3)
        && let Ok(mut twin) =
            builder.anywhere(&mut traffic.rng).fork(Some(fork.base().number)).await
    {
        let mut same = blocks[..blocks.len().min(2)].to_vec();
        if traffic.rng.random() {
            same[0] = traffic.with_detours(&same[0]);
        }
        twins = build(&mut twin, &mut traffic, &same).await;
    }
    if traffic.rng.random_ratio(1, 3) {
        validate(&shared, last.proposal.id, Vec::new()).await;
    }
    let is_published =
        traffic.rng.random_ratio(3, 4) && builder.publish_proposal(last.proposal.id).await.is_ok();

    let validators = chain.windows(2).filter(|_| is_published).map(|pair| {
        let changes = shared.traffic().recut(&pair[1].changes);
        validate(&shared, pair[0].proposal.id, changes)
    });
    let reader = match is_published {
        true => shared.probe.as_reader(&mut traffic.rng).anywhere(&mut traffic.rng),
        false => builder.clone(),
    };
    reader.witness_proposal(chain[0].proposal.id).await;
    let reads = reader.read_proposal(last.proposal.id, traffic.reads(8, &last.proposal.trees));
    let commits = async {
        if !may_commit {
            let proposer = builder.anywhere(&mut traffic.rng);
            proposer.overstep(chain[0].proposal.id, traffic.rng.random()).await;
            if is_published {
                commit_in_turn(&shared, &mut traffic, None, &chain).await;
            }
            return shared.hold(&mut traffic, fork);
        }
        if let Some(twin) = twins.first().filter(|_| traffic.rng.random()) {
            drop(builder.commit_proposal(twin.proposal.id).await);
        }
        let maker = (!is_published).then_some(&builder);
        commit_in_turn(&shared, &mut traffic, maker, &chain).await;
        OptionFuture::from(twins.last().map(|twin| builder.commit_proposal(twin.proposal.id)))
            .await;
        slot::race(&shared, &mut traffic, fork).await;
    };
    tokio::join!(join_all(validators), reads, commits);
}

/// Mostly in order. Without a `maker`, which alone can commit a secret, any committer on any
/// server.
async fn commit_in_turn(
    shared: &Shared,
    traffic: &mut Traffic,
    maker: Option<&Probe>,
    chain: &[Built],
) {
    let mut commit = |built: &Built| {
        let rng = &mut shared.traffic().rng;
        let committer =
            maker.cloned().unwrap_or_else(|| shared.probe.as_committer(rng).anywhere(rng));
        let (id, roots) = (built.proposal.id, ExpectedRoots::of(&built.proposal.trees));
        async move { committer.commit_by_id(id, roots, false).await }
    };
    for (at, built) in chain.iter().enumerate() {
        // A second committer of the same proposal, or one of its child that may come too early.
        let rival = chain.get(at + traffic.rng.random_range(0..2));
        let rival = rival.filter(|_| traffic.rng.random_ratio(1, 3)).map(&mut commit);
        let (verdict, _) = tokio::join!(commit(built), OptionFuture::from(rival));
        if let Ok(block) = verdict
            && shared.workload.slots_per_reorg.is_some()
            && traffic.rng.random_ratio(1, 10)
        {
            drop(shared.probe.rewind(block.number, block.parent).await);
            drop(commit(built).await);
        }
    }
}
