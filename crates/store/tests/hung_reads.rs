//! A disk whose reads hang. Cold pages are read on the runtime's blocking threads, so a runtime
//! whose only one is held stands for such a disk. A hang is the whole process's, so these tests
//! have their own, and take turns.

use forkwood_disk::{Disk, Simulator};
use forkwood_store::peers::{Request, encode};
use forkwood_store::{Options, Share, Store};
use forkwood_trees::{AttemptId, Code, Field, Genesis, LeafIndex, Op, Read, Seed, TreeId, Write};
use parking_lot::Mutex;
use std::{path::Path, sync::Arc, sync::mpsc, time::Duration};

/// A little more than a commit has once it is proved.
const PATIENCE: Duration = Duration::from_secs(12);

/// A test must meet thousands of cold pages a second, which a slow sync of each file would prevent.
fn make_cold(path: &Path, may_be_dirty: bool) {
    if path.is_dir() {
        return path
            .read_dir()
            .unwrap()
            .for_each(|entry| make_cold(&entry.unwrap().path(), may_be_dirty));
    }
    let file = Disk::default().open(path).unwrap();
    if may_be_dirty {
        file.sync().unwrap();
    }
    file.drop_cached_pages();
}

fn hold_the_blocking_thread() -> mpsc::Sender<()> {
    let (hang, until_dropped) = mpsc::channel();
    tokio::task::spawn_blocking(move || until_dropped.recv());
    hang
}

/// Runs `test` on a store that has just opened, with a write that needs its base. The base's pages
/// are cold and their reads hang from a call of the last argument, until its result is dropped.
fn on_a_store(test: impl AsyncFnOnce(Store, Write, &dyn Fn() -> mpsc::Sender<()>)) {
    on_a_store_with(Options::default(), test);
}

fn on_a_store_with(
    options: Options,
    test: impl AsyncFnOnce(Store, Write, &dyn Fn() -> mpsc::Sender<()>),
) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    // The system's temporary directory may be in memory, where no page is cold.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (disk, base) = (Simulator::new(dir.path()).unwrap().disk(), dir.path().join("base"));
    let options = Options { disk, hash_cache_bytes: 0, scrub_bytes_per_s: 0, ..options };
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 20_000 }), ..Genesis::default() };
    Store::create(dir.path(), &genesis, 8, &options, &|_| ()).unwrap();
    make_cold(&base, true);
    let is_first = std::cell::Cell::new(true);
    let hang_reads = || {
        make_cold(&base, is_first.take());
        hold_the_blocking_thread()
    };
    let keys = (0..16).map(|n| Field::from_noise(u64::MAX - n));
    let write = Write::default().with(TreeId::NULLIFIERS, keys);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).max_blocking_threads(1).enable_all().build().unwrap();
    runtime.block_on(async {
        test(Store::open(dir.path(), options).unwrap(), write, &hang_reads).await
    });
}

#[test]
fn a_proof_whose_cold_reads_hang_is_answered() {
    on_a_store(async |store, write, hang_reads| {
        let mut fork = store.fork(None).unwrap();
        fork.run_one(write.clone()).await.unwrap();

        let hang = hang_reads();
        let answer = tokio::time::timeout(PATIENCE, fork.propose(AttemptId(1), vec![])).await;
        let refusal = answer.expect("the proof has no deadline").unwrap_err();
        assert_eq!(refusal.code, Code::Unavailable, "{refusal}");
        assert_eq!(fork.lost().unwrap().code, Code::ForkNotFound);

        drop(hang);
        let mut fork = store.fork(None).unwrap();
        fork.run_one(write).await.unwrap();
        store.commit(&mut fork, vec![]).await.unwrap();
    });
}

#[test]
fn a_write_whose_cold_reads_hang_is_answered() {
    on_a_store(async |store, write, hang_reads| {
        let mut fork = store.fork(None).unwrap();
        let hang = hang_reads();
        let ops = [write.clone().into(), Op::Checkpoint];
        let answers = tokio::time::timeout(PATIENCE, fork.run(&ops)).await;
        let answers = answers.expect("the write has no deadline");
        let lost = fork.lost().expect("it read no cold page");
        assert!(lost.message.contains("has hung"), "{lost}");
        assert_eq!(answers, [Err(lost.clone()), Err(lost.clone())]);
        assert_eq!(fork.propose(AttemptId(1), vec![]).await.unwrap_err(), lost);

        drop(hang);
        let mut fork = store.fork(None).unwrap();
        fork.run_one(write).await.unwrap();
        store.commit(&mut fork, vec![]).await.unwrap();
    });
}

