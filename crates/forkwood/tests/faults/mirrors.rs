//! The mirror of `forkwood chaos --mirror`.

use crate::rig::{Rig, commit, seeded, small_block};
use anyhow::Result;
use forkwood_chaos::probe::eventually;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::Code;

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_the_log_has_left_behind_is_emptied_once_and_passes_the_audit() -> Result<()>
{
    let mut rig = Rig::new(LocalOptions { voters: 1, ..seeded(2000) }).await?;
    let mirror = rig.add_mirror().await?;
    commit(&rig.probe, small_block(1)).await?;
    rig.settle().await?;
    rig.cluster.kill(mirror).await?;

    rig.set("log_keep_bytes", 1).await?;
    let voter = || rig.probe.client().status_of(1);
    let missed = eventually(voter).await?.applied_entries;
    let purge = async || {
        rig.probe.commit(Vec::new()).await?;
        let is_purged = voter().await?.counters["purged_entries"] > missed;
        is_purged.then_some(()).ok_or_else(|| Code::Unavailable.because("the log is not purged"))
    };
    eventually(purge).await?;
    rig.set("log_keep_bytes", 1 << 30).await?;

    let report = rig.finish(None).await?;
    assert_eq!(report.faults.get("mirror-emptied"), Some(&1), "{report}");
    assert!(report.mirror_answers > report.blocks, "{report}");
    Ok(())
}
