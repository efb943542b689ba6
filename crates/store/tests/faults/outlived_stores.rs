//! An archive outlives its store: through a restore, a copy of the state, and damage.

use crate::history::{History, KeyShape, applied, flip, options, quick_options};
use crate::net::{Net, eventually};
use crate::past_blocks::{archive, archived, canonical, check, open, ranges, spans, until_whole};
use forkwood_disk::{Disk, Simulator};
use forkwood_state::archive::Archive;
use forkwood_store::{Command, Options, Store, copy_archive, copy_state};
use forkwood_trees::{BlockNumber, Code, Field, ServerId};
use std::path::Path;
use tempfile::{TempDir, tempdir};

/// A store without an archive that has applied `commands`, beside the archive from `old`.
async fn replaced(history: &History, commands: usize, old: &Path) -> TempDir {
    let dir = tempdir().unwrap();
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    history.run_to(&store, commands).await;
    std::fs::rename(old.join("archive"), dir.path().join("archive")).unwrap();
    dir
}

/// Runs to the end, and reads every block on the way, after a restart, and by `verify`.
async fn follow(history: &History, dir: &Path) -> Store {
    let store = open(dir);
    while applied(&store) < history.commands.len() {
        history.run_to(&store, applied(&store) + 4).await;
        check(history, &store, 41).await;
    }
    let before = ranges(&store);
    drop(store);
    Store::verify(dir, &|_, _| ()).unwrap();
    let store = open(dir);
    assert_eq!(ranges(&store), before);
    check(history, &store, 5).await;
    store
}

