//! A voter that may have forgotten something neither votes nor acknowledges until it knows what.

use crate::harness::{Cluster, copy_dir};
use forkwood_replica::{AdminCommand, Phase, Replica};
use forkwood_store::Command;
use forkwood_trees::{Code, Read, ServerId};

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
async fn after_a_majority_of_disks_is_lost_only_an_operator_can_go_on() {
    let cluster = Cluster::of(3).await;
    let header = cluster.commit(ServerId(1)).await;
    for id in [2, 3] {
        cluster.wipe(ServerId(id)).await;
    }
    for id in [2, 3] {
        cluster.start(ServerId(id)).await;
    }
    cluster.until_says(ServerId(2), "no majority of the voters has its log").await;
    cluster.admin(ServerId(2), AdminCommand::SkipCatchUp).await.unwrap();
    cluster.assert_all_at(&header).await;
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
async fn an_operator_can_end_the_wait_for_a_voter_that_is_gone() {
    let cluster = Cluster::of(3).await;
    let first = cluster.commit(ServerId(1)).await;
    cluster.kill(ServerId(3)).await;
    cluster.kill(ServerId(2)).await;
    cluster.start(ServerId(2)).await;
    cluster.until_says(ServerId(2), "[3] have not answered").await;
    cluster.admin(ServerId(2), AdminCommand::SkipCatchUp).await.unwrap();
    let second = cluster.commit(ServerId(2)).await;
    assert_eq!(second.parent, first.number);
    let again = cluster.admin(ServerId(2), AdminCommand::SkipCatchUp).await;
    assert_eq!(again.unwrap_err().code, Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_with_blocks_that_an_override_dropped_never_contradict_the_cluster() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    let kept = cluster.commit(ServerId(1)).await;
    cluster.assert_all_at(&kept).await;
    cluster.shut_down(ServerId(3)).await;
    let mut dropped = Vec::new();
    for id in [1, 4, 1] {
        dropped.push(cluster.commit(ServerId(id)).await);
    }
    let mut fork = cluster.current(ServerId(4)).await.fork(None).unwrap();
    cluster.wire.cut(&[ServerId(1), ServerId(4)], &[ServerId(2), ServerId(3)]);
    cluster.wipe(ServerId(2)).await;
    for id in [2, 3] {
        cluster.start(ServerId(id)).await;
    }
    for id in [2, 3] {
        cluster.until_says(ServerId(id), "[1] have not answered").await;
        cluster.admin(ServerId(id), AdminCommand::SkipCatchUp).await.unwrap();
    }
    assert_eq!(cluster.commit(ServerId(3)).await.parent, kept.number);

    // Those that are cut off cannot know, so the numbers that they answer for stay unused.
    for header in dropped {
        let stale = cluster.replica(ServerId(4)).with_block(header.number).await.unwrap();
        assert_eq!(stale.header(header.number).unwrap(), header);
        let refusal = cluster.replica(ServerId(3)).with_block(header.number).await.err().unwrap();
        assert_eq!(refusal.code, Code::BlockPruned);
    }

    cluster.wire.heal();
    for id in [1, 4] {
        cluster.until_says(ServerId(id), "empty its data directory").await;
        cluster
            .until("it gives up its store", || cluster.replica(ServerId(id)).store().is_err())
            .await;
        assert!(cluster.replica(ServerId(id)).current().await.is_err());
        cluster.shut_down(ServerId(id)).await;
        let restart = Replica::start(cluster.config(ServerId(id))).await.err().unwrap();
        assert!(restart.message.contains("empty its data directory"), "{restart}");
        cluster.wipe(ServerId(id)).await;
    }
    assert_eq!(fork.run_one(Read::Roots).await.unwrap_err().code, Code::ForkNotFound);
    cluster.start_all([1, 4]).await;
    cluster.assert_all_at(&*cluster.commit(ServerId(4)).await).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn voters_stop_waiting_for_an_uncommitted_entry_that_its_only_holder_has_lost() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let header = cluster.commit(leader).await;
    cluster.assert_all_at(&header).await;
    let (fork, command) = cluster.propose(leader, 20).await;
    let logged = cluster.status(leader).log_bytes;
    cluster.wire.cut(&[leader], &others);
    // Or else, while a slow disk logs the entry, they would elect a leader and have a newer log.
    cluster.wire.cut(&others[..1], &others[1..]);
    let replica = cluster.replica(leader);
    tokio::select! {
        verdict = replica.submit(command) => panic!("a lone leader decided: {verdict:?}"),
        () = cluster.until("it is logged", || cluster.status(leader).log_bytes > logged) => {}
    }
    drop((fork, replica));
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
    cluster.wipe(leader).await;
    cluster.until_says(others[0], &format!("[{leader}] have not answered")).await;
    cluster.wire.heal();
    cluster.start_all([leader]).await;
    cluster.assert_all_at(&header).await;
}
