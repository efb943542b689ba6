//! No sequence of blocks, rewinds and crashes stops pruning.

use crate::rig::{Rig, WINDOW, three_voters};
use anyhow::Result;
use forkwood_chaos::{load::Workload, nemesis::Fault};
use forkwood_cluster::local::LocalOptions;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn pruning_outlasts_empty_blocks_rewinds_and_kills_during_folding() -> Result<()> {
    // With this window and pace, a server is folding at most moments.
    let options = LocalOptions { history_blocks: 3, ..three_voters() };
    let rig = Rig::configured(options, |config| config.limits.lease_ms = Some(2000)).await?;
    let load = rig.load(Workload {
        slot_period: Duration::from_millis(25),
        validators: 1,
        held_forks: 0,
        abandoned_forks: 0,
        slots_per_reorg: Some(3),
        ..Workload::default()
    });
    rig.inflict(&[Fault::Kill, Fault::KillTwice, Fault::KillAll], 10).await?;
    rig.more_blocks(10 * WINDOW).await?;
    rig.another_rewind().await?;
    load.stop().await;
    for id in rig.members().voters {
        rig.garbage_is_collected(id).await?;
    }
    assert!(rig.finish(None).await?.rewinds > 0);
    Ok(())
}
