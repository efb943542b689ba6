//! Whom the floor of a spread base waits for, and for how long.

use crate::disks::simulate;
use crate::harness::{Cluster, HISTORY_BLOCKS, sample};
use crate::holders::{Running, spread};
use forkwood_control::Entry;
use forkwood_disk::Simulator;
use forkwood_replica::{AdminCommand, LoadReport, Phase, ReplicaConfig};
use forkwood_store::Command;
use forkwood_trees::{AttemptId, BlockNumber, ExtentLevel, Field, ServerId, TreeId, Write};
use std::time::Duration;
use tokio::time::sleep;

const VOTER: ServerId = ServerId(1);
const FOLLOWER: ServerId = ServerId(2);
/// Long enough for several heartbeats and plans.
const A_WHILE: Duration = Duration::from_secs(6);

/// A voter with three holders, and the disk of a follower that has yet to start.
async fn founded(edit: impl Fn(&mut ReplicaConfig)) -> (Cluster, Simulator, [Running; 3]) {
    let cluster = Cluster::founded(1, 1, edit).await;
    cluster.start_all([VOTER]).await;
    let small = Entry::SetLevel(ExtentLevel::MIN);
    cluster.replica(VOTER).change_map(AttemptId(1), small).await.unwrap();
    commit(&cluster, 2 * HISTORY_BLOCKS).await;
    std::fs::create_dir_all(cluster.data_dir(FOLLOWER)).unwrap();
    let (disk, holders) = (simulate(&cluster, FOLLOWER), spread(&cluster).await);
    (cluster, disk, holders)
}

async fn commit(cluster: &Cluster, blocks: u64) {
    for _ in 0..blocks {
        cluster.commit(VOTER).await;
    }
}

fn folded(cluster: &Cluster) -> BlockNumber {
    cluster.replica(VOTER).store().unwrap().stats().folded
}

/// The floor rises by batches of 8 blocks.
async fn until_folded_but_for(cluster: &Cluster, layers: u64) {
    let oldest = cluster.current(VOTER).await.chain().oldest.number;
    cluster.until("the layers go", || folded(cluster).0 + layers >= oldest.0).await;
}

async fn start_a_copy_that_hangs(cluster: &Cluster) {
    cluster.commit_leaves(VOTER, 4000).await;
    cluster.wire.throttle_calls_of(FOLLOWER, 20_000);
    cluster.start(FOLLOWER).await;
    cluster.until("it copies", || cluster.status(FOLLOWER).phase == Phase::Copying).await;
    sleep(A_WHILE).await;
}

