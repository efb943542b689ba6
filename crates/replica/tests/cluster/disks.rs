//! A disk that fails, fills, loses power or flips a bit costs nothing that was acknowledged.

use crate::harness::{Cluster, HUNG_AFTER, files_in};
use forkwood_disk::{Disk, Simulator};
use forkwood_replica::{AdminCommand, Phase, verify_log};
use forkwood_store::Command;
use forkwood_trees::{Code, ServerId};
use std::{os::unix::fs::FileExt, path::Path, time::Duration};

const LONGER_THAN_A_HAND_OVER: Duration = Duration::from_secs(3);

/// Three voters, each on a simulated disk.
pub async fn simulated() -> (Cluster, Vec<Simulator>) {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 64 << 10).await;
    let simulators = (1..=3).map(|id| simulate(&cluster, ServerId(id))).collect();
    cluster.start_all(1..=3).await;
    (cluster, simulators)
}

pub fn simulate(cluster: &Cluster, id: ServerId) -> Simulator {
    let simulator = Simulator::new(&cluster.data_dir(id)).unwrap();
    cluster.edit(id, |config| config.store.disk = simulator.disk());
    simulator
}

/// Three voters that take little log ahead of their stores. The first leads, and the disk is the last's.
pub async fn with_short_backlogs() -> (Cluster, [ServerId; 3], Simulator) {
    let cluster = Cluster::founded(3, 0, |config| config.most_backlog_bytes = 16 << 10).await;
    let ids @ [first, _, last] = [1, 2, 3].map(ServerId);
    let disk = simulate(&cluster, last);
    cluster.start_all(ids).await;
    cluster.admin(first, AdminCommand::HandOver { to: Some(first) }).await.unwrap();
    cluster.current(last).await;
    (cluster, ids, disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_failed_sync_a_voter_stops_and_acknowledges_nothing() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    cluster.wire.cut(&[others[0]], &[leader, others[1]]);
    let (_fork, commit) = cluster.propose(leader, 5).await;
    disks[others[1].0 as usize - 1].fail_next_sync();
    let verdict = cluster.replica(leader).submit(commit.clone()).await;
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(cluster.replica(others[1]).stopped().await.code, Code::Storage);
    assert_eq!(cluster.status(others[1]).phase, Phase::Stopped);

    cluster.kill(others[1]).await;
    cluster.edit(others[1], |config| config.store.disk = Disk::default());
    cluster.wire.heal();
    cluster.start_all([others[1]]).await;
    let header = cluster.settle(leader, commit).await.unwrap();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disks_refuse_commits_until_there_is_room() {
    let (cluster, disks) = simulated().await;
    let (leader, _) = cluster.leader().await;
    let before = cluster.commit(leader).await;
    // A store that still had this block to write would fail before the log, and catch no commit.
    for id in 1..=3 {
        cluster.current(ServerId(id)).await.sync().await.unwrap();
    }
    let [(_a, caught), (_b, refused)] =
        [cluster.propose(leader, 5).await, cluster.propose(leader, 5).await];
    disks.iter().for_each(|disk| disk.set_full(true));
    let meanwhile = async {
        cluster.until_says(leader, "the log cannot be written").await;
        let replica = cluster.replica(leader);
        assert_eq!(replica.submit(refused).await.unwrap_err().code, Code::Storage);
        assert_eq!(replica.submit(caught.clone()).await.unwrap_err().code, Code::OutcomeUnknown);
        assert_eq!(cluster.current(leader).await.tip(), before);
        disks.iter().for_each(|disk| disk.set_full(false));
    };
    let (verdict, ()) = tokio::join!(cluster.settle(leader, caught.clone()), meanwhile);
    cluster.assert_all_at(&verdict.unwrap()).await;
}

/// Fills the disks of `full`, and returns once each log is stuck on an entry.
async fn fill_logs(cluster: &Cluster, disks: &[Simulator], leader: ServerId, full: &[ServerId]) {
    for id in full {
        cluster.current(*id).await.sync().await.unwrap();
        disks[id.0 as usize - 1].set_full(true);
    }
    let replica = cluster.replica(leader);
    tokio::spawn(async move { replica.submit(Command::SetHistory { blocks: 9 }).await });
    for id in full {
        cluster.until_says(*id, "the log cannot be written").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_leader_that_no_majority_could_replace_goes_on_serving_the_tip() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let tip = cluster.commit(leader).await;
    fill_logs(&cluster, &disks, leader, &[leader, others[0]]).await;
    tokio::time::sleep(LONGER_THAN_A_HAND_OVER).await;
    assert_eq!(cluster.current(others[1]).await.tip(), tip);
}

#[tokio::test(flavor = "multi_thread")]
async fn full_voters_that_miss_their_leader_for_a_moment_go_on_serving_the_tip() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let tip = cluster.commit(leader).await;
    fill_logs(&cluster, &disks, leader, &[leader, others[0], others[1]]).await;
    tokio::time::sleep(LONGER_THAN_A_HAND_OVER).await;
    cluster.wire.cut(&[leader], &others);
    tokio::time::sleep(LONGER_THAN_A_HAND_OVER).await;
    cluster.wire.heal();
    assert_eq!(cluster.current(others[0]).await.tip(), tip);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_leader_makes_way_as_soon_as_the_others_have_room() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    fill_logs(&cluster, &disks, leader, &[leader, others[0], others[1]]).await;
    let full_for = Duration::from_secs(30);
    tokio::time::sleep(full_for).await;
    others.iter().for_each(|id| disks[id.0 as usize - 1].set_full(false));
    let another_leads = || others.iter().any(|id| cluster.status(*id).leader == Some(*id));
    let replaced = cluster.until("another leads", another_leads);
    tokio::time::timeout(full_for * 2 / 3, replaced).await.expect("it waits as long again");
    cluster.commit_when_there_is_room(others[0], 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_store_fills_before_any_log_goes_on_serving_the_tip() {
    let (cluster, disks) = simulated().await;
    let (mut leader, mut others) = cluster.leader().await;
    // The other disks must fill before the leader has handed over, which a busy machine may miss.
    for _ in 0..10 {
        let layers = cluster.data_dir(leader).join("layers");
        disks[leader.0 as usize - 1].set_full_under(Some(&layers));
        cluster.commit_when_there_is_room(others[0], 5).await;
        cluster.until_says(leader, "no storage space").await;
        for id in &others {
            cluster.current(*id).await.sync().await.unwrap();
        }
        disks.iter().for_each(|disk| disk.set_full(true));
        tokio::time::sleep(LONGER_THAN_A_HAND_OVER).await;
        cluster.replica(others[0]).current().await.map(drop).expect("there is no tip");
        disks.iter().for_each(|disk| disk.set_full(false));
        cluster.commit_when_there_is_room(leader, 5).await;
        (leader, others) = cluster.leader().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_with_a_full_disk_makes_way() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    disks[leader.0 as usize - 1].set_full(true);
    cluster.commit(others[0]).await;
    cluster
        .until("another leads", || others.iter().any(|id| cluster.status(*id).leader == Some(*id)))
        .await;
    let header = cluster.commit(others[1]).await;
    disks[leader.0 as usize - 1].set_full(false);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_full_disk_does_not_count_towards_the_majority_after_a_removal() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    disks[others[0].0 as usize - 1].set_full(true);
    cluster.commit(leader).await;
    cluster.until_says(others[0], "the log cannot be written").await;
    let removal = cluster.admin(leader, AdminCommand::Remove { id: others[1] });
    let refusal = tokio::time::timeout(HUNG_AFTER, removal).await.unwrap().unwrap_err();
    assert_eq!(refusal.code, Code::InvalidArgument);
    cluster.commit(leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_restarts_with_a_backlog_catches_up_under_another_leader() {
    let (cluster, [first, second, slow], disk) = with_short_backlogs().await;
    disk.set_full_under(Some(&cluster.data_dir(slow).join("layers")));
    let logged = cluster.status(slow).log_bytes;
    while cluster.status(slow).log_bytes <= logged + (16 << 10) {
        cluster.commit(first).await;
    }
    cluster.commit(first).await;
    cluster.kill(slow).await;
    disk.set_full_under(None);
    cluster.admin(first, AdminCommand::HandOver { to: Some(second) }).await.unwrap();
    cluster.start_all([slow]).await;
    cluster.assert_all_at(&*cluster.commit(second).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn power_loss_on_all_servers_at_once_tears_no_acknowledged_block() {
    let (cluster, mut disks) = simulated().await;
    for seed in 0..6 {
        let mut acknowledged = None;
        for _ in 0..3 + 4 * seed {
            acknowledged = Some(cluster.commit_leaves(ServerId(1 + seed % 3), 300).await);
        }
        disks.iter().for_each(|disk| disk.cut_power_after(0));
        for (id, disk) in (1..).zip(&mut disks) {
            cluster.kill(ServerId(id)).await;
            let image = cluster.dir.path().join(format!("{id}-after-{seed}"));
            disk.crash_image(&image, seed).unwrap();
            cluster.edit(ServerId(id), |config| config.data_dir = image);
            *disk = simulate(&cluster, ServerId(id));
        }
        cluster.start_all(1..=3).await;
        cluster.assert_all_at(&acknowledged.unwrap()).await;
    }
}

pub fn flip_a_bit_in_the_largest_file(path: &Path) {
    let (_, file) = files_in(path).into_iter().max().unwrap();
    let bytes = std::fs::read(&file).unwrap();
    // Zeros may be the padding at a page's end, which is part of no record.
    let middle = (bytes.len() / 3..bytes.len()).find(|at| bytes[*at] != 0).unwrap();
    let file = std::fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&[bytes[middle] ^ 4], middle as u64).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_anywhere_is_repaired_from_a_peer() {
    let cluster = Cluster::of(3).await;
    for _ in 0..8 {
        cluster.commit_leaves(ServerId(1), 500).await;
    }
    for place in ["raft/log", "chain", "layers", "base"] {
        cluster.current(ServerId(3)).await.prune().await.unwrap();
        cluster.shut_down(ServerId(3)).await;
        flip_a_bit_in_the_largest_file(&cluster.data_dir(ServerId(3)).join(place));
        cluster.start_all([3]).await;
        let noticed = || {
            let set_aside = place == "raft/log"
                && cluster.data_dir(ServerId(3)).join("raft/damaged-log").exists();
            let repaired =
                cluster.replica(ServerId(3)).store().is_ok_and(|store| store.stats().repairs > 0);
            set_aside || repaired || cluster.status(ServerId(3)).copied_bytes > 0
        };
        cluster.until(place, noticed).await;
        let header = cluster.commit(ServerId(1)).await;
        cluster.assert_all_at(&header).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_in_old_records_of_every_voter_is_mended_while_they_run() {
    let cluster = Cluster::of(3).await;
    for _ in 0..300 {
        cluster.commit_leaves(ServerId(1), 1).await;
    }
    let chain = |id| std::fs::read(cluster.data_dir(id).join("chain")).unwrap();
    let mut sound = Vec::new();
    for id in 1..=3 {
        cluster.current(ServerId(id)).await.sync().await.unwrap();
        sound.push(chain(ServerId(id)));
        for place in ["chain", "raft/log/000000000000"] {
            let path = cluster.data_dir(ServerId(id)).join(place);
            // Small leaves are mostly zeros, and to zero those would be no damage.
            let bytes = std::fs::read(&path).unwrap();
            let offset = (10_000 * id..).find(|&at| bytes[at as usize] != 0).unwrap();
            let file = std::fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&vec![0; 1 << (4 * id)], offset).unwrap();
        }
        assert!(verify_log(&cluster.data_dir(ServerId(id))).is_err());
    }
    for (id, sound) in (1..).zip(sound) {
        cluster
            .until("the chain is as it was", || chain(ServerId(id))[28..sound.len()] == sound[28..])
            .await;
        cluster
            .until("the log is sound", || verify_log(&cluster.data_dir(ServerId(id))).is_ok())
            .await;
    }
    let header = cluster.commit(ServerId(2)).await;
    for id in 1..=3 {
        assert_eq!(cluster.status(ServerId(id)).copied_bytes, 0);
        cluster.kill(ServerId(id)).await;
    }
    cluster.start_all(1..=3).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nearly_full_disks_take_no_blocks_but_still_elect_and_shorten_the_history() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let mut tip = cluster.commit(leader).await;
    disks.iter().for_each(|disk| disk.set_capacity(1 << 20));
    let refusal = loop {
        let (_fork, command) = cluster.propose(others[0], 5).await;
        match cluster.settle(others[0], command).await {
            Ok(header) => tip = header,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.code, Code::Storage, "{refusal}");
    cluster.kill(leader).await;
    cluster.settle(others[0], Command::SetHistory { blocks: 1 }).await.unwrap();
    cluster.assert_all_at(&tip).await;
    disks.iter().for_each(|disk| disk.set_capacity(1 << 30));
    for id in &others {
        cluster.until("it has room", || cluster.status(*id).reason.is_empty()).await;
    }
    // The leader hears of it with its next probe.
    while cluster.settle(others[0], cluster.propose(others[0], 5).await.1).await.is_err() {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_cannot_apply_a_commit_learns_its_verdict_from_a_peer() {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    // A server that met the full disk in saving earlier entries would refuse the commit at once.
    cluster.current(others[0]).await.sync().await.unwrap();
    // Before the proof, which writes the block's layer if it can.
    disks[others[0].0 as usize - 1].set_full(true);
    let (_fork, command) = cluster.propose(others[0], 5).await;
    let header = cluster.replica(others[0]).submit(command.clone()).await.unwrap();
    assert_eq!(cluster.current(leader).await.tip(), header);
    assert_ne!(cluster.replica(others[0]).store().unwrap().tip(), header);
    assert_eq!(cluster.replica(others[0]).submit(command).await.unwrap(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_meet_a_full_disk_before_their_logs_do_refuse_commits_until_there_is_room() {
    let (cluster, disks) = simulated().await;
    let (leader, _) = cluster.leader().await;
    let before = cluster.commit(leader).await;
    // Before the proofs, which write their blocks' layers if they can.
    for (disk, id) in disks.iter().zip(1..) {
        cluster.current(ServerId(id)).await;
        disk.set_full_under(Some(&cluster.data_dir(ServerId(id)).join("layers")));
    }
    let [(_a, logged), (_b, refused)] =
        [cluster.propose(leader, 5).await, cluster.propose(leader, 5).await];
    let meanwhile = async {
        for id in 1..=3 {
            cluster.until_says(ServerId(id), "no storage space").await;
            assert_eq!(cluster.replica(ServerId(id)).store().unwrap().tip(), before);
        }
        // The first commit is in the log, so its block must come whatever is said of the second.
        let refusal = cluster.replica(leader).submit(refused.clone()).await.unwrap_err();
        assert!(matches!(refusal.code, Code::Storage | Code::OutcomeUnknown), "{refusal}");
        disks.iter().for_each(|disk| disk.set_full_under(None));
    };
    let (verdict, ()) = tokio::join!(cluster.settle(leader, logged), meanwhile);
    let header = verdict.unwrap();
    assert_eq!(header.parent, before.number);
    assert_eq!(cluster.settle(leader, refused).await.unwrap_err().code, Code::StaleBase);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_with_an_unreadable_sector_is_replaced_at_a_start_and_purged_while_running() {
    let (cluster, disks) = simulated().await;
    let (_, others) = cluster.leader().await;
    for _ in 0..8 {
        cluster.commit_leaves(others[0], 50).await;
    }
    let [restarted, running] = [others[0], others[1]];
    let spoil = |id: ServerId| {
        let (bytes, segment) = files_in(&cluster.data_dir(id).join("raft/log")).remove(0);
        disks[id.0 as usize - 1].make_unreadable(&segment, bytes / 2);
        segment
    };

    cluster.shut_down(restarted).await;
    spoil(restarted);
    cluster.start_all([restarted]).await;
    assert!(cluster.data_dir(restarted).join("raft/damaged-log").exists());
    let header = cluster.commit(restarted).await;
    cluster.assert_all_at(&header).await;

    let segment = spoil(running);
    cluster.until("the scrub has got rid of the segment", || !segment.exists()).await;
    let header = cluster.commit(running).await;
    for id in 1..=3 {
        cluster.kill(ServerId(id)).await;
    }
    cluster.start_all(1..=3).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_was_set_aside_counts_though_a_crash_came_before_the_next_was_made() {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    let (header, dir) = (cluster.commit(id).await, cluster.data_dir(id));
    cluster.shut_down(id).await;
    let sound = std::fs::read(dir.join("raft/log/000000000000")).unwrap();
    flip_a_bit_in_the_largest_file(&dir.join("raft/log"));
    cluster.start(id).await;
    cluster.until_says(id, "no majority of the voters has its log").await;
    cluster.shut_down(id).await;
    std::fs::remove_dir_all(dir.join("raft/log")).unwrap();
    assert!(verify_log(&dir).is_err(), "it passes for a voter without a log");

    std::fs::write(dir.join("raft/damaged-log/000000000000"), sound).unwrap();
    cluster.start(id).await;
    assert_eq!(cluster.commit(id).await.parent, header.number);
}
