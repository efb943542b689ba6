//! A flipped bit is never served, and is repaired while the store runs.

use crate::history::{History, applied, files, flip, quick_options};
use crate::net::{Net, eventually};
use forkwood_store::{Options, Store};
use forkwood_trees::{Code, Field};
use tempfile::{TempDir, tempdir};

/// The store under test is at command 10, and its peer at `peer_at`.
async fn pair(
    history: &History,
    scrub_bytes_per_s: u64,
    peer_at: usize,
) -> (Net, Store, [TempDir; 2]) {
    let (net, dirs) = (Net::default(), [tempdir().unwrap(), tempdir().unwrap()]);
    let options = Options { scrub_bytes_per_s, ..quick_options(dirs[0].path()) };
    let store = history.create(dirs[0].path(), &options).unwrap();
    let peer = history.create(dirs[1].path(), &quick_options(dirs[1].path())).unwrap();
    history.run_to(&store, 10).await;
    history.run_to(&peer, peer_at).await;
    net.join(1, &store);
    net.join(2, &peer);
    (net, store, dirs)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_repairs_records_layers_links_and_indexes_that_nobody_reads() {
    let history = History::new(7, 12_000, 10, 20, Field::from_noise).await;
    let (net, store, dirs) = pair(&history, 1 << 30, 10).await;
    let mut flips = 0;
    for path in files(dirs[0].path()) {
        let name = path.to_string_lossy();
        if name.ends_with(".leaves") || name.ends_with(".nodes") || name.contains("layers/") {
            flip(&path, 0);
            flip(&path, path.metadata().unwrap().len() - 1);
            flips += 1;
        }
    }
    let index = files(&dirs[0].path().join("base/keys/1"));
    flip(index.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap(), 100);
    eventually("all is repaired", async || {
        store.stats().repairs > flips
            && history.refusals(&store, 1).await.is_empty()
            && store.damage().is_none()
    })
    .await;
    net.dissolve().await;
    drop(store);
    Store::verify(dirs[0].path(), &|_, _| ()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_refuses_damage_and_a_peer_that_folds_at_another_pace_repairs_it() {
    let history = History::new(8, 500, 14, 20, Field::from_noise).await;
    for peer_at in [9, 10, 12] {
        let (net, store, dirs) = pair(&history, 0, peer_at).await;
        let path = dirs[0].path().join("base/part-1/2.leaves");
        (0..path.metadata().unwrap().len()).step_by(300).for_each(|offset| flip(&path, offset));
        let refusals = history.refusals(&store, 1).await;
        assert!(!refusals.is_empty() && refusals.iter().all(|error| error.code == Code::Corrupt));
        // A peer that is ahead has lost some old versions. Folding replaces those here too.
        eventually("a first repair", async || store.stats().repairs > 0).await;
        eventually("all is repaired", async || {
            history.refusals(&store, 1).await;
            if peer_at > 10 && applied(&store) < peer_at {
                drop(history.step(&store).await);
            }
            store.prune().await.is_ok() && history.refusals(&store, 1).await.is_empty()
        })
        .await;
        net.dissolve().await;
    }
}

#[tokio::test]
async fn a_store_without_peers_reports_what_it_cannot_repair() {
    let (history, dir) = (History::new(9, 500, 0, 1, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    flip(&dir.path().join("base/part-1/0.leaves"), 0);
    assert!(!history.refusals(&store, 1).await.is_empty());
    eventually("it is reported", async || store.damage().is_some()).await;
}
