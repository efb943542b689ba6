//! Three copies, each on two holders, give right answers or errors whatever befalls one of them.

use super::rounds::SHAPES;
use super::{BARE, Site, extent, growing};
use crate::history::{History, files, flip};
use crate::keys::replace;
use crate::net::eventually;
use forkwood_trees::{Answer, Code, Field, Op, Result, ServerId, TreeId};
use futures::future::{FutureExt, join_all, pending, ready};
use std::sync::Arc;

/// Some must be refused, or the fault was not met.
fn assert_true_or_refused(answers: &[Result<Answer>], expected: &[Result<Answer>]) {
    let refused = |it: &Result<Answer>| it.as_ref().is_err_and(|it| it.code == Code::Unavailable);
    assert!(answers.iter().any(refused));
    assert!(answers.iter().zip(expected).all(|(it, expected)| it == expected || refused(it)));
}

async fn reads_true(history: History) {
    let (all, mut site) = (history.commands.len(), Site::spread(history).await);
    site.hash_to(all / 2).await;
    site.commit_to(all * 3 / 4).await;
    tokio::join!(site.check_all(), join_all((1..=6).map(|id| site.fleet.follow(id))));
    site.hash_to(all).await;
    site.check_all().await;
    assert_eq!(3 * site.folded_leaves(), site.end().await.iter().sum::<u64>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_shape_reads_true_while_folding() {
    for (_, shape) in SHAPES {
        reads_true(History::new(20, 20_000, 16, 800, shape).await).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn padding_reads_true_from_other_servers() {
    reads_true(History::padded(26, 3000, 12, 150).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_copy_stops_nothing_and_a_server_left_behind_gets_errors_not_wrong_answers() {
    let mut site = Site::spread(History::new(22, 20_000, 24, 200, Field::from_noise).await).await;
    site.hash_to(6).await;
    site.stop(1).await;
    site.stop(4).await;
    site.run_to(24).await;
    site.check_all().await;

    // Its own extents are old, and every other holder has folded past its views.
    site.fleet.start(1).await;
    site.start(1);
    let stale = &site.stores[&1];
    let (reads, expected) = site.history.expected(stale.tip().number, 1500).await;
    let snapshot = stale.snapshot(stale.tip().number).unwrap();
    let answers = join_all(reads.chunks(1).map(|read| snapshot.read(read))).await.concat();
    assert_true_or_refused(&answers, &expected);
    stale.set_floor(Some(site.fleet.floor));
    let ops = Vec::from_iter(reads.into_iter().map(Op::Read));
    let answers = stale.fork(None).unwrap().run(&ops).await;
    assert_eq!(answers.last().unwrap().as_ref().unwrap_err().code, Code::ForkNotFound);
    // The holder that is behind is asked first.
    site.history.check(&site.stores[&7], 53).await;
    drop(snapshot);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_lacks_blocks_whose_layers_are_gone_is_not_believed() {
    let mut site = Site::with_copies(growing(27, 16).await, 12, &[11, 12]).await;
    site.run_to(4).await;
    site.fleet.stop(11).await;
    site.run_to(16).await;
    // It stays first in the routes, as it does until the map has heard where it stands.
    site.fleet.start(11).await;
    site.check().await;

    site.fleet.stop(12).await;
    let store = &site.stores[&BARE];
    let (reads, expected) = site.history.expected(store.tip().number, 211).await;
    let snapshot = store.snapshot(store.tip().number).unwrap();
    let answers = join_all(reads.chunks(1).map(|read| snapshot.read(read))).await.concat();
    assert_true_or_refused(&answers, &expected);
    site.fleet.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_hangs_is_outrun_by_another_copy() {
    let mut site = Site::spread(History::new(23, 20_000, 4, 50, Field::from_noise).await).await;
    site.hash_to(4).await;
    *site.fleet.net.hook.lock() = Some(Arc::new(|peer, _| match peer {
        ServerId(4) => pending().boxed(),
        _ => ready(Ok(())).boxed(),
    }));
    site.check_all().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_on_one_holder_is_read_around_and_repaired() {
    let site = Site::spread(History::new(25, 20_000, 0, 1, Field::from_noise).await).await;
    flip(&site.file(1, extent(TreeId::NOTES, 0), "leaves"), 0);
    flip(&files(&site.fleet.disks[&1].0.path().join("keys/1"))[0], 100);
    // A holder that has given a damaged record is asked last for a while, and so searches nothing.
    let are_repaired = async || {
        site.history.check(&site.stores[&1], 1).await;
        site.fleet.holder(1).stats().repairs >= 2
    };
    eventually("both are repaired", are_repaired).await;
    assert_eq!(3 * site.folded_leaves(), site.end().await.iter().sum::<u64>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_holders_index_is_not_believed() {
    let mut site = Site::spread(History::new(51, 30_000, 10, 200, Field::from_noise).await).await;
    site.run_to(10).await;
    for id in 1..=6 {
        site.stop(id).await;
    }
    let keys = |id| site.fleet.disks[&id].0.path().join("keys");
    replace(&keys(4), &keys(1));
    // One copy alone answers, so every key of holder 1's extents must come from its own index.
    for id in [1, 4] {
        site.fleet.start(id).await;
        site.fleet.follow(id).await;
    }
    site.history.check(&site.stores[&7], 29).await;
    site.end().await;
}
