//! A commit's or rewind's true outcome can be learned, whatever happens to its reply.

use crate::support::*;
use forkwood_client::{Client, ClientConfig};
use forkwood_proto::proto::{Attempt, forkwood_client::ForkwoodClient};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use std::sync::Arc;
use tokio::{sync::watch, task::JoinSet};

async fn impatient_client(cluster: &Cluster) -> Client {
    let config = ClientConfig { liveness_ms: 2000, ..cluster.client_config("a", Access::Admin) };
    Client::connect(&config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_won_is_reported_so_though_its_server_never_answers_again() {
    let cluster = Cluster::of(3).await;
    let client = impatient_client(&cluster).await;
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    let roots = fork.roots().await.unwrap();
    cluster.proxy(fork.server()).freeze();
    let block = fork.commit(b"hello".into()).await.unwrap();
    assert_eq!((block.number, &block.trees), (BlockNumber(1), &roots));
    assert_eq!(fork.commit(vec![]).await.unwrap(), block);
    assert_eq!(client.tip().await.unwrap(), block);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_never_arrived_is_barred_for_good() {
    let cluster = Cluster::of(3).await;
    let client = impatient_client(&cluster).await;
    let fork = client.fork(None).await.unwrap();
    cluster.proxy(fork.server()).hold_requests();
    cluster.proxy(fork.server()).freeze();
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(client.outcome(fork.attempt()).await.unwrap_err().code, Code::NotCommitted);
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_the_fork_is_frozen_until_the_outcome_is_known() {
    let mut cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    let fork = client.on(1).fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    cluster.stop(2).await;
    cluster.stop(3).await;
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(note_count(&fork).await, 8);
    assert_eq!(fork.write(notes(9..10)).await.unwrap_err().code, Code::Unavailable);
    assert_eq!(fork.sizes().await.unwrap_err().code, Code::Unavailable);

    cluster.start(2);
    cluster.start(3);
    until(async || client.on(1).tip().await.is_ok()).await;
    let block = fork.commit(vec![]).await.unwrap();
    assert_eq!((block.number, block.trees[0].size), (BlockNumber(1), 8));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewind_whose_reply_is_lost_does_not_happen_again() {
    let cluster = Cluster::of(3).await;
    let (client, observer) = (impatient_client(&cluster).await, cluster.admin().await.on(2));
    let (zero, one) = (BlockNumber(0), BlockNumber(1));
    client.on(1).fork(None).await.unwrap().commit(vec![]).await.unwrap();
    cluster.proxy(1).freeze();
    assert_eq!(client.on(1).rewind(one, zero).await.unwrap_err().code, Code::OutcomeUnknown);
    until(async || observer.tip().await.unwrap().number == zero).await;

    let later = observer.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    assert_eq!(client.rewind(one, zero).await.unwrap().number, zero);
    assert_eq!(observer.tip().await.unwrap(), later);
    assert_eq!(client.rewind(one, zero).await.unwrap_err().code, Code::StaleBase);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_one_identity_s_calls_is_not_ahead_of_another_s() {
    const CALLS: u128 = 6000;
    let cluster = Cluster::of(1).await;
    let (other, answered) = (cluster.admin().await, Arc::new(watch::Sender::new(0)));
    let mut flood = JoinSet::new();
    for first in (0..CALLS).step_by(500) {
        let client = ForkwoodClient::new(cluster.channel("careless", Access::Committer).await);
        for id in (first..first + 500).map(|n| (n + 1).to_le_bytes().to_vec()) {
            let (mut client, answered) = (client.clone(), answered.clone());
            flood.spawn(async move {
                let _barred = client.outcome(Attempt { id }).await;
                answered.send_modify(|count| *count += 1);
            });
        }
    }
    answered.subscribe().wait_for(|count| *count > CALLS / 6).await.unwrap();
    assert_eq!(other.outcome(AttemptId(0)).await.unwrap_err().code, Code::NotCommitted);
    let answered = *answered.borrow();
    assert!(answered < CALLS * 5 / 6, "{answered}");
}
