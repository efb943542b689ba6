//! A voter that may have forgotten something neither votes nor acknowledges until it knows what.

use crate::harness::{Cluster, copy_dir};
use forkwood_replica::Phase;
use forkwood_store::{Command, Fork};
use forkwood_trees::{Code, Header, ServerId};
use std::sync::Arc;

/// A block is on A and B only, B loses it, and A stops. B and C are a majority, but without it.
async fn two_of_three_do_not_go_on_without_the_block(emptied: bool) {
    let cluster = Cluster::of(3).await;
    let (a, others) = cluster.leader().await;
    let (b, c, backup) = (others[0], others[1], cluster.dir.path().join("backup"));
    cluster.commit(a).await;
    cluster.kill(b).await;
    copy_dir(&cluster.data_dir(b), &backup);
    cluster.start_all([b]).await;

    cluster.wire.cut(&[c], &[a, b]);
    let header = cluster.commit(a).await;
    cluster.kill(a).await;
    cluster.wipe(b).await;
    if !emptied {
        copy_dir(&backup, &cluster.data_dir(b));
    }
    cluster.start(b).await;
    cluster.wire.heal();
    let (on_b, on_c) = (cluster.replica(b), cluster.replica(c));
    let (tip_b, tip_c) = tokio::join!(on_b.current(), on_c.current());
    assert_eq!([tip_b, tip_c].map(|tip| tip.err().unwrap().code), [Code::Unavailable; 2]);
    cluster.until_says(b, &format!("[{a}] have not answered")).await;
    assert_eq!(cluster.status(b).phase, Phase::Waiting);

    cluster.start_all([a]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_does_not_help_to_lose_a_block() {
    two_of_three_do_not_go_on_without_the_block(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_does_not_help_to_lose_a_block() {
    two_of_three_do_not_go_on_without_the_block(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_majority_of_disks_is_lost_the_voters_wait_and_name_restore() {
    let cluster = Cluster::of(3).await;
    let header = cluster.commit(ServerId(1)).await;
    for id in [2, 3] {
        cluster.wipe(ServerId(id)).await;
    }
    for id in [2, 3] {
        cluster.start(ServerId(id)).await;
    }
    cluster.until_says(ServerId(2), "no majority of the voters has its log").await;
    cluster.until_says(ServerId(2), "`forkwood restore`").await;
    let survivor = cluster.replica(ServerId(1));
    assert_eq!(survivor.current().await.err().unwrap().code, Code::Unavailable);
    assert_eq!(survivor.store().unwrap().tip(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_five_restarts_while_another_is_dead() {
    let cluster = Cluster::of(5).await;
    let (leader, others) = cluster.leader().await;
    cluster.kill(others[0]).await;
    cluster.kill(leader).await;
    cluster.start_all([leader]).await;
    // The three that are left include the one that restarted.
    cluster.kill(others[1]).await;
    let header = cluster.commit(leader).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_from_a_server_with_another_chain_is_not_logged() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    let (voter, follower, snapshot) = (ServerId(1), ServerId(2), cluster.dir.path().join("old"));
    cluster.start_all(1..=2).await;
    cluster.shut_down(voter).await;
    copy_dir(&cluster.data_dir(voter), &snapshot);
    let voters_file = cluster.config(voter).voters_file;
    let recorded = std::fs::read(&voters_file).unwrap();
    cluster.start_all([voter]).await;
    let first = cluster.commit(voter).await;
    let (_fork, on_first) = cluster.propose(follower, 5).await;

    cluster.wire.cut(&[voter], &[follower]);
    cluster.wipe(voter).await;
    copy_dir(&snapshot, &cluster.data_dir(voter));
    std::fs::write(voters_file, recorded).unwrap();
    cluster.start_all([voter]).await;
    let other = cluster.commit(voter).await;
    assert_eq!(other.number, first.number);
    cluster.wire.heal();
    let verdict = cluster.replica(follower).submit(on_first).await;
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(cluster.commit(voter).await.parent, other.number);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_servers_found_nothing() {
    let cluster = Cluster::founded(3, 0, |_| {}).await;
    for id in 1..=3 {
        cluster.wipe(ServerId(id)).await;
        cluster.start(ServerId(id)).await;
    }
    let verdict = cluster.replica(ServerId(1)).submit(Command::Nothing).await;
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    for id in 1..=3 {
        cluster.until_says(ServerId(id), "no peer that has one").await;
        assert!(cluster.replica(ServerId(id)).store().is_err());
    }
}

/// Gets a commit into the log of a leader that reaches no majority.
pub async fn log_in_vain(
    cluster: &Cluster,
    leader: ServerId,
    (_fork, command): (Fork, Command),
) -> Command {
    let (logged, replica) = (cluster.status(leader).log_bytes, cluster.replica(leader));
    tokio::select! {
        verdict = replica.submit(command.clone()) => panic!("a minority decided: {verdict:?}"),
        () = cluster.until("it is logged", || cluster.status(leader).log_bytes > logged) => command,
    }
}

/// The leader has an entry that the others take as their floor. Returns them all, and the tip.
pub async fn below_an_uncommitted_entry(
    cluster: &Cluster,
) -> (ServerId, Vec<ServerId>, Arc<Header>) {
    let (leader, others) = cluster.leader().await;
    let header = cluster.commit(leader).await;
    cluster.assert_all_at(&header).await;
    let proposal = cluster.propose(leader, 20).await;
    cluster.wire.cut(&[leader], &others);
    // Or else, while a slow disk logs the entry, they would elect a leader and have a newer log.
    cluster.wire.cut(&others[..1], &others[1..]);
    log_in_vain(cluster, leader, proposal).await;
    for id in &others {
        cluster.kill(*id).await;
    }
    // The others hear of the entry, but never get it.
    cluster.wire.heal();
    cluster.wire.cut_calls(&[leader], &others);
    for id in &others {
        cluster.start(*id).await;
    }
    for id in &others {
        cluster.until("it has a floor", || cluster.status(*id).phase == Phase::CatchingUp).await;
    }
    (leader, others, header)
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_stop_waiting_for_an_uncommitted_entry_that_its_only_holder_has_lost() {
    let cluster = Cluster::of(3).await;
    let (leader, others, header) = below_an_uncommitted_entry(&cluster).await;
    cluster.wipe(leader).await;
    cluster.until_says(others[0], &format!("[{leader}] have not answered")).await;
    cluster.wire.heal();
    cluster.start_all([leader]).await;
    cluster.assert_all_at(&header).await;
}
