//! Old headers and verdicts leave memory, and are still there, through restarts and damage.

use crate::history::{History, files, flip, quick_options};
use crate::net::eventually;
use forkwood_store::{Command, NoPeers, Options, Setting, Store, Verdict};
use forkwood_trees::{AttemptId, BlockNumber, Code, Field, Result};
use tempfile::{TempDir, tempdir};

async fn archived(commands: usize) -> (History, Store, TempDir) {
    let history = History::new(11, 300, commands, 3, Field::from_noise).await;
    let dir = tempdir().unwrap();
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    for end in (0..=commands).step_by(5) {
        history.run_to(&store, end).await;
    }
    (history, store, dir)
}

async fn verdicts(history: &History, store: &Store) -> Vec<Result<Option<Verdict>>> {
    let attempts = history.commands.iter().filter_map(Command::attempt);
    futures::future::join_all(attempts.map(|attempt| store.verdict(attempt))).await
}

#[tokio::test]
async fn an_old_attempt_keeps_its_verdict_and_never_applies_again() {
    let (history, store, dir) = archived(120).await;
    let expected = verdicts(&history, &history.reference).await;
    assert_eq!(verdicts(&history, &store).await, expected);
    drop(store);
    let store = Store::open(dir.path(), quick_options(dir.path())).unwrap();
    let before = store.chain();
    for (command, expected) in history.commands.iter().zip(expected) {
        assert_eq!(store.apply(store.stamp(), command, &NoPeers).await.map(Some), expected);
    }
    assert_eq!(store.chain(), before);
    history.check(&store, 1).await;
}

#[tokio::test]
async fn the_version_is_the_same_from_the_checkpoint_as_from_the_records() {
    let (_, store, dir) = archived(0).await;
    for attempt in (0..500).map(AttemptId) {
        let raise = Command::Administer { attempt, setting: Setting::Version };
        store.apply(vec![1], &raise, &NoPeers).await.unwrap().unwrap();
    }
    let index = dir.path().join("chain-index");
    eventually("it has a checkpoint", async || index.join("checkpoint").exists()).await;
    drop(store);
    for is_rebuilt in [false, true] {
        if is_rebuilt {
            std::fs::remove_dir_all(&index).unwrap();
        }
        let chain = Store::open(dir.path(), quick_options(dir.path())).unwrap().chain();
        assert_eq!(chain.version.0, chain.next_number.0 + 500, "{is_rebuilt}");
    }
}

#[tokio::test]
async fn a_flood_of_attempts_is_remembered_in_a_few_files() {
    let (_, store, dir) = archived(0).await;
    let attempts = || (0..20_000).map(|n| AttemptId(n * 0x9e37_79b9_7f4a_7c15 % (1 << 61)));
    for attempt in attempts() {
        store.apply(vec![1], &Command::Fence { attempt }, &NoPeers).await.unwrap().unwrap_err();
    }
    drop(store);
    // Without the index, as after a state copy.
    for is_rebuilt in [false, true] {
        let store = Store::open(dir.path(), quick_options(dir.path())).unwrap();
        for attempt in attempts() {
            let verdict = store.verdict(attempt).await.unwrap().unwrap();
            assert_eq!(verdict.unwrap_err().code, Code::NotCommitted, "{is_rebuilt}");
        }
        assert_eq!(store.verdict(AttemptId(u128::MAX)).await, Ok(None));
        drop(store);
        assert!((2..=16).contains(&files(&dir.path().join("chain-index")).len()));
        std::fs::remove_dir_all(dir.path().join("chain-index")).unwrap();
    }
}

#[tokio::test]
async fn a_damaged_index_never_denies_a_verdict_and_is_built_again() {
    let (history, store, dir) = archived(60).await;
    let expected = verdicts(&history, &history.reference).await;
    drop(store);
    for path in files(&dir.path().join("chain-index")) {
        if !path.ends_with("checkpoint") {
            (0..path.metadata().unwrap().len()).step_by(20).for_each(|at| flip(&path, at));
        }
    }
    let store = Store::open(dir.path(), quick_options(dir.path())).unwrap();
    for (found, expected) in verdicts(&history, &store).await.iter().zip(&expected) {
        assert!(found == expected || found.as_ref().is_err_and(|e| e.code == Code::Corrupt));
    }
    eventually("it is built again", async || store.stats().repairs > 0).await;
    assert_eq!(verdicts(&history, &store).await, expected);
    history.check(&store, 1).await;
}

#[tokio::test]
async fn a_start_skips_the_old_records_and_the_scrub_finds_damage_among_them() {
    let (history, store, dir) = archived(60).await;
    drop(store);
    let chain = dir.path().join("chain");
    flip(&chain, chain.metadata().unwrap().len() / 2);
    let options = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
    let store = Store::open(dir.path(), options).unwrap();
    eventually("it is reported", async || store.damage().is_some()).await;
    for block in (0..store.chain().next_number.0).map(BlockNumber) {
        match store.header(block) {
            Err(error) => assert_eq!(error.code, Code::Corrupt),
            header => assert_eq!(header, history.reference.header(block)),
        }
    }
}
