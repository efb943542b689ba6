//! Followers join by being started, get blocks from each other, and forward commits.

use crate::{disks::simulate, harness::Cluster};
use forkwood_replica::{AdminCommand, Phase, Role};
use forkwood_trees::{Code, Read, ServerId, TreeId};

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_follower_joins_commits_and_leaves() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=3).await;
    cluster.commit(ServerId(1)).await;
    cluster.start_all([4]).await;
    let header = cluster.commit(ServerId(4)).await;
    cluster.assert_all_at(&header).await;
    assert_eq!(cluster.replica(ServerId(1)).members()[3].role, Role::Follower);
    assert_eq!(cluster.current(ServerId(1)).await.stats().blocks_rehashed, 0);

    cluster.admin(ServerId(2), AdminCommand::Remove { id: ServerId(4) }).await.unwrap();
    assert_eq!(cluster.replica(ServerId(2)).members().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_follower_waits_for_an_acknowledged_block_and_never_denies_it() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    cluster.wire.cut(&[ServerId(4)], &[ServerId(1), ServerId(2), ServerId(3)]);
    let header = cluster.commit(ServerId(1)).await;
    let follower = cluster.replica(ServerId(4));
    let (block, tip) = tokio::join!(follower.with_block(header.number), follower.current());
    assert_eq!([block, tip].map(|answer| answer.err().unwrap().code), [Code::Unavailable; 2]);
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_go_round_a_dead_relay_and_one_that_is_cut_off() {
    // Two voters feed eight followers, and the first of those feeds the last two.
    let cluster = Cluster::founded(3, 10, |_| {}).await;
    cluster.start_all(1..=13).await;
    let (leader, _) = cluster.leader().await;
    let relay_of = |id| cluster.status(id).relay.unwrap();
    cluster
        .until("the tree forms", || {
            relay_of(ServerId(12)) == ServerId(4) && relay_of(ServerId(13)) == ServerId(4)
        })
        .await;
    cluster
        .until("the leader feeds none", || (4..=13).all(|id| relay_of(ServerId(id)) != leader))
        .await;

    let others: Vec<_> = (1..=11).filter(|id| *id != 4).map(ServerId).collect();
    cluster.wire.cut(&[ServerId(4)], &others);
    let header = cluster.commit(leader).await;
    assert_eq!(cluster.current(ServerId(13)).await.tip(), header);
    cluster.wire.heal();
    cluster.until("the tree forms again", || relay_of(ServerId(13)) == ServerId(4)).await;

    cluster.kill(ServerId(4)).await;
    cluster.kill(leader).await;
    let header = cluster.commit(ServerId(12)).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_is_not_sent_the_steps_of_commits_that_lost_their_race() {
    const RACERS: u64 = 30;
    let (voter, follower) = (ServerId(1), ServerId(2));
    // A voter that has restarted has them only in its log.
    for restarts in [false, true] {
        let cluster = Cluster::founded(1, 1, |config| config.log_keep_bytes = 64 << 20).await;
        cluster.start_all(1..=2).await;
        cluster.shut_down(follower).await;
        let mut racers = Vec::new();
        for _ in 0..RACERS {
            racers.push(cluster.propose(voter, 1000).await);
        }
        let steps_bytes = racers[0].1.candidate().unwrap().steps.len() as u64;
        let mut verdicts = Vec::new();
        for (_fork, command) in racers {
            verdicts.push(cluster.settle(voter, command.clone()).await.map(|_| ()));
        }
        assert_eq!(verdicts.iter().flatten().count(), 1);
        if restarts {
            cluster.shut_down(voter).await;
            cluster.start_all([voter]).await;
        }

        let before = cluster.status(voter).peer_bytes_sent;
        cluster.start_all([follower]).await;
        cluster.assert_all_at(&cluster.current(voter).await.tip()).await;
        let sent = cluster.status(voter).peer_bytes_sent - before;
        // The winner's steps and its layer.
        assert!(sent < RACERS / 2 * steps_bytes, "{sent} bytes for steps of {steps_bytes}");
        assert_eq!(cluster.status(follower).copied_bytes, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_copies_nothing_for_one_short_log_while_the_other_voters_are_away() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    let (short, follower) = (ServerId(1), ServerId(4));
    cluster.start_all(1..=4).await;
    cluster.shut_down(follower).await;
    cluster.commit(short).await;
    let header = cluster.commit(short).await;
    cluster.assert_all_at(&header).await;
    cluster.wipe(short).await;
    cluster.start_all([short]).await;
    for id in cluster.ids() {
        cluster.kill(id).await;
    }
    for id in [short, follower] {
        cluster.start(id).await;
    }
    assert!(cluster.replica(follower).current().await.is_err());
    cluster.start_all([2, 3]).await;
    cluster.assert_all_at(&header).await;
    assert_eq!(cluster.status(follower).copied_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_waits_for_a_voter_whose_log_may_reach_back_whatever_its_config_says() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    let (short, whole, archive) = ([ServerId(1), ServerId(2)], ServerId(3), ServerId(4));
    cluster.edit(archive, |config| config.store.archive = true);
    cluster.start_all(1..=4).await;
    cluster.shut_down(archive).await;
    cluster.edit(archive, |config| config.store.archive = false);
    cluster.commit(whole).await;
    let header = cluster.commit(whole).await;
    for id in short {
        cluster.assert_all_at(&header).await;
        cluster.wipe(id).await;
        cluster.start_all([id]).await;
    }
    cluster.assert_all_at(&header).await;
    cluster.kill(whole).await;
    cluster.commit(short[0]).await;
    cluster.start(archive).await;
    // This takes longer than any other follower waits.
    assert!(cluster.replica(archive).current().await.is_err(), "it has copied the state");
    cluster.start_all([whole]).await;
    cluster.until_serving(archive).await;
    assert_eq!(cluster.status(archive).copied_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_leaves_a_relay_that_hears_the_leader_but_cannot_call_it() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    let (follower, (leader, _)) = (ServerId(4), cluster.leader().await);
    let relay = || cluster.status(follower).relay.filter(|relay| *relay != leader);
    cluster.until("the leader feeds none", || relay().is_some()).await;
    cluster.wire.cut_calls(&Vec::from_iter(relay()), &[leader]);
    let header = cluster.commit(leader).await;
    assert_eq!(cluster.current(follower).await.tip(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_cut_off_from_the_leader_alone_commits_through_another_voter() {
    let (cluster, follower) = (Cluster::founded(3, 1, |_| {}).await, ServerId(4));
    cluster.start_all(1..=4).await;
    let (leader, _) = cluster.leader().await;
    cluster.wire.cut(&[follower], &[leader]);
    let (_fork, commit) = cluster.propose(follower, 5).await;
    cluster.replica(follower).submit(commit).await.unwrap();
    cluster.assert_all_at(&*cluster.commit(follower).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_removed_does_not_serve_until_it_is_started_again() {
    let (cluster, follower) = (Cluster::founded(1, 1, |_| {}).await, ServerId(2));
    cluster.start_all(1..=2).await;
    cluster.admin(ServerId(1), AdminCommand::Remove { id: follower }).await.unwrap();
    cluster.until("it knows", || !cluster.status(follower).is_member).await;
    let status = cluster.status(follower);
    assert_eq!(status.phase, Phase::CutOff);
    assert!(status.reason.contains("removed"), "{}", status.reason);
    cluster.shut_down(follower).await;
    cluster.start_all([follower]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_with_a_full_history_searches_its_old_blocks_after_a_copy_of_the_state() {
    let cluster = Cluster::founded(1, 1, |config| config.log_keep_bytes = 16 << 10).await;
    let [voter, archive] = [1, 2].map(ServerId);
    cluster.edit(archive, |config| config.store.archive = true);
    std::fs::create_dir(cluster.data_dir(archive)).unwrap();
    let (disk, history) = (simulate(&cluster, archive), cluster.data_dir(archive).join("archive"));
    cluster.start_all([voter, archive]).await;
    let old = cluster.commit(voter).await.number;
    while cluster.current(archive).await.stats().folded <= old {
        cluster.commit(voter).await;
    }
    cluster.shut_down(archive).await;
    let applied = cluster.status(voter).applied_entries;
    while cluster.status(voter).purged_entries < applied + 20 {
        cluster.commit_leaves(voter, 100).await;
    }
    disk.set_capacity_under(&history, 0);
    disk.set_full_under(Some(&history));
    cluster.start_all([archive]).await;
    assert!(cluster.status(archive).copied_bytes > 0);
    let store = cluster.replica(archive).store().unwrap();
    store.load(old).await.unwrap();
    let by_key = Read::LowLeaf { tree: TreeId(1), key: 1000_u64.into() };
    store.snapshot(old).unwrap().read(&[by_key]).await.remove(0).unwrap();
    drop(store);

    disk.set_capacity_under(&history, 1 << 40);
    disk.set_full_under(None);
    cluster.assert_all_at(&*cluster.commit(voter).await).await;
}
