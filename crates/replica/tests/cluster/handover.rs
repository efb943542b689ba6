//! Leadership moves on request and on shutdown, while commits go on.

use crate::{
    disks::{simulate, simulated},
    harness::Cluster,
};
use forkwood_replica::AdminCommand;
use forkwood_trees::{Code, ServerId};
use std::time::Duration;
use tokio::time::timeout;

#[tokio::test(flavor = "multi_thread")]
async fn any_server_hands_the_leadership_to_any_voter_under_load() {
    let cluster = Cluster::of(3).await;
    let moves = async {
        for to in [1, 2, 3, 1] {
            cluster
                .admin(ServerId(2), AdminCommand::HandOver { to: Some(ServerId(to)) })
                .await
                .unwrap_or_else(|error| {
                    panic!(
                        "to {to}: {error}\n{:#?}",
                        [1, 2, 3].map(|id| cluster.status(ServerId(id)))
                    )
                });
            assert_eq!(cluster.leader().await.0, ServerId(to));
        }
        cluster.admin(ServerId(3), AdminCommand::HandOver { to: None }).await.unwrap();
        assert_ne!(cluster.leader().await.0, ServerId(1));
        let unknown =
            cluster.admin(ServerId(1), AdminCommand::HandOver { to: Some(ServerId(9)) }).await;
        assert_eq!(unknown.unwrap_err().code, Code::InvalidArgument);
    };
    let header = cluster.under_load(ServerId(3), moves).await;
    cluster.assert_all_at(&header).await;
}

/// A status may lag behind Raft. The two are cut apart meanwhile, so no later election counts.
async fn assert_one_is_elected(cluster: &Cluster, two: &[ServerId]) {
    let one_leads = || two.iter().any(|id| cluster.status(*id).leader == Some(*id));
    if !one_leads() {
        cluster.wire.cut(&two[..1], &two[1..]);
        cluster.until("a successor leads", one_leads).await;
        cluster.wire.heal();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_has_a_successor_by_the_time_it_has_shut_down() {
    let cluster = Cluster::of(3).await;
    for _ in 0..3 {
        let (leader, others) = cluster.leader().await;
        let restart = async {
            cluster.shut_down(leader).await;
            assert_one_is_elected(&cluster, &others).await;
            cluster.start_all([leader]).await;
        };
        let header = cluster.under_load(others[0], restart).await;
        cluster.assert_all_at(&header).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_leader_that_is_elected_again_hands_over_again() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let (_fork, command) = cluster.propose(leader, 1).await;
    let hang = |id: &ServerId| disks[id.0 as usize - 1].hang_under(&cluster.data_dir(*id));
    let stalls = Vec::from_iter(others.iter().map(hang));
    // A successor must have saved this entry, and Raft waits at most 500 ms for that.
    let _ = timeout(Duration::from_millis(100), cluster.replica(leader).submit(command)).await;
    let disks_go_on = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        drop(stalls);
    };
    tokio::join!(cluster.shut_down(leader), disks_go_on);
    assert_one_is_elected(&cluster, &others).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_can_call_but_cannot_be_called_hands_over() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    cluster.wire.cut_calls(&others, &[leader]);
    let header = cluster.commit(others[0]).await;
    assert_ne!(cluster.status(others[0]).leader, Some(leader));
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_is_slow_or_out_of_touch_for_a_moment_still_takes_over() {
    let cluster = Cluster::of(3).await;
    // Less and more than the silence after which a peer counts as down.
    for silence_ms in [450, 2000] {
        let (leader, others) = cluster.leader().await;
        cluster.wire.cut_calls(&[leader], &others[..1]);
        let answers_late = async {
            tokio::time::sleep(Duration::from_millis(silence_ms)).await;
            cluster.wire.heal();
        };
        let hand_over = cluster.admin(leader, AdminCommand::HandOver { to: Some(others[0]) });
        tokio::join!(hand_over, answers_late).0.unwrap();
        assert_eq!(cluster.leader().await.0, others[0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_blocks_wait_while_a_named_successor_catches_up() {
    let cluster = Cluster::founded(3, 0, |config| config.most_backlog_bytes = 4 << 10).await;
    let [first, slow] = [1, 3].map(ServerId);
    let disk = simulate(&cluster, slow);
    cluster.start_all(1..=3).await;
    let hand_over = |to| cluster.admin(first, AdminCommand::HandOver { to: Some(to) });
    hand_over(first).await.unwrap();
    cluster.current(slow).await;
    let stall = disk.hang_under(&cluster.data_dir(slow).join("layers"));
    for _ in 0..50 {
        cluster.commit(first).await;
    }
    let mut commit = Box::pin(cluster.commit(first));
    let until_a_block_waits = async {
        while timeout(Duration::from_secs(2), &mut commit).await.is_ok() {
            commit = Box::pin(cluster.commit(first));
        }
    };
    tokio::select! {
        refusal = hand_over(slow) => panic!("no block waited: {refusal:?}"),
        () = until_a_block_waits => drop(stall),
    }
    cluster.assert_all_at(&*commit.await).await;
}
