//! A state copy outlasts the log and a crash without starting over.

use crate::rig::{Rig, seeded};
use anyhow::Result;
use forkwood_chaos::{load::Workload, network::Party, probe::eventually};
use forkwood_trees::Code;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn a_throttled_and_killed_server_joins_having_fetched_about_one_copy() -> Result<()> {
    let rig = Rig::configured(seeded(150_000), |config| config.log_keep_bytes = Some(16 << 10));
    let rig = rig.await?;
    let slot_period = Duration::from_millis(250);
    let load = rig.load(Workload { slot_period, ..Workload::default() });
    rig.more_blocks(12).await?;
    let [leader, _, joiner] = rig.voters_by_rank().await?[..] else {
        unreachable!("there are three")
    };
    let copy_bytes = rig.status_when(leader, |_| true).await?.disk_bytes;

    rig.empty_disk(joiner).await?;
    rig.network.throttle(|a, b| [a, b].contains(&Party::Server(joiner)), copy_bytes / 8);
    let before = rig.network.peer_bytes(joiner);
    let fetched = || rig.network.peer_bytes(joiner) - before;
    for thirds in [1, 2] {
        rig.cluster.start(joiner)?;
        let slow = || Code::Unavailable.because(format!("{} bytes were fetched", fetched()));
        eventually(async || (3 * fetched() > thirds * copy_bytes).then_some(()).ok_or_else(slow))
            .await?;
        rig.cluster.kill(joiner).await?;
    }
    rig.cluster.start(joiner)?;
    rig.status_when(joiner, |status| status.ready).await?;
    // Starting over after each kill would take two copies.
    assert!(2 * fetched() < 3 * copy_bytes, "fetched {} bytes of {copy_bytes}", fetched());
    rig.finish(load).await.map(drop)
}
