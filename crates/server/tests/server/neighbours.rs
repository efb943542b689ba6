//! An idle or greedy client keeps no other from its work, and one setting harms nothing else.

use crate::support::*;
use forkwood_client::{Client, Fork, wire};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use std::time::Duration;
use tonic::codegen::Service;

/// The servers of all these tests share one process, so the memory is large and mostly set aside.
async fn server_with_about_100_mib_for_readers() -> Cluster {
    let limits = Limits {
        memory_bytes: Some(12 << 30),
        commit_budget_bytes: Some(6447 << 20),
        resident_bytes: Some(0),
        ..Limits::default()
    };
    Cluster::with_limits(1, limits).await
}

async fn fork_with(client: &Client, first: u64, count: u64) -> Result<Fork> {
    let fork = client.fork(None).await?;
    fork.write(notes(first..first + count)).await.map(|()| fork)
}

/// Holds forks of 7 MB until it is refused.
async fn hoard(client: &Client, first: u64) -> Vec<Fork> {
    let mut forks = Vec::new();
    while let Ok(fork) = fork_with(client, first + 100_000 * forks.len() as u64, 20_000).await {
        forks.push(fork);
        assert!(forks.len() < 20, "its share has no room for so many");
    }
    forks
}

async fn alive(forks: &[Fork]) -> usize {
    let sizes = futures::future::join_all(forks.iter().map(Fork::sizes)).await;
    sizes.iter().flatten().count()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_reader_that_holds_the_most_gives_way_and_builders_go_on() {
    let cluster = server_with_about_100_mib_for_readers().await;
    let idle = hoard(&cluster.client("idle", Access::Reader).await, 1 << 30).await;
    let modest = cluster.client("modest", Access::Reader).await;
    let mut modest_forks = Vec::new();
    for at in 1..=5 {
        modest_forks.push(fork_with(&modest, at << 20, 20_000).await.unwrap());
    }
    assert_eq!(alive(&modest_forks).await, 5);
    assert!((5..idle.len()).contains(&alive(&idle).await), "it keeps what is not needed");

    let builder = cluster.client("builder", Access::Committer).await;
    fork_with(&builder, 1, 100_000).await.unwrap().commit(vec![]).await.unwrap();
    assert_eq!(alive(&modest_forks).await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_may_take_longer_than_a_fork_s_lease() {
    let cluster = Cluster::with_limits(1, Limits { lease_ms: Some(1), ..Limits::default() }).await;
    let mut channel = cluster.channel("a", Access::Reader).await;
    let late = futures::stream::once(async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let request = wire::encode_ops(0, 0, &[Read::Sizes.into()], 0, false);
        Ok::<_, tonic::Status>(Frame::data(request))
    });
    let body = tonic::body::Body::new(StreamBody::new(late));
    std::future::poll_fn(|cx| channel.poll_ready(cx)).await.unwrap();
    let response = channel.call(http::Request::post(wire::READ_PATH).body(body).unwrap()).await;
    let response = response.unwrap().into_body().collect().await.unwrap();
    assert_eq!(response.trailers().unwrap()["grpc-status"], "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_whose_request_never_comes_is_ended_by_the_server() {
    let cluster = Cluster::of(1).await;
    let mut channel = cluster.channel("a", Access::Reader).await;
    let never = futures::stream::pending::<Result<Frame<bytes::Bytes>, tonic::Status>>();
    let body = tonic::body::Body::new(StreamBody::new(never));
    std::future::poll_fn(|cx| channel.poll_ready(cx)).await.unwrap();
    let response = channel.call(http::Request::post(wire::READ_PATH).body(body).unwrap()).await;
    let (head, body) = response.unwrap().into_parts();
    let body = body.collect().await.unwrap();
    let status = tonic::Status::from_header_map(body.trailers().unwrap_or(&head.headers)).unwrap();
    assert!(status.message().contains("took too long"), "{status}");
}
