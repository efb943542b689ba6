//! Beyond the assumptions: a majority has gone back in time. Nobody goes on from a state that
//! anything in reach shows to be old, and no two histories are mixed.

use crate::former_voters::{ids, put_snapshots_back, put_voters_files_back, take_snapshots};
use crate::harness::Cluster;
use forkwood_replica::{Phase, backup::BackupLog};
use forkwood_store::{Command, Store};
use forkwood_trees::{EventsFrom, ServerId};

const FIRST: ServerId = ServerId(1);
const FOLLOWER: ServerId = ServerId(4);

async fn assert_wait(cluster: &Cluster, voters: &[ServerId], words: &str) {
    for &id in voters {
        cluster.start(id).await;
    }
    for &id in voters {
        let has_decided = || {
            let status = cluster.status(id);
            assert!(status.phase != Phase::Serving, "voter {id} goes on");
            status.reason.contains(words)
        };
        cluster.until("it says why it waits", has_decided).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_wait_if_all_their_data_is_from_just_before_a_clean_stop() {
    for count in [1, 3] {
        let (cluster, voters) = (Cluster::of(count).await, ids(1..=count));
        take_snapshots(&cluster, &voters).await;
        cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
        for &id in &voters {
            cluster.shut_down(id).await;
        }
        put_snapshots_back(&cluster, &voters).await;
        assert_wait(&cluster, &voters, "as new as that file").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_voters_file_is_enough_to_show_that_every_log_is_old() {
    let (cluster, voters) = (Cluster::of(3).await, ids(1..=3));
    take_snapshots(&cluster, &voters).await;
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    for &id in &voters {
        cluster.shut_down(id).await;
    }
    put_snapshots_back(&cluster, &voters).await;
    put_voters_files_back(&cluster, &voters[..2]);
    assert_wait(&cluster, &voters, "the `voters_file` of server 3 shows").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_a_follower() {
    let (cluster, voters) = (Cluster::founded(3, 1, |_| {}).await, ids(1..=3));
    cluster.start_all(1..=4).await;
    take_snapshots(&cluster, &voters).await;
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    put_snapshots_back(&cluster, &voters).await;
    put_voters_files_back(&cluster, &voters);
    assert_wait(&cluster, &voters, "server 4 has committed entries").await;
}

/// Voter 1 and the follower have `lost` blocks, and the others have made `since` in their place.
async fn a_server_with_lost_blocks_gives_no_tip(returns: ServerId, lost: u64, since: u64) {
    let cluster = Cluster::founded(3, 1, |config| config.log_keep_bytes = 1 << 26).await;
    let rest = ids(2..=3);
    cluster.start_all(1..=4).await;
    take_snapshots(&cluster, &rest).await;
    for _ in 0..lost {
        cluster.commit(FIRST).await;
    }
    for id in [FOLLOWER, FIRST] {
        cluster.current(id).await;
        cluster.shut_down(id).await;
    }
    put_snapshots_back(&cluster, &rest).await;
    put_voters_files_back(&cluster, &rest);
    cluster.restart_together(&rest).await;
    cluster.declare(&rest, &[FIRST]).await.unwrap();
    for _ in 0..since {
        cluster.commit(rest[0]).await;
    }

    cluster.start(returns).await;
    let tip = cluster.replica(returns).current().await.map(|store| store.tip().number);
    assert!(tip.is_err(), "server {returns} gives {tip:?} as the tip");
    cluster.until_says(returns, "has diverged").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_a_longer_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FOLLOWER, 20, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_a_shorter_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FOLLOWER, 2, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_longer_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FIRST, 20, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_shorter_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FIRST, 2, 20).await;
}

/// Voter 1 runs on, cut off, with `lost` blocks and a finalization that the others have lost. They
/// have made 8 blocks since. Returns its store.
async fn after_a_mistaken_command(lost: u64) -> (Cluster, Store) {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 1 << 26).await;
    let rest = ids(2..=3);
    cluster.start_all(1..=3).await;
    let kept = cluster.commit(FIRST).await;
    cluster.assert_all_at(&kept).await;
    take_snapshots(&cluster, &rest).await;
    for _ in 0..lost {
        cluster.commit(FIRST).await;
    }
    cluster.settle(FIRST, Command::Finalize { block: kept.number }).await.unwrap();
    let store = cluster.current(FIRST).await;
    cluster.wire.cut(&[FIRST], &rest);
    put_snapshots_back(&cluster, &rest).await;
    put_voters_files_back(&cluster, &rest);
    cluster.restart_together(&rest).await;
    cluster.declare(&rest, &[FIRST]).await.unwrap();
    for _ in 0..8 {
        cluster.commit(rest[0]).await;
    }
    (cluster, store)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_voter_that_never_stopped_gives_no_lost_tip() {
    let (cluster, _) = after_a_mistaken_command(2).await;
    cluster.wire.heal();
    let tip = cluster.replica(FIRST).current().await.map(|store| store.tip().number);
    assert!(tip.is_err(), "it gives {tip:?} as the tip");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_a_lost_finalization_is_told_that_it_is_of_another_chain() {
    let ((cluster, store), dir) = (after_a_mistaken_command(0).await, tempfile::tempdir().unwrap());
    let log = BackupLog::open(<_>::default(), dir.path(), &store.stamp(), "test").unwrap();
    let request = log.request(&store.tip()).encode();
    let refusal = cluster.replica(ServerId(2)).answer_backup(&request).await.unwrap_err();
    assert!(refusal.message.contains("another chain"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a lost event's cursor resumes")]
async fn the_cursor_of_a_lost_event_is_refused() {
    let (cluster, store) = after_a_mistaken_command(2).await;
    let from = EventsFrom::Cursor(store.event_cursor());
    let page = cluster.current(ServerId(2)).await.events(from);
    assert!(page.is_err(), "a lost event's cursor resumes");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a number was given twice")]
async fn a_fallen_leaders_block_does_not_take_a_lost_ones_number() {
    let (cluster, [fallen, old, named]) = (Cluster::of(3).await, [1, 2, 3].map(ServerId));
    take_snapshots(&cluster, &[old]).await;
    let hand_over = forkwood_replica::AdminCommand::HandOver { to: Some(fallen) };
    cluster.admin(fallen, hand_over).await.unwrap();
    let proposal = cluster.propose(fallen, 5).await;
    cluster.wire.cut(&[fallen], &[old, named]);
    crate::catch_up::log_in_vain(&cluster, fallen, proposal).await;
    let lost = cluster.commit(named).await;
    cluster.kill(named).await;
    put_snapshots_back(&cluster, &[old]).await;
    put_voters_files_back(&cluster, &[old]);
    cluster.wire.heal();
    cluster.restart_together(&[fallen, old]).await;
    cluster.declare(&[fallen, old], &[named]).await.unwrap();
    let same_number = cluster.current(fallen).await.header(lost.number);
    assert!(same_number.is_err(), "a number was given twice");
}
