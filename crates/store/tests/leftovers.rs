//! What forks and proofs leave behind in a store is bounded.

use forkwood_store::{Fork, Options, Owner, Store};
use forkwood_trees::{AttemptId, Code, Field, ForkHasher, Genesis, Op, Read, TreeId, Write};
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

/// Its publication takes about 10 MiB.
async fn large_fork(store: &Store, builder: &str, first_note: u64) -> (Fork, Op) {
    let mut fork = store.fork(None).unwrap();
    fork.set_owner(Owner::Builder(builder.into())).unwrap();
    let notes = (first_note..first_note + 18_000).map(Field::from);
    let write = Write::default().with(TreeId::NOTES, notes);
    let named = ForkHasher::new(store.genesis(), &fork.base().trees).match_for([&write]).unwrap();
    fork.run_one(write).await.unwrap();
    (fork, named)
}

async fn is_shared(store: &Store, named: Op) -> bool {
    let mut validator = store.fork(None).unwrap();
    validator.set_owner(Owner::Reader("validator".into())).unwrap();
    validator.run_one(named).await.is_ok()
}

#[tokio::test]
async fn blocks_that_pass_the_spare_memory_are_each_shared_in_place_of_the_last() {
    let (store, _dir) =
        open(Options { forks_spare_bytes: 2 << 20, ..Options::for_memory(1 << 30) });
    for number in 1..=3 {
        let builder = format!("builder {number}");
        let (mut fork, named) = large_fork(&store, &builder, 100_000 * number).await;
        fork.publish().await.unwrap();
        assert!(is_shared(&store, named).await, "block {number}");
        let kept = store.kept_work();
        assert!(kept.iter().all(|work| work.committer == builder), "block {number}");
        store.commit(&mut fork, vec![]).await.unwrap();
    }
}

#[tokio::test]
async fn a_rival_that_the_budget_has_no_room_for_is_counted() {
    let options = Options::for_memory(1 << 30);
    let (store, _dir) =
        open(Options { forks_spare_bytes: 2 << 20, forks_budget_bytes: 32 << 20, ..options });
    let (mut first, named_first) = large_fork(&store, "first", 1).await;
    first.publish().await.unwrap();
    let (mut rival, named_rival) = large_fork(&store, "rival", 100_000).await;
    rival.publish().await.unwrap();
    assert!(is_shared(&store, named_first).await && !is_shared(&store, named_rival).await);
    assert_eq!(store.stats().publications_refused, 1);
    store.commit(&mut rival, vec![]).await.unwrap();
}

#[tokio::test]
async fn a_block_that_could_never_be_shared_is_refused_and_its_fork_goes_on() {
    let (store, _dir) =
        open(Options { forks_budget_bytes: 12 << 20, ..Options::for_memory(1 << 30) });
    let (mut fork, _) = large_fork(&store, "builder", 1).await;
    let refusal = fork.publish().await.unwrap_err();
    assert!(
        refusal.code == Code::InvalidArgument && refusal.message.contains("forks_budget_bytes")
    );
    store.commit(&mut fork, vec![]).await.unwrap();
}

#[tokio::test]
async fn a_committed_block_s_publication_gives_way_to_the_next_forks() {
    let options = Options::for_memory(1 << 30);
    let (store, _dir) =
        open(Options { forks_spare_bytes: 2 << 20, forks_budget_bytes: 32 << 20, ..options });
    let (mut fork, _) = large_fork(&store, "first", 1).await;
    fork.publish().await.unwrap();
    store.commit(&mut fork, vec![]).await.unwrap();
    drop(fork);
    let mut next = Vec::new();
    while store.fork_bytes() <= 24 << 20 && next.len() < 8 {
        let first_note = 100_000 * (next.len() as u64 + 1);
        next.push(large_fork(&store, "next", first_note).await);
    }
    assert!(soon(|| store.kept_work().is_empty()).await);
}
