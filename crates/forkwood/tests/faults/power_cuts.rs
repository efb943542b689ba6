//! Power cuts in commit, fold, rewind and recovery lose nothing that was acknowledged.

use crate::{
    rig::{Rig, seeded},
    simulated::Simulated,
};
use anyhow::Result;
use forkwood_chaos::load::Workload;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::ServerId;
use forkwood_trees::seed::mix;
use futures::future::try_join_all;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn every_voter_loses_power_again_and_again() -> Result<()> {
    cut_power_to_all(Rig::new(seeded(2000)).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_every_holder_of_a_spread_base() -> Result<()> {
    cut_power_to_all(Rig::new(LocalOptions { parts: 2, ..seeded(20_000) }).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn and_every_follower_that_holds_no_part() -> Result<()> {
    let options = LocalOptions { parts: 2, followers: 1, ..seeded(20_000) };
    cut_power_to_all(Rig::new(options).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn and_every_server_with_only_one_role() -> Result<()> {
    let options = LocalOptions { holders: 4, followers: 1, ..seeded(20_000) };
    cut_power_to_all(Rig::with_reserve(options, 0).await?).await
}

/// All servers lose power together, so none can be repaired from a disk that kept more.
async fn cut_power_to_all(rig: Rig) -> Result<()> {
    let slot_period = Duration::from_millis(40);
    let load = rig.load(Workload {
        slot_period,
        slots_per_reorg: Some(3),
        held_forks: 0,
        abandoned_forks: 0,
        ..Workload::default()
    });
    for round in 0..9 {
        let in_recovery = round % 3 == 2;
        let start = async |id: ServerId| {
            let calls = if in_recovery { mix(round, id.0) % 12 } else { u64::from(u32::MAX) };
            Simulated::start(&rig, id, |disk| disk.cut_power_after(calls)).await
        };
        let servers = try_join_all(rig.members().all().into_iter().map(start)).await?;
        if !in_recovery {
            rig.settle().await?;
            rig.more_blocks(10).await?;
            rig.another_rewind().await?;
            for (at, server) in (0..).zip(&servers) {
                server.disk.cut_power_after(mix(round, at) % 30);
            }
        }
        tokio::time::sleep(Duration::from_millis(400)).await;
        rig.probe.fault("power-cut", format!("round {round}"));
        let cuts = (0..).zip(servers).map(|(at, server)| server.lose_power(mix(!round, at)));
        try_join_all(cuts).await?;
    }
    assert!(rig.finish(load).await?.rewinds > 0);
    Ok(())
}
