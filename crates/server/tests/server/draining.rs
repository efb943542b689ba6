//! A server on its way out takes no forks, and keeps serving those that it has.

use crate::support::*;
use forkwood_client::{AdminCommand, ReplayableFork};
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn new_forks_avoid_a_drained_server_while_its_own_can_still_commit() {
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    let old = client.on(1).fork(None).await.unwrap();
    client.on(1).administer(AdminCommand::Drain(true)).await.unwrap();
    let mut new = Vec::new();
    for _ in 0..9 {
        new.push(client.fork(None).await.unwrap());
    }
    assert!(new.iter().all(|fork| fork.server() != 1));
    assert!(!client.status_of(1).await.unwrap().serves());
    old.write(notes(1..3)).await.unwrap();
    assert_eq!(old.commit(vec![]).await.unwrap().number, BlockNumber(1));

    client.on(1).administer(AdminCommand::Drain(false)).await.unwrap();
    client.on(1).fork(None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_fork_does_not_leave_a_server_whose_drain_has_ended() {
    let cluster = Cluster::configured(1, 1, |_| ()).await;
    let client = cluster.admin().await;
    let old = client.on(1).fork(None).await.unwrap();
    client.on(1).administer(AdminCommand::Drain(true)).await.unwrap();
    old.write(notes(1..3)).await.unwrap();
    client.on(1).administer(AdminCommand::Drain(false)).await.unwrap();
    client.on(2).administer(AdminCommand::Drain(true)).await.unwrap();
    let mut new = ReplayableFork::open(&client, None).await.unwrap();
    new.submit(vec![notes(1..3).into()]).await.remove(0).unwrap();
    assert_eq!((new.server(), new.rebuilds()), (1, 0));
}
