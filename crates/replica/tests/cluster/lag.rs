//! The stores of a majority stay close behind the log, and a minority that lags holds nobody up.

use crate::{
    disks::{simulated, with_short_backlogs},
    harness::{Cluster, HUNG_AFTER},
};
use forkwood_disk::Simulator;
use forkwood_replica::AdminCommand;
use forkwood_store::Command;
use forkwood_trees::{Code, ServerId};
use futures::future::join_all;
use std::time::Duration;

/// Until the result is dropped.
fn stall_stores(cluster: &Cluster, disks: &[Simulator], ids: &[ServerId]) -> impl Sized + use<> {
    let layers = |id: &ServerId| cluster.data_dir(*id).join("layers");
    Vec::from_iter(ids.iter().map(|id| disks[id.0 as usize - 1].hang_under(&layers(id))))
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_wait_for_a_majority_of_the_stores_and_commands_do_not() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let mut tip = cluster.commit(leader).await;
    cluster.assert_all_at(&tip).await;
    let stalls = stall_stores(&cluster, &disks, &others);
    for _ in 0..8 {
        tip = cluster.commit(leader).await;
    }
    let (fork, ninth) = cluster.propose(leader, 5).await;
    assert_eq!(cluster.replica(leader).submit(ninth).await.unwrap_err().code, Code::Overloaded);
    cluster.settle(leader, Command::SetHistory { blocks: 20 }).await.unwrap();

    drop((fork, stalls));
    cluster.assert_all_at(&tip).await;
    cluster.kill(leader).await;
    cluster.assert_all_at(&*cluster.commit(others[0]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_store_is_far_behind_takes_the_log_once_the_majority_needs_it() {
    let (cluster, [first, second, slow], disk) = with_short_backlogs().await;
    let stall = disk.hang_under(&cluster.data_dir(slow).join("layers"));
    for _ in 0..30 {
        cluster.commit(first).await;
    }
    cluster.kill(second).await;
    cluster.settle(first, Command::SetHistory { blocks: 20 }).await.unwrap();
    drop(stall);
    cluster.assert_all_at(&*cluster.commit(first).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_store_falls_far_behind_makes_way() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let (disk, layers) = (&disks[leader.0 as usize - 1], cluster.data_dir(leader).join("layers"));
    // A block takes it most of a second, which is far from a hang.
    disk.delay_writes_under(&layers, Duration::from_millis(50));
    let leads = |id: &ServerId| cluster.status(*id).leader == Some(*id);
    let makes_way = cluster.until("another leads", || others.iter().any(leads));
    let header = cluster.under_load(others[0], makes_way).await;
    disk.delay_writes_under(&layers, Duration::ZERO);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_removed_under_a_load_that_the_other_stores_cannot_keep_up_with() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    for id in &others {
        let layers = cluster.data_dir(*id).join("layers");
        disks[id.0 as usize - 1].delay_writes_under(&layers, Duration::from_millis(10));
    }
    let load = async {
        loop {
            let (_fork, commit) = cluster.propose(leader, 5).await;
            let _a_removed_server_may_be_refused = cluster.replica(leader).submit(commit).await;
        }
    };
    let removal = async {
        cluster.until("50 blocks are made", || cluster.status(leader).applied_entries > 50).await;
        let removal = cluster.admin(leader, AdminCommand::Remove { id: leader });
        tokio::time::timeout(HUNG_AFTER, removal).await.expect("it never ends").unwrap();
    };
    tokio::select! {
        () = removal => {}
        () = load => {}
    }
    cluster.kill(leader).await;
    cluster.assert_all_at(&*cluster.commit(others[0]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_that_wait_for_the_stores_are_taken_in_the_order_in_which_they_came() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
    let stalls = stall_stores(&cluster, &disks, &others);
    for _ in 0..8 {
        cluster.commit(leader).await;
    }
    let mut racers = Vec::new();
    for _ in 0..12 {
        racers.push(cluster.propose(leader, 5).await);
    }
    let replica = cluster.replica(leader);
    let mut waiting = Vec::new();
    for (at, (_fork, command)) in racers.iter().enumerate() {
        let (replica, command) = (replica.clone(), command.clone());
        waiting.push(tokio::spawn(async move { replica.submit(command).await }));
        tokio::time::sleep(Duration::from_millis(if at == 0 { 500 } else { 1 })).await;
    }
    drop(stalls);
    waiting.remove(0).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn losers_of_a_race_that_wait_for_the_stores_do_not_hold_up_the_next_block() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
    let mut losers = Vec::new();
    for _ in 0..40 {
        losers.push(cluster.propose(leader, 5).await);
    }
    let _stalls = stall_stores(&cluster, &disks, &others);
    cluster.commit(leader).await;
    let (_fork, next) = cluster.propose(leader, 5).await;
    let (replica, before) = (cluster.replica(leader), cluster.status(leader).applied_entries);
    let lost = join_all(losers.iter().map(|(_fork, commit)| replica.submit(commit.clone())));
    let (lost, ()) = tokio::join!(lost, async {
        let is_full = || cluster.status(leader).applied_entries >= before + 31;
        cluster.until("no more of them are taken", is_full).await;
        replica.submit(next).await.unwrap();
    });
    assert!(
        lost.iter().all(|it| it.as_ref().is_err_and(|it| it.code == Code::StaleBase)),
        "{lost:?}"
    );
}
