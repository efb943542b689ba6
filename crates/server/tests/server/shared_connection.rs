//! Calls that are refused, lost or cancelled in bulk do not break the connection that forks share.

use crate::support::*;
use forkwood_client::{Client, Fork};
use forkwood_server::Limits;
use forkwood_trees::*;
use futures::future::join_all;
use std::task::Poll;

async fn assert_undisturbed(client: &Client, bystander: &Fork) {
    bystander.write(notes(1..3)).await.unwrap();
    until(async || client.status_of(1).await.is_ok()).await;
    assert_eq!(counter(client, 1, "forks_resumed").await, 0, "its connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_are_refused() {
    let cluster = Cluster::with_limits(1, Limits { calls: Some(4), ..Limits::default() }).await;
    let client = cluster.admin().await.on(1);
    let bystander = client.fork(None).await.unwrap();
    for _ in 0..10 {
        let tips = join_all((0..4000).map(|_| client.tip())).await;
        for error in tips.into_iter().filter_map(Result::err) {
            assert_eq!(error.code, Code::Overloaded, "{error}");
        }
    }
    assert_undisturbed(&client, &bystander).await;
}

#[tokio::test]
async fn calls_that_are_cancelled() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await.on(1);
    let bystander = client.fork(None).await.unwrap();
    for _ in 0..10 {
        let mut tips: Vec<_> =
            (0..4000).map(|_| Box::pin(tokio::task::unconstrained(client.tip()))).collect();
        for tip in &mut tips {
            assert!(futures::poll!(tip).is_pending());
        }
        drop(tips);
        bystander.keep_alive().await.unwrap();
    }
    assert_undisturbed(&client, &bystander).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_are_lost_in_mid_pipeline() {
    let limits = Limits { fork_budget_bytes: Some(1 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await.on(1);
    let bystander = client.fork(None).await.unwrap();
    let outgrow = async |n: u64| {
        let fork = client.fork(None).await.unwrap();
        let write =
            |k: u64| fork.write(notes((n << 32) + k * 1000 + 1..(n << 32) + k * 1000 + 1001));
        let last = join_all((0..60).map(write)).await.pop().unwrap();
        assert!(last.unwrap_err().message.contains("budget"));
    };
    for round in 0..5 {
        join_all((0..200).map(|n| outgrow(round * 200 + n))).await;
    }
    assert_undisturbed(&client, &bystander).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_are_started_and_set_aside_hold_up_no_other() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let mut set_aside = [(); 3].map(|()| Box::pin(client.tip()));
    for call in &mut set_aside {
        let _waits_for_the_dial = futures::poll!(call);
    }
    let tip = tokio::time::timeout(std::time::Duration::from_secs(30), client.tip()).await;
    assert_eq!(tip.expect("it hangs").unwrap().number, BlockNumber(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_for_archives_that_is_set_aside_holds_up_no_other() {
    let cluster = Cluster::of(1).await;
    let admin = cluster.admin().await;
    admin.administer(forkwood_client::AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    admin.fork(None).await.unwrap().commit(Vec::new()).await.unwrap();
    // It is set aside at each of its waits in turn, until it has no more.
    for waits in 1.. {
        let client = cluster.admin().await;
        let read = || client.read(BlockNumber(0), vec![Read::Roots]);
        let (mut set_aside, mut left) = (Box::pin(read()), 1..waits);
        let has_ended = std::future::poll_fn(|context| match set_aside.as_mut().poll(context) {
            Poll::Pending if left.next().is_some() => Poll::Pending,
            polled => Poll::Ready(polled.is_ready()),
        });
        if has_ended.await {
            return;
        }
        let answers = tokio::time::timeout(std::time::Duration::from_secs(60), read()).await;
        assert_eq!(answers.expect("it hangs").remove(0).unwrap_err().code, Code::BlockPruned);
    }
}
