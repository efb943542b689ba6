//! A builder whose sub-blocks are squashed into one block, while others commit parts of them.

use super::sealing::{Built, build, validate};
use super::{Shared, slot};
use crate::probe::Probe;
use forkwood_trees::ExpectedRoots;
use futures::future::OptionFuture;
use rand::{Rng, seq::IndexedRandom};

pub async fn run(shared: &Shared) {
    let mut traffic = shared.traffic();
    let builder = shared.probe.as_committer(&mut traffic.rng);
    let Ok(mut fork) = builder.anywhere(&mut traffic.rng).fork(None).await else { return };
    let txs = shared.workload.txs_per_block.div_ceil(6);
    let (mut chain, mut is_published) = (Vec::new(), traffic.rng.random_ratio(3, 4));
    for _ in 0..traffic.rng.random_range(2..=5) {
        let changes = traffic.block(txs);
        let Some(built) = build(&mut fork, &mut traffic, &[changes]).await.pop() else { return };
        is_published = is_published && builder.publish_proposal(built.proposal.id).await.is_ok();
        chain.push(built);
    }
    let last = traffic.rng.random_range(1..chain.len());
    let branch_point = chain[traffic.rng.random_range(0..last)].proposal.id;
    if let Ok(mut sibling) = builder.fork_proposal(branch_point, false).await {
        let changes = traffic.block(txs);
        chain.extend(build(&mut sibling, &mut traffic, &[changes]).await);
        let id = chain[chain.len() - 1].proposal.id;
        is_published = is_published && builder.publish_proposal(id).await.is_ok();
    }

    // Only its maker can use a secret.
    let anyone = |identity: Probe| match is_published {
        true => identity.anywhere(&mut shared.traffic().rng),
        false => builder.clone(),
    };
    let commit = |built: &Built, squash| {
        let committer = anyone(shared.probe.as_committer(&mut shared.traffic().rng));
        let (id, roots) = (built.proposal.id, ExpectedRoots::of(&built.proposal.trees));
        async move { committer.commit_by_id(id, roots, squash).await }
    };

    let any = || chain.choose(&mut shared.traffic().rng).expect("two have been sealed");
    let rival = traffic.rng.random_ratio(1, 2).then(|| commit(any(), traffic.rng.random()));
    let (verdict, _) = tokio::join!(commit(&chain[last], true), OptionFuture::from(rival));
    if let Ok(block) = verdict
        && shared.workload.slots_per_reorg.is_some()
        && traffic.rng.random_ratio(1, 5)
    {
        drop(shared.probe.rewind(block.number, block.parent).await);
    }

    for _ in 0..2 {
        let (built, reader) = (any(), anyone(shared.probe.as_reader(&mut traffic.rng)));
        drop(commit(built, traffic.rng.random()).await);
        reader.read_proposal(built.proposal.id, traffic.reads(8, &built.proposal.trees)).await;
    }
    validate(shared, branch_point, traffic.block(txs)).await;
    slot::race(shared, &mut traffic, fork).await;
}
