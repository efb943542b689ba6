//! The log's table of published proposals.

use crate::harness::Cluster;
use forkwood_store::{Command, Owner, Share};
use forkwood_trees::{AttemptId, Code, ProposalId, ServerId};

fn lists(cluster: &Cluster, server: ServerId, id: ProposalId) -> bool {
    cluster.replica(server).custody().ids().any(|listed| listed == id)
}

/// Returns once it is listed, with the command that commits it and what keeps it alive.
async fn publish(cluster: &Cluster, home: ServerId) -> (ProposalId, Command, impl Sized + use<>) {
    let store = cluster.current(home).await;
    let id = store.fork(None).unwrap().seal().await.unwrap().id;
    let proposal = store.proposal(id).await.unwrap();
    // Without a spare copy it is published all the same.
    drop(proposal.publish(&Share::default()).await);
    cluster.until("it is listed", || lists(cluster, home, id)).await;
    let commit = proposal.commit_command(AttemptId(rand::random()), Vec::new()).await.unwrap();
    (id, commit, proposal)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_gives_up_what_its_last_keeper_has_dropped_though_nobody_asks() {
    let (cluster, home) = (Cluster::of(1).await, ServerId(1));
    let (id, under_way, kept) = publish(&cluster, home).await;
    drop(kept);
    cluster.current(home).await.release_proposal(id, &Owner::Local);
    cluster.until("it has left the table", || !lists(&cluster, home, id)).await;
    assert_eq!(cluster.settle(home, under_way).await.unwrap_err().code, Code::ForkNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_table_comes_with_a_copy_of_the_state_and_outlives_a_restart() {
    let (voter, follower) = (ServerId(1), ServerId(2));
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    cluster.start_all([voter]).await;
    let (id, _, kept) = publish(&cluster, voter).await;
    cluster.current(voter).await.sync().await.unwrap();
    cluster.start_all([follower]).await;
    assert!(lists(&cluster, follower, id));

    drop(kept);
    cluster.kill(voter).await;
    cluster.shut_down(follower).await;
    cluster.start(follower).await;
    cluster.until("it has the table with no leader", || lists(&cluster, follower, id)).await;
}
