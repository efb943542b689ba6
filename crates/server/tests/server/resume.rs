//! A broken connection costs a fork nothing, and applies no write twice.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, proto};
use forkwood_server::{ServerConfig, credentials::Access};
use forkwood_trees::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_that_is_cut_again_and_again_gives_the_answers_of_an_unbroken_one() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let step = |n: u64| {
        let items = (n * 40..n * 40 + 40).map(|key| Field::from(1000 + key).into()).collect();
        let insert =
            Op::Insert { tree: TreeId::NULLIFIERS, items, witness: WitnessKind::Sequential };
        vec![notes(n * 200 + 1..n * 200 + 201).into(), Read::Roots.into(), insert]
    };
    let (unbroken, cut) = (client.fork(None).await.unwrap(), client.fork(None).await.unwrap());
    let expected = unbroken.submit((0..200).flat_map(step).collect()).await;
    assert!(expected.iter().all(Result::is_ok));

    let mut random = StdRng::seed_from_u64(1);
    let pending: Vec<_> = (0..200).map(|n| cut.submit(step(n))).collect();
    for (answers, expected) in pending.into_iter().zip(expected.chunks(3)) {
        if random.random_ratio(1, 8) {
            cluster.proxy(1).cut();
        }
        assert!(answers.await == expected);
    }
    assert_eq!(cut.roots().await, unbroken.roots().await);
    assert!(counter(&client, 1, "forks_resumed").await > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_reply_is_lost_applies_once() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    cluster.proxy(1).hold_replies();
    let answers = fork.submit(vec![Read::Sizes.into(), notes(1..4).into()]);
    let observer = cluster.admin().await;
    until(async || counter(&observer, 1, "writes").await == 1).await;
    cluster.proxy(1).cut();
    assert!(matches!(&answers.await[..], [Ok(Answer::Sizes(before)), Ok(_)] if before[0] == 0));
    assert_eq!(note_count(&fork).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_goes_silent_is_replaced() {
    let cluster = Cluster::of(1).await;
    let config = ClientConfig { liveness_ms: 4000, ..cluster.client_config("a", Access::Reader) };
    let fork = Client::connect(&config).await.unwrap().fork(None).await.unwrap();
    cluster.proxy(1).hold_requests();
    fork.write(notes(1..4)).await.unwrap();
    assert_eq!(note_count(&fork).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_whose_stream_breaks_under_a_running_request_can_resume_for_its_lease() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 200_000 }), ..Genesis::default() };
    let spread = |config: &mut ServerConfig| config.holder = holder_in(1);
    let mut cluster = Cluster::founded_on(&genesis, 1, 1, spread).await;
    let (observer, channel) = (cluster.admin().await, cluster.channel("a", Access::Reader).await);
    let (fork, id) = RawFork::open(&channel).await;
    cluster.stop(2).await;
    // Each of these reads waits 5 s for the stopped holder, and a checkpoint keeps them apart.
    let read_and_barrier = |round: u64| {
        let keys = (0..64).flat_map(|n| *Field::from_noise(round << 32 | n).as_bytes()).collect();
        let get = proto::Get { tree: TreeId::NULLIFIERS.at() as u32, keys, ..Default::default() };
        [proto::op::Op::Get(get), proto::op::Op::Checkpoint(proto::Empty {})]
    };
    fork.send(1, (0..3).flat_map(read_and_barrier));
    until(async || counter(&observer, 1, "reads").await > 0).await;
    drop(fork);
    // Well past the clients' default patience, and well short of the lease.
    tokio::time::sleep(Duration::from_secs(12)).await;
    let mut resumed = RawFork::resume(&channel, &id, 0).await;
    assert!(resumed.next().await.unwrap().opened.is_some());
    let answers = resumed.next().await.unwrap().answers;
    let failed =
        answers.iter().map(|it| matches!(it.answer, Some(proto::answer::Answer::Error(_))));
    assert_eq!(Vec::from_iter(failed), [true, false].repeat(3), "each read must have waited");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_sent_twice_runs_once() {
    let cluster = Cluster::of(1).await;
    let channel = cluster.channel("a", Access::Reader).await;
    let (mut old, id) = RawFork::open(&channel).await;
    old.send(1, [raw_notes(vec![1; 32])]);
    let first = old.next().await.unwrap();

    let mut new = RawFork::resume(&channel, &id, 0).await;
    new.send(1, [raw_notes(vec![1; 32])]);
    new.send(2, [proto::op::Op::Sizes(proto::Empty {})]);
    assert_eq!(new.next().await.unwrap().seq, 1);
    assert_eq!(new.next().await.unwrap(), first);
    let answer = new.next().await.unwrap().answers.remove(0).answer;
    assert!(matches!(answer, Some(proto::answer::Answer::Sizes(s)) if s.sizes[0] == 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_that_arrives_behind_a_newer_one_leaves_the_fork_alone() {
    let cluster = Cluster::of(1).await;
    let channel = cluster.channel("a", Access::Reader).await;
    let (mut fork, id) = RawFork::open(&channel).await;
    fork.send(1, [raw_notes(vec![1; 32])]);
    fork.next().await.unwrap();
    fork.send_request(proto::ForkRequest { acked: 1, ..Default::default() });
    fork.send(2, [raw_notes(vec![2; 32])]);
    fork.next().await.unwrap();

    let mut late = RawFork::resume(&channel, &id, 0).await;
    assert_eq!(late.next().await.unwrap_err().code, Code::InvalidArgument);
    let mut fork = RawFork::resume(&channel, &id, 2).await;
    assert_eq!(fork.next().await.unwrap().seq, 2);
    fork.send(3, [proto::op::Op::Sizes(proto::Empty {})]);
    let answer = fork.next().await.unwrap().answers.remove(0).answer;
    assert!(matches!(answer, Some(proto::answer::Answer::Sizes(s)) if s.sizes[0] == 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_resume_with_the_same_acked_as_its_successor_leaves_the_fork_alone() {
    // More than a server keeps.
    const UNACKNOWLEDGED: u64 = 1100;
    let cluster = Cluster::of(1).await;
    let channel = cluster.channel("a", Access::Reader).await;
    let (_broken, id) = RawFork::open(&channel).await;
    let mut fork = RawFork::resume(&channel, &id, 0).await;
    fork.next().await.unwrap();
    for seq in 1..=UNACKNOWLEDGED {
        fork.send(seq, [raw_notes(vec![1; 32])]);
        fork.next().await.unwrap();
    }
    let mut late = RawFork::resume(&channel, &id, 0).await;
    assert_eq!(late.next().await.unwrap_err().code, Code::ForkNotFound);
    let mut fork = RawFork::resume(&channel, &id, UNACKNOWLEDGED).await;
    assert_eq!(fork.next().await.unwrap().seq, UNACKNOWLEDGED);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_cannot_resume_the_fork_of_a_committer_of_its_name() {
    let cluster = Cluster::of(1).await;
    let (mut fork, id) = RawFork::open(&cluster.channel("a", Access::Committer).await).await;
    let mut reader = RawFork::resume(&cluster.channel("a", Access::Reader).await, &id, 0).await;
    assert_eq!(reader.next().await.unwrap_err().code, Code::PermissionDenied);
    fork.send(1, [raw_notes(vec![1; 32])]);
    assert_eq!(fork.next().await.unwrap().seq, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_that_meets_an_outage_fails_alone() {
    let cluster = Cluster::of(1).await;
    let mut config = cluster.client_config("a", Access::Committer);
    (config.liveness_ms, config.resume_ms) = (3000, 0);
    let client = Client::connect(&config).await.unwrap();
    let plain = client.fork(None).await.unwrap();
    let mut replayable = forkwood_client::ReplayableFork::open(&client, None).await.unwrap();
    plain.write(notes(1..3)).await.unwrap();

    cluster.proxy(1).freeze();
    for _ in 0..2 {
        let (first, second) = tokio::join!(plain.keep_alive(), replayable.keep_alive());
        assert_eq!([first, second].map(|it| it.unwrap_err().code), [Code::Unavailable; 2]);
    }
    cluster.proxy(1).thaw();
    until(async || plain.keep_alive().await.is_ok()).await;
    assert!(replayable.submit(vec![notes(1..2).into()]).await[0].is_ok());
    assert_eq!(plain.commit(vec![]).await.unwrap().trees[TreeId::NOTES.at()].size, 2);
}
