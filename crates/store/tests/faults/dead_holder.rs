//! A holder that is gone fails the work that needs it, and no other.

use crate::history::{History, quick_options};
use crate::net::Net;
use forkwood_store::{Options, Spread, Store};
use forkwood_trees::{
    BlockNumber, Code, Field, LeafIndex, Op, Read, ServerId, TreeId, WitnessKind, Write,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use tempfile::{TempDir, tempdir};
use tokio::time::{Instant, sleep_until};

/// One copy on two servers.
async fn pair(history: &History) -> (Net, Store, Vec<TempDir>) {
    let (net, mut stores, mut dirs) = (Net::default(), Vec::new(), Vec::new());
    for id in [1, 2] {
        let dir = tempdir().unwrap();
        let spread = Some(Spread::dealt(id, 1, 2));
        let options = Options { spread, ..quick_options(dir.path()) };
        stores.push(history.create(dir.path(), &options).unwrap());
        net.join(ServerId(id), stores.last().unwrap());
        dirs.push(dir);
    }
    history.check(&stores[0], 4001).await;
    (net, stores.remove(0), dirs)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_fails_leaves_the_others_of_its_request_answered() {
    let history = History::new(40, 60_000, 0, 1, Field::from_noise).await;
    let (net, store, _dirs) = pair(&history).await;
    net.leave(ServerId(2)).await;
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
    let history = History::new(41, 60_000, 0, 1, Field::from_noise).await;
    let (net, store, _dirs) = pair(&history).await;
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
    let history = History::new(42, 60_000, 0, 1, Field::from_noise).await;
    let (net, store, _dirs) = pair(&history).await;
    // A lost request for a new connection is sent again after a second.
    let mended = Instant::now() + Duration::from_secs(6);
    *net.hook.lock() = Some(Arc::new(move |_, _| Box::pin(sleep_until(mended).map(Ok))));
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
