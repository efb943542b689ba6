//! Naming writes by their digests saves uploads, and changes no answer.

use crate::support::*;
use forkwood_client::{Client, ExecutorView, Fork, KeyList, ReplayableFork};
use forkwood_proto::proto::op::Op as RawOp;
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use std::ops::Range;

fn write(n: u64) -> Write {
    notes(n * 100 + 1..n * 100 + 101)
}

async fn replay(client: &Client, writes: impl Iterator<Item = u64>) -> (Fork, u64) {
    let received = async || client.status_of(1).await.unwrap().bytes_received;
    let (before, fork) = (received().await, client.fork(None).await.unwrap());
    for n in writes {
        fork.write(write(n)).await.unwrap();
    }
    (fork, received().await - before)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_uploads_little_and_a_builder_is_never_asked_twice() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let (builder, built_bytes) = replay(&client, 0..100).await;
    let (validator, validated_bytes) = replay(&client, 0..100).await;
    assert_eq!(builder.roots().await, validator.roots().await);
    assert!(validated_bytes * 10 < built_bytes, "{validated_bytes} against {built_bytes}");
    assert_eq!(counter(&client, 1, "digests_missed").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_expect_unknown_writes_ask_again_and_keep_their_order() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    for first in [0, 100, 200, 300] {
        let fork = client.fork(None).await.unwrap();
        fork.expect_known_writes();
        let written: Vec<_> = (first..first + 40).map(|n| fork.write(write(n))).collect();
        let roots = fork.roots().await;
        assert!(futures::future::join_all(written).await.iter().all(Result::is_ok));
        assert_eq!(roots, replay(&client, first..first + 40).await.0.roots().await);
    }
    // One fork in 343 gives up at its first miss.
    assert!(counter(&client, 1, "digests_missed").await > 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_digest_in_mid_pipeline_keeps_the_order() {
    let limits = Limits { write_cache_bytes: Some(200_000), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    replay(&client, (0..40).step_by(2)).await;
    let (fork, _) = replay(&client, 0..1).await;
    let pending: Vec<_> =
        (1..200).map(|n| fork.submit(vec![write(n).into(), Read::Sizes.into()])).collect();
    for (answers, n) in pending.into_iter().zip(2..) {
        assert!(matches!(&answers.await[..], [Ok(_), Ok(Answer::Sizes(s))] if s[0] == 100 * n));
    }
    assert!(counter(&client, 1, "digests_missed").await > 0);
    assert_eq!(fork.roots().await, replay(&client, 0..200).await.0.roots().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_else_learns_what_a_committer_has_written() {
    let cluster = Cluster::of(1).await;
    let was_known = async |name, role| {
        let (mut fork, _) = RawFork::open(&cluster.channel(name, role).await).await;
        fork.send(1, [raw_notes(vec![1; 3200])]);
        fork.next().await.unwrap().write_was_known
    };
    assert!(!was_known("builder", Access::Committer).await);
    assert!(was_known("builder", Access::Committer).await);
    assert!(!was_known("rival", Access::Committer).await);
    assert!(!was_known("validator", Access::Reader).await);
}

/// Whether a new fork of this reader may name `write` by its hash, and whether it is then told that
/// the whole write was known.
async fn guess(cluster: &Cluster, reader: &str, write: &RawOp) -> [bool; 2] {
    let RawOp::Write(message) = write else { unreachable!("only a write has a hash") };
    let hash = blake3::hash(&prost::Message::encode_to_vec(message));
    let channel = cluster.channel(reader, Access::Reader).await;
    let answer = async |op| {
        let (mut fork, _) = RawFork::open(&channel).await;
        fork.send(1, [op]);
        fork.next().await.unwrap()
    };
    let named = answer(RawOp::KnownWrite(hash.as_bytes().into())).await;
    [!named.resend, answer(write.clone()).await.write_was_known]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_readers_write_is_known_to_others_only_if_a_published_block_shows_it() {
    let cluster = Cluster::of(1).await;
    let [block, tried, later] = [1, 2, 3].map(|byte| raw_notes(vec![byte; 3200]));
    assert_eq!(guess(&cluster, "wallet", &block).await, [false; 2]);
    assert_eq!(guess(&cluster, "wallet", &block).await, [true; 2]);
    assert_eq!(guess(&cluster, "rival", &block).await, [false; 2]);

    let run = async |name, role, ops: Vec<RawOp>| {
        let (mut fork, _) = RawFork::open(&cluster.channel(name, role).await).await;
        fork.send(1, ops);
        fork.next().await.map(|_| fork).unwrap()
    };
    let publish = RawOp::Publish(<_>::default());
    let _builder = run("builder", Access::Proposer, vec![block.clone(), publish]).await;
    let (checkpoint, revert) = (RawOp::Checkpoint(<_>::default()), RawOp::Revert(<_>::default()));
    let ops = vec![checkpoint, tried.clone(), revert, block.clone(), later.clone()];
    let _validator = run("validator", Access::Reader, ops).await;
    let (mut racer, _) = RawFork::open(&cluster.channel("racer", Access::Committer).await).await;
    racer.send(1, [block.clone()]);
    assert!(racer.next().await.unwrap().write_was_known);
    for (write, is_known) in [(block, true), (tried, false), (later, false)] {
        assert_eq!(guess(&cluster, "another-validator", &write).await, [is_known; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_may_commit_share_a_published_block_s_writes_if_they_say_what_they_are() {
    let cluster = Cluster::of(1).await;
    let (builder, built_bytes) =
        replay(&cluster.client("builder", Access::Proposer).await, 0..100).await;
    builder.publish().await.unwrap();
    let committer = async |name, says_so| {
        let client = cluster.client(name, Access::Committer).await;
        if says_so {
            client.expect_no_building();
        }
        replay(&client, 0..200).await
    };
    // Nothing of a rival's becomes known, and of a validator's only the published half.
    let (_rival, _) = committer("rival", false).await;
    let (first, first_bytes) = committer("first", true).await;
    let (second, second_bytes) = committer("second", true).await;
    let halves = [first_bytes, second_bytes].map(|it| (it as f64 / built_bytes as f64).round());
    assert_eq!(halves, [2.0, 1.0], "{first_bytes} and {second_bytes} against {built_bytes}");
    assert_eq!(second.commit(vec![]).await.unwrap().trees, first.roots().await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_finds_no_work_of_another_reader_done() {
    let cluster = Cluster::of(1).await;
    let mut forks = Vec::new();
    for (name, works) in [("wallet", true), ("wallet", false), ("rival", true)] {
        let client = cluster.client(name, Access::Reader).await;
        let worked_out = async || client.status_of(1).await.unwrap().fork_bytes;
        let (before, fork) = (worked_out().await, client.fork(None).await.unwrap());
        fork.write(Write::default().with(TreeId::NULLIFIERS, [Field::from(777)])).await.unwrap();
        assert_eq!(worked_out().await > before, works, "{name}");
        forks.push(fork);
    }
}

/// Each transaction makes 160 bytes of writes.
fn execute(view: &ExecutorView, transactions: Range<u64>) {
    for number in transactions {
        let key = Field::from_noise(number);
        view.insert(TreeId::NULLIFIERS, key).unwrap();
        view.append(TreeId::NOTES, key).unwrap();
        view.append(TreeId::NOTES, Field::ZERO).unwrap();
        view.put(TreeId::PUBLIC_DATA, Field::from(200 + number % 300), key).unwrap();
    }
    // Padding, which no digest shows, and which `put` would refuse.
    drop(view.submit(vec![Write::default().with(TreeId::PUBLIC_DATA, [Item::EMPTY]).into()]));
}

async fn validator(client: &Client) -> ExecutorView {
    let view = ExecutorView::open(client, None).await.unwrap();
    view.load(&KeyList::default()).await;
    view
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_matches_on_every_server_once_it_is_published_however_it_is_cut() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await.on(1);
    let builder = ExecutorView::open(&builder, None).await.unwrap();
    execute(&builder, 0..100);
    builder.roots().await.unwrap();
    execute(&builder, 100..5000);
    let roots = builder.roots().await.unwrap();
    // A committer's upload leaves no trace for the next one's.
    let uploaded = async |name: &str, server| {
        let view = validator(&cluster.client(name, Access::Committer).await.on(server)).await;
        let before = cluster.proxy(server).uploaded_bytes();
        execute(&view, 0..10);
        view.checkpoint().unwrap();
        execute(&view, 6000..6100);
        view.roots().await.unwrap();
        view.revert().unwrap();
        let repeated = Write::default().with(TreeId::NULLIFIERS, [Field::from_noise(0)]);
        assert!(view.submit(vec![repeated.into()]).await[0].is_err());
        execute(&view, 10..5000);
        assert_eq!(view.roots().await.unwrap(), roots);
        cluster.proxy(server).uploaded_bytes() - before
    };
    assert!(uploaded("rival", 1).await > 750_000);
    builder.publish().await.unwrap();
    for server in [3, 2, 1] {
        assert!(uploaded("validator", server).await < 50_000, "on server {server}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_proposal_of_a_chain_matches_on_its_parent() {
    let cluster = Cluster::of(3).await;
    let client = cluster.client("builder", Access::Committer).await.on(1);
    let reader = cluster.client("validator", Access::Reader).await.on(2);
    let (builder, mut view) =
        (ExecutorView::open(&client, None).await.unwrap(), validator(&reader).await);
    for block in [0..500, 500..1000, 1000..1500] {
        execute(&builder, block.clone());
        let proposal = builder.seal().await.unwrap();
        client.publish_proposal(proposal.id).await.unwrap();
        view.load(&KeyList::default()).await;
        execute(&view, block);
        assert_eq!(view.roots().await.unwrap(), proposal.trees);
        view = ExecutorView::open_proposal(&reader, proposal.id).await.unwrap();
    }
    assert_eq!(counter(&cluster.admin().await, 2, "digests_missed").await, 0);
    let uploaded = cluster.proxy(2).uploaded_bytes();
    assert!(uploaded < 50_000, "{uploaded}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_has_matched_is_rebuilt_without_the_publication() {
    let mut cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let builder = ExecutorView::open(&client, None).await.unwrap();
    execute(&builder, 0..1000);
    let roots = builder.publish().await.unwrap();
    let view = validator(&client).await;
    execute(&view, 0..500);
    view.roots().await.unwrap();
    assert_eq!(counter(&client, 1, "digests_missed").await, 0);

    cluster.stop(1).await;
    cluster.start(1);
    until(async || client.tip().await.is_ok()).await;
    execute(&view, 500..1000);
    assert_eq!(view.commit(Vec::new()).await.unwrap().trees, roots);
    assert_eq!(view.rebuilds(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayable_fork_asks_for_the_writes_of_a_match_and_so_can_be_rebuilt() {
    let mut cluster = Cluster::of(1).await;
    let (client, block) = (cluster.admin().await, notes(1..5000));
    let builder = client.fork(None).await.unwrap();
    builder.write(block.clone()).await.unwrap();
    builder.publish().await.unwrap();
    let roots = builder.roots().await.unwrap();

    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let named = ForkHasher::new(client.genesis(), &fork.base().trees).match_for([&block]).unwrap();
    let before = cluster.proxy(1).uploaded_bytes();
    // As the protocol asks of every caller.
    if let Err(miss) = fork.submit(vec![named]).await.remove(0) {
        assert_eq!(miss.code, Code::InvalidArgument);
        fork.submit(vec![block.into()]).await.remove(0).unwrap();
    }
    assert!(cluster.proxy(1).uploaded_bytes() - before < 10_000);

    cluster.stop(1).await;
    cluster.start(1);
    until(async || client.tip().await.is_ok()).await;
    fork.rebuild().await.unwrap();
    assert_eq!(fork.commit(Vec::new()).await.unwrap().trees, roots);
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_code_and_the_specified_hash_suffice_to_name_a_published_block() {
    use forkwood_proto::proto::{self, op::Op};
    let cluster = Cluster::of(1).await;
    let roots_after = async |name, role, ops: Vec<Op>| {
        let (mut fork, _) = RawFork::open(&cluster.channel(name, role).await).await;
        fork.send(1, ops.into_iter().chain([Op::Roots(proto::Empty {})]));
        (fork.next().await.unwrap().answers.pop(), fork)
    };
    let keys = Vec::from_iter((1..=1000).map(|n| Field::from_noise(n).to_bytes()));
    let items = proto::Items { tree: 1, keys: keys.concat(), ..Default::default() };
    let build = vec![Op::Write(proto::Write { trees: vec![items] }), Op::Publish(<_>::default())];
    let (built, _builder) = roots_after("builder", Access::Committer, build).await;

    let base = cluster.direct_client().await.tip().await.unwrap().trees[1];
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"forkwood steps 1").update(&1u64.to_be_bytes());
    hasher.update(&base.size.to_be_bytes()).update(&base.root.to_bytes());
    for key in &keys {
        hasher.update(key).update(&[0; 32]);
    }
    let digest =
        proto::TreeDigest { tree: 1, steps: 1000, hash: hasher.finalize().as_bytes().into() };
    let validate = vec![Op::Match(proto::Match { trees: vec![digest] })];
    assert_eq!(roots_after("validator", Access::Reader, validate).await.0, built);
    assert_ne!(roots_after("validator", Access::Reader, Vec::new()).await.0, built);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_has_no_part_of_a_call_that_was_dropped_between_its_round_trips() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let ops: Vec<Op> = vec![notes(1..11).into(), Read::Roots.into(), notes(11..311).into()];
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let hasher = ForkHasher::new(client.genesis(), &fork.base().trees);
    fork.submit(Vec::from_iter(hasher.match_for(ops.iter().filter_map(Op::as_write)))).await;

    let mut call = Box::pin(fork.submit(ops.clone()));
    // Each poll sends at most one request, and the third needs the answer to the match.
    until(async || {
        assert!(futures::poll!(&mut call).is_pending());
        counter(&client, 1, "digests_missed").await > 0
    })
    .await;
    drop(call);
    fork.rebuild().await.unwrap();
    assert!(fork.submit(ops).await.iter().all(Result::is_ok));
    assert_eq!(fork.commit(vec![]).await.unwrap().trees[TreeId::NOTES.at()].size, 310);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_s_load_makes_no_list_public_and_a_validator_s_does() {
    let cluster = Cluster::of(1).await;
    let (tree, keys) = (TreeId::NULLIFIERS, [Field::from(5), Field::from(5000)]);
    let rival = cluster.client("rival", Access::Reader).await;
    for (role, is_public) in [(Access::Proposer, false), (Access::Reader, true)] {
        let view = ExecutorView::open(&cluster.client("a", role).await, None).await.unwrap();
        view.load(&KeyList(vec![(tree, keys.into())])).await;
        assert_eq!(view.get(tree, keys[1]).await, Ok(None));
        assert_eq!(view.fetches().misses, 0);
        let guess = Read::SharedValues { tree, keys: SharedKeys::Named(KeysDigest::of(&keys)) };
        let answer = rival.read(BlockNumber(0), vec![guess]).await.remove(0).unwrap();
        assert_eq!(answer != Answer::KeysUnknown, is_public);
    }
}
