//! A refused write changes nothing and can be tried again. A failed sync stops the store.

use crate::history::{History, applied, options, quick_options};
use crate::net::eventually;
use forkwood_disk::Simulator;
use forkwood_store::{Command, NoPeers, Options, Store};
use forkwood_trees::{AttemptId, Code, Field, Genesis, TreeId, Write};
use tempfile::tempdir;

#[tokio::test]
async fn a_full_disk_refuses_commits_serves_reads_and_recovers() {
    let (history, dir) =
        (History::new(3, 400, 20, 20, Field::from_noise).await, tempdir().unwrap());
    let simulator = Simulator::new(dir.path()).unwrap();
    let store = history.create(dir.path(), &options(simulator.disk())).unwrap();
    let mut refusals = 0;
    while applied(&store) < history.commands.len() {
        let before = (applied(&store), store.tip());
        simulator.set_full(true);
        if let Err(error) = history.step(&store).await {
            assert_eq!((error.code, &before), (Code::Storage, &(applied(&store), store.tip())));
            refusals += 1;
        }
        // It fails part of the way whenever a fold is due.
        let _ = store.prune().await;
        history.check(&store, 11).await;
        simulator.set_full(false);
        history.step(&store).await.unwrap();
    }
    assert!(refusals > 10);
    store.prune().await.unwrap();
    assert_eq!(store.stats().folded, store.chain().oldest.number);
    history.check(&store, 1).await;
    drop(store);
    Store::verify(dir.path(), &|_, _| ()).unwrap();
}

#[tokio::test]
async fn whichever_call_fails_nothing_synced_is_lost_and_nothing_wrong_is_read() {
    let history = History::new(4, 400, 8, 20, Field::from_noise).await;
    let mut latched = 0;
    for call in (0..500).step_by(5) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let (simulator, mut synced) = (Simulator::new(dir.path()).unwrap(), 0);
        let disk = simulator.disk();
        let store = history.create(dir.path(), &options(disk.clone())).unwrap();
        simulator.fail_after(call);
        while history.step(&store).await != Ok(false) && disk.failure().is_none() {
            if store.sync().await.is_ok() {
                synced = applied(&store);
            }
            let _may_fail = store.prune().await;
        }
        if disk.failure().is_some() && synced < applied(&store) {
            assert!(store.sync().await.is_err(), "a sync succeeded after one had failed");
            latched += 1;
        }
        history.check(&store, 23).await;
        simulator.crash_image(image.path(), call).unwrap();
        let recovered = Store::open(image.path(), quick_options(image.path())).unwrap();
        assert!(applied(&recovered) >= synced, "call {call}");
        history.run_to(&recovered, usize::MAX).await;
        drop(recovered);
        Store::verify(image.path(), &|_, _| ()).unwrap_or_else(|e| panic!("call {call}: {e}"));
    }
    assert!(latched > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whichever_call_of_a_fold_fails_while_the_scrub_and_the_audit_run_no_leaf_is_harmed() {
    let history = History::new(22, 60, 10, 4, Field::from_noise).await;
    for archive in [false, true] {
        for calls in 0.. {
            let dir = tempdir().unwrap();
            let simulator = Simulator::new(dir.path()).unwrap();
            let (disk, options) = (simulator.disk(), |disk| Options { archive, ..options(disk) });
            let own = Options { scrub_bytes_per_s: 1 << 40, ..options(disk.clone()) };
            let mut store = history.create(dir.path(), &own).unwrap();
            history.run_to(&store, 8).await;
            simulator.break_path_after(calls);
            let _may_fail = history.step(&store).await.and(store.prune().await);
            let Some(path) = simulator.broken_path() else {
                assert!(calls > 15, "a commit and its fold take only {calls} calls");
                break;
            };
            // The scrub goes on past an order that it cannot open or remove, but does not count
            // that pass. Nothing is removed after a failed sync.
            let is_order = path.components().any(|it| it.as_os_str() == "orders");
            let is_counted = || !is_order && disk.failure().is_none();
            let scrubs = || if is_counted() { store.stats().scrubs } else { u64::MAX };
            let passes = || scrubs().min(store.stats().audits);
            let before = passes();
            eventually("all is checked", async || passes() >= before + 2).await;
            history.check(&store, 7).await;
            simulator.mend_path();
            println!("call {calls} was for {}", path.display());
            if disk.failure().is_some() {
                drop(store);
                store = Store::open(dir.path(), options(simulator.disk())).unwrap();
            }
            history.run_to(&store, usize::MAX).await;
            history.check(&store, 1).await;
            drop(store);
            Store::verify(dir.path(), &|_, _| ()).unwrap();
        }
    }
}

#[tokio::test]
async fn whichever_write_of_a_fold_does_nothing_the_store_gives_errors_and_no_wrong_answer() {
    let history = History::new(21, 60, 6, 4, Field::from_noise).await;
    for writes in 0.. {
        let dir = tempdir().unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        let store = history.create(dir.path(), &options(simulator.disk())).unwrap();
        history.run_to(&store, 5).await;
        simulator.skip_write_after(writes);
        let outcome = history.step(&store).await.and(store.prune().await);
        if simulator.will_skip_write() {
            assert!(writes > 15, "a commit and its fold take only {writes} writes");
            break;
        }
        let mut errors = history.refusals(&store, 7).await.into_iter().chain(outcome.err());
        assert!(errors.all(|error| error.code == Code::Corrupt), "write {writes}");
    }
}

#[tokio::test]
async fn a_shorter_history_frees_a_disk_that_has_no_room_to_fold_all_of_it_at_once() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let genesis = Genesis::profile("ledgerline").unwrap();
    Store::create(dir.path(), &genesis, 256, &options(simulator.disk()), &|_| {}).unwrap();
    let store = Store::open(dir.path(), options(simulator.disk())).unwrap();
    for block in 1..=60 {
        let keys = (block * 1000..block * 1000 + 500).map(Field::from_noise);
        let mut fork = store.fork(None).unwrap();
        fork.run_one(Write::default().with(TreeId::NULLIFIERS, keys)).await.unwrap();
        let candidate = fork.propose(AttemptId(block.into()), Vec::new()).await.unwrap();
        store.apply(Vec::new(), &Command::Commit(candidate), &NoPeers).await.unwrap().unwrap();
    }
    let before = simulator.used_bytes();
    simulator.set_capacity(before + store.stats().layer_bytes / 15);
    simulator.enforce_capacity();
    store.apply(Vec::new(), &Command::SetHistory { blocks: 1 }, &NoPeers).await.unwrap().unwrap();
    store.prune().await.unwrap();
    assert_eq!(store.stats().folded, store.tip().number);
    assert!(simulator.used_bytes() < before);
}
