//! Losing the leader loses no block and serves nothing stale, and a healthy leader stays.

use crate::harness::Cluster;
use forkwood_replica::Phase;
use forkwood_store::Command;
use forkwood_trees::{Code, ServerId};

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_blocks_outlive_the_leader_and_a_restart_of_all() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let first = cluster.commit(leader).await;
    cluster.kill(leader).await;
    let second = cluster.commit(others[0]).await;
    assert_eq!(second.parent, first.number);
    for id in others {
        cluster.kill(id).await;
    }
    cluster.start_all(1..=3).await;
    cluster.assert_all_at(&second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_cut_off_gives_no_tip_and_no_verdict() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let (_fork, stranded) = cluster.propose(leader, 5).await;
    cluster.wire.cut(&[leader], &others);
    let old = cluster.replica(leader);
    let ask_late = async { (cluster.commit(others[0]).await, old.current().await) };
    let (verdict, (header, tip)) = tokio::join!(old.submit(stranded.clone()), ask_late);
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(tip.err().unwrap().code, Code::Unavailable);

    cluster.wire.heal();
    let fence = Command::Fence { attempt: stranded.attempt().unwrap() };
    assert_eq!(cluster.settle(leader, fence).await.unwrap_err().code, Code::NotCommitted);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_origin_died_is_hashed_again() {
    let cluster = Cluster::of(3).await;
    let (_, others) = cluster.leader().await;
    let (fork, commit) = cluster.propose(others[0], 50).await;
    drop(fork);
    cluster.kill(others[0]).await;
    let header = cluster.settle(others[1], commit).await.unwrap();
    assert_eq!(cluster.current(others[1]).await.stats().blocks_adopted, 0);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_takes_several_leases_to_send_causes_no_election() {
    let cluster = Cluster::of(3).await;
    let (leader, _) = cluster.leader().await;
    let term = cluster.status(leader).term;
    cluster.wire.throttle(500_000);
    let header = cluster.commit_leaves(leader, 20_000).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
    assert_eq!((cluster.leader().await.0, cluster.status(leader).term), (leader, term));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_reaches_one_voter_of_five_lets_it_elect_another() {
    let cluster = Cluster::of(5).await;
    let (leader, others) = cluster.leader().await;
    cluster.kill(others[3]).await;
    cluster.wire.cut(&[leader], &others[1..]);
    let header = cluster.commit(others[1]).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_lost_the_leader_does_not_say_that_it_serves() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    let header = cluster.commit(ServerId(1)).await;
    cluster.assert_all_at(&header).await;
    cluster.wire.cut(&[ServerId(1)], &[ServerId(2), ServerId(3)]);
    cluster.wire.cut(&[ServerId(2)], &[ServerId(3)]);
    for id in 1..=4 {
        let is_cut_off = || cluster.status(ServerId(id)).phase == Phase::CutOff;
        cluster.until("it says that it is cut off", is_cut_off).await;
        cluster.until_says(ServerId(id), "not in touch with a leader").await;
        cluster.replica(ServerId(id)).with_block(header.number).await.unwrap();
    }
    cluster.wire.heal();
    for id in 1..=4 {
        cluster.until_serving(ServerId(id)).await;
    }
}
