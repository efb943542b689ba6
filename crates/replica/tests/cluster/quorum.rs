//! No removal, drain or hand-over that is approved halts the chain, and no leader holds up a
//! majority that could go on without it.

use crate::{
    disks::{flip_a_bit_in_the_largest_file, simulate, simulated},
    harness::{Cluster, HUNG_AFTER, member},
};
use forkwood_proto::proto::ServerStatus;
use forkwood_replica::{AdminCommand, Phase, Role, StatusSource};
use forkwood_trees::{Code, ServerId};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// A voter gives a silent peer 1.5 s, and its status does not show what it has found.
const UNTIL_A_CUT_IS_NOTICED: Duration = Duration::from_secs(6);

/// A drain asks the servers' processes, of which these replicas have none.
fn say_all_are_ready(cluster: &Cluster) {
    let source = StatusSource(Arc::new(|| ServerStatus { ready: true, ..<_>::default() }));
    cluster.ids().into_iter().for_each(|id| cluster.replica(id).set_status_source(source.clone()));
}

async fn assert_refused(cluster: &Cluster, via: ServerId, command: AdminCommand, words: &str) {
    say_all_are_ready(cluster);
    let verdict = timeout(HUNG_AFTER, cluster.admin(via, command)).await.expect("it never ends");
    let refusal = verdict.expect_err("it was approved");
    assert_eq!(refusal.code, Code::InvalidArgument, "{refusal}");
    assert!(refusal.message.contains(words), "{refusal}");
    cluster.commit(via).await;
}

/// The leader, a sound voter, and one without room for blocks.
async fn with_a_nearly_full_voter() -> (Cluster, [ServerId; 3]) {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    let ids @ [leader, _, short] = [1, 2, 3].map(ServerId);
    simulate(&cluster, short).set_capacity(1 << 20);
    cluster.start_all(ids).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.until_says(short, "nearly full").await;
    (cluster, ids)
}

