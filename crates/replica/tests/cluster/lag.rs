//! The stores of a majority stay close behind the log, and a minority that lags holds nobody up.

use crate::{
    disks::{simulate, simulated},
    harness::Cluster,
};
use forkwood_replica::AdminCommand;
use forkwood_store::Command;
use forkwood_trees::{Code, ServerId};
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn blocks_wait_for_a_majority_of_the_stores_and_commands_do_not() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let mut tip = cluster.commit(leader).await;
    cluster.assert_all_at(&tip).await;
    let layers = |id: &ServerId| cluster.data_dir(*id).join("layers");
    let stalls =
        Vec::from_iter(others.iter().map(|id| disks[id.0 as usize - 1].hang_under(&layers(id))));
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
    let cluster = Cluster::founded(3, 0, |config| config.most_backlog_bytes = 16 << 10).await;
    let [first, second, slow] = [1, 2, 3].map(ServerId);
    let disk = simulate(&cluster, slow);
    cluster.start_all(1..=3).await;
    cluster.admin(first, AdminCommand::HandOver { to: Some(first) }).await.unwrap();
    cluster.current(slow).await;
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
    // A block takes it half a second, which is far from a hang.
    let disk = &disks[leader.0 as usize - 1];
    disk.slow_down(40_000, Duration::ZERO);
    let leads = |id: &ServerId| cluster.status(*id).leader == Some(*id);
    let makes_way = cluster.until("another leads", || others.iter().any(leads));
    let header = cluster.under_load(others[0], makes_way).await;
    disk.slow_down(u64::MAX, Duration::ZERO);
    cluster.assert_all_at(&header).await;
}
