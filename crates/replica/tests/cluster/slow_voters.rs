//! A voter that is slow, and never fails, holds up nobody else and comes back by itself.

use crate::{
    disks::{simulate, simulated},
    harness::Cluster,
};
use forkwood_disk::Simulator;
use forkwood_replica::AdminCommand;
use forkwood_trees::ServerId;
use std::{path::Path, time::Duration};

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_store_syncs_slowly_votes_again_after_a_copy_while_blocks_keep_coming() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let (slow, chain) = (others[0], cluster.data_dir(others[0]).join("chain"));
    cluster.kill(slow).await;
    let missed = cluster.status(leader).applied_entries + 2;
    while cluster.status(leader).purged_entries < missed {
        cluster.commit_leaves(leader, 1000).await;
    }
    let disk = &disks[slow.0 as usize - 1];
    let returns = async {
        cluster.start(slow).await;
        disk.delay_writes_under(&chain, Duration::from_millis(2500));
        cluster.until_serving(slow).await;
    };
    let header = cluster.under_load(leader, returns).await;
    disk.delay_writes_under(&chain, Duration::ZERO);
    cluster.assert_all_at(&header).await;
}

/// The leader has 16 MiB for its log, and gets twice as much while one voter's log is held up.
async fn assert_the_leader_purges_its_log<T>(hold_up: impl Fn(&Simulator, &Path) -> T) {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 64 << 10).await;
    let ids @ [leader, _, slow] = [1, 2, 3].map(ServerId);
    simulate(&cluster, leader).set_capacity_under(&cluster.data_dir(leader).join("raft"), 16 << 20);
    let (disk, log) = (simulate(&cluster, slow), cluster.data_dir(slow).join("raft/log"));
    cluster.start_all(ids).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
    let held_up = hold_up(&disk, &log);
    for _ in 0..128 {
        // It loses its race, and so costs only room in the log.
        let (_fork, mut loser) = cluster.propose(leader, 1).await;
        loser.candidate_mut().unwrap().steps = vec![0; 256 << 10].into();
        cluster.commit_when_there_is_room(leader, 1).await;
        cluster.settle(leader, loser).await.unwrap_err();
    }
    drop(held_up);
    disk.delay_writes_under(&log, Duration::ZERO);
    cluster.assert_all_at(&*cluster.commit_when_there_is_room(leader, 1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_log_is_slow_does_not_fill_the_leaders_disk() {
    let delay = Duration::from_secs(2);
    assert_the_leader_purges_its_log(|disk, log| disk.delay_writes_under(log, delay)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_log_hangs_does_not_fill_the_leaders_disk() {
    assert_the_leader_purges_its_log(Simulator::hang_under).await;
}
