//! A server that is far away, or has a narrow link, catches up sooner than by one pull a block.

use crate::harness::Cluster;
use forkwood_replica::AdminCommand;
use forkwood_store::{Command, Stats};
use forkwood_trees::ServerId;
use std::time::{Duration, Instant};

const FIRST: ServerId = ServerId(1);
const ROUND_TRIP: Duration = Duration::from_millis(300);

/// Three voters and a follower, of which `late` has missed these blocks and has yet to start.
async fn left_behind(late: ServerId, history: u64, blocks: u32, leaves: u64) -> Cluster {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    cluster.admin(FIRST, AdminCommand::HandOver { to: Some(FIRST) }).await.unwrap();
    cluster.settle(FIRST, Command::SetHistory { blocks: history }).await.unwrap();
    cluster.kill(late).await;
    for _ in 0..blocks {
        cluster.commit_leaves(FIRST, leaves).await;
    }
    cluster
}

/// How long it takes from its first block to its last, and how it got them.
async fn catch_up(cluster: &Cluster, late: ServerId) -> (Duration, Stats) {
    let tip = cluster.current(FIRST).await.tip();
    cluster.start(late).await;
    let own = || cluster.replica(late).store().map_or(0, |store| store.tip().number.0);
    cluster.until("it has a block", || own() > 0).await;
    let began = Instant::now();
    cluster.until("it has all", || own() == tip.number.0).await;
    let (took, stats) = (began.elapsed(), cluster.replica(late).store().unwrap().stats());
    cluster.wire.heal();
    cluster.assert_all_at(&tip).await;
    (took, stats)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_distant_server_spends_no_round_trip_on_each_block_whether_it_is_pruned_or_not() {
    const BLOCKS: u32 = 100;
    let follower_and_voter = [(4, 4), (3, 128)].map(async |(late, history)| {
        let cluster = left_behind(late.into(), history, BLOCKS, 1).await;
        cluster.wire.move_away(late.into(), ROUND_TRIP);
        let (took, stats) = catch_up(&cluster, late.into()).await;
        assert_eq!(stats.blocks_pulled + stats.blocks_rehashed, u64::from(BLOCKS));
        assert!(took < ROUND_TRIP * (BLOCKS - 2), "server {late} took {took:?}");
    });
    futures::future::join_all(follower_and_voter).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_hashes_the_blocks_whose_layers_its_link_is_too_narrow_for() {
    let late = ServerId(4);
    let cluster = left_behind(late, 32, 4, 2000).await;
    cluster.wire.throttle_calls_of(late, 800_000);
    let (_, stats) = catch_up(&cluster, late).await;
    assert!(stats.blocks_rehashed > 0, "{stats:?}");
}