fn has(store: &Store, block: BlockNumber) -> bool {
    ranges(store).iter().any(|range| range.contains(&block.0))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_restore_it_serves_the_shared_blocks_and_the_new_chain_and_keeps_the_lost_one() {
    let (history, lost) = restored_and_lost().await;
    let mut shared = canonical(&history.reference);
    shared.retain(|block| history.reference.header(*block) == lost.reference.header(*block));
    assert!((5..15).contains(&shared.len()), "{shared:?}");
    for joins_after in [0, 5, 20, 36] {
        let old = tempdir().unwrap();
        drop(archived(&lost, old.path()).await);
        let tape = std::fs::read(old.path().join("archive/0/layers.0")).unwrap();
        let dir = replaced(&history, joins_after, old.path()).await;
        let store = follow(&history, dir.path()).await;
        assert!(shared.iter().all(|block| has(&store, *block)), "{:?}", ranges(&store));
        assert_eq!(ranges(&store).len(), if joins_after < 20 { 1 } else { 2 });
        assert_eq!(store.archive().unwrap().fault, None);
        assert!(std::fs::read(dir.path().join("archive/0/layers.0")).unwrap() == tape);
    }
}

/// A chain, and the one that it has replaced after a few shared blocks.
async fn restored_and_lost() -> (History, History) {
    let other_keys: KeyShape = |n| Field::from_noise(if n < 60 { n } else { n << 20 });
    let lost = History::new(31, 60, 30, 4, Field::from_noise).await;
    (History::new(31, 60, 40, 4, other_keys).await, lost)
}

/// The directory of an archive with a lost chain's blocks that has joined a window too late.
async fn with_a_gap_after(lost: &History, history: &History) -> TempDir {
    let old = tempdir().unwrap();
    drop(archived(lost, old.path()).await);
    let dir = replaced(history, 36, old.path()).await;
    let store = open(dir.path());
    history.run_to(&store, usize::MAX).await;
    assert_eq!(ranges(&store).len(), 2);
    dir
}

async fn until_without_a_gap(store: &Store) {
    let is_whole = async || {
        ranges(store) == [0..=store.tip().number.0] && store.archive().unwrap().fault.is_none()
    };
    eventually("the gap is filled", is_whole).await;
}

fn has_set_aside(dir: &Path, tape: &[u8]) -> bool {
    let aside = spans(dir).into_iter().find(|name| name.starts_with("0.set-aside"));
    let tape_in = |name| std::fs::read(dir.join("archive").join(name).join("layers.0")).unwrap();
    aside.is_some_and(|name| tape_in(name) == tape)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_after_another_chains_blocks_is_filled_while_the_shared_ones_are_served() {
    let (history, lost) = restored_and_lost().await;
    let (dir, other) = (with_a_gap_after(&lost, &history).await, tempdir().unwrap());
    let tape = std::fs::read(dir.path().join("archive/0/layers.0")).unwrap();
    let (store, net) = (open(dir.path()), Net::default());
    let shared = BlockNumber(*ranges(&store)[0].end());
    let (snapshot, (reads, expected)) =
        (store.snapshot(shared).unwrap(), history.expected(shared, 7).await);
    net.join(ServerId(2), &archived(&history, other.path()).await);
    net.join(ServerId(1), &store);
    let is_one_span = async || {
        assert!(has(&store, shared));
        assert_eq!(snapshot.read(&reads).await, expected);
        spans(dir.path()).len() == 2 && has_set_aside(dir.path(), &tape)
    };
    eventually("the gap is filled", is_one_span).await;
    until_without_a_gap(&store).await;
    check(&history, &store, 41).await;
    net.dissolve().await;
    drop((snapshot, store));
    Store::verify(dir.path(), &|_, _| ()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filling_such_a_gap_costs_no_block_of_either_chain_wherever_the_power_is_cut() {
    let (history, lost) = restored_and_lost().await;
    let (start, other) = (with_a_gap_after(&lost, &history).await, tempdir().unwrap());
    let tape = std::fs::read(start.path().join("archive/0/layers.0")).unwrap();
    let (had, net) = (ranges(&open(start.path())), Net::default());
    net.join(ServerId(2), &archived(&history, other.path()).await);
    let copy = async |dir: &Path, options| {
        copy_archive(dir, &archive(options), net.peers_of(ServerId(1)), |_| ()).await
    };
    // A change of names takes few calls, so near it each one is tried.
    let (mut calls, mut step, mut was_renamed) = (0, 16, false);
    loop {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        Simulator::new(start.path()).unwrap().crash_image(dir.path(), 0).unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let has_ended = copy(dir.path(), options(simulator.disk())).await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        let store = open(image.path());
        let mut blocks = had.iter().flat_map(Clone::clone).map(BlockNumber);
        assert!(blocks.all(|block| has(&store, block)), "{:?} after {calls}", ranges(&store));
        let is_renamed = has_set_aside(image.path(), &tape);
        assert!(
            is_renamed || std::fs::read(image.path().join("archive/0/layers.0")).unwrap() == tape
        );
        if has_ended {
            assert_eq!(ranges(&store), [0..=store.tip().number.0], "the gap stays");
            check(&history, &store, 41).await;
            break;
        }
        if is_renamed && !std::mem::replace(&mut was_renamed, true) {
            (calls, step) = (calls - step, 1);
        }
        calls += step;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_archives_fill_each_others_gaps_after_a_leap_that_drops_an_archived_rewind() {
    let mut lost = History::new(38, 60, 0, 4, Field::from_noise).await;
    let mut history = History::new(38, 60, 0, 4, Field::from_noise).await;
    for block in 1..=8 {
        lost.push_block(block * 10..block * 10 + 5).await;
        history.push_block(block * 10..block * 10 + 5).await;
    }
    // Blocks 7 and 8 are dropped there, and canonical again after the leap.
    lost.push_rewind().await;
    lost.push_rewind().await;
    history.push(Command::SkipNumbers { count: 100 }).await;
    for block in 20..50 {
        lost.push_block(block * 10..block * 10 + 7).await;
        history.push_block(block * 100..block * 100 + 5).await;
    }
    let (olds, net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    let (mut dirs, mut tape) = (Vec::new(), Vec::new());
    for (old, joins_after) in olds.iter().zip([8, 18]) {
        drop(archived(&lost, old.path()).await);
        tape = std::fs::read(old.path().join("archive/0/layers.0")).unwrap();
        dirs.push(replaced(&history, joins_after, old.path()).await);
    }
    history.run_to(&open(dirs[0].path()), 24).await;
    dirs[0] = replaced(&history, 32, dirs[0].path()).await;
    let stores = [follow(&history, dirs[0].path()).await, follow(&history, dirs[1].path()).await];
    assert!(stores.iter().all(|store| ranges(store).len() == 2));
    stores.iter().zip(1..).for_each(|(store, id)| net.join(ServerId(id), store));
    for (store, dir) in stores.iter().zip(&dirs) {
        until_without_a_gap(store).await;
        // The lost chain's span stays in place if it alone has the first blocks.
        let is_in_place = || std::fs::read(dir.path().join("archive/0/layers.0")).unwrap() == tape;
        eventually("one span is beside it", async || spans(dir.path()).len() == 2).await;
        assert!(has_set_aside(dir.path(), &tape) || is_in_place());
        check(&history, store, 7).await;
    }
    net.dissolve().await;
    drop(stores);
    dirs.iter().for_each(|dir| drop(Store::verify(dir.path(), &|_, _| ()).unwrap()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_that_differs_only_between_a_spans_ends_is_noticed() {
    let mut chains = Vec::new();
    for blocks in [[1..3, 3..4, 4..5, 5..6], [1..3, 3..3, 3..5, 5..6]] {
        let mut history = History::new(32, 60, 0, 4, Field::from_noise).await;
        for keys in blocks.into_iter().chain((6..14).map(|key| key..key + 1)) {
            history.push_block(keys).await;
        }
        chains.push(history);
    }
    let (old, history) = (tempdir().unwrap(), &chains[1]);
    drop(archived(&chains[0], old.path()).await);
    let dir = replaced(history, usize::MAX, old.path()).await;
    assert_eq!(ranges(&follow(history, dir.path()).await), [0..=1, 10..=12]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_of_an_unrelated_chain_that_is_further_is_set_aside_whole() {
    let lost = History::new(33, 60, 20, 4, Field::from_noise).await;
    let history = History::new(33, 60, 12, 4, |n| Field::from_noise(!n)).await;
    let old = tempdir().unwrap();
    drop(archived(&lost, old.path()).await);
    let tape = std::fs::read(old.path().join("archive/0/layers.0")).unwrap();
    let dir = replaced(&history, 0, old.path()).await;
    let store = follow(&history, dir.path()).await;
    assert_eq!(ranges(&store), [0..=store.tip().number.0]);
    let aside = dir.path().join("archive").join(&spans(dir.path())[1]);
    assert!(std::fs::read(aside.join("layers.0")).unwrap() == tape);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_leap_it_serves_the_blocks_that_are_left_and_keeps_the_files_of_the_others() {
    let lost = History::new(34, 60, 24, 4, Field::from_noise).await;
    let mut history = History::new(34, 60, 8, 4, Field::from_noise).await;
    let survivors = canonical(&history.reference);
    history.push(Command::SkipNumbers { count: 100 }).await;
    for first in (1000..1100).step_by(5) {
        history.push_block(first..first + 5).await;
    }
    for joins_after in [8, 10, 20] {
        let old = tempdir().unwrap();
        drop(archived(&lost, old.path()).await);
        let tape = std::fs::read(old.path().join("archive/0/layers.0")).unwrap();
        let newest = lost.reference.tip().number.to_string();
        let layer = std::fs::read(old.path().join("layers").join(&newest)).unwrap();
        std::fs::rename(old.path().join("layers"), old.path().join("archive/window")).unwrap();
        let dir = replaced(&history, joins_after, old.path()).await;
        let store = follow(&history, dir.path()).await;
        assert!(survivors.iter().all(|block| has(&store, *block)), "{:?}", ranges(&store));
        assert_eq!(ranges(&store).len(), if joins_after < 20 { 1 } else { 2 });
        assert_eq!(store.archive().unwrap().fault, None);
        let history = dir.path().join("archive");
        assert!(std::fs::read(history.join("0/layers.0")).unwrap() == tape);
        let aside = spans(dir.path()).into_iter().find(|it| it.starts_with("window.set-aside"));
        assert!(std::fs::read(history.join(aside.unwrap()).join(newest)).unwrap() == layer);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_state_costs_no_block_that_the_archive_had_wherever_the_power_is_cut() {
    let history = History::new(35, 60, 30, 4, Field::from_noise).await;
    let (plain, net, donor) = (tempdir().unwrap(), Net::default(), ServerId(1));
    let donor_store = history.create(plain.path(), &quick_options(plain.path())).unwrap();
    history.run_to(&donor_store, usize::MAX).await;
    net.join(donor, &donor_store);
    let copy = async |dir: &Path, options: Options| {
        copy_state(dir, &archive(options), net.peers_of(ServerId(9)), donor, |_| ()).await
    };
    for is_short in [false, true] {
        for calls in (0..).step_by(23) {
            let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
            let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
            history.run_to(&store, 12).await;
            let mut had = canonical(&store);
            had.retain(|block| canonical(&donor_store).contains(block));
            drop(store);
            let simulator = Simulator::new(dir.path()).unwrap();
            if is_short {
                simulator.set_capacity(simulator.used_bytes());
            }
            simulator.cut_power_after(calls);
            let has_ended = copy(dir.path(), options(simulator.disk())).await.is_ok();
            simulator.crash_image(image.path(), calls).unwrap();
            if !has_ended {
                copy(image.path(), quick_options(image.path())).await.unwrap();
            }
            let store = open(image.path());
            assert!(had.iter().all(|block| has(&store, *block)), "{:?}", ranges(&store));
            assert_eq!(spans(image.path()).len(), 2);
            check(&history, &store, 41).await;
            if has_ended {
                break;
            }
        }
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_no_peer_can_mend_costs_no_later_block_and_no_earlier_one() {
    let mut history = History::new(36, 60, 0, 4, Field::from_noise).await;
    for block in 1..=110 {
        history.push_block(block * 100..block * 100 + if block == 5 { 99 } else { 3 }).await;
    }
    let ([dir, other], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
    history.run_to(&store, 12).await;
    drop(store);
    let tape = dir.path().join("archive/0/layers.0");
    let bytes = std::fs::read(&tape).unwrap();
    let mut heads = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"FKWDLAYR"));
    flip(&tape, heads.nth(4).unwrap() as u64 + 40);

    let store = open(dir.path());
    let has_followed = async || {
        while history.step(&store).await == Ok(true) {}
        applied(&store) == history.commands.len() && store.prune().await.is_ok()
    };
    eventually("it has every block", has_followed).await;
    assert_eq!(ranges(&store), [0..=110]);
    assert_eq!(store.archive().unwrap().fault.unwrap().code, Code::Corrupt);
    let check_sound_blocks = async |store: &Store| {
        let later = spans(dir.path()).iter().map(|origin| origin.parse().unwrap()).max().unwrap();
        for block in (0..5).chain((later..=110).step_by(7)).map(BlockNumber) {
            let (reads, expected) = history.expected(block, 7).await;
            assert_eq!(store.snapshot(block).unwrap().read(&reads).await, expected, "{block}");
        }
    };
    check_sound_blocks(&store).await;
    drop(store);
    let store = open(dir.path());
    check_sound_blocks(&store).await;

    net.join(ServerId(2), &archived(&history, other.path()).await);
    net.join(ServerId(1), &store);
    until_whole(&store, dir.path()).await;
    check(&history, &store, 41).await;
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_room_for_another_span_it_serves_what_it_has_and_goes_on_later() {
    let history = History::new(37, 60, 36, 4, Field::from_noise).await;
    for gets_a_peer in [false, true] {
        let ([old, other], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
        let store = history.create(old.path(), &archive(quick_options(old.path()))).unwrap();
        history.run_to(&store, 12).await;
        let had = store.chain().oldest.number;
        drop(store);
        let dir = replaced(&history, 24, old.path()).await;
        let simulator = Simulator::new(dir.path()).unwrap();
        // A peer's layers can go into the span that is there.
        let full = if gets_a_peer { "archive/unfinished" } else { "archive" };
        simulator.set_full_under(Some(&dir.path().join(full)));

        let store = Store::open(dir.path(), options(simulator.disk())).unwrap();
        while history.step(&store).await.unwrap() {}
        assert_eq!(store.prune().await.unwrap_err().code, Code::Storage);
        assert_eq!(store.archive().unwrap().fault.unwrap().code, Code::Storage);
        assert_eq!(ranges(&store), [0..=had.0]);
        let (reads, expected) = history.expected(had, 7).await;
        let answers = store.snapshot(had).unwrap().read(&reads).await;
        assert!(answers == expected);

        if gets_a_peer {
            net.join(ServerId(2), &archived(&history, other.path()).await);
            net.join(ServerId(1), &store);
            until_whole(&store, dir.path()).await;
        } else {
            let resumed = store.stats().folded.0;
            simulator.set_full_under(None);
            let goes_on =
                async || store.prune().await.is_ok() && store.archive().unwrap().fault.is_none();
            eventually("it goes on", goes_on).await;
            assert_eq!(ranges(&store), [0..=had.0, resumed..=store.tip().number.0]);
        }
        check(&history, &store, 7).await;
        net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_state_needs_no_room_in_the_history_and_still_costs_no_block() {
    let history = History::new(35, 60, 30, 4, Field::from_noise).await;
    let ([plain, dir], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    let donor = history.create(plain.path(), &quick_options(plain.path())).unwrap();
    history.run_to(&donor, usize::MAX).await;
    net.join(ServerId(1), &donor);
    let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
    history.run_to(&store, 12).await;
    let mut had = canonical(&store);
    had.retain(|block| canonical(&donor).contains(block));
    drop(store);

    let simulator = Simulator::new(dir.path()).unwrap();
    simulator.set_full_under(Some(&dir.path().join("archive")));
    let options = archive(options(simulator.disk()));
    copy_state(dir.path(), &options, net.peers_of(ServerId(9)), ServerId(1), |_| ()).await.unwrap();
    let store = Store::open(dir.path(), options).unwrap();
    assert!(has(&store, BlockNumber(0)) && store.tip() == donor.tip());
    simulator.set_full_under(None);
    let has_all = async || store.prune().await.is_ok() && had.iter().all(|it| has(&store, *it));
    eventually("it has its old window again", has_all).await;
    eventually("that is not kept twice", async || !dir.path().join("layers/window").exists()).await;
    eventually("the old span is indexed", async || history.refusals(&store, 41).await.is_empty())
        .await;
    check(&history, &store, 41).await;
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_it_has_skipped_reaches_its_next_span_though_the_new_store_is_amid_a_fold() {
    let history = History::new(35, 60, 36, 4, Field::from_noise).await;
    for calls in (0..400).step_by(7) {
        let [old, plain, dir] = [(); 3].map(|()| tempdir().unwrap());
        let store = history.create(old.path(), &archive(quick_options(old.path()))).unwrap();
        history.run_to(&store, 12).await;
        let folded = store.stats().folded;
        drop(store);
        let simulator = Simulator::new(plain.path()).unwrap();
        let store = history.create(plain.path(), &options(simulator.disk())).unwrap();
        history.run_to(&store, 24).await;
        simulator.cut_power_after(calls);
        while history.step(&store).await == Ok(true) && store.prune().await.is_ok() {}
        drop(store);
        simulator.crash_image(dir.path(), calls).unwrap();
        std::fs::rename(old.path().join("archive"), dir.path().join("archive")).unwrap();
        Archive::note_replacement(&Disk::default(), dir.path(), folded).unwrap();

        let store = open(dir.path());
        let first = *ranges(&store)[1].start();
        let skipped = store.inventory().await.unwrap().intake.skipped;
        assert_eq!(
            Vec::from_iter(skipped.ranges()),
            [BlockNumber(folded.0 + 1)..=BlockNumber(first)]
        );
        // A span is named after the last block that its base had folded in full.
        if !dir.path().join(format!("archive/{first}")).exists() {
            return;
        }
    }
    panic!("no cut has come amid a fold");
}
