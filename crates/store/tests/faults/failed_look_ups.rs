//! A file that cannot be looked at is not taken to be missing, where that would delete something.

use crate::net::Net;
use crate::orders::{commit, with_ten_blocks};
use forkwood_state::archive::Archive;
use forkwood_store::{Options, Store, copy_orders, finish_copy};
use forkwood_trees::{BlockNumber, ServerId};
use std::fs;
use std::path::Path;
use tempfile::tempdir;

fn options() -> Options {
    Options { archive: true, scrub_bytes_per_s: 0, ..Options::for_memory(1 << 30) }
}

/// Every call that follows `path` fails during `work`, as all do in a process that is out of files.
pub async fn while_failing<T>(path: &Path, work: impl AsyncFnOnce() -> T) -> T {
    let aside = tempdir().unwrap();
    fs::rename(path, aside.path().join("file")).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    let outcome = work().await;
    fs::remove_file(path).unwrap();
    fs::rename(aside.path().join("file"), path).unwrap();
    outcome
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_that_cannot_be_listed_lets_no_layer_go() {
    let dir = tempdir().unwrap();
    drop(with_ten_blocks(dir.path(), options()).await);
    let take = async || Archive::take_layers(&options().disk, dir.path(), |_| true);
    while_failing(&dir.path().join("archive"), take).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_span_without_its_manifest_is_not_cut_where_a_read_has_failed() {
    let dir = tempdir().unwrap();
    drop(with_ten_blocks(dir.path(), options()).await);
    // A second span begins after a gap, so that the store has no need of the first.
    let (history, aside) = (dir.path().join("archive"), dir.path().join("aside"));
    fs::rename(&history, &aside).unwrap();
    options().claim(dir.path()).unwrap().end_history().unwrap();
    let store = Store::open(dir.path(), Options { archive: false, ..options() }).unwrap();
    commit(&store, 10).await;
    store.prune().await.unwrap();
    drop(store);
    fs::rename(&aside, &history).unwrap();
    drop(Store::open(dir.path(), options()).unwrap());

    fs::remove_file(dir.path().join("archive/0/manifest")).unwrap();
    let open = async || Store::open(dir.path(), options());
    let store = while_failing(&dir.path().join("archive/0/layers.0"), open).await;
    let blocks =
        store.or_else(|_| Store::open(dir.path(), options())).unwrap().archive().unwrap().blocks;
    assert_eq!(blocks, [BlockNumber(0)..=BlockNumber(7), BlockNumber(17)..=BlockNumber(20)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_marker_cannot_be_read_is_not_taken_for_unchecked() {
    let dir = tempdir().unwrap();
    drop(with_ten_blocks(dir.path(), options()).await);
    fs::create_dir_all(dir.path().join("incoming/checked")).unwrap();
    let refusal = finish_copy(dir.path(), &options()).unwrap_err();
    assert!(refusal.message.contains("incoming/checked"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_span_does_not_open_is_not_said_to_have_its_witnesses() {
    let (dir, net) = (tempdir().unwrap(), Net::default());
    drop(with_ten_blocks(dir.path(), options()).await);
    fs::remove_file(dir.path().join("archive/orders/2")).unwrap();
    fs::write(dir.path().join("archive/0/base/top/manifest"), "misread").unwrap();
    let left = copy_orders(dir.path(), &options(), net.peers_of(ServerId(9))).await;
    assert!(!left.is_ok_and(|left| left.lacking.is_empty()), "it lacks a witness, with no word");
}
