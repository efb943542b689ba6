//! A request waits for the holders once, and makes them read about one leaf for each key.

use super::{BARE, Site};
use crate::history::{History, KeyShape, ascending};
use crate::net::eventually;
use forkwood_store::{HolderStats, Options, Share, Store};
use forkwood_trees::{Answer, Field, KeysDigest, LeafIndex, Op, Read, SharedKeys, TreeId, Write};
use futures::future::{FutureExt, join_all};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

pub const REQUESTS: u64 = 40;
pub const SHAPES: [(&str, KeyShape); 5] = [
    ("random", Field::from_noise),
    ("ascending", ascending),
    ("descending", |n| Field::from(u64::MAX - n)),
    ("clustered", |n| with_prefix(n % 4, 24, n)),
    ("twins", |n| with_prefix(n / 2, 30, n)),
];

impl Site {
    pub fn sum(&self, of: fn(HolderStats) -> u64) -> u64 {
        self.fleet.up().into_iter().map(|id| of(self.fleet.holder(id).stats())).sum()
    }
}

fn with_prefix(prefix: u64, shared: usize, n: u64) -> Field {
    let mut bytes = Field::from_noise(prefix).to_bytes();
    bytes[shared..].copy_from_slice(&Field::from_noise(n).as_bytes()[shared..]);
    Field::from_bytes(bytes).unwrap()
}

pub async fn key_at(store: &Store, tree: TreeId, index: u64) -> Field {
    let read = [Read::Leaf { tree, index: LeafIndex(index) }];
    match store.snapshot(store.tip().number).unwrap().read(&read).await.remove(0) {
        Ok(Answer::Leaf(Some(leaf))) => leaf.key,
        other => panic!("{other:?}"),
    }
}

