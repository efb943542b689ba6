//! Voters are added, removed and replaced while commits go on.

use crate::harness::{Cluster, member};
use forkwood_replica::{AdminCommand, Role, ServerId};
use forkwood_trees::Code;

fn add(id: ServerId) -> AdminCommand {
    AdminCommand::AddVoter { id, address: member(id, Role::Voter).address }
}

async fn voters(cluster: &Cluster, id: ServerId) -> Vec<ServerId> {
    cluster.current(id).await;
    cluster.replica(id).members().iter().map(|member| member.id).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_grows_to_five_and_outlives_two_of_its_founders() {
    let cluster = Cluster::of(3).await;
    let grow = async {
        for id in [4, 5] {
            cluster.start(id).await;
            cluster.replica(2).admin(add(id)).await.unwrap();
        }
    };
    cluster.under_load(1, grow).await;
    assert_eq!(voters(&cluster, 5).await, [1, 2, 3, 4, 5]);
    cluster.kill(1).await;
    cluster.kill(2).await;
    let header = cluster.commit(4).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_voter_is_replaced_and_the_leader_removed() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    cluster.wipe(others[0]).await;
    let change = async {
        cluster.start(4).await;
        let replace = AdminCommand::ReplaceVoter { old: others[0], new: member(4, Role::Voter) };
        cluster.replica(others[1]).admin(replace).await.unwrap();
        cluster.replica(4).admin(AdminCommand::Remove { id: leader }).await.unwrap();
        cluster.kill(leader).await;
    };
    let header = cluster.under_load(others[1], change).await;
    assert_eq!(voters(&cluster, 4).await, [others[1], 4]);

    // Their configs still name the founders, of whom only one is left.
    for id in cluster.ids() {
        cluster.kill(id).await;
    }
    cluster.start_all([others[1], 4]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_would_stop_the_cluster_is_refused() {
    let cluster = Cluster::of(3).await;
    cluster.kill(3).await;
    for id in [2, 9] {
        let refused = cluster.replica(1).admin(AdminCommand::Remove { id }).await;
        assert_eq!(refused.unwrap_err().code, Code::InvalidArgument);
    }
    assert_eq!(voters(&cluster, 1).await, [1, 2, 3]);
    cluster.commit(1).await;
}
