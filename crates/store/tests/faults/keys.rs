//! A base's key index follows from its leaves, whatever is done to its files.

use crate::history::{History, files, quick_options};
use forkwood_store::Store;
use forkwood_trees::Field;
use std::fs;
use std::path::Path;
use tempfile::tempdir;

pub fn replace(from: &Path, to: &Path) {
    let _may_be_absent = fs::remove_dir_all(to);
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

/// Each harm is reported by `verify`, and repaired by a start.
async fn harm_in_turn(history: &History, dir: &Path, harms: &[&dyn Fn()]) {
    for harm in harms {
        harm();
        assert!(Store::verify(dir, &|_, _| ()).unwrap_err().message.contains("key index"));
        history.check(&Store::open(dir, quick_options(dir)).unwrap(), 7).await;
        Store::verify(dir, &|_, _| ()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_that_is_older_newer_missing_or_another_trees_is_built_again() {
    let history = History::new(50, 3000, 24, 100, Field::from_noise).await;
    let (dir, older, newer) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    let keys = dir.path().join("base/keys");
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    history.run_to(&store, 8).await;
    replace(&keys, older.path());
    history.run_to(&store, 16).await;
    drop(store);
    let ahead = history.create(newer.path(), &quick_options(newer.path())).unwrap();
    history.run_to(&ahead, 24).await;
    drop(ahead);
    // Nothing but its salt tells this one from the index of any other chain at the same block.
    let twin = tempdir().unwrap();
    let store = history.create(twin.path(), &quick_options(twin.path())).unwrap();
    history.run_to(&store, 16).await;
    drop(store);
    let harms: [&dyn Fn(); 6] = [
        &|| replace(&twin.path().join("base/keys"), &keys),
        &|| replace(older.path(), &keys),
        &|| replace(&newer.path().join("base/keys"), &keys),
        &|| replace(&keys.join("2"), &keys.join("0")),
        &|| fs::remove_file(&files(&keys.join("0"))[0]).unwrap(),
        &|| fs::remove_dir_all(&keys).unwrap(),
    ];
    harm_in_turn(&history, dir.path(), &harms).await;
}
