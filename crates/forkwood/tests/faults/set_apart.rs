//! Holders that take no clients get their layers from the followers that do, whichever are alive.

use crate::rig::{Rig, commit, seeded, small_block};
use anyhow::Result;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::ServerId;

#[tokio::test(flavor = "multi_thread")]
async fn no_block_is_hashed_again_while_the_followers_die_one_by_one() -> Result<()> {
    let options = LocalOptions { parts: 2, followers: 3, ..seeded(20_000) };
    let rig = Rig::configured(options, |config| config.takes_clients = config.id.0 > 6).await?;
    let mut alive: Vec<ServerId> = rig.members().all();
    for turn in 0..4 {
        // A follower while there is one, and then a holder.
        let origin = *alive.last().expect("the holders stay");
        for block in 0..3 {
            let tip = commit(&rig.probe.on(origin), small_block(3 * turn + block)).await?.number;
            for &id in &alive {
                let status = rig.status_when(id, |status| status.tip >= tip.0).await?;
                assert_eq!(status.counters["blocks_rehashed"], 0, "server {id}, block {tip}");
            }
        }
        if turn < 3 {
            rig.cluster.kill(origin).await?;
            alive.pop();
        }
    }
    rig.finish(None).await.map(drop)
}
