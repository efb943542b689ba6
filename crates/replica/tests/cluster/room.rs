//! The leader takes no block that a majority of the voters has no room for, and one server's full
//! disk stops nobody else.

use crate::{
    disks::{simulate, simulated},
    harness::{Cluster, dir_bytes},
};
use forkwood_disk::Simulator;
use forkwood_replica::AdminCommand;
use forkwood_store::{Command, Store};
use forkwood_trees::{AttemptId, Code, Header, Item, ServerId, TreeId, Write};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// The commit is refused for good, and the cluster still has its tip and takes an operator's word.
async fn assert_refused(cluster: &Cluster, via: ServerId, commit: Command, tip: &Header) {
    let refusal = cluster.replica(via).submit(commit).await.unwrap_err();
    assert_eq!(refusal.code, Code::Storage, "{refusal}");
    cluster.settle(via, Command::SetHistory { blocks: 1 }).await.unwrap();
    cluster.assert_all_at(tip).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_does_not_fit_is_refused_and_a_smaller_one_is_not() {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    for id in (1..=3).map(ServerId) {
        let disk = simulate(&cluster, id);
        disk.set_capacity(disk.used_bytes() + (16 << 20));
    }
    cluster.start_all(1..=3).await;
    let (_, others) = cluster.leader().await;
    let tip = cluster.commit(others[0]).await;
    let (_fork, large) = cluster.propose(others[0], 64_000).await;
    assert_refused(&cluster, others[0], large, &tip).await;
    // Its entry is 1.3 MB, so this one fits only if the leader is told the size of its layer.
    cluster.commit_leaves(others[0], 20_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_volume_must_have_room() {
    for folder in ["base", "layers", "raft"] {
        let cluster = Cluster::founded(3, 0, |_| {}).await;
        for id in (1..=3).map(ServerId) {
            simulate(&cluster, id).set_capacity_under(&cluster.data_dir(id).join(folder), 1 << 20);
        }
        cluster.start_all(1..=3).await;
        let tip = cluster.current(ServerId(1)).await.tip();
        let (_fork, commit) = cluster.propose(ServerId(1), 5).await;
        assert_refused(&cluster, ServerId(1), commit, &tip).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_nearly_full_voter_stops_commits_only_once_another_is_dead() {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    let [leader, dead, short] = [1, 2, 3].map(ServerId);
    simulate(&cluster, short).set_capacity(1 << 20);
    cluster.start_all(1..=3).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.commit(leader).await;
    cluster.kill(dead).await;
    // Until the leader has noticed, the dead voter's last word stands for a few blocks.
    for _ in 0..=8 {
        let (_fork, commit) = cluster.propose(leader, 5).await;
        if let Err(refusal) = cluster.settle(leader, commit).await {
            assert_eq!(refusal.code, Code::Storage, "{refusal}");
            let tip = cluster.current(leader).await.tip();
            let (_fork, commit) = cluster.propose(leader, 5).await;
            return assert_refused(&cluster, leader, commit, &tip).await;
        }
    }
    panic!("no commit was refused");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reserve_sees_a_commit_through_when_another_program_takes_all_room() {
    let (cluster, disks) = simulated().await;
    let (leader, _) = cluster.leader().await;
    cluster.commit(leader).await;
    disks.iter().for_each(|disk| disk.set_room_taken(true));
    let (_fork, commit) = cluster.propose(leader, 300).await;
    let header = cluster.replica(leader).submit(commit).await.unwrap();
    cluster.settle(leader, Command::SetHistory { blocks: 1 }).await.unwrap();
    cluster.assert_all_at(&header).await;
}

/// In the files without a name that this process holds in `dir`.
fn reserved_bytes(dir: &Path) -> u64 {
    let files = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let is_reserve = |fd: &PathBuf| {
        let name = fd.read_link().unwrap_or_default();
        name.parent() == Some(dir) && name.to_string_lossy().ends_with("(deleted)")
    };
    files.filter(is_reserve).filter_map(|fd| fd.metadata().ok()).map(|file| file.len()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_are_never_logged_take_nothing_of_a_reserve() {
    let (cluster, id) = (Cluster::founded(1, 0, |_| {}).await, ServerId(1));
    let disk = simulate(&cluster, id);
    cluster.start_all([id]).await;
    cluster.commit(id).await;
    // The disk still reports room, as it does just after another program has taken that.
    disk.set_room_taken(true);
    let _proved = cluster.propose(id, 300).await;
    assert_eq!(staged_bytes(&cluster, id), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_are_never_logged_leave_room_for_others() {
    let (cluster, id) = (Cluster::founded(1, 0, |_| {}).await, ServerId(1));
    let disk = simulate(&cluster, id);
    disk.set_capacity(disk.used_bytes() + (12 << 20));
    cluster.start_all([id]).await;
    cluster.commit(id).await;
    let mut proved = Vec::new();
    for _ in 0..12 {
        proved.push(cluster.propose(id, 8000).await);
        // A simulated disk does not count the reserve, so 8 MiB are to spare.
        let staged = staged_bytes(&cluster, id);
        assert!(staged <= 8 << 20, "{staged} bytes are staged");
    }
}

fn staged_bytes(cluster: &Cluster, id: ServerId) -> u64 {
    let files = std::fs::read_dir(cluster.data_dir(id).join("layers")).unwrap().flatten();
    let staged = files.filter(|file| file.file_name().to_string_lossy().contains("staged"));
    staged.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

/// Once a block is in the logs, and before its layer is written, another program leaves each voter
/// only as much room as its reserve has.
async fn assert_the_tip_outlasts_the_loss_of_room(leaves: u64) {
    let (cluster, disks) = simulated().await;
    let (leader, _) = cluster.leader().await;
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
    let voters = || (1..).map(ServerId).zip(&disks);
    let hang = |(id, disk): (_, &Simulator)| disk.hang_under(&cluster.data_dir(id).join("layers"));
    let hangs = Vec::from_iter(voters().map(hang));
    let (_fork, commit) = cluster.propose(leader, leaves).await;
    let logged = |id| dir_bytes(&cluster.data_dir(id).join("raft/log"));
    let before = Vec::from_iter(voters().map(|(id, _)| (id, logged(id))));
    let take_room = async {
        let has_it = |(id, before): &(_, u64)| logged(*id) >= before + 64 * leaves;
        cluster.until("all have logged it", || before.iter().all(has_it)).await;
        for (id, disk) in voters() {
            disk.set_capacity(disk.used_bytes() + reserved_bytes(&cluster.data_dir(id)));
            disk.enforce_capacity();
        }
        drop(hangs);
    };
    let replica = cluster.replica(leader);
    let (_verdict, ()) = tokio::join!(replica.submit(commit), take_room);
    let tip = replica.current().await.map(|store| store.tip());
    assert!(tip.is_ok(), "the tip waits for room: {tip:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logged_block_within_the_reserve_leaves_the_tip_readable_when_the_room_is_taken() {
    assert_the_tip_outlasts_the_loss_of_room(300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logged_block_larger_than_the_reserve_leaves_the_tip_readable_when_the_room_is_taken() {
    assert_the_tip_outlasts_the_loss_of_room(64_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_room_that_was_reserved_for_a_large_block_is_given_back() {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    let reserved = || reserved_bytes(&cluster.data_dir(id));
    let (_fork, mut loser) = cluster.propose(id, 5).await;
    loser.candidate_mut().unwrap().steps = vec![0; 8 << 20].into();
    cluster.commit(id).await;
    assert_eq!(cluster.settle(id, loser).await.unwrap_err().code, Code::StaleBase);
    assert!(reserved() >= 8 << 20, "{}", reserved());
    cluster.until("only the usual reserve is left", || reserved() == 4 << 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_filled_its_disk_in_the_minority_recovers_by_a_shorter_history() {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    let (leader, small) = (ServerId(1), ServerId(3));
    let disk = simulate(&cluster, small);
    cluster.start_all(1..=3).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.settle(leader, Command::SetHistory { blocks: 1000 }).await.unwrap();
    disk.set_capacity_under(&cluster.data_dir(small).join("layers"), 16 << 20);
    disk.enforce_capacity();
    while !cluster.status(small).reason.contains("no storage space") {
        cluster.commit_leaves(leader, 2000).await;
    }
    let tip = cluster.commit(leader).await;
    cluster.settle(leader, Command::SetHistory { blocks: 1 }).await.unwrap();
    let has_tip = |store: &Store| store.tip() == tip;
    let replica = cluster.replica(small);
    let caught_up = tokio::time::timeout(Duration::from_secs(30), replica.until(has_tip)).await;
    caught_up.expect("it stays full");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_voter_keeps_its_state_while_a_majority_of_the_others_cannot_sync_theirs() {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 1 << 26).await;
    let [leader, hung, small] = [1, 2, 3].map(ServerId);
    let [hung_disk, disk] = [hung, small].map(|id| simulate(&cluster, id));
    cluster.start_all(1..=3).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.settle(leader, Command::SetHistory { blocks: 1000 }).await.unwrap();
    disk.set_capacity_under(&cluster.data_dir(small).join("layers"), 16 << 20);
    disk.enforce_capacity();
    while !cluster.status(small).reason.contains("no storage space") {
        cluster.commit_leaves(leader, 2000).await;
    }
    let tip = cluster.commit(leader).await;
    cluster.wire.cut_calls(&[small], &[hung]);
    cluster.settle(leader, Command::SetHistory { blocks: 1 }).await.unwrap();
    cluster.current(hung).await.prune().await.unwrap();
    let hang = hung_disk.hang_under(&cluster.data_dir(hung).join("chain"));
    cluster.settle(leader, Command::Nothing).await.unwrap();
    cluster.until_says(hung, "hang").await;
    cluster.wire.heal();
    // It compares its state with the voters' every 10 s.
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(cluster.data_dir(small).join("layers/1").exists(), "it has given up its state");
    drop(hang);
    cluster.until_serving(small).await;
    cluster.assert_all_at(&tip).await;
}

/// Commits a block that adds a layer, and next to nothing to the base.
async fn rewrite_keys(cluster: &Cluster, via: ServerId, keys: u64) -> Arc<Header> {
    let (mut fork, value) = (cluster.current(via).await.fork(None).unwrap(), rand::random::<u64>());
    let pairs = (1000..1000 + keys).map(|key| Item { key: key.into(), value: value.into() });
    fork.run_one(Write::default().with(TreeId::PUBLIC_DATA, pairs)).await.unwrap();
    let candidate = fork.propose(AttemptId(value.into()), Vec::new()).await.unwrap();
    cluster.settle(via, Command::Commit(candidate)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_and_a_follower_with_one_full_volume_keep_their_states_until_a_smaller_one_fits() {
    let cluster = Cluster::founded(3, 1, |config| config.log_keep_bytes = 1 << 20).await;
    let (leader, small) = (ServerId(1), [3, 4].map(ServerId));
    std::fs::create_dir(cluster.data_dir(small[1])).unwrap();
    let disks = small.map(|id| simulate(&cluster, id));
    // Or they would copy the state for being too far behind.
    cluster.edit(leader, |config| config.log_keep_bytes = 1 << 30);
    cluster.start_all(1..=4).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.settle(leader, Command::SetHistory { blocks: 1000 }).await.unwrap();
    for disk in &disks {
        disk.set_capacity(disk.used_bytes() + (32 << 20));
        disk.enforce_capacity();
    }
    let mut filling = Vec::from(small);
    while !filling.is_empty() {
        rewrite_keys(&cluster, leader, 4000).await;
        filling.retain(|id| !cluster.status(*id).reason.contains("no storage space"));
    }
    let tip = rewrite_keys(&cluster, leader, 16_000).await;
    let copied = || small.map(|id| cluster.status(id).copied_bytes);
    let before = copied();
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert_eq!(copied(), before);
    assert!(small.iter().all(|id| cluster.replica(*id).store().is_ok()));
    cluster.settle(leader, Command::SetHistory { blocks: 1 }).await.unwrap();
    cluster.assert_all_at(&tip).await;
}

/// A voter with 12 MiB for its log, and the disk of a joiner that has not started.
async fn voter_and_joiner() -> (Cluster, Simulator) {
    let cluster = Cluster::founded(1, 1, |config| config.log_keep_bytes = 64 << 10).await;
    let (voter, joiner) = (ServerId(1), ServerId(2));
    simulate(&cluster, voter).set_capacity_under(&cluster.data_dir(voter).join("raft"), 12 << 20);
    std::fs::create_dir(cluster.data_dir(joiner)).unwrap();
    let joiners_disk = simulate(&cluster, joiner);
    cluster.start_all([voter]).await;
    (cluster, joiners_disk)
}

async fn commit_more_than_the_log_has_room_for(cluster: &Cluster) {
    // Each entry has 256 kB. A refusal may come between two rounds of trimming, and must pass.
    for _ in 0..48 {
        cluster.commit_when_there_is_room(ServerId(1), 4000).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_that_is_kept_for_a_copy_that_fails_gives_way_to_blocks() {
    let ((cluster, joiners_disk), joiner) = (voter_and_joiner().await, ServerId(2));
    joiners_disk.set_full(true);
    cluster.start(joiner).await;
    cluster.until_says(joiner, "it must copy the state, but cannot yet").await;
    commit_more_than_the_log_has_room_for(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_that_is_kept_for_a_copy_that_never_ends_gives_way_to_blocks() {
    let ((cluster, joiners_disk), joiner) = (voter_and_joiner().await, ServerId(2));
    let _stall = joiners_disk.hang_under(&cluster.data_dir(joiner).join("incoming"));
    cluster.start(joiner).await;
    cluster.until_says(joiner, "it is copying the state").await;
    commit_more_than_the_log_has_room_for(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_layers_that_are_kept_for_a_copy_that_fails_give_way_to_blocks() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    let (voter, joiner) = (ServerId(1), ServerId(2));
    std::fs::create_dir(cluster.data_dir(joiner)).unwrap();
    let [disk, joiners_disk] = [voter, joiner].map(|id| simulate(&cluster, id));
    joiners_disk.set_full_under(Some(&cluster.data_dir(joiner).join("layers/incoming/1.tmp")));
    cluster.start_all([voter]).await;
    cluster.commit(voter).await;
    cluster.start(joiner).await;
    cluster.until_says(joiner, "no storage space").await;
    cluster.kill(joiner).await;
    for _ in 0..20 {
        cluster.commit(voter).await;
    }
    cluster.current(voter).await.prune().await.unwrap();
    let layers = cluster.data_dir(voter).join("layers").display().to_string();
    let kept = || {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        maps.lines().filter(|map| map.contains(&layers) && map.ends_with("(deleted)")).count()
    };
    assert!(kept() >= 15, "{} layers are kept", kept());
    disk.set_capacity_under(&cluster.data_dir(voter).join("raft"), 1 << 20);
    cluster.until_says(voter, "nearly full").await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(kept() >= 15, "they take no room on the log's volume, yet {} are kept", kept());
    disk.set_capacity_under(Path::new(&layers), 1 << 20);
    cluster.until("no deleted layer is kept", || kept() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_purges_its_log_beside_a_voter_with_a_full_disk() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    disks[others[0].0 as usize - 1].set_full(true);
    for _ in 0..10 {
        cluster.commit_leaves(leader, 1000).await;
    }
    let keep_bytes = cluster.config(leader).log_keep_bytes;
    cluster.until("the log is trimmed", || cluster.status(leader).log_bytes <= keep_bytes).await;
    disks[others[0].0 as usize - 1].set_full(false);
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restart_of_all_the_longest_log_on_a_full_disk_holds_up_no_election() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let tip = cluster.commit(leader).await;
    cluster.assert_all_at(&tip).await;
    let (_fork, commit) = cluster.propose(leader, 1000).await;
    let log = cluster.data_dir(leader).join("raft/log");
    let (logged, replica) = (dir_bytes(&log), cluster.replica(leader));
    cluster.wire.cut(&[leader], &others);
    tokio::select! {
        verdict = replica.submit(commit.clone()) => panic!("{verdict:?}"),
        () = cluster.until("the leader has logged it", || dir_bytes(&log) > logged + 64_000) => {}
    }
    drop((_fork, replica));
    for id in others.iter().chain([&leader]) {
        cluster.kill(*id).await;
    }
    cluster.wire.heal();
    disks[leader.0 as usize - 1].set_full(true);
    cluster.start(leader).await;
    cluster.start_all(others.clone()).await;
    let header = cluster.settle(others[0], commit).await.unwrap();
    disks[leader.0 as usize - 1].set_full(false);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_no_room_to_open_its_log_holds_up_no_restart_of_all() {
    let cluster = Cluster::of(3).await;
    let (sound, full) = (ServerId(1), ServerId(3));
    cluster.commit(sound).await;
    for id in 1..=3 {
        cluster.kill(ServerId(id)).await;
    }
    std::fs::remove_dir_all(cluster.data_dir(full).join("raft/log")).unwrap();
    let disk = simulate(&cluster, full);
    disk.set_full(true);
    cluster.start(full).await;
    cluster.start_all(1..=2).await;
    let header = cluster.commit(sound).await;
    cluster.until_says(full, "the log cannot be written").await;
    disk.set_full(false);
    cluster.until_serving(full).await;
    cluster.assert_all_at(&header).await;
}
