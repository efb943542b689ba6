//! An override commits no entry that the lost voters may have replaced, and drops none that it can
//! prove to be committed.

use crate::{
    disks::{simulate, simulated},
    harness::{Cluster, copy_dir, dir_bytes},
};
use forkwood_disk::Simulator;
use forkwood_replica::AdminCommand;
use forkwood_trees::{BlockNumber, Code, Header, ServerId};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const FOLLOWER: ServerId = ServerId(4);

/// The leader is cut off with commits in its log. The others acknowledge another block, which the
/// follower gets, and then one dies and one loses its disk. Returns the old leader and that block.
async fn override_beside_a_doubtful_tail(
    cluster: &Cluster,
    restarts: bool,
) -> (ServerId, Arc<Header>) {
    cluster.start_all(1..=4).await;
    let (old, others) = cluster.leader().await;
    let (dead, emptied) = (others[0], others[1]);
    let kept = cluster.commit(old).await;
    cluster.assert_all_at(&kept).await;
    cluster.current(old).await.sync().await.unwrap();
    let mut doubtful = Vec::new();
    for _ in 0..4 {
        doubtful.push(cluster.propose(old, 5).await);
    }
    cluster.wire.cut(&[old], &others);
    for (_fork, command) in doubtful {
        let (logged, replica) = (cluster.status(old).log_bytes, cluster.replica(old));
        tokio::select! {
            verdict = replica.submit(command) => panic!("a lone leader decided: {verdict:?}"),
            () = cluster.until("it is logged", || cluster.status(old).log_bytes > logged) => {}
        }
    }
    let lost = cluster.commit(dead).await;
    assert_eq!(cluster.current(FOLLOWER).await.tip(), lost);

    cluster.kill(dead).await;
    cluster.wipe(emptied).await;
    cluster.wire.heal();
    cluster.wire.cut(&[FOLLOWER], &[old, emptied]);
    cluster.start(emptied).await;
    if restarts {
        cluster.kill(old).await;
        cluster.start(old).await;
    }
    for id in [emptied].into_iter().chain(restarts.then_some(old)) {
        cluster.until_says(id, &format!("[{dead}] have not answered")).await;
        cluster.admin(id, AdminCommand::SkipCatchUp).await.unwrap();
    }
    assert_eq!(cluster.current(emptied).await.tip(), kept);
    (old, lost)
}

