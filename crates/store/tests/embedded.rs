//! A store that stands alone: callers that stop waiting, ask again, or outlive it.

use forkwood_disk::Simulator;
use forkwood_store::{Fork, Options, Store};
use forkwood_trees::{BlockNumber, Code, Field, Genesis, Op, Read, TreeId, Write};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use tempfile::{TempDir, tempdir};

fn open() -> (Store, TempDir) {
    let (dir, options) = (tempdir().unwrap(), Options::for_memory(1 << 30));
    Store::create(dir.path(), &Genesis::default(), 64, &options, &|_| ()).unwrap();
    (Store::open(dir.path(), options).unwrap(), dir)
}

fn notes(values: impl IntoIterator<Item = u64>) -> Write {
    Write::default().with(TreeId::NOTES, values.into_iter().map(Field::from))
}

async fn fork_with(store: &Store, note: u64) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.run_one(notes([note])).await.unwrap();
    fork
}

/// Drops `change` after `polls` polls, or once the tip has moved. `None` if it was not done.
async fn give_up<T>(store: &Store, polls: u64, change: impl Future<Output = T>) -> Option<T> {
    let (before, mut change) = (store.tip().number, pin!(change));
    for _ in 0..polls {
        if let Poll::Ready(done) = futures::poll!(&mut change) {
            return Some(done);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
        if store.tip().number != before {
            break;
        }
    }
    None
}

const POLLS: [u64; 7] = [1, 2, 3, 4, 5, u64::MAX - 1, u64::MAX];

#[tokio::test]
async fn a_dropped_commit_that_is_made_again_gives_its_one_block() {
    let (store, _dir) = open();
    for (round, polls) in (1..).zip(POLLS) {
        let (mut fork, before) = (fork_with(&store, round).await, store.tip());
        let told = match give_up(&store, polls, store.commit(&mut fork, vec![])).await {
            Some(told) => told,
            None => store.commit(&mut fork, vec![]).await,
        };
        match told {
            Ok(block) => assert_eq!((block.parent, block), (before.number, store.tip())),
            // It was dropped while its proof was made.
            Err(error) => assert_eq!((error.code, before), (Code::ForkNotFound, store.tip())),
        }
        assert_eq!(fork.lost().unwrap().code, Code::ForkNotFound);
    }
}

#[tokio::test]
async fn a_dropped_commit_does_not_answer_for_later_writes() {
    let (store, _dir) = open();
    for seals in [false, true] {
        let mut fork = fork_with(&store, 1).await;
        give_up(&store, u64::MAX, store.commit(&mut fork, vec![])).await;
        let refusal = match seals {
            true => fork.seal().await.unwrap_err(),
            false => fork.run_one(notes([2])).await.unwrap_err(),
        };
        assert_eq!(refusal.code, Code::ForkNotFound);
        assert_eq!(store.commit(&mut fork, vec![]).await, Err(refusal));
    }
}

#[tokio::test]
async fn a_dropped_commit_of_a_proposal_that_is_made_again_gives_its_one_block() {
    let (store, _dir) = open();
    for (round, polls) in (1..).zip(POLLS) {
        let id = fork_with(&store, round).await.seal().await.unwrap().id;
        let proposal = store.proposal(id).await.unwrap();
        give_up(&store, polls, proposal.commit(vec![])).await;
        let told = proposal.commit(vec![]).await;
        assert_eq!((told, store.tip().height.0), (Ok(store.tip()), round));
    }
}

#[tokio::test]
async fn a_dropped_rewind_that_is_made_again_succeeds() {
    let (store, _dir) = open();
    for polls in POLLS {
        let from = store.commit(&mut fork_with(&store, 1).await, vec![]).await.unwrap().number;
        let rewind = || store.rewind(from, BlockNumber(0));
        let told = match give_up(&store, polls, rewind()).await {
            Some(told) => told,
            None => rewind().await,
        };
        assert_eq!(told.unwrap().number, BlockNumber(0));
        assert_eq!(rewind().await.unwrap_err().code, Code::StaleBase);
    }
}

#[tokio::test]
async fn a_dropped_commit_changes_no_file_once_the_store_is_closed() {
    let dir = tempdir().unwrap();
    Store::create(dir.path(), &Genesis::default(), 8, &Options::default(), &|_| ()).unwrap();
    let (slow, layers) = (Simulator::new(dir.path()).unwrap(), dir.path().join("layers"));
    slow.delay_writes_under(&layers, Duration::from_secs(1));
    // Dropping this runtime waits for the thread on which the commit goes on.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (path, options) = (dir.path().to_owned(), Options { disk: slow.disk(), ..<_>::default() });
    let given_up = runtime.spawn(async move {
        let store = Store::open(&path, options).unwrap();
        let mut fork = fork_with(&store, 1).await;
        let is_writing = async {
            while !layers.join("1").exists() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            _ = store.commit(&mut fork, vec![]) => {}
            () = is_writing => {}
        }
    });
    given_up.await.unwrap();
    let calls = slow.calls();

    let store = Store::open(dir.path(), Options::default()).unwrap();
    let saved = store.commit(&mut fork_with(&store, 2).await, vec![]).await.unwrap();
    tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    drop(store);
    assert_eq!(Store::open(dir.path(), Options::default()).unwrap().tip(), saved);
    assert_eq!(slow.calls(), calls);
}

#[tokio::test]
async fn a_proposals_snapshot_is_unavailable_once_the_store_is_closed() {
    let (store, _dir) = open();
    let id = fork_with(&store, 1).await.seal().await.unwrap().id;
    let snapshot = store.proposal(id).await.unwrap().snapshot().unwrap();
    drop(store);
    assert_eq!(snapshot.read(&[Read::Roots]).await.remove(0).unwrap_err().code, Code::Unavailable);
}

#[tokio::test]
async fn reverted_writes_and_padding_need_no_memory_to_hash() {
    let (store, _dir) = open();
    let mut fork = store.fork(None).unwrap();
    let mut scratch_after = async |ops: &[Op]| {
        fork.cost_of(ops);
        assert!(fork.run(ops).await.iter().all(Result::is_ok));
        fork.cost_of(&[Read::Roots.into()]).scratch_bytes
    };
    assert_eq!(scratch_after(&[Op::Checkpoint, notes(1..5000).into(), Op::Revert]).await, 0);
    assert_eq!(scratch_after(&[notes([0; 5000]).into()]).await, 0);
    assert!(scratch_after(&[notes(1..5000).into()]).await > 1 << 20);
    assert_eq!(scratch_after(&[Read::Roots.into()]).await, 0);
}
