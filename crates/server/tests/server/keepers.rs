//! The log lists who has each published proposal, and says when one is lost.

use crate::support::{Cluster, counter, notes, until};
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, ProposalId};
use std::time::Duration;

/// Server 2 has sealed and published a proposal of which only server 5 has a copy left. That is none
/// of its spares, so only the log leads to it.
async fn leave_last_copy_on_5(client: &Client) -> ProposalId {
    let fork = client.on(2).fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    drop(fork);
    client.on(2).publish_proposal(id).await.unwrap();
    client.on(5).proposal(id).await.unwrap();
    for server in 1..=4 {
        until(async || {
            client.on(server).release_proposal(id).await.unwrap();
            counter(client, server, "proposals").await == 0
        })
        .await;
    }
    id
}

/// Asks until the answer is not `unavailable`.
async fn look(client: &Client, id: ProposalId) -> Result<(), Code> {
    let mut answer = Ok(());
    until(async || {
        answer = client.proposal(id).await.map(drop).map_err(|error| error.code);
        answer != Err(Code::Unavailable)
    })
    .await;
    answer
}

/// A voter and four followers, all of which the table has.
async fn cluster_of_five() -> (Cluster, Client) {
    let cluster = Cluster::configured(1, 4, |_| {}).await;
    let client = cluster.direct_client().await;
    for server in 1..=5 {
        let unknown = ProposalId(server << 112);
        assert_eq!(look(&client.on(1), unknown).await, Err(Code::ForkNotFound));
    }
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_copy_is_found_though_the_home_drops_its_own_or_restarts_at_once() {
    let (mut cluster, client) = cluster_of_five().await;
    for (restarts, block) in [(false, 1), (true, 2)] {
        let id = leave_last_copy_on_5(&client).await;
        if restarts {
            cluster.stop(2).await;
            cluster.start(2);
        }
        assert_eq!(look(&client.on(1), id).await, Ok(()));
        let committed = client.on(1).commit_proposal(id, vec![]).await;
        assert_eq!(committed.unwrap().number, BlockNumber(block));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_is_lost_with_its_last_keeper() {
    let (mut cluster, client) = cluster_of_five().await;
    let id = leave_last_copy_on_5(&client).await;
    cluster.stop(5).await;
    assert_eq!(look(&client.on(3), id).await, Err(Code::ForkNotFound));
    cluster.start(5);
    assert_eq!(look(&client.on(5), id).await, Err(Code::ForkNotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_server_casts_no_doubt_on_another_servers_proposals() {
    let (mut cluster, client) = cluster_of_five().await;
    cluster.stop(5).await;
    let _silent = std::net::TcpListener::bind(&cluster.configs[0].members[4].address).unwrap();
    // The silent one is waited for over a minute.
    let (asker, unknown) = (client.on(1), ProposalId(2 << 112 | 1));
    let answer = tokio::time::timeout(Duration::from_secs(50), look(&asker, unknown)).await;
    assert_eq!(answer, Ok(Err(Code::ForkNotFound)));
}