#[test]
fn a_seal_and_a_snapshot_whose_cold_reads_hang_are_answered() {
    on_a_store(async |store, write, hang_reads| {
        let mut fork = store.fork(None).unwrap();
        fork.run_one(write).await.unwrap();
        let snapshot = store.snapshot(store.tip().number).unwrap();
        let path = |n: u64| Read::Path { tree: TreeId::NOTES, index: LeafIndex(1000 * n) };
        let reads = Vec::from_iter((0..16).map(path));

        let hang = hang_reads();
        let (sealed, answers) = tokio::join!(
            tokio::time::timeout(PATIENCE, fork.seal()),
            tokio::time::timeout(PATIENCE, snapshot.read(&reads)),
        );
        assert_eq!((sealed.is_ok(), answers.is_ok()), (true, true), "which has a deadline");
        assert_eq!(sealed.unwrap().unwrap_err().code, Code::ForkNotFound);
        let codes = answers.unwrap().into_iter().map(|answer| answer.unwrap_err().code);
        assert_eq!(Vec::from_iter(codes), [Code::Unavailable; 16]);

        drop(hang);
        assert!(snapshot.read(&reads).await.iter().all(Result::is_ok));
    });
}

#[test]
fn calls_about_old_blocks_whose_reads_hang_are_answered() {
    let options = Options { archive: true, archive_every_events: 1, ..Options::default() };
    on_a_store_with(options, async |store, _, _| {
        let id = store.fork(None).unwrap().seal().await.unwrap().id;
        let old = store.proposal(id).await.unwrap().commit(vec![]).await.unwrap().number;
        for _ in 0..12 {
            store.commit(&mut store.fork(None).unwrap(), vec![]).await.unwrap();
        }
        store.prune().await.unwrap();
        let refusals = async || {
            let header = store.look_up(move |store| store.header(old));
            let order = store.answer(encode(&Request::HasOrder(store.tip().number)));
            let inventory = store.answer(encode(&Request::Inventory));
            let (header, loaded, found, order, inventory) =
                tokio::join!(header, store.load(old), store.proposal(id), order, inventory);
            [header.flatten().err(), loaded.err(), found.err(), order.err(), inventory.err()]
                .map(|it| Some(it?.code))
        };

        let hang = hold_the_blocking_thread();
        let answers = tokio::time::timeout(5 * PATIENCE, refusals()).await;
        assert_eq!(answers.expect("a call has no deadline"), [Some(Code::Unavailable); 5]);
        drop(hang);
        assert_eq!(refusals().await, [None; 5]);
    });
}

#[test]
fn only_a_cold_base_is_looked_ahead_to_and_no_earlier_request_waits_for_those_reads() {
    on_a_store(async |store, write, hang_reads| {
        let mut fork = store.fork(None).unwrap();
        assert!(!fork.waits_for_base());
        let leaf =
            |n: u64| Op::from(Read::Leaf { tree: TreeId::NULLIFIERS, index: LeafIndex(16 * n) });
        let reads = Vec::from_iter((0..500).map(leaf));
        let churn = async {
            while !fork.waits_for_base() {
                drop(hang_reads());
                fork.run(&reads).await;
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(5 * PATIENCE, churn).await.expect("it met too few cold pages");

        let hang = hang_reads();
        let (next, later, memory) = ([Read::Sizes.into()], vec![Op::from(write)], Arc::new(()));
        let queued = |nth| (nth == 0).then(|| later.clone());
        let reserve = |bytes| (bytes > 0).then(|| memory.clone());
        fork.look_ahead(&Share::default(), &next, queued, reserve);
        assert!(fork.run(&next).await[0].is_ok());
        assert_eq!(Arc::strong_count(&memory), 2);
        drop(hang);
        assert!(fork.run(&later).await[0].is_ok());
        assert_eq!(Arc::strong_count(&memory), 1);
    });
}
