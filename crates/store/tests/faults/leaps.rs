//! Blocks on both sides of a restore's leap in the numbers, in the window and in an archive.

use crate::history::{History, flip, quick_options};
use crate::net::eventually;
use crate::past_blocks::{archive, archived, canonical, check, open, ranges};
use forkwood_store::{Command, NoPeers, Options, Store};
use forkwood_trees::{AttemptId, BlockNumber, Code, Field};
use tempfile::tempdir;

async fn history_with(leaps: [u64; 2]) -> History {
    let mut history = History::new(71, 300, 8, 8, Field::from_noise).await;
    for (round, series) in (1..).zip(leaps) {
        history.push(Command::SkipNumbers { count: series << 32 }).await;
        history.push_empty_block().await;
        history.push_rewind().await;
        for first in (0..5).map(|block| round * 10_000 + block * 10) {
            history.push_block(first..first + 6).await;
        }
    }
    history
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_block_reads_as_it_does_without_the_leaps() {
    let (plain, history) = (history_with([0, 0]).await, history_with([3, 2_000_000]).await);
    let dir = tempdir().unwrap();
    let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
    while history.step(&store).await.unwrap() {
        check(&history, &store, 31).await;
    }
    assert_eq!(store.tip().number.series(), 2_000_003);
    for block in canonical(&store) {
        let twin = BlockNumber(block.serial().into());
        assert_eq!(store.header(block).unwrap().trees, plain.reference.header(twin).unwrap().trees);
        if twin != block {
            assert_eq!(store.snapshot(twin).err().unwrap().code, Code::BlockPruned);
            assert!(store.layer_bytes(twin).is_none());
        }
    }
    store.prune().await.unwrap();
    drop(store);
    Store::verify(dir.path(), &|_, _| ()).unwrap();

    std::fs::remove_file(dir.path().join("archive/0/manifest")).unwrap();
    let store = open(dir.path());
    assert_eq!(ranges(&store), [0..=store.tip().number.0]);
    check(&history, &store, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_mends_the_addresses_of_blocks_after_a_leap() {
    let (history, dir) = (history_with([3, 2_000_000]).await, tempdir().unwrap());
    drop(archived(&history, dir.path()).await);
    let tape = dir.path().join("archive/0/addresses.0");
    let sound = std::fs::read(&tape).unwrap();
    let written = (0..sound.len()).filter(|at| sound[*at] != 0);
    written.step_by(5).for_each(|offset| flip(&tape, offset as u64));

    let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
    let store = Store::open(dir.path(), scrubbing).unwrap();
    eventually("the tape is as it was", async || std::fs::read(&tape).unwrap() == sound).await;
    check(&history, &store, 7).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cursor_keeps_the_mark_of_its_leap_through_a_checkpoint() {
    let (history, dir) = (History::new(71, 10, 0, 1, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    let apply = async |command| store.apply(Vec::new(), &command, &NoPeers).await.unwrap();
    apply(Command::SkipSeries { count: 7 }).await.unwrap();
    store.commit(&mut store.fork(None).unwrap(), Vec::new()).await.unwrap();
    let cursor = store.event_cursor();
    assert!(cursor.0 >> Store::CURSOR_BITS > 0);
    while !dir.path().join("chain-index/checkpoint").exists() {
        apply(Command::Fence { attempt: AttemptId(rand::random()) }).await.unwrap_err();
        store.sync().await.unwrap();
    }
    drop(store);
    assert_eq!(Store::open(dir.path(), quick_options(dir.path())).unwrap().event_cursor(), cursor);
}
