//! A holder that is gone fails the work that needs it, and no other.

use super::{BARE, Site};
use crate::history::History;
use forkwood_trees::{
    BlockNumber, Code, Field, LeafIndex, Op, Read, ServerId, TreeId, WitnessKind, Write,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// One copy on holders 11 and 12.
async fn pair(seed: u64) -> Site {
    let mut site = Site::new(History::new(seed, 60_000, 0, 1, Field::from_noise).await, 12);
    for (id, first) in [(11, 0), (12, 1)] {
        let share = Vec::from_iter(site.all_extents().into_iter().skip(first).step_by(2));
        site.fleet.seed(id, &share).await;
    }
    site.run_to(0).await;
    site.history.check(&site.stores[&BARE], 4001).await;
    site
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_fails_leaves_the_others_of_its_request_answered() {
    let site = pair(40).await;
    let (history, net, store) = (&site.history, &site.fleet.net, &site.stores[&BARE]);
    net.leave(ServerId(12)).await;
    let [local, remote] =
        [1, 4097].map(|index| Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(index) });
    let reads = [local.clone(), remote.clone(), Read::Roots, remote, local];
    let expected = history.reference.snapshot(BlockNumber(0)).unwrap().read(&reads).await;
    let answers = store.fork(None).unwrap().run(&reads.map(Op::Read)).await;
    for at in [0, 2, 4] {
        assert_eq!(answers[at], expected[at]);
    }
    for at in [1, 3] {
        assert_eq!(answers[at].as_ref().unwrap_err().code, Code::Unavailable);
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_does_not_wait_for_a_look_up_that_only_another_needs() {
    let site = pair(41).await;
    let (net, store) = (&site.fleet.net, &site.stores[&BARE]);
    *net.hook.lock() = Some(Arc::new(|_, _| Box::pin(std::future::pending())));
    // Padding is a step that needs no holder.
    let write = |keys: std::ops::Range<u64>| {
        let keys = [Field::ZERO].into_iter().chain(keys.map(Field::from_noise));
        Write::default().with(TreeId::NULLIFIERS, keys)
    };
    let (mut stuck, mut free) = (store.fork(None).unwrap(), store.fork(None).unwrap());
    let (stuck, free) = (stuck.run_one(write(1..50)), free.run_one(write(0..0)));
    let both: FuturesUnordered<_> = [stuck, free].into_iter().collect();
    let order: Vec<_> = both.map(|answer| answer.err().map(|error| error.code)).collect().await;
    assert_eq!(order, [None, Some(Code::ForkNotFound)]);
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_outlives_a_break_of_five_seconds_between_its_server_and_a_holder() {
    let site = pair(42).await;
    let (history, net, store) = (&site.history, &site.fleet.net, &site.stores[&BARE]);
    // A lost request for a new connection is sent again after a second.
    let repaired = Instant::now() + Duration::from_secs(6);
    *net.hook.lock() = Some(Arc::new(move |_, _| Box::pin(sleep_until(repaired).map(Ok))));
    let keys = |first: u64| (first..first + 50).map(|n| Field::from_noise(u64::MAX - n));
    let (tree, witness) = (TreeId::NULLIFIERS, WitnessKind::Sequential);
    let write = Write::default().with(tree, keys(0)).into();
    let insert = Op::Insert { tree, items: keys(50).map(Into::into).collect(), witness };
    let answers_alike = async |op| {
        let ops = [op, Read::Roots.into()];
        let expected = history.reference.fork(None).unwrap().run(&ops).await;
        assert_eq!(store.fork(None).unwrap().run(&ops).await, expected);
    };
    tokio::join!(answers_alike(write), answers_alike(insert));
    net.dissolve().await;
}
