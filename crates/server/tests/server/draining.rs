//! A server on its way out takes no forks, and keeps serving those that it has.

use crate::support::*;
use forkwood_client::AdminCommand;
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
    assert!(!client.status_of(1).await.unwrap().ready);
    old.write(notes(1..3)).await.unwrap();
    assert_eq!(old.commit(vec![]).await.unwrap().number, BlockNumber(1));

    client.on(1).administer(AdminCommand::Drain(false)).await.unwrap();
    client.on(1).fork(None).await.unwrap();
}