async fn part(cluster: &Cluster, two: &[ServerId]) {
    cluster.wire.cut(&two[..1], &two[1..]);
    sleep(UNTIL_A_CUT_IS_NOTICED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_a_nearly_full_voter_only_that_one_may_be_removed() {
    let (cluster, [leader, sound, short]) = with_a_nearly_full_voter().await;
    assert_refused(&cluster, leader, AdminCommand::Remove { id: sound }, "3 has no room").await;
    cluster.admin(leader, AdminCommand::Remove { id: short }).await.unwrap();
    cluster.commit(leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_a_nearly_full_voter_only_that_one_may_be_drained() {
    let (cluster, [leader, sound, short]) = with_a_nearly_full_voter().await;
    for id in [sound, leader] {
        assert_refused(&cluster, leader, AdminCommand::PrepareStop { id }, "3 has no room").await;
    }
    cluster.admin(leader, AdminCommand::PrepareStop { id: short }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_room_is_needed_is_not_removed_for_failing_to_call_the_leader() {
    let (cluster, [leader, sound, _]) = with_a_nearly_full_voter().await;
    cluster.wire.cut_calls(&[sound], &[leader]);
    cluster.until_says(sound, "cannot call the leader").await;
    assert_refused(&cluster, leader, AdminCommand::Remove { id: sound }, "3 has no room").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_voters_the_only_one_with_room_is_not_removed() {
    let (cluster, [sound, short]) = (Cluster::founded(2, 0, |_| {}).await, [1, 2].map(ServerId));
    simulate(&cluster, short).set_capacity(1 << 20);
    cluster.start_all([sound, short]).await;
    cluster.until_says(short, "nearly full").await;
    let refusal = cluster.admin(short, AdminCommand::Remove { id: sound }).await.unwrap_err();
    assert!(refusal.message.contains("2 has no room"), "{refusal}");
    cluster.admin(sound, AdminCommand::Remove { id: short }).await.unwrap();
    cluster.commit(sound).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_counts_a_draining_voter_as_stopped() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let source = StatusSource(Arc::new(|| ServerStatus { draining: true, ..<_>::default() }));
    cluster.replica(others[0]).set_status_source(source);
    let refusal = cluster.admin(leader, AdminCommand::Remove { id: others[1] }).await.unwrap_err();
    assert!(refusal.message.contains("is draining"), "{refusal}");
    cluster.admin(leader, AdminCommand::Remove { id: others[0] }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_does_not_count_a_voter_whose_store_is_far_behind_its_log() {
    assert_no_removal_beside_a_lag_of(40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_does_not_count_a_voter_whose_store_is_just_too_far_behind_for_blocks() {
    assert_no_removal_beside_a_lag_of(12).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_beside_one_with_damage_that_it_has_yet_to_repair() {
    let (cluster, [sound, damaged]) = (Cluster::of(2).await, [1, 2].map(ServerId));
    for _ in 0..8 {
        cluster.commit_leaves(sound, 500).await;
    }
    cluster.current(damaged).await.prune().await.unwrap();
    // After its restart it has no connection by which to fetch a sound copy.
    cluster.shut_down(damaged).await;
    cluster.start_all([damaged]).await;
    cluster.wire.fail_dials_of(damaged);
    flip_a_bit_in_the_largest_file(&cluster.data_dir(damaged).join("base"));
    let damage = || cluster.replica(damaged).store().map(|store| store.damage());
    cluster.until("it has noticed", || matches!(damage(), Ok(Some(_)))).await;
    let refusal = cluster.admin(sound, AdminCommand::Remove { id: sound }).await.unwrap_err();
    assert_eq!(refusal.code, Code::InvalidArgument, "{refusal}");
    cluster.wire.heal();
    cluster.until("it is repaired", || damage() == Ok(None)).await;
    cluster.admin(damaged, AdminCommand::Remove { id: sound }).await.unwrap();
}

async fn assert_no_removal_beside_a_lag_of(blocks: u64) {
    let (cluster, disks) = simulated().await;
    let (leader, others) = cluster.leader().await;
    let (disk, layers) =
        (&disks[others[0].0 as usize - 1], cluster.data_dir(others[0]).join("layers"));
    let _stall = disk.hang_under(&layers);
    // Beside a large entry it does not count as hung.
    cluster.replica(others[0]).expect_entry(1 << 30);
    for _ in 0..blocks {
        cluster.commit_leaves(leader, 1).await;
    }
    assert_refused(&cluster, leader, AdminCommand::Remove { id: others[1] }, "far behind").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_voters_of_a_full_cluster_can_be_drained_and_replaced_until_it_takes_blocks() {
    let (cluster, disks) = simulated().await;
    say_all_are_ready(&cluster);
    for (id, disk) in cluster.ids().into_iter().zip(&disks) {
        disk.set_capacity(1 << 20);
        cluster.until_says(id, "nearly full").await;
    }
    let (leader, others) = cluster.leader().await;
    cluster.admin(leader, AdminCommand::PrepareStop { id: leader }).await.unwrap();
    for (old, new) in [(leader, ServerId(4)), (others[0], ServerId(5))] {
        cluster.start(new).await;
        let replace = AdminCommand::ReplaceVoter { old, new: member(new, Role::Voter) };
        cluster.admin(others[1], replace).await.unwrap();
    }
    cluster.commit_when_there_is_room(ServerId(4), 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_of_voters_that_cannot_reach_each_other_is_not_removed() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    part(&cluster, &others).await;
    assert_refused(&cluster, leader, AdminCommand::Remove { id: leader }, "is cut off from").await;
    cluster.admin(leader, AdminCommand::Remove { id: others[0] }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_of_voters_that_cannot_reach_each_other_is_not_drained() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    part(&cluster, &others).await;
    let drain = |id| AdminCommand::PrepareStop { id };
    assert_refused(&cluster, leader, drain(leader), "is cut off from").await;
    cluster.admin(leader, drain(others[0])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leadership_does_not_go_to_a_voter_that_reaches_no_majority_with_room() {
    let (cluster, [one, other, short]) = with_a_nearly_full_voter().await;
    let hand_over = |to| AdminCommand::HandOver { to: Some(to) };
    cluster.admin(short, hand_over(short)).await.unwrap();
    part(&cluster, &[one, other]).await;
    assert_refused(&cluster, one, hand_over(one), "2 is cut off from 1").await;
}

/// Returns once a voter has been elected that has connections open for heartbeats, and none for
/// entries. Gives that one and the others.
async fn elect_one_that_cannot_dial(cluster: &Cluster) -> [ServerId; 3] {
    let (leader, others) = cluster.leader().await;
    let odd = others[0];
    cluster.shut_down(odd).await;
    cluster.start_all([odd]).await;
    cluster.wire.fail_dials_of(odd);
    let term = cluster.status(odd).term;
    tokio::select! {
        done = cluster.admin(leader, AdminCommand::HandOver { to: Some(odd) }) => panic!("{done:?}"),
        () = cluster.until("it is elected", || cluster.status(odd).term > term) => {}
    }
    [odd, leader, others[1]]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_cannot_send_its_entries_is_replaced() {
    let cluster = Cluster::of(3).await;
    let [odd, sound, _] = elect_one_that_cannot_dial(&cluster).await;
    cluster.commit(sound).await;
    assert_refused(&cluster, sound, AdminCommand::HandOver { to: Some(odd) }, "healthy").await;
    let header = cluster.commit(sound).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_is_ready_under_such_a_leader_until_a_voter_returns_to_replace_it() {
    let cluster = Cluster::of(3).await;
    let [odd, sound, other] = elect_one_that_cannot_dial(&cluster).await;
    // Or it would fetch that leader's entries, and replace it.
    cluster.wire.fail_dials_of(other);
    cluster.kill(sound).await;
    for id in [odd, other] {
        cluster.until("it is not ready", || cluster.status(id).phase != Phase::Serving).await;
    }
    cluster.start(sound).await;
    cluster.wire.allow_dials_of(other);
    let header = cluster.commit(sound).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_cannot_send_its_entries_is_replaced_though_that_takes_its_own_vote() {
    let cluster = Cluster::of(3).await;
    let [_, sound, dead] = elect_one_that_cannot_dial(&cluster).await;
    cluster.kill(dead).await;
    cluster.commit(sound).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_has_the_longer_log_and_no_connection_left() {
    let cluster = Cluster::of(2).await;
    let (leader, others) = cluster.leader().await;
    cluster.commit(leader).await;
    let proposal = cluster.propose(leader, 5).await;
    cluster.wire.cut_calls(&[leader], &others);
    let command = crate::catch_up::log_in_vain(&cluster, leader, proposal).await;
    cluster.settle(others[0], command).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_was_cut_off_while_idle_does_not_take_a_slow_entry_for_a_failed_one() {
    let cluster = Cluster::founded(2, 0, |config| config.leader_lease *= 40).await;
    cluster.edit(ServerId(1), |config| config.leader_lease /= 10);
    let (leader, other) = (ServerId(1), ServerId(2));
    let disk = simulate(&cluster, other);
    cluster.start_all([leader, other]).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.assert_all_at(&*cluster.commit(leader).await).await;
    part(&cluster, &[leader, other]).await;
    cluster.wire.heal();
    let rivals = [cluster.propose(leader, 5).await, cluster.propose(leader, 5).await];
    let _stall = disk.hang_under(&cluster.data_dir(other).join("raft"));
    for rival in rivals {
        crate::catch_up::log_in_vain(&cluster, leader, rival).await;
    }
}