async fn no_number_is_given_twice(restarts: bool) {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    let (old, lost) = override_beside_a_doubtful_tail(&cluster, restarts).await;
    let refusal = cluster.replica(old).with_block(lost.number).await.err().unwrap();
    assert_eq!(refusal.code, Code::BlockPruned);

    cluster.wire.heal();
    cluster.until_says(FOLLOWER, "dropped when an operator skipped a catch-up").await;
    assert_eq!(cluster.commit(old).await.parent, lost.parent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_leaders_doubtful_entries_do_not_take_a_lost_blocks_number() {
    no_number_is_given_twice(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_leaders_doubtful_entries_do_not_take_a_lost_blocks_number() {
    no_number_is_given_twice(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_a_majority_has_logged_and_none_has_applied_is_kept() {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    let ids = [1, 2, 3].map(ServerId);
    let disks = ids.map(|id| Simulator::new(&cluster.data_dir(id)).unwrap());
    for (id, disk) in ids.into_iter().zip(&disks) {
        cluster.edit(id, |config| config.store.disk = disk.disk());
    }
    cluster.start_all(ids).await;
    cluster.admin(ids[2], AdminCommand::HandOver { to: Some(ids[2]) }).await.unwrap();
    for (id, disk) in ids.into_iter().zip(&disks).take(2) {
        cluster.current(id).await;
        disk.set_full_under(Some(&cluster.data_dir(id).join("layers")));
    }
    let header = cluster.commit(ids[2]).await;
    for id in &ids[..2] {
        cluster.until_says(*id, "no storage space").await;
    }
    for id in ids.into_iter().rev() {
        cluster.kill(id).await;
    }
    disks.iter().for_each(|disk| disk.set_full_under(None));
    for id in &ids[..2] {
        cluster.start(*id).await;
    }
    for id in &ids[..2] {
        cluster.until_says(*id, "[3] have not answered").await;
        assert_ne!(cluster.replica(*id).store().unwrap().tip(), header);
        cluster.admin(*id, AdminCommand::SkipCatchUp).await.unwrap();
    }
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_from_a_server_with_another_chain_is_not_logged() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    let (voter, follower, snapshot) = (ServerId(1), ServerId(2), cluster.dir.path().join("old"));
    cluster.start_all(1..=2).await;
    cluster.shut_down(voter).await;
    copy_dir(&cluster.data_dir(voter), &snapshot);
    cluster.start_all([voter]).await;
    let first = cluster.commit(voter).await;
    let (_fork, on_first) = cluster.propose(follower, 5).await;

    cluster.wire.cut(&[voter], &[follower]);
    cluster.wipe(voter).await;
    copy_dir(&snapshot, &cluster.data_dir(voter));
    cluster.start_all([voter]).await;
    let other = cluster.commit(voter).await;
    assert_eq!(other.number, first.number);
    cluster.wire.heal();
    let verdict = cluster.replica(follower).submit(on_first).await;
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(cluster.commit(voter).await.parent, other.number);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_of_an_override_ends_no_later_wait() {
    let (cluster, id) = (Cluster::of(3).await, ServerId(1));
    let restart = async || {
        cluster.kill(id).await;
        cluster.start(id).await;
        cluster.until_says(id, "[3] have not answered").await;
        cluster.status(id).skip_attempt.unwrap()
    };
    let skip = async |attempt| cluster.replica(id).admin(attempt, AdminCommand::SkipCatchUp).await;
    cluster.kill(ServerId(3)).await;
    let never_arrived = restart().await;
    let used = restart().await;
    skip(used).await.unwrap();
    cluster.commit(id).await;
    skip(used).await.unwrap();

    restart().await;
    for attempt in [used, never_arrived] {
        assert_eq!(skip(attempt).await.unwrap_err().code, Code::InvalidArgument);
    }
    assert_eq!(cluster.replica(id).current().await.err().unwrap().code, Code::Unavailable);
}

/// One voter is down, and the other two acknowledge a block. The leader is lost for good, and the
/// other is killed, or loses power, before it has applied the block.
async fn the_only_remaining_copy_is_kept(loses_power: bool) {
    // An election would sync the log.
    let cluster = Cluster::founded(3, 0, |config| config.leader_lease *= 6).await;
    let [holder, absent, leader] = [1, 2, 3].map(ServerId);
    let disk = Simulator::new(&cluster.data_dir(holder)).unwrap();
    cluster.edit(holder, |config| config.store.disk = disk.disk());
    cluster.start_all(1..=3).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.kill(absent).await;
    cluster.current(holder).await;
    disk.set_full_under(Some(&cluster.data_dir(holder).join("layers")));
    let header = cluster.commit(leader).await;
    cluster.until_says(holder, "no storage space").await;
    if loses_power {
        disk.cut_power_after(0);
    }
    cluster.kill(leader).await;
    cluster.kill(holder).await;
    disk.set_full_under(None);
    if loses_power {
        let image = |seed: u64| {
            let image = cluster.dir.path().join(format!("image-{seed}"));
            disk.crash_image(&image, seed).unwrap();
            image
        };
        let barest = (0..32).map(image).min_by_key(|it| dir_bytes(&it.join("raft/log"))).unwrap();
        cluster
            .edit(holder, |config| (config.data_dir, config.store.disk) = (barest, <_>::default()));
    }
    for id in [holder, absent] {
        cluster.start(id).await;
    }
    for id in [holder, absent] {
        cluster.until_says(id, "[3] have not answered").await;
        cluster.admin(id, AdminCommand::SkipCatchUp).await.unwrap();
    }
    assert_eq!(cluster.current(absent).await.header(header.number).unwrap(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_one_voter_knew_to_be_committed_before_it_was_killed_is_kept() {
    the_only_remaining_copy_is_kept(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_only_remaining_holder_lost_power_just_after_its_acknowledgement_is_kept() {
    the_only_remaining_copy_is_kept(true).await;
}

/// A lone voter loses its log twice. The second time, its store is from before its last block.
async fn a_second_override_gives_no_number_twice(is_from_before_the_first: bool) {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    let (data, snapshot) = (cluster.data_dir(id), cluster.dir.path().join("old"));
    let take_snapshot = async || {
        cluster.shut_down(id).await;
        copy_dir(&data, &snapshot);
        cluster.start_all([id]).await;
    };
    let lose_log_and_override = async || {
        std::fs::remove_dir_all(data.join("raft/log")).unwrap();
        cluster.start(id).await;
        cluster.until_says(id, "only an operator").await;
        cluster.admin(id, AdminCommand::SkipCatchUp).await.unwrap();
    };
    if is_from_before_the_first {
        take_snapshot().await;
    }
    cluster.shut_down(id).await;
    lose_log_and_override().await;
    cluster.commit(id).await;
    if !is_from_before_the_first {
        take_snapshot().await;
    }
    let lost = cluster.commit(id).await;

    cluster.wipe(id).await;
    copy_dir(&snapshot, &data);
    if !is_from_before_the_first {
        std::fs::remove_file(cluster.config(id).voters_file).unwrap();
    }
    lose_log_and_override().await;
    assert!(cluster.commit(id).await.number > lost.number);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_knows_of_the_one_before_by_the_store() {
    a_second_override_gives_no_number_twice(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_knows_of_the_one_before_by_the_voters_file() {
    a_second_override_gives_no_number_twice(true).await;
}

/// Two of three voters wait for the last. The second has a block that the first lacks.
async fn waiting_with_logs_of_two_lengths() -> (Cluster, [ServerId; 2], Arc<Header>) {
    let cluster = Cluster::of(3).await;
    let [short, long, lost] = [1, 2, 3].map(ServerId);
    cluster.admin(long, AdminCommand::HandOver { to: Some(long) }).await.unwrap();
    cluster.kill(short).await;
    let header = cluster.commit(long).await;
    cluster.kill(lost).await;
    cluster.kill(long).await;
    for id in [long, short] {
        cluster.start(id).await;
    }
    cluster.until_says(short, "[3] have not answered").await;
    (cluster, [short, long], header)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_override_does_not_begin_the_recovery_again() {
    let (cluster, [short, long], kept) = waiting_with_logs_of_two_lengths().await;
    for _ in 0..2 {
        cluster.admin(short, AdminCommand::SkipCatchUp).await.unwrap();
        // Longer than Raft would take to start again.
        sleep(Duration::from_secs(3)).await;
        cluster.until_says(short, "not in touch with a leader").await;
    }
    cluster.admin(long, AdminCommand::SkipCatchUp).await.unwrap();
    // Nor does one while it enters the other's era.
    let repeat = async {
        loop {
            let _refused_at_times = cluster.admin(short, AdminCommand::SkipCatchUp).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let next = tokio::select! {
        next = cluster.commit(short) => next,
        never = repeat => never,
    };
    assert_eq!((next.parent, next.number.0 / BlockNumber::LEAP), (kept.number, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_is_asked_for_again_if_the_longest_log_is_lost_after_it() {
    let (cluster, [short, long], _) = waiting_with_logs_of_two_lengths().await;
    cluster.admin(short, AdminCommand::SkipCatchUp).await.unwrap();
    cluster.until_says(short, "not in touch with a leader").await;
    cluster.wipe(long).await;
    cluster.start(long).await;
    for id in [short, long] {
        cluster.until_says(id, "[3] have not answered").await;
        cluster.admin(id, AdminCommand::SkipCatchUp).await.unwrap();
    }
    cluster.assert_all_at(&*cluster.commit(short).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_waits_for_the_state_of_a_full_one_takes_an_override_once_it_is_lost() {
    let (cluster, disks) = simulated().await;
    let (full, others) = cluster.leader().await;
    let (old, emptied) = (others[0], others[1]);
    let kept = cluster.commit(full).await;
    cluster.assert_all_at(&kept).await;
    cluster.shut_down(old).await;
    let applied = cluster.status(full).applied_entries;
    while cluster.status(full).purged_entries <= applied {
        cluster.commit_leaves(full, 1000).await;
    }
    cluster.wipe(emptied).await;
    std::fs::create_dir(cluster.data_dir(emptied)).unwrap();
    cluster.shut_down(full).await;
    disks[full.0 as usize - 1].set_full(true);
    let hang = |id| simulate(&cluster, id).hang_under(&cluster.data_dir(id).join("incoming"));
    let hangs = [old, emptied].map(hang);
    for id in [full, old, emptied] {
        cluster.start(id).await;
    }
    cluster.until_says(old, &format!("copying the state from server {full}")).await;
    cluster.kill(full).await;
    drop(hangs);
    cluster.wipe(emptied).await;
    cluster.edit(emptied, |config| config.store.disk = <_>::default());
    cluster.start(emptied).await;
    cluster.until_says(emptied, "have not answered").await;
    for id in [old, emptied] {
        cluster.admin(id, AdminCommand::SkipCatchUp).await.unwrap();
    }
    assert_eq!(cluster.commit(old).await.parent, kept.number);
}
