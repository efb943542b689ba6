//! Power cuts in commit, fold, rewind and recovery lose nothing that was acknowledged.

use crate::{
    rig::{Rig, seeded},
    simulated::Simulated,
};
use anyhow::Result;
use forkwood_chaos::load::Workload;
use forkwood_trees::seed::mix;
use futures::future::try_join_all;
use std::time::Duration;

/// All voters lose power together, so none can be repaired from a disk that kept more.
#[tokio::test(flavor = "multi_thread")]
async fn every_voter_loses_power_again_and_again() -> Result<()> {
    let rig = Rig::new(seeded(2000)).await?;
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
        let start = async |id| {
            let calls = if in_recovery { mix(round, id) % 12 } else { u64::from(u32::MAX) };
            Simulated::start(&rig, id, |disk| disk.cut_power_after(calls)).await
        };
        let servers = try_join_all(rig.members().voters.into_iter().map(start)).await?;
        if !in_recovery {
            rig.settle().await?;
            rig.more_blocks(10).await?;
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
