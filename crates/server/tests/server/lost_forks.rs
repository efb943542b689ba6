//! A fork that is gone says so, and why, and nothing behind the loss runs.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, Fork, proto};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;

/// Leaves that take seconds to hash.
const LONG_WRITE: u64 = 400_000;

fn assert_lost<T: std::fmt::Debug>(result: Result<T>, reason: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.code, Code::ForkNotFound, "{error}");
    assert!(error.message.contains(reason), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unused_fork_ends_with_its_lease() {
    let cluster =
        Cluster::with_limits(1, Limits { lease_ms: Some(1000), ..Limits::default() }).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    until(async || client.forks_on(1).await.unwrap().is_empty()).await;
    assert_lost(fork.roots().await, "lease");
    assert_lost(fork.commit(vec![]).await, "lease");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_server_loses_its_forks() {
    let cluster = Cluster::of(1).await;
    let config = ClientConfig { liveness_ms: 2000, ..cluster.client_config("a", Access::Reader) };
    let fork = Client::connect(&config).await.unwrap().fork(None).await.unwrap();
    cluster.proxy(1).freeze();
    assert_lost(fork.roots().await, "silent");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_does_not_come_back_after_a_restart() {
    let mut cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    cluster.proxy(1).cut();
    cluster.stop(1).await;
    cluster.start(1);
    client.tip().await.unwrap();
    assert_lost(fork.roots().await, "restarted");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_runs_or_commits_behind_a_write_that_passes_the_budget() {
    let limits = Limits { fork_budget_bytes: Some(1 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let (small, large) = (fork.write(notes(1..5)), fork.write(notes(5..100_000)));
    let (behind, commit) = (fork.write(notes(1..5)), fork.commit(vec![]));
    small.await.unwrap();
    assert_lost(large.await, "budget");
    assert_lost(behind.await, "budget");
    assert_lost(commit.await, "budget");
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));
}

/// Returns once the server runs a request that takes seconds, with its answers to come.
async fn start_long_request(
    client: &Client,
    fork: &Fork,
) -> impl Future<Output = Vec<Result<Answer>>> + use<> {
    let before = counter(client, 1, "writes").await;
    let answers = fork.submit(vec![notes(1..LONG_WRITE).into(), Read::Roots.into()]);
    until(async || counter(client, 1, "writes").await > before).await;
    answers
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_fork_s_requests_stop_and_one_that_shares_them_goes_on() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Reader).await;
    let (dropped, other) = (client.fork(None).await.unwrap(), client.fork(None).await.unwrap());
    let running = start_long_request(&client, &dropped).await;
    let shared = other.submit(vec![notes(1..LONG_WRITE).into(), Read::Roots.into()]);
    drop((running, dropped.write(notes(1..9))));
    dropped.close().await;
    assert_eq!(counter(&client, 1, "requests_stopped").await, 1);
    let admin = cluster.admin().await;
    assert_eq!(admin.forks_on(1).await.unwrap().len(), 1);

    let shared = shared.await;
    assert_eq!(counter(&client, 1, "writes").await, 2, "the queued write did not run");
    assert_eq!(counter(&client, 1, "forks_lost").await, 0);
    // A committer shares no work with readers.
    let alone = admin.fork(None).await.unwrap();
    assert_eq!(shared, start_long_request(&admin, &alone).await.await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_fork_still_answers_who_waits_and_finishes_a_commit() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    drop(fork.write(notes(1..50_000)));
    let sizes = fork.sizes();
    drop(fork);
    assert_eq!(sizes.await.unwrap()[TreeId::NOTES.at()], 49_999);

    let fork = client.fork(None).await.unwrap();
    drop((fork.write(notes(1..50_000)), fork.commit(vec![])));
    fork.close().await;
    assert_eq!(client.tip().await.unwrap().trees[TreeId::NOTES.at()].size, 49_999);
    assert_eq!(counter(&client, 1, "requests_stopped").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_request_stops_if_its_stream_breaks_and_is_not_resumed() {
    let cluster =
        Cluster::with_limits(1, Limits { lease_ms: Some(500), ..Limits::default() }).await;
    let observer = cluster.direct_client().await;
    let channel = cluster.channel("a", Access::Reader).await;
    let keys = (1..16_000).flat_map(|key| *Field::from(key).as_bytes()).collect();
    let write = raw_notes(keys);
    let proto::op::Op::Write(items) = &write else { unreachable!() };
    let digest = blake3::hash(&prost_reflect::prost::Message::encode_to_vec(items));
    let again = proto::op::Op::KnownWrite(digest.as_bytes().to_vec());
    let (mut fork, _) = RawFork::open(&channel).await;
    fork.send(1, [write]);
    // Eight million leaves to hash.
    fork.send(2, (0..500).flat_map(|_| [again.clone(), proto::op::Op::Roots(proto::Empty {})]));
    fork.next().await.unwrap();
    until(async || counter(&observer, 1, "writes").await > 1).await;
    drop(fork);
    until(async || observer.forks_on(1).await.unwrap().is_empty()).await;
    assert_eq!(counter(&observer, 1, "requests_stopped").await, 1);
}
