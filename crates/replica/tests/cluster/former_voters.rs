//! Servers that were once the voters never lead a chain of their own, whatever disks they have.

use crate::harness::{Cluster, HISTORY_BLOCKS, copy_dir, genesis, member};
use forkwood_disk::Simulator;
use forkwood_replica::{AdminCommand, LoadReport, Phase, Replica, ReplicaConfig, Role};
use forkwood_trees::{Code, Header, ServerId};
use std::{ops::RangeInclusive, path::PathBuf, sync::Arc};

pub fn add(id: u64) -> AdminCommand {
    AdminCommand::AddVoter { id: ServerId(id), address: member(ServerId(id), Role::Voter).address }
}

pub fn replace(old: u64, new: u64) -> AdminCommand {
    AdminCommand::ReplaceVoter { old: ServerId(old), new: member(ServerId(new), Role::Voter) }
}

pub fn ids(range: impl IntoIterator<Item = u64>) -> Vec<ServerId> {
    range.into_iter().map(ServerId).collect()
}

fn snapshot_dir(cluster: &Cluster, id: ServerId) -> PathBuf {
    cluster.dir.path().join(format!("before/{id}"))
}

pub async fn take_snapshots(cluster: &Cluster, of: &[ServerId]) {
    for &id in of {
        cluster.kill(id).await;
        let snapshot = snapshot_dir(cluster, id);
        std::fs::create_dir_all(&snapshot).unwrap();
        copy_dir(&cluster.data_dir(id), &snapshot.join("data"));
        std::fs::copy(cluster.config(id).voters_file, snapshot.join("voters")).unwrap();
    }
    cluster.start_all(of.to_vec()).await;
}

pub async fn put_snapshots_back(cluster: &Cluster, of: &[ServerId]) {
    for &id in of {
        cluster.wipe(id).await;
        copy_dir(&snapshot_dir(cluster, id).join("data"), &cluster.data_dir(id));
    }
}

/// With their data, that makes the whole machines of that time.
pub fn put_voters_files_back(cluster: &Cluster, of: &[ServerId]) {
    for &id in of {
        let earlier = snapshot_dir(cluster, id).join("voters");
        std::fs::copy(earlier, cluster.config(id).voters_file).unwrap();
    }
}

/// Runs a cluster that release 0.3.0 has grown, with snapshots of its founders from before that.
async fn grown_by_an_earlier_release(founders: u64, to: u64) -> Cluster {
    let (cluster, mut tar) = (Cluster::founded(founders, 0, |_| {}).await, Vec::new());
    lzma_rs::xz_decompress(&mut &include_bytes!("../fixtures/grown.tar.xz")[..], &mut tar).unwrap();
    tar::Archive::new(&tar[..]).unpack(&cluster.dir).unwrap();
    let fixture = cluster.dir.path().join(format!("{founders}-to-{to}"));
    std::fs::rename(fixture.join("before"), cluster.dir.path().join("before")).unwrap();
    for id in ids(1..=founders) {
        cluster.wipe(id).await;
    }
    for id in ids(1..=to) {
        let machine = fixture.join(format!("now/{id}"));
        std::fs::rename(machine.join("data"), cluster.data_dir(id)).unwrap();
        std::fs::rename(machine.join("voters"), cluster.config(id).voters_file).unwrap();
    }
    cluster.start_all(1..=to).await;
    cluster
}

async fn assert_wait_for_later_voters(cluster: &Cluster, waiting: &[ServerId]) {
    for &id in waiting {
        cluster.start(id).await;
    }
    for &id in waiting {
        let has_decided = || {
            let status = cluster.status(id);
            status.phase != Phase::Waiting || status.reason.contains("the voters have changed")
        };
        cluster.until("it says why it waits", has_decided).await;
    }
    let tip = cluster.replica(waiting[0]).current().await.map(|store| store.tip());
    assert_eq!(tip.unwrap_err().code, Code::Unavailable);
    assert!(waiting.iter().all(|id| cluster.status(*id).phase == Phase::Waiting));
}

