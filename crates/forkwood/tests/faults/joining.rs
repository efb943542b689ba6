//! A server that is empty or far behind copies the state, and does so about once.

use crate::rig::{Rig, commit, seeded, small_block, three_voters};
use anyhow::Result;
use forkwood_chaos::{load::Workload, network::Party, probe::eventually};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{Code, ServerId};
use std::time::Duration;

/// Empties a server, and throttles it and kills it twice while it joins.
async fn join(under_load: bool) -> Result<()> {
    let rig = Rig::configured(seeded(150_000), |config| config.log_keep_bytes = Some(16 << 10));
    let rig = rig.await?;
    let slot_period = Duration::from_millis(250);
    let mut load = Some(rig.load(Workload { slot_period, ..Workload::default() }));
    rig.more_blocks(12).await?;
    if let Some(load) = load.take_if(|_| !under_load) {
        load.stop().await;
    }
    let [leader, _, joiner] = rig.voters_by_rank().await?[..] else {
        unreachable!("there are three")
    };
    let copy_bytes = rig.status_when(leader, |_| true).await?.disk_bytes;

    rig.empty_disk(joiner).await?;
    rig.network.throttle(|a, b| [a, b].contains(&Party::Server(joiner)), copy_bytes / 8);
    let before = rig.network.peer_bytes(joiner);
    let fetched = || rig.network.peer_bytes(joiner) - before;
    let mut copied = 0;
    for thirds in [1, 2] {
        rig.cluster.start(joiner)?;
        let slow = || Code::Unavailable.because(format!("{} bytes were fetched", fetched()));
        eventually(async || (3 * fetched() > thirds * copy_bytes).then_some(()).ok_or_else(slow))
            .await?;
        copied += rig.status_when(joiner, |_| true).await?.counters["copied_bytes"];
        rig.cluster.kill(joiner).await?;
    }
    rig.cluster.start(joiner)?;
    copied += rig.status_when(joiner, |status| status.ready).await?.counters["copied_bytes"];
    println!("copied {copied} bytes of {copy_bytes}; the proxies carried {}", fetched());
    // Starting over after each kill would take two copies.
    assert!(2 * copied < 3 * copy_bytes && 2 * copied > copy_bytes);
    // Under load the proxies also carry new blocks, so only the server's own count can be used.
    assert!(under_load || 2 * fetched() < 3 * copy_bytes);
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_throttled_and_killed_server_joins_having_fetched_about_one_copy() -> Result<()> {
    join(true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn without_new_blocks_all_of_its_traffic_is_about_one_copy() -> Result<()> {
    join(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_voters_that_the_log_has_left_behind_do_not_wait_for_each_other() -> Result<()> {
    let options = LocalOptions { voters: 5, ..three_voters() };
    let rig = Rig::configured(options, |config| config.log_keep_bytes = Some(8 << 10)).await?;
    let voters = rig.voters_by_rank().await?;
    rig.network.partition(&voters[3..]);
    for number in 0..40 {
        commit(&rig.probe.on(voters[0]), small_block(number)).await?;
    }
    // The log is trimmed behind the store's sync, twice a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    rig.network.cut(|_, _| true);
    rig.heal()?;
    for &id in &voters[3..] {
        rig.status_when(id, |status| status.tip == 40 && status.counters["copied_bytes"] > 0)
            .await?;
    }
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn all_holders_of_some_parts_fall_behind_the_log_and_lose_none() -> Result<()> {
    let options = LocalOptions { parts: 2, ..seeded(20_000) };
    let rig = Rig::configured(options, |config| config.log_keep_bytes = Some(1)).await?;
    let (voter, holders) = (rig.probe.on(ServerId(1)), rig.members().others);
    for number in 0..10 {
        commit(&voter, small_block(number)).await?;
    }
    for &id in &holders {
        rig.cluster.kill(id).await?;
    }
    // An empty block reads no part.
    for _ in 0..20 {
        commit(&voter, Vec::new()).await?;
    }
    for id in rig.members().voters {
        rig.status_when(id, |status| status.tip == 30 && status.counters["log_bytes"] == 0).await?;
    }
    rig.heal()?;
    for id in holders {
        rig.status_when(id, |status| status.ready && status.counters["copied_bytes"] > 0).await?;
    }
    rig.finish(None).await.map(drop)
}
