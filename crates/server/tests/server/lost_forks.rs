//! A fork that is gone says so, and why, and nothing behind the loss runs.

use crate::support::*;
use forkwood_client::{Client, ClientConfig};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;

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