async fn assert_catches_up(cluster: &Cluster, disk: &Simulator) {
    disk.set_full_under(None);
    let applied = |id| cluster.status(id).applied_entries;
    cluster.until("it has caught up", || applied(FOLLOWER) >= applied(VOTER)).await;
    cluster.until_serving(FOLLOWER).await;
    cluster.assert_all_at(&*cluster.commit(VOTER).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_on_one_server_holds_back_the_others() {
    let (cluster, _disk, _holders) = founded(|_| {}).await;
    cluster.start_all([FOLLOWER]).await;
    commit(&cluster, 8).await;
    let store = cluster.current(FOLLOWER).await;
    let (pinned, reads) = (store.snapshot(store.tip().number).unwrap(), sample(&store.tip()));
    let (block, expected) = (pinned.header().number, pinned.read(&reads).await);
    commit(&cluster, 24).await;
    until_folded_but_for(&cluster, 24 + 7).await;
    sleep(A_WHILE).await;
    assert!(folded(&cluster) <= block && expected.iter().all(Result::is_ok));
    assert_eq!(pinned.read(&reads).await, expected);
    drop(pinned);
    until_folded_but_for(&cluster, 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_servers_copy_is_waited_for_and_one_that_hangs_only_within_the_budget() {
    let (cluster, disk, _holders) = founded(|config| config.store.pin_budget_layers = 24).await;
    start_a_copy_that_hangs(&cluster).await;
    let before = folded(&cluster);
    commit(&cluster, 20).await;
    sleep(A_WHILE).await;
    assert_eq!(folded(&cluster), before, "the layers that it will need are gone");
    commit(&cluster, 20).await;
    until_folded_but_for(&cluster, 24).await;
    assert_eq!(cluster.status(FOLLOWER).phase, Phase::Copying);
    cluster.wire.heal();
    assert_catches_up(&cluster, &disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_outlasts_the_deadline_for_pins_is_not_passed_over() {
    let short_deadline = |it: &mut ReplicaConfig| it.store.pin_deadline = Duration::from_secs(1);
    let (cluster, disk, _holders) = founded(short_deadline).await;
    start_a_copy_that_hangs(&cluster).await;
    let tip = cluster.current(VOTER).await.tip().number;
    commit(&cluster, 20).await;
    sleep(A_WHILE).await;
    assert!(folded(&cluster) <= tip, "it will have to copy again");
    cluster.wire.heal();
    assert_catches_up(&cluster, &disk).await;
    until_folded_but_for(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_advances_is_waited_for_beyond_the_disks_budget_for_pins() {
    let (cluster, disk, _holders) = founded(|config| config.store.pin_budget_bytes = 1).await;
    cluster.settle(VOTER, Command::SetHistory { blocks: 150 }).await.unwrap();
    for _ in 0..150 {
        cluster.commit_leaves(VOTER, 200).await;
    }
    cluster.wire.throttle_calls_of(FOLLOWER, 50_000);
    cluster.start(FOLLOWER).await;
    cluster.until("it is under way", || cluster.status(FOLLOWER).copied_bytes > 200_000).await;
    let oldest = cluster.current(VOTER).await.chain().oldest.number;
    // So many would otherwise count as a pile, and commits be refused.
    commit(&cluster, 140).await;
    sleep(A_WHILE).await;
    commit(&cluster, 1).await;
    assert!(folded(&cluster) <= oldest, "the floor has not waited");
    assert_eq!(cluster.status(FOLLOWER).phase, Phase::Copying);
    cluster.wire.heal();
    assert_catches_up(&cluster, &disk).await;
    until_folded_but_for(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_server_is_passed_over_by_the_budget_or_the_time_and_catches_up_once_it_has_room() {
    let by_budget = |config: &mut ReplicaConfig| config.store.pin_budget_layers = 2;
    let by_time = |config: &mut ReplicaConfig| config.store.pin_deadline = Duration::from_secs(5);
    let run = async |edit: fn(&mut ReplicaConfig), kept| {
        let (cluster, disk, _holders) = founded(edit).await;
        cluster.start_all([FOLLOWER]).await;
        disk.set_full_under(Some(&cluster.data_dir(FOLLOWER)));
        commit(&cluster, 16).await;
        until_folded_but_for(&cluster, kept).await;
        assert_catches_up(&cluster, &disk).await;
    };
    tokio::join!(run(by_budget, 2), run(by_time, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_a_full_voter() {
    let (cluster, full) =
        (Cluster::founded(3, 0, |it| it.store.pin_budget_layers = 2).await, FOLLOWER);
    let disk = simulate(&cluster, full);
    cluster.start_all(1..=3).await;
    let small = Entry::SetLevel(ExtentLevel::MIN);
    cluster.replica(VOTER).change_map(AttemptId(1), small).await.unwrap();
    cluster.admin(VOTER, AdminCommand::HandOver { to: Some(VOTER) }).await.unwrap();
    commit(&cluster, 2 * HISTORY_BLOCKS).await;
    let _holders = spread(&cluster).await;
    disk.set_full_under(Some(&cluster.data_dir(full)));
    commit(&cluster, 16).await;
    until_folded_but_for(&cluster, 2).await;
    assert_catches_up(&cluster, &disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_on_a_large_leader_holds_the_floor_only_within_the_least_budget_of_a_voter() {
    let small_but_one = |it: &mut ReplicaConfig| {
        it.store.pin_budget_layers = if it.id == VOTER { 1000 } else { 4 };
    };
    let cluster = Cluster::founded(3, 0, small_but_one).await;
    cluster.start_all(1..=3).await;
    let small = Entry::SetLevel(ExtentLevel::MIN);
    cluster.replica(VOTER).change_map(AttemptId(1), small).await.unwrap();
    cluster.admin(VOTER, AdminCommand::HandOver { to: Some(VOTER) }).await.unwrap();
    commit(&cluster, 2 * HISTORY_BLOCKS).await;
    let _holders = spread(&cluster).await;
    let store = cluster.current(VOTER).await;
    let _pin = store.snapshot(store.tip().number).unwrap();
    commit(&cluster, HISTORY_BLOCKS + 16).await;
    until_folded_but_for(&cluster, 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_was_passed_over_waits_for_no_repair_before_it_copies() {
    let (cluster, disk, _holders) = founded(|it| it.store.pin_budget_layers = 2).await;
    // The second block's keys fall between the first's, so it takes those leaves to work it out.
    let commit_and_fold = async |keys: std::ops::Range<u64>| {
        let attempt = AttemptId(u128::MAX - u128::from(keys.start));
        let mut fork = cluster.current(VOTER).await.fork(None).unwrap();
        let write = Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise));
        fork.run_one(write).await.unwrap();
        let block = Command::Commit(fork.propose(attempt, Vec::new()).await.unwrap());
        cluster.settle(VOTER, block).await.unwrap();
        drop(fork);
        commit(&cluster, HISTORY_BLOCKS + 8).await;
        until_folded_but_for(&cluster, 7).await;
    };
    commit_and_fold(1..500).await;
    cluster.start_all([FOLLOWER]).await;
    cluster.kill(FOLLOWER).await;
    commit_and_fold(500..600).await;

    cluster.start(FOLLOWER).await;
    // Looks are 10 ms apart or more, so a busy machine only makes them fewer.
    let (mut looks, follower) = (0, cluster.replica(FOLLOWER));
    let copies = || {
        looks += u32::from(follower.store().is_ok_and(|it| it.needs_copy().is_some()));
        follower.status().phase == Phase::Copying || follower.status().copied_bytes > 0
    };
    cluster.until("it copies", copies).await;
    assert!(looks < 1000, "it needed a copy at {looks} looks before it began one");
    assert_catches_up(&cluster, &disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_archive_holds_back_no_fold() {
    let (cluster, _disk, _holders) = founded(|it| it.store.archive = it.id == FOLLOWER).await;
    cluster.start_all([FOLLOWER]).await;
    cluster.kill(FOLLOWER).await;
    commit(&cluster, 24).await;
    until_folded_but_for(&cluster, 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_copy_that_the_floor_passes_goes_on_from_there() {
    let (cluster, disk, _holders) = founded(|config| config.store.pin_budget_layers = 2).await;
    start_a_copy_that_hangs(&cluster).await;
    let tip = cluster.current(VOTER).await.tip().number;
    commit(&cluster, 24).await;
    cluster.until("the floor has passed the copy", || folded(&cluster).0 > tip.0 + 8).await;
    assert_eq!(cluster.status(FOLLOWER).phase, Phase::Copying);
    let mut stores = cluster.replica(FOLLOWER).watch_store();
    cluster.wire.heal();
    let first = stores.wait_for(Option::is_some).await.unwrap().as_ref().unwrap().tip().number;
    assert!(first >= folded(&cluster), "it will have to copy again");
    assert_catches_up(&cluster, &disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_not_waited_for_beyond_the_budget_while_a_follower_lacks_the_room() {
    let cluster = Cluster::founded(1, 2, |config| config.store.pin_budget_bytes = 1).await;
    let short = ServerId(3);
    std::fs::create_dir_all(cluster.data_dir(short)).unwrap();
    let disk = simulate(&cluster, short);
    cluster.start_all([VOTER, short]).await;
    let small = Entry::SetLevel(ExtentLevel::MIN);
    cluster.replica(VOTER).change_map(AttemptId(1), small).await.unwrap();
    commit(&cluster, 2 * HISTORY_BLOCKS).await;
    let _holders = spread(&cluster).await;
    cluster.settle(VOTER, Command::SetHistory { blocks: 150 }).await.unwrap();
    for _ in 0..150 {
        cluster.commit_leaves(VOTER, 200).await;
    }
    cluster.wire.throttle_calls_of(FOLLOWER, 50_000);
    cluster.start(FOLLOWER).await;
    cluster.until("it is under way", || cluster.status(FOLLOWER).copied_bytes > 200_000).await;
    let oldest = cluster.current(VOTER).await.chain().oldest.number;
    commit(&cluster, 16).await;
    disk.set_capacity(0);
    let is_passed = || {
        cluster.replica(short).report_load(LoadReport { is_ready: true, ..<_>::default() });
        folded(&cluster) > oldest
    };
    cluster.until("the floor goes on", is_passed).await;
    assert_eq!(cluster.status(FOLLOWER).phase, Phase::Copying);
}
