//! A base grows onto more holders under load, while servers are killed.

use crate::rig::{Rig, seeded};
use anyhow::Result;
use forkwood_chaos::{damage::files_under, probe::eventually};
use forkwood_trees::Code;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;

const INTERRUPTIONS: u32 = 3;

/// Each interruption kills the leader, which directs the growth, and any server.
async fn grow_by_three(rig: &Rig, rng: &mut StdRng) -> Result<()> {
    let added = [rig.add_holder().await?, rig.add_holder().await?, rig.add_holder().await?];
    rig.status_when(added[0], |status| status.counters["fetched_extent_bytes"] > 0).await?;
    for _ in 0..INTERRUPTIONS {
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..1500))).await;
        rig.cluster.kill(rig.voters_by_rank().await?[0]).await?;
        rig.cluster.kill(*rig.members().all().choose(rng).expect("there are servers")).await?;
        rig.heal()?;
    }
    rig.become_whole().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_base_is_spread_and_spread_further_through_kills() -> Result<()> {
    let rig = Rig::with_reserve(seeded(60_000), 6).await?;
    let (load, rng) = (rig.usual_load(), &mut StdRng::seed_from_u64(1));
    for width in [1, 2] {
        rig.set("width", width).await?;
        grow_by_three(&rig, rng).await?;
    }
    let overview = eventually(|| rig.probe.client().leaders_overview()).await?;
    assert_eq!(overview.spread.map(|spread| spread.width), Some(2));
    for id in rig.members().holders {
        rig.status_when(id, |status| status.counters["held_extents"] > 0).await?;
    }
    for id in rig.members().voters {
        let has_leaves = || {
            let files = files_under(&rig.cluster.data_dir(id));
            files.iter().any(|file| file.extension().is_some_and(|it| it == "leaves"))
        };
        let kept = || Code::Storage.because(format!("server {id} keeps its base"));
        eventually(async || if has_leaves() { Err(kept()) } else { Ok(()) }).await?;
    }
    rig.finish(load).await.map(drop)
}