/// Leaves the founders stopped and cut off, with their data from before the growth. Returns a block
/// from after it. No config names a voter that was added later.
pub async fn grown_with_founders_put_back(founders: u64, to: u64) -> (Cluster, Arc<Header>) {
    let cluster = grown_by_an_earlier_release(founders, to).await;
    let (old, new) = (ids(1..=founders), ids(founders + 1..=to));
    let header = cluster.commit(new[0]).await;
    put_snapshots_back(&cluster, &old).await;
    cluster.wire.cut(&old, &new);
    (cluster, header)
}

async fn founders_with_old_disks_wait(founders: u64, grown_to: u64) {
    let (cluster, header) = grown_with_founders_put_back(founders, grown_to).await;
    assert_wait_for_later_voters(&cluster, &ids(1..=founders)).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_disk_from_when_it_was_alone_waits() {
    founders_with_old_disks_wait(1, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_two_of_five_with_old_disks_wait() {
    founders_with_old_disks_wait(2, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_three_of_seven_with_old_disks_wait() {
    founders_with_old_disks_wait(3, 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_beside_replaced_voters_and_then_catches_up() {
    let cluster = Cluster::of(3).await;
    take_snapshots(&cluster, &ids([1])).await;
    for (old, new) in [(2, 4), (3, 5)] {
        cluster.kill(ServerId(old)).await;
        cluster.start(ServerId(new)).await;
        cluster.admin(ServerId(1), replace(old, new)).await.unwrap();
    }
    let header = cluster.commit(ServerId(1)).await;

    put_snapshots_back(&cluster, &ids([1])).await;
    cluster.wire.cut(&ids(1..=3), &ids(4..=5));
    assert_wait_for_later_voters(&cluster, &ids(1..=3)).await;
    cluster.wire.heal();
    assert_eq!(cluster.current(ServerId(1)).await.tip(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_machine_rejoins_though_its_config_names_only_replaced_voters() {
    let cluster = Cluster::of(3).await;
    for (old, new) in [(2, 4), (3, 5)] {
        cluster.start(ServerId(new)).await;
        cluster.admin(ServerId(1), replace(old, new)).await.unwrap();
        cluster.kill(ServerId(old)).await;
    }
    let header = cluster.commit(ServerId(1)).await;
    cluster.wipe(ServerId(1)).await;
    cluster.edit(ServerId(1), |config| config.voters_file = cluster.dir.path().join("new"));
    cluster.start_all([1]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_rejoin_with_old_or_empty_disks_though_every_voter_has_been_replaced() {
    let cluster = Cluster::founded(3, 2, |_| {}).await;
    cluster.start_all(1..=5).await;
    cluster.kill(ServerId(4)).await;
    cluster.wipe(ServerId(5)).await;
    for (old, new) in [(1, 6), (2, 7), (3, 8)] {
        cluster.start(ServerId(new)).await;
        cluster.admin(ServerId(old), replace(old, new)).await.unwrap();
        cluster.kill(ServerId(old)).await;
    }
    let header = cluster.commit(ServerId(6)).await;
    cluster.start_all([4, 5]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_rejoins_though_a_removed_voter_passes_its_reports_on() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    cluster.start_all(1..=2).await;
    cluster.kill(ServerId(2)).await;
    for (old, new) in [(1, 3), (3, 4)] {
        cluster.start(ServerId(new)).await;
        cluster.admin(ServerId(old), replace(old, new)).await.unwrap();
    }
    let knows_4 = || cluster.replica(ServerId(1)).members().iter().any(|it| it.id == ServerId(4));
    cluster.until("the first voter has heard of the last", knows_4).await;
    cluster.kill(ServerId(3)).await;
    cluster.start(ServerId(2)).await;
    let serves = || {
        cluster.replica(ServerId(2)).report_load(LoadReport::default());
        cluster.status(ServerId(2)).phase == Phase::Serving
    };
    cluster.until("the follower serves", serves).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_voter_is_not_replaced_while_another_is_down() {
    let cluster = Cluster::of(3).await;
    cluster.kill(ServerId(2)).await;
    cluster.start(ServerId(4)).await;
    let refusal = cluster.admin(ServerId(3), replace(1, 4)).await.unwrap_err();
    assert_eq!(refusal.code, Code::InvalidArgument);
    assert!(refusal.message.contains("start voters [2]"), "{refusal}");

    // Nor in two steps.
    cluster.admin(ServerId(3), add(4)).await.unwrap();
    let remove = AdminCommand::Remove { id: ServerId(1) };
    let refusal = cluster.admin(ServerId(3), remove.clone()).await.unwrap_err();
    assert!(refusal.message.contains("start voters [2]"), "{refusal}");
    cluster.start_all([2]).await;
    cluster.admin(ServerId(3), remove).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_added_until_the_others_can_record_it() {
    let cluster = Cluster::founded(1, 0, |_| {}).await;
    let missing = cluster.dir.path().join("missing");
    cluster.edit(ServerId(1), |config| config.voters_file = missing.join("voters"));
    cluster.start_all([1]).await;
    cluster.start(ServerId(2)).await;
    let refusal = cluster.admin(ServerId(1), add(2)).await.unwrap_err();
    assert!(refusal.message.contains("`voters_file`"), "{refusal}");
    std::fs::create_dir(&missing).unwrap();
    cluster.admin(ServerId(1), add(2)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_voters_file_is_not_taken_for_none_and_is_written_again() {
    let (cluster, header) = grown_with_founders_put_back(1, 3).await;
    let file = cluster.config(ServerId(1)).voters_file;
    std::fs::write(&file, "damage").unwrap();
    cluster.start(ServerId(1)).await;
    cluster.until_says(ServerId(1), "no majority of the voters has its log").await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
    cluster.until("it is written again", || std::fs::read(&file).unwrap() != b"damage").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_data_directory_on_a_new_machine_without_its_voters_file_waits() {
    let (cluster, header) = grown_with_founders_put_back(1, 3).await;
    std::fs::remove_file(cluster.config(ServerId(1)).voters_file).unwrap();
    cluster.start(ServerId(1)).await;
    let tip = cluster.replica(ServerId(1)).current().await.map(|store| store.tip());
    assert_eq!(tip.unwrap_err().code, Code::Unavailable);
    cluster.until_says(ServerId(1), "its voters file").await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

/// Adds each server, or where that is refused, does as the refusal says. Returns whom that replaced.
async fn grow_as_advised(cluster: &Cluster, newcomers: RangeInclusive<u64>) -> Vec<u64> {
    let mut replaced = Vec::new();
    for id in newcomers {
        cluster.start(ServerId(id)).await;
        if let Err(refusal) = cluster.admin(ServerId(id - 1), add(id)).await {
            assert_eq!(refusal.code, Code::InvalidArgument, "{refusal}");
            let (_, advice) = refusal.message.split_once("replace-voter ").expect(&refusal.message);
            let old = advice.split(' ').next().unwrap().parse().unwrap();
            cluster.admin(ServerId(id - 1), replace(old, id)).await.unwrap();
            cluster.kill(ServerId(old)).await;
            replaced.push(old);
        }
    }
    replaced
}

/// In the end the oldest minority of the voters comes back as the whole machines that it first was.
async fn grows_under_load_and_restored_machines_wait(founders: u64) {
    let cluster = Cluster::of(founders).await;
    let (first_new, last_new) = (founders + 1, 2 * founders + 2);
    take_snapshots(&cluster, &ids(1..=founders)).await;
    grow_as_advised(&cluster, first_new..=first_new).await;
    take_snapshots(&cluster, &ids([first_new])).await;
    let mut replaced = Vec::new();
    let growth = async { replaced = grow_as_advised(&cluster, first_new + 1..=last_new).await };
    let header = cluster.under_load(ServerId(first_new), growth).await;

    let voters = cluster.ids();
    let (minority, rest) = voters.split_at(founders as usize);
    put_snapshots_back(&cluster, minority).await;
    put_voters_files_back(&cluster, minority);
    cluster.wire.cut(minority, rest);
    for &id in minority {
        cluster.start(id).await;
    }
    let tip = cluster.replica(minority[0]).current().await.map(|store| store.tip());
    assert_eq!(tip.expect_err("it leads a chain of its own").code, Code::Unavailable);
    assert!(minority.iter().all(|id| cluster.status(*id).phase == Phase::Waiting));
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
    assert_eq!(replaced, [1]);
    assert_eq!(cluster.replica(rest[0]).members().len() as u64, 2 * founders + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_voter_grows_to_three_and_one_that_is_restored_with_its_voters_file_waits() {
    grows_under_load_and_restored_machines_wait(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_voters_grow_to_seven_and_three_that_are_restored_with_their_voters_files_wait() {
    grows_under_load_and_restored_machines_wait(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_leader_knows_the_earlier_voters_after_a_restart_of_all() {
    let cluster = Cluster::of(3).await;
    for id in [1, 2].map(ServerId) {
        cluster.admin(ServerId(3), AdminCommand::Remove { id }).await.unwrap();
        cluster.wipe(id).await;
    }
    cluster.start(ServerId(2)).await;
    cluster.admin(ServerId(3), add(2)).await.unwrap();
    take_snapshots(&cluster, &ids(2..=3)).await;
    cluster.admin(ServerId(2), AdminCommand::HandOver { to: Some(ServerId(2)) }).await.unwrap();
    cluster.start(ServerId(4)).await;
    let refusal = cluster.admin(ServerId(2), add(4)).await.unwrap_err();
    assert!(refusal.message.contains("replace-voter 3 4"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_voters_that_are_added_to_one_at_once_the_second_is_refused() {
    let (cluster, first) = (Cluster::of(1).await, ServerId(1));
    cluster.start(ServerId(2)).await;
    cluster.start(ServerId(3)).await;
    let (a, b) = tokio::join!(cluster.admin(first, add(2)), cluster.admin(first, add(3)));
    assert!(a.is_ok() || b.is_ok(), "{a:?}, {b:?}");
    assert!(a.and(b).unwrap_err().message.contains("second chain"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_an_earlier_release_has_grown_replaces_dead_voters_but_gets_no_worse() {
    let (cluster, first) = (grown_by_an_earlier_release(1, 3).await, ServerId(1));
    cluster.kill(ServerId(3)).await;
    cluster.start(ServerId(4)).await;
    cluster.admin(first, replace(3, 4)).await.unwrap();
    cluster.kill(ServerId(4)).await;
    cluster.start(ServerId(5)).await;
    cluster.admin(first, add(5)).await.unwrap();
    cluster.start(ServerId(6)).await;
    let refusal = cluster.admin(first, add(6)).await.unwrap_err();
    assert!(refusal.message.contains("servers [1, 2] may once"), "{refusal}");
    cluster.kill(ServerId(6)).await;
    cluster.admin(first, AdminCommand::Remove { id: ServerId(4) }).await.unwrap();
    cluster.assert_all_at(&*cluster.commit(first).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_file_shows_a_run_or_is_damaged_is_not_founded_again() {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    let found = |config| forkwood_replica::found(&config, &genesis(), HISTORY_BLOCKS, &|_| {});
    let assert_refused = || {
        let refusal = found(cluster.config(id)).unwrap_err();
        assert!(refusal.message.contains("has run in the cluster `test`"), "{refusal}");
        assert!(!forkwood_store::Store::exists(&cluster.data_dir(id)));
    };
    cluster.wipe(id).await;
    assert_refused();
    found(ReplicaConfig { cluster: "other".into(), ..cluster.config(id) }).unwrap();
    cluster.wipe(id).await;
    std::fs::write(cluster.config(id).voters_file, "damage").unwrap();
    assert_refused();
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_voter_is_refused_a_voters_file_in_its_data_directory_however_it_is_spelled() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    let link = cluster.dir.path().join("link");
    std::os::unix::fs::symlink(cluster.data_dir(ServerId(1)), &link).unwrap();
    for voters_file in [link.join("voters"), link.join("../1/voters")] {
        let config = ReplicaConfig { voters_file, ..cluster.config(ServerId(1)) };
        let refusal = Replica::start(config).await.err().unwrap();
        assert!(refusal.message.contains("set `voters_file`"), "{refusal}");
    }
    cluster.edit(ServerId(2), |config| config.voters_file = config.data_dir.join("voters"));
    cluster.start_all([1, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_records_a_newcomer_though_its_store_lags() {
    let cluster = Cluster::founded(2, 0, |_| {}).await;
    let (leader, slow) = (ServerId(1), ServerId(2));
    let disk = Simulator::new(&cluster.data_dir(slow)).unwrap();
    cluster.edit(slow, |config| config.store.disk = disk.disk());
    cluster.start_all(1..=2).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.current(slow).await;
    disk.set_full_under(Some(&cluster.data_dir(slow).join("layers")));
    cluster.commit(leader).await;
    cluster.start(ServerId(3)).await;
    cluster.admin(leader, add(3)).await.unwrap();
}
