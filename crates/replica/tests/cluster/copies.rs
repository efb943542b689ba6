//! A server that is empty, or further behind than the log reaches, copies the state once.

use crate::harness::Cluster;
use forkwood_replica::{LoadReport, Phase};
use forkwood_trees::ServerId;
use std::{cell::Cell, time::Duration};

async fn with_a_short_log() -> Cluster {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 16 << 10).await;
    cluster.start_all(1..=3).await;
    cluster
}

/// Commits well past the log and the history window, on the servers that are up.
async fn run_ahead(cluster: &Cluster, via: u64, leaves: u64) {
    for _ in 0..12 {
        cluster.commit_leaves(ServerId(via), leaves).await;
    }
    for id in cluster.ids() {
        cluster.until("the log is trimmed", || cluster.status(id).log_bytes <= 16 << 10).await;
        cluster.current(id).await.prune().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_the_log_has_left_behind_copies_and_then_counts() {
    let cluster = with_a_short_log().await;
    let (leader, others) = cluster.leader().await;
    cluster.wire.cut(&[others[0]], &[leader, others[1]]);
    let mut header = cluster.commit(leader).await;
    for _ in 0..60 {
        header = cluster.commit_leaves(leader, 10_000).await;
    }
    for id in [leader, others[1]] {
        cluster.until("the log is trimmed", || cluster.status(id).log_bytes <= 16 << 10).await;
    }
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
    assert!(cluster.status(others[0]).copied_bytes > 0);
    cluster.kill(others[1]).await;
    let header = cluster.commit(leader).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_slow_and_killed_fetches_the_state_about_once() {
    let cluster = with_a_short_log().await;
    cluster.wipe(ServerId(3)).await;
    run_ahead(&cluster, 1, 8000).await;
    // The donor's directory is larger, by its indexes and by whatever it is rewriting.
    cluster.start_all([3]).await;
    let state_bytes = cluster.status(ServerId(3)).copied_bytes;
    cluster.wipe(ServerId(3)).await;
    cluster.wire.throttle(4_000_000);

    let mut fetched = 0;
    let join = async {
        cluster.start(ServerId(3)).await;
        cluster
            .until("half is copied", || cluster.status(ServerId(3)).copied_bytes > state_bytes / 2)
            .await;
        assert_eq!(cluster.status(ServerId(3)).phase, Phase::Copying);
        fetched += cluster.status(ServerId(3)).copied_bytes;
        cluster.kill(ServerId(3)).await;
        cluster.start_all([3]).await;
        fetched += cluster.status(ServerId(3)).copied_bytes;
    };
    let header = cluster.under_load(ServerId(1), join).await;
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
    assert!(fetched < state_bytes * 3 / 2, "{fetched} bytes for a state of {state_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_its_state_while_the_voters_are_opening_their_logs() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    cluster.shut_down(ServerId(4)).await;
    let header = cluster.commit(ServerId(1)).await;
    cluster.assert_all_at(&header).await;

    // With a file in its place, a log does not open until the test puts it back.
    let paths = |id| ["raft/log", "log-aside"].map(|name| cluster.data_dir(id).join(name));
    for id in 1..=3 {
        cluster.shut_down(ServerId(id)).await;
        let [log, aside] = paths(ServerId(id));
        std::fs::rename(&log, aside).unwrap();
        std::fs::write(log, "").unwrap();
    }
    for id in 1..=4 {
        cluster.start(ServerId(id)).await;
    }
    let has_asked_all = || {
        let status = cluster.status(ServerId(4));
        assert_eq!((status.phase, status.copied_bytes), (Phase::CatchingUp, 0));
        status.reason.matches("not running as a voter").count() == 3
    };
    cluster.until("the follower has asked every voter", has_asked_all).await;

    for id in 1..=3 {
        cluster.kill(ServerId(id)).await;
        let [log, aside] = paths(ServerId(id));
        std::fs::remove_file(&log).unwrap();
        std::fs::rename(aside, log).unwrap();
    }
    cluster.start_all(1..=3).await;
    cluster.assert_all_at(&header).await;
    assert_eq!(cluster.status(ServerId(4)).copied_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_kept_for_a_follower_that_lags_until_it_falls_silent() {
    let cluster = Cluster::founded(1, 1, |config| config.log_keep_bytes = 1).await;
    cluster.start_all(1..=2).await;
    let (voter, follower) = (cluster.replica(ServerId(1)), cluster.replica(ServerId(2)));
    assert_eq!(voter.next_entry(), None);
    let next_entry = Cell::new(follower.next_entry());
    let reports = async {
        loop {
            follower.report_load(LoadReport { next_entry: next_entry.get(), ..<_>::default() });
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    // Each block's entry has 64,000 bytes of leaves.
    let blocks_in_log = || voter.status().log_bytes / 64_000;
    let lags = async {
        let is_heard = || voter.load_reports(Duration::MAX).contains_key(&ServerId(2));
        cluster.until("the voter has the report", is_heard).await;
        let mut applied = Vec::new();
        for _ in 0..5 {
            cluster.commit_leaves(ServerId(1), 1000).await;
            applied.push(voter.status().applied_entries);
        }
        next_entry.set(Some(applied[1]));
        cluster.until("the log is trimmed", || blocks_in_log() < 4).await;
        // Had it gone by `log_keep_bytes`, this would be time enough to trim it all.
        tokio::time::sleep(Duration::from_millis(1500)).await;
        assert_eq!(blocks_in_log(), 3);
    };
    tokio::select! {
        () = reports => {}
        () = lags => {}
    }
    cluster.until("the log is trimmed in full", || blocks_in_log() == 0).await;
}