/// A write of new keys, and reads of every kind: old and recent, present and absent.
pub async fn request(reference: &Store, shape: KeyShape, number: u64) -> Vec<Op> {
    let new = |n: u64| shape(1_000_000 + 100 * number + n);
    let write = Write::default().with(TreeId::NULLIFIERS, (0..20).map(new));
    let mut ops = vec![Op::from(write.with(TreeId::NOTES, (20..30).map(new)))];
    for tree in [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
        let size = reference.tip().trees[tree.at()].size;
        let index = (2 * number + 1) * size / (2 * REQUESTS);
        let values = vec![
            key_at(reference, tree, index).await,
            key_at(reference, tree, size - 1).await,
            new(50),
        ];
        ops.push(Read::Find { tree, values, from: LeafIndex(0) }.into());
        ops.push(Read::Leaf { tree, index: LeafIndex(size - 1 - index) }.into());
        ops.push(Read::Path { tree, index: LeafIndex(index) }.into());
    }
    // The last leaf links to nothing, and this key is past it.
    let past_all = Field::scattered(Field::FIRST_WORD_LIMIT - 1, number);
    for key in [new(60), new(0), past_all] {
        ops.push(Read::LowLeaf { tree: TreeId::NULLIFIERS, key }.into());
    }
    ops.push(Read::Roots.into());
    ops
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_shape_takes_one_round_a_request_and_few_leaves_a_key() {
    for (name, shape) in SHAPES {
        let history = History::new(60, 30_000, 24, 1500, shape).await;
        let mut site = Site::spread(history).await;
        site.run_to(24).await;
        let reference = &site.history.reference;
        // One server holds half of the parts, and the other none.
        for id in [1, 7] {
            let store = &site.stores[&id];
            let (mut fork, mut expected) =
                (store.fork(None).unwrap(), reference.fork(None).unwrap());
            let (searched, read) =
                (site.sum(|it| it.keys_searched), site.sum(|it| it.leaves_suggested));
            for number in 0..REQUESTS {
                let (ops, rounds) =
                    (request(reference, shape, number).await, store.stats().holder_rounds);
                assert_eq!(fork.run(&ops).await, expected.run(&ops).await, "{name}");
                assert_eq!(store.stats().holder_rounds - rounds, 1, "{name}, request {number}");
            }
            let searched = site.sum(|it| it.keys_searched) - searched;
            let read = site.sum(|it| it.leaves_suggested) - read;
            // Both holders of a copy search for each key, and without a reach both would read.
            assert!(searched > 0 && read * 10 < searched * 7, "{name}: {read} for {searched}");
        }
        site.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_builder_s_notes_are_hashed_before_any_holder_has_answered() {
    let mut history = History::new(64, 30_000, 4, 100, Field::from_noise).await;
    // The notes then end past the base's last stripe, as they do behind a window of any size.
    let notes = (3_000_000..3_004_200).map(|n| Field::from_noise(n).into());
    history.push_items(TreeId::NOTES, notes.collect()).await;
    let mut site = Site::spread(history).await;
    site.run_to(5).await;
    let (store, reference) = (&site.stores[&7], &site.history.reference);
    let hashes = |store: &Store| {
        store.snapshot(store.tip().number).unwrap().0.block.forest.trail_hashes.load(Relaxed)
    };
    let ops = |number: u64| {
        let keys = || (0..50).map(|n| Field::from_noise(4_000_000 + 100 * number + n));
        let write = Write::default().with(TreeId::NOTES, keys()).with(TreeId::NULLIFIERS, keys());
        [Op::from(write), Read::Path { tree: TreeId::NOTES, index: LeafIndex(7) }.into()]
    };
    let (mut fork, mut whole) = (store.fork(None).unwrap(), reference.fork(None).unwrap());
    assert_eq!(fork.run(&ops(0)).await, whole.run(&ops(0)).await);
    let before = hashes(reference);
    let (expected, next) = (whole.run(&ops(1)).await, ops(1));
    let all = hashes(store) + hashes(reference) - before;
    assert!(all > hashes(store));

    let gate = Arc::new(tokio::sync::RwLock::new(()));
    let closed = gate.clone().write_owned().await;
    let hook = move |_, _| gate.clone().read_owned().map(|_| Ok(())).boxed();
    *site.fleet.net.hook.lock() = Some(Arc::new(hook));
    let open = async {
        eventually("the notes are hashed", async || hashes(store) == all).await;
        drop(closed);
    };
    assert_eq!(tokio::join!(fork.run(&next), open).0, expected);
    assert_eq!(hashes(store), all);
    drop(fork);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_proofs_of_old_new_and_absent_keys_take_one_round() {
    let mut site = Site::spread(History::new(63, 30_000, 8, 500, Field::from_noise).await).await;
    site.run_to(8).await;
    let (store, reference) = (&site.stores[&7], &site.history.reference);
    let (block, trees) = (reference.tip().number, reference.tip().trees.clone());
    let leaves =
        |tree: TreeId| [0, 3, 6, 7, 8].map(|nth| (tree, (trees[tree.at()].size - 1) * nth / 8));
    for (tree, index) in [TreeId::NOTES, TreeId::NULLIFIERS].map(leaves).concat() {
        let keys = vec![key_at(reference, tree, index).await, 77_777.into()];
        let get = Read::Get { tree, keys: keys.clone(), paths: true };
        for reads in [[get], [Read::Multiproof { tree, keys }]] {
            let expected = reference.snapshot(block).unwrap().read(&reads).await.remove(0).unwrap();
            let before = store.stats().holder_rounds;
            assert_eq!(store.snapshot(block).unwrap().read(&reads).await, [Ok(expected)]);
            assert_eq!(store.stats().holder_rounds - before, 1, "leaf {index} of {tree:?}");
        }
    }
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forks_share_one_look_up_of_a_long_list_though_the_holders_are_slow() {
    let history = History::new(61, 30_000, 8, 500, Field::from_noise).await;
    let mut site = Site::spread(history).await;
    // Shared lists are kept in a share of this cache.
    site.restart_with(7, Options { hash_cache_bytes: 16 << 20, ..site.options(7) }).await;
    site.run_to(8).await;
    site.slow_down(Duration::from_millis(250));
    let (store, reference) = (&site.stores[&7], &site.history.reference);
    let tree = TreeId::NULLIFIERS;
    let mut keys: Vec<Field> = (2_000_000..2_024_000).map(Field::from_noise).collect();
    keys.push(key_at(reference, tree, 3_000).await);
    let steps = keys.len().div_ceil(512) as u64;
    let ops = [Op::from(Read::SharedValues { tree, keys: SharedKeys::Listed(keys.into()) })];
    let expected = reference.fork(None).unwrap().run(&ops).await;

    let before = store.stats().holder_rounds;
    let ask = async |_| assert_eq!(store.fork(None).unwrap().run(&ops).await, expected);
    join_all((0..8).map(ask)).await;
    let rounds = store.stats().holder_rounds - before;
    assert!((steps..2 * steps).contains(&rounds), "{rounds} rounds for {steps} steps");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposer_s_lists_are_looked_up_only_where_a_validator_asks_and_then_all_at_once() {
    let history = History::new(63, 30_000, 8, 500, Field::from_noise).await;
    let mut site = Site::spread(history).await;
    site.restart_with(7, Options { hash_cache_bytes: 16 << 20, ..site.options(7) }).await;
    site.run_to(8).await;
    let (store, reference) = (&site.stores[&7], &site.history.reference);
    let (tree, share) = (TreeId::NULLIFIERS, Share::default());
    let old = key_at(reference, tree, 3_000).await;
    let keys =
        |n: u64| Vec::from_iter((300 * n..300 * n + 300).map(Field::from_noise).chain([old]));
    let listed = |n| Read::SharedValues { tree, keys: SharedKeys::Listed(keys(n).into()) };
    let named = |n| Read::SharedValues { tree, keys: SharedKeys::Named(KeysDigest::of(&keys(n))) };
    let (block, rounds) = (store.tip().number, || store.stats().holder_rounds);
    let (snapshot, expected) = (store.snapshot(block).unwrap(), reference.snapshot(block).unwrap());
    let check = async |n| {
        assert_eq!(snapshot.read(&[named(n)]).await, expected.read(&[listed(n)]).await);
    };

    let before = rounds();
    snapshot.clone().take_published_keys(&share, vec![listed(9000)]).await.unwrap();
    assert_eq!(rounds(), before);
    check(9000).await;
    assert!(rounds() > before);

    // Its validators are here by now.
    snapshot.clone().take_published_keys(&share, vec![listed(9001), listed(9002)]).await.unwrap();
    let before = rounds();
    join_all([9001, 9002].map(check)).await;
    assert_eq!(rounds(), before);

    // A proposer does not wait for its validators, and the first has every list looked up.
    let (earlier, before) = (store.snapshot(store.tip().parent).unwrap(), rounds());
    let taking = earlier.clone().take_published_keys(&share, vec![listed(9003)]);
    assert_eq!(futures::FutureExt::now_or_never(taking), Some(Ok(())));
    assert_eq!(earlier.read(&[named(9004)]).await, [Ok(Answer::KeysUnknown)]);
    eventually("the list is looked up", async || rounds() > before).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_repeats_many_known_writes_sends_no_keys() {
    let history = History::new(62, 30_000, 8, 500, Field::from_noise).await;
    let mut site = Site::spread(history).await;
    site.run_to(8).await;
    // With one copy left, no hedged search can end late and be counted.
    for id in [2, 3, 5, 6] {
        site.stop(id).await;
    }
    let keys = |n: u64| (0..50).map(move |at| Field::from_noise(3_000_000 + 50 * n + at));
    let write = |n| Op::from(Write::default().with(TreeId::NULLIFIERS, keys(n)));
    let ops: Vec<Op> = (0..10).map(write).chain([Read::Roots.into()]).collect();
    let searched = || site.sum(|it| it.keys_searched);
    let expected = site.history.reference.fork(None).unwrap().run(&ops).await;

    let mut first = site.stores[&7].fork(None).unwrap();
    assert_eq!(first.run(&ops).await, expected);
    let before = searched();
    assert!(before >= 500);
    assert_eq!(site.stores[&7].fork(None).unwrap().run(&ops).await, expected);
    assert_eq!(searched(), before);
    drop(first);
    site.end().await;
}

pub fn nullifiers(keys: std::ops::Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(|n| Field::from_noise(4_000_000 + n))).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forks_that_make_the_same_write_share_its_round_though_the_holders_are_slow() {
    let history = History::new(63, 30_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let store = &site.stores[&7];
    let mut forks = Vec::from_iter((0..8).map(|_| store.fork(None).unwrap()));
    for fork in &mut forks {
        fork.run_one(nullifiers(0..10)).await.unwrap();
    }
    site.slow_down(Duration::from_millis(100));
    let before = store.stats().holder_rounds;
    let written = join_all(forks.iter_mut().map(|fork| fork.run_one(nullifiers(10..100)))).await;
    assert!(written.iter().all(Result::is_ok));
    // Each fork also fetches the nodes beside the tree's end.
    assert_eq!(store.stats().holder_rounds - before, 8 + 1);
    drop(forks);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_of_many_long_writes_asks_for_each_key_once_in_full_rounds() {
    let history = History::new(64, 30_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let store = &site.stores[&7];
    let rounds = async |shape: KeyShape| {
        let write = |n| Write::default().with(TreeId::NULLIFIERS, (n..n + 2000).map(shape));
        let ops = Vec::from_iter((0..12).map(|n| Op::from(write(1_000_000 + 2000 * n))));
        let before = store.stats().holder_rounds;
        assert!(store.fork(None).unwrap().run(&ops).await.iter().all(Result::is_ok));
        store.stats().holder_rounds - before
    };
    // Three stretches of 8,000 keys. A key whose low leaf an earlier one has added is not asked for.
    let stretch = 8000_u64.div_ceil(512);
    assert_eq!(rounds(|n| Field::from(u64::MAX - n)).await, 3 * stretch);
    // The later stretches ask only for the nodes beside the tree's end.
    assert_eq!(rounds(Field::from).await, stretch + 2);
    assert!((2 * stretch..3 * stretch).contains(&rounds(Field::from_noise).await));
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_that_are_overloaded_are_asked_for_nothing_twice() {
    let history = History::new(65, 30_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    site.slow_down(Duration::from_millis(60));
    let (store, before) = (&site.stores[&7], site.stores[&7].stats().holder_rounds);
    // 256 rounds go 8 at a time, so the last ones queue for about two seconds.
    let write = async |n: u64| {
        let write = nullifiers(4000 * n..4000 * (n + 1));
        store.fork(None).unwrap().run_one(write).await.unwrap();
    };
    join_all((0..32).map(write)).await;
    assert_eq!(store.stats().holder_rounds - before, 32 * 8);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_is_slow_and_never_overdue_loses_its_rounds_to_the_next_copy() {
    let history = History::new(66, 30_000, 0, 1, Field::from_noise).await;
    let site = Site::with_copies(history, 12, &[3, 4]).await;
    let messages = Arc::new([3, 4].map(|_| AtomicU64::new(0)));
    let counted = messages.clone();
    *site.fleet.net.hook.lock() = Some(Arc::new(move |holder, _| {
        counted.get((holder.0 as usize).wrapping_sub(3)).map(|it| it.fetch_add(1, Relaxed));
        sleep(Duration::from_millis(if holder.0 == 3 { 60 } else { 20 })).map(Ok).boxed()
    }));
    // Each message has several rounds, so no tail of this machine's doubles them.
    let chain = async |chain: u64| {
        let (mut fork, mut expected) =
            (site.stores[&BARE].fork(None).unwrap(), site.history.reference.fork(None).unwrap());
        for index in (0..100).map(|n| LeafIndex(100 * n + chain)) {
            let ops = [Read::Path { tree: TreeId::NOTES, index }.into()];
            assert_eq!(fork.run(&ops).await, expected.run(&ops).await);
        }
    };
    join_all((0..8).map(chain)).await;
    messages.iter().for_each(|count| count.store(0, Relaxed));
    join_all((0..8).map(chain)).await;
    let [slow, quick] = messages.each_ref().map(|count| count.load(Relaxed));
    assert!(slow > 0 && slow * 8 < quick, "{slow} and {quick} messages");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_filter_absent_values_and_find_those_that_each_fold_brings() {
    let history = History::new(63, 20_000, 16, 500, Field::from_noise).await;
    let mut site = Site::with_copies(history, 12, &[11]).await;
    let tree = TreeId::NOTES;
    for block in [8, 16] {
        site.run_to(block).await;
        let (store, reference) = (&site.stores[&BARE], &site.history.reference);
        let size = reference.header(site.fleet.floor.fold_to).unwrap().trees[tree.at()].size;
        let mut values = Vec::from_iter((0..400).map(|n| Field::from_noise(4_000_000 + n)));
        values.extend(join_all((size - 100..size).map(|at| key_at(reference, tree, at))).await);
        let ops = [Op::from(Read::Find { tree, values, from: LeafIndex(0) })];
        let expected = reference.fork(None).unwrap().run(&ops).await;
        eventually("most absent values are filtered", async || {
            let before = site.sum(|it| it.keys_filtered);
            assert_eq!(store.fork(None).unwrap().run(&ops).await, expected);
            site.sum(|it| it.keys_filtered) - before > 300
        })
        .await;
    }
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_is_always_slow_over_long_lists_loses_them_to_the_next_copy() {
    let history = History::new(67, 30_000, 0, 1, Field::from_noise).await;
    let site = Site::with_copies(history, 12, &[3, 4]).await;
    let to_slow = Arc::new(AtomicU64::new(0));
    let counted = to_slow.clone();
    *site.fleet.net.hook.lock() = Some(Arc::new(move |holder, _| {
        counted.fetch_add(u64::from(holder.0 == 3), Relaxed);
        sleep(Duration::from_millis(if holder.0 == 3 { 600 } else { 0 })).map(Ok).boxed()
    }));
    for list in 0..12 {
        let keys = Vec::from_iter((0..500).map(|n| Field::from_noise(5_000_000 + 500 * list + n)));
        let ops = [Op::from(Read::Values { tree: TreeId::NULLIFIERS, keys })];
        let expected = site.history.reference.fork(None).unwrap().run(&ops).await;
        assert_eq!(site.stores[&BARE].fork(None).unwrap().run(&ops).await, expected);
        sleep(Duration::from_millis(350)).await;
    }
    assert!((1..=2).contains(&to_slow.load(Relaxed)), "{to_slow:?} messages");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_answers_keeps_its_folds_out_of_the_disks_queue() {
    let site = Site::spread(History::new(66, 30_000, 0, 1, Field::from_noise).await).await;
    // By then the forks that made the history no longer count.
    sleep(Duration::from_millis(1500)).await;
    site.fleet.holder(site.fleet.up()[0]).answer_queries(&[]).await.unwrap();
    assert_eq!(forkwood_sched::pages_at_once(), 32);
    site.end().await;
}
