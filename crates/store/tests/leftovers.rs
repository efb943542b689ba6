//! What forks and proofs leave behind in a store is bounded.

use forkwood_store::{Fork, Options, Store};
use forkwood_trees::{AttemptId, Field, Genesis, Read, TreeId, Write};
use std::ops::Range;
use std::time::Duration;
use tempfile::{TempDir, tempdir};

fn open(options: Options) -> (Store, TempDir) {
    let dir = tempdir().unwrap();
    Store::create(dir.path(), &Genesis::default(), 64, &options, &|_| ()).unwrap();
    (Store::open(dir.path(), options).unwrap(), dir)
}

async fn fork_with(store: &Store, notes: Range<u64>) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.run_one(Write::default().with(TreeId::NOTES, notes.map(Field::from))).await.unwrap();
    fork
}

fn open_files(dir: &TempDir) -> usize {
    let dir = dir.path().canonicalize().unwrap();
    let files = std::fs::read_dir("/proc/self/fd").unwrap();
    let paths = files.filter_map(|file| std::fs::read_link(file.ok()?.path()).ok());
    paths.filter(|path| path.starts_with(&dir)).count()
}

/// Waits for what is freed in the background, but not until the store's sweep would free it.
async fn soon(is_so: impl Fn() -> bool) -> bool {
    for _ in 0..40 {
        if is_so() {
            return true;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    false
}

#[tokio::test]
async fn a_repeated_commit_of_a_proposal_keeps_one_layer() {
    let (store, dir) = open(Options::for_memory(1 << 30));
    let id = fork_with(&store, 1..2).await.seal().await.unwrap().id;
    let (proposal, before) = (store.proposal(id).await.unwrap(), open_files(&dir));
    for _ in 0..50 {
        proposal.commit_command(AttemptId(1), vec![]).await.unwrap();
    }
    assert!(soon(|| open_files(&dir) < before + 5).await, "{}", open_files(&dir));
    proposal.commit(vec![]).await.unwrap();
}

#[tokio::test]
async fn many_candidates_hold_few_files_and_any_of_them_can_win() {
    let (store, dir) = open(Options::for_memory(1 << 30));
    let before = open_files(&dir);
    for note in 1..200 {
        let mut fork = fork_with(&store, note..note + 1).await;
        fork.commit_command(AttemptId(1), vec![]).await.unwrap();
    }
    assert!(open_files(&dir) < before + 70, "{}", open_files(&dir));
    store.commit(&mut fork_with(&store, 500..501).await, vec![]).await.unwrap();
}

#[tokio::test]
async fn closed_forks_leave_nothing_for_others_when_no_memory_is_spare() {
    let (store, _dir) = open(Options { forks_spare_bytes: 0, ..Options::for_memory(1 << 30) });
    let long = fork_with(&store, 1..32_000).await;
    let held = store.fork_bytes();
    let mut short = fork_with(&store, 1..2).await;
    short.run_one(Read::Roots).await.unwrap();
    drop((long, short));
    assert!(soon(|| store.fork_bytes() < held / 10).await, "{} of {held}", store.fork_bytes());
}
