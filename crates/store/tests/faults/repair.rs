//! Damage is never served, and is repaired while the store runs.

use crate::history::{
    History, applied, falsify_first_note, files, flip, quick_options, replace_base,
};
use crate::net::{Net, eventually};
use forkwood_store::{Command, NoPeers, OpenError, Options, Store, repair_store};
use forkwood_trees::{AttemptId, Code, Field, LeafIndex, Read, ServerId, TreeId};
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
    net.join(ServerId(1), &store);
    net.join(ServerId(2), &peer);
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

/// Each store is at the end of the history, and has all the others as peers.
async fn trio(history: &History, scrub_bytes_per_s: u64) -> (Net, Vec<Store>, Vec<TempDir>) {
    let (net, dirs) = (Net::default(), Vec::from_iter((0..3).map(|_| tempdir().unwrap())));
    let mut stores = Vec::new();
    for (id, dir) in (1..).zip(&dirs) {
        let options = Options { scrub_bytes_per_s, ..quick_options(dir.path()) };
        let store = history.create(dir.path(), &options).unwrap();
        history.run_to(&store, history.commands.len()).await;
        net.join(ServerId(id), &store);
        stores.push(store);
    }
    (net, stores, dirs)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_audit_finds_wrong_leaves_under_sound_checksums_and_mends_only_those() {
    let history = History::new(10, 30_000, 6, 20, Field::from_noise).await;
    let (net, stores, dirs) = trio(&history, 1 << 30).await;
    let path = dirs[0].path().join("base/part-1/0.leaves");
    let sound = std::fs::read(&path).unwrap();
    falsify_first_note(&path);
    eventually("it is repaired", async || stores[0].stats().repairs > 0).await;
    assert!(std::fs::read(&path).unwrap() == sound);
    history.check(&stores[0], 37).await;
    assert_eq!(stores.iter().map(|store| store.stats().repairs).collect::<Vec<_>>(), [1, 0, 0]);
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peer_that_sends_wrong_leaves_is_passed_over_and_told() {
    let history = History::new(11, 3000, 6, 20, Field::from_noise).await;
    let (net, stores, dirs) = trio(&history, 0).await;
    let leaves = |at: usize| dirs[at].path().join("base/part-1/0.leaves");
    flip(&leaves(0), 5);
    falsify_first_note(&leaves(1));
    let first = [Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(0) }];
    let snapshot = stores[0].snapshot(stores[0].tip().number).unwrap();
    assert_eq!(snapshot.read(&first).await[0].as_ref().unwrap_err().code, Code::Corrupt);

    eventually("both are repaired", async || stores[..2].iter().all(|it| it.stats().repairs > 0))
        .await;
    for store in &stores {
        history.check(store, 1).await;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stripe_that_is_damaged_on_every_server_is_pieced_together() {
    let history = History::new(12, 3000, 6, 20, Field::from_noise).await;
    let (net, stores, dirs) = trio(&history, 1 << 30).await;
    net.muted.lock().replace(ServerId(1));
    for (dir, offset) in dirs.iter().zip([5, 5000, 10_000]) {
        flip(&dir.path().join("base/part-1/0.leaves"), offset);
    }
    net.muted.lock().take();
    eventually("all are repaired", async || stores.iter().all(|it| it.stats().repairs > 0)).await;
    for store in &stores {
        history.check(store, 1).await;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn missing_files_of_the_base_and_missing_layers_are_fetched_again() {
    let history = History::new(13, 40_000, 8, 20, Field::from_noise).await;
    let (net, mut stores, dirs) = trio(&history, 0).await;
    let (dir, tip) = (dirs[0].path(), stores[0].tip().number);
    net.leave(ServerId(1)).await;
    stores.remove(0);
    for lost in ["base/part-1/1.leaves".into(), "base/top/0.nodes".into(), format!("layers/{tip}")]
    {
        std::fs::remove_file(dir.join(lost)).unwrap();
    }
    let options = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir) };
    assert!(matches!(Store::open_if_sound(dir, options.clone()), Err(OpenError::Damaged(_))));

    repair_store(dir, &options, net.peers_of(ServerId(1))).await.unwrap();
    let store = Store::open(dir, options).unwrap();
    net.join(ServerId(1), &store);
    eventually("a scrub has found nothing", async || {
        let before = store.stats();
        eventually("a scrub has passed", async || store.stats().scrubs > before.scrubs + 1).await;
        store.stats().repairs == before.repairs && store.damage().is_none()
    })
    .await;
    history.check(&store, 7).await;
    net.dissolve().await;
    drop(store);
    Store::verify(dir, &|_, _| ()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_waits_for_a_peer_never_asks_for_a_copy() {
    let history = History::new(14, 3000, 6, 20, Field::from_noise).await;
    let (net, stores, dirs) = trio(&history, 1 << 30).await;
    net.muted.lock().replace(ServerId(1));
    flip(&dirs[0].path().join("base/part-1/0.leaves"), 5);
    eventually("it is reported", async || stores[0].damage().is_some()).await;
    assert!(stores[0].needs_copy().is_none());
    net.muted.lock().take();
    eventually("it is repaired", async || stores[0].damage().is_none()).await;
    history.check(&stores[0], 1).await;
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_base_that_the_chain_does_not_descend_from_costs_no_layer() {
    // The first folds block 3, and the second drops it.
    let (dirs, mut stores) = ([tempdir().unwrap(), tempdir().unwrap()], Vec::new());
    for (dir, drops_a_block) in dirs.iter().zip([false, true]) {
        let mut history = History::new(15, 100, 0, 1, Field::from_noise).await;
        for block in 1..=if drops_a_block { 6 } else { 5 } {
            history.push_empty_block().await;
            if drops_a_block && block == 3 {
                history.push_rewind().await;
            }
        }
        let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
        history.run_to(&store, history.commands.len()).await;
        stores.push(store);
    }
    assert_eq!(stores.drain(..).map(|store| store.stats().folded.0).collect::<Vec<_>>(), [3, 4]);
    let dir = dirs[1].path();
    replace_base(&dir.join("base"), &dirs[0].path().join("base"));

    let layers = files(&dir.join("layers"));
    let Err(OpenError::Damaged(error)) = Store::open_if_sound(dir, quick_options(dir)) else {
        panic!("it is not found damaged");
    };
    assert!(error.message.contains("ancestors"), "{error}");
    assert!(!layers.is_empty() && files(&dir.join("layers")) == layers);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_writes_a_key_indexs_stale_manifest_again() {
    let (history, dir) =
        (History::new(16, 500, 12, 20, Field::from_noise).await, tempdir().unwrap());
    let options = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &options).unwrap();
    let path = dir.path().join("base/keys/1/manifest");
    let stale = std::fs::read(&path).unwrap();
    history.run_to(&store, 12).await;
    let current = std::fs::read(&path).unwrap();
    assert_ne!(stale, current);

    std::fs::write(&path, stale).unwrap();
    eventually("it is written again", async || std::fs::read(&path).unwrap() == current).await;
    drop(store);
    Store::verify(dir.path(), &|_, _| ()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_leaf_that_a_much_later_layer_replaces_stops_no_fold() {
    // A fold needs the whole key to tell it from the one just below. The one above changes its leaf.
    let [below, key, above] = [0, 1, 2].map(|last| {
        let mut bytes = *Field::from_noise(1).as_bytes();
        bytes[31] = last;
        Field::from_bytes(bytes).unwrap()
    });
    let mut history = History::new(17, 100, 0, 1, Field::from_noise).await;
    let others = |keys: std::ops::Range<u64>| keys.map(Field::from_noise);
    history.push_keys(others(10..200).chain([key]).chain(others(200..400))).await;
    for block in 2..=150 {
        let keys = [(6, below), (140, above)].into_iter().filter(|(at, _)| *at == block);
        history.push_keys(keys.map(|(_, key)| key)).await;
    }
    for is_index_damaged in [false, true] {
        let dir = tempdir().unwrap();
        let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
        history.run_to(&store, 5).await;
        let pin = store.snapshot(store.tip().number).unwrap();
        history.run_to(&store, history.commands.len()).await;

        let path = dir.path().join("base/part-1/1.leaves");
        let leaves = std::fs::read(&path).unwrap();
        let copies = leaves.windows(32).enumerate().filter(|(_, it)| it == key.as_bytes());
        // The other copy is the link of its low leaf, which block 6 replaces.
        copies.for_each(|(at, _)| flip(&path, at as u64 + 20));
        if is_index_damaged {
            let index = files(&dir.path().join("base/keys/1"));
            index.iter().filter(|it| !it.ends_with("manifest")).for_each(|it| flip(it, 100));
        }
        drop(pin);
        eventually("all is folded", async || store.stats().folded == store.chain().oldest.number)
            .await;
        history.check(&store, 1).await;
        drop(store);
        Store::verify(dir.path(), &|_, _| ()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_key_that_only_the_next_block_reads_is_repaired_without_the_scrub() {
    use forkwood_store::{Command, NoPeers};
    use forkwood_trees::{AttemptId, Write};
    let history = History::new(9, 500, 0, 20, Field::from_noise).await;
    let (net, dirs) = (Net::default(), [tempdir().unwrap(), tempdir().unwrap()]);
    let create = |dir: &TempDir| history.create(dir.path(), &quick_options(dir.path())).unwrap();
    let [store, peer] = dirs.each_ref().map(create);
    net.join(ServerId(1), &store);
    net.join(ServerId(2), &peer);
    let commit = async |count: u64| {
        let mut fork = peer.fork(None).unwrap();
        let keys = (0..count).map(|at| Field::from_noise((1 << 50) + at));
        fork.run_one(Write::default().with(TreeId::NULLIFIERS, keys)).await.unwrap();
        Command::Commit(
            fork.propose(AttemptId((1 << 50) + u128::from(count)), vec![]).await.unwrap(),
        )
    };
    let apply = async |command: Command| {
        for store in [&peer, &store] {
            store.apply(store.stamp(), &command, &NoPeers).await.unwrap().unwrap();
        }
    };
    apply(commit(400).await).await;
    let dropped = store.tip();
    let path = dirs[0].path().join(format!("layers/{}", dropped.number));
    let (bytes, key) = (std::fs::read(&path).unwrap(), Field::from_noise(1 << 50));
    let _pin = store.snapshot(dropped.number).unwrap();
    let _peers_pin = peer.snapshot(dropped.number).unwrap();
    flip(&path, bytes.windows(32).rposition(|it| it == key.as_bytes()).unwrap() as u64 + 20);
    apply(Command::Rewind {
        attempt: AttemptId(1 << 51),
        from: dropped.number,
        to: dropped.parent,
    })
    .await;
    let again = commit(401).await;
    let refusal = store.apply(store.stamp(), &again, &NoPeers).await.unwrap_err();
    assert_eq!(refusal.code, Code::Corrupt);
    let is_applied = async || store.apply(store.stamp(), &again, &NoPeers).await.is_ok();
    eventually("the block with the same keys is applied", is_applied).await;
    eventually("that took a repair", async || store.stats().repairs > 0).await;
    drop(peer);
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_a_dropped_block_that_no_peer_has_calls_for_no_copy() {
    let history = History::new(10, 500, 10, 20, Field::from_noise).await;
    let (net, store, dirs) = pair(&history, 1 << 40, 10).await;
    let apply =
        async |command| store.apply(store.stamp(), &command, &NoPeers).await.unwrap().unwrap();
    let candidate = store.fork(None).unwrap().propose(AttemptId(1 << 70), Vec::new()).await;
    let dropped = apply(Command::Commit(candidate.unwrap())).await;
    let _pin = store.snapshot(dropped.number).unwrap();
    apply(Command::Rewind {
        attempt: AttemptId(2 << 70),
        from: dropped.number,
        to: dropped.parent,
    })
    .await;
    flip(&dirs[0].path().join(format!("layers/{}", dropped.number)), 0);
    // The second repair shows that the round of the first has ended.
    for repairs in 1..=2 {
        flip(&dirs[0].path().join(format!("layers/{}", dropped.parent)), 0);
        eventually("its parent is repaired", async || store.stats().repairs >= repairs).await;
    }
    assert!(store.needs_copy().is_none(), "{:?}", store.needs_copy());
    net.dissolve().await;
}
