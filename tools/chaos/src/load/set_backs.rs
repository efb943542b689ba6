//! A builder whose second sub-block sets back what its first has written.
//!
//! One server squashes them and another validates the whole, so the block's layer is made in
//! several ways.

use super::Shared;
use super::sealing::{Built, build};
use crate::probe::Probe;
use forkwood_trees::{ExpectedRoots, Field, Item, Op, Read, ServerId, TreeId, Write};
use rand::{Rng, seq::IndexedRandom};
use std::ops::Range;

/// No block leaves these slots with another value than 1. They make a request for which a server
/// takes a published block's layer, and does not hash it.
const RESTING_SLOTS: u64 = 800;
/// A server hashes this many publications after a fork there has needed hashes.
const HASHED_PUBLICATIONS: u64 = 5;

fn set(slots: Range<u64>, value: u64) -> Op {
    let item = |slot: u64| Item { key: Field::from(1 << 40 | slot), value: value.into() };
    Write::default().with(TreeId::PUBLIC_DATA, slots.map(item)).into()
}

pub async fn run(shared: &Shared) {
    let mut traffic = shared.traffic();
    let builder = shared.probe.as_committer(&mut traffic.rng).anywhere(&mut traffic.rng);
    for value in 0..HASHED_PUBLICATIONS {
        let Ok(mut unread) = builder.fork(None).await else { return };
        unread.submit(vec![set(0..1, 3 + value), Op::Publish]).await;
    }
    let Ok(mut fork) = builder.fork(None).await else { return };
    let (base, txs) = (fork.base().number, shared.workload.txs_per_block.div_ceil(2));
    let moved = traffic.rng.random_range(1..RESTING_SLOTS / 8)..RESTING_SLOTS;
    let first = [set(moved, 2), traffic.write(txs)];
    let second = [set(0..RESTING_SLOTS, 1), traffic.write(txs)];
    let servers = shared.probe.client().servers();
    let squasher = ServerId(servers.choose(&mut traffic.rng).expect("there are servers").id);
    let reader = shared.probe.as_reader(&mut traffic.rng);
    let validate = async |reader: Probe, changes: &[Op]| {
        let mut fork = reader.fork(Some(base)).await.ok()?;
        fork.submit([changes, &[Read::Roots.into()]].concat()).await;
        Some(fork)
    };

    fork.submit([&first[..], &[Op::Publish]].concat()).await;
    let _early = validate(reader.on(squasher), &first).await;
    let chain = build(&mut fork, &mut traffic, &[Vec::new(), second.to_vec()]).await;
    let [_, Built { proposal: last, .. }] = &chain[..] else { return };
    if builder.publish_proposal(last.id).await.is_ok() {
        let _whole = validate(reader.anywhere(&mut traffic.rng), &[first, second].concat()).await;
        let committer = shared.probe.as_committer(&mut traffic.rng).on(squasher);
        drop(committer.commit_by_id(last.id, ExpectedRoots::of(&last.trees), true).await);
    }
}
