//! A server that lacks an acknowledged block waits for it, and names no other in its place.

use crate::rig::{Rig, commit, small_block, three_voters};
use anyhow::Result;
use forkwood_chaos::{load::Traffic, probe::RETRY_PAUSE};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::ServerId;

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledged_block_is_forked_at_once_on_a_lagging_follower() -> Result<()> {
    let rig = Rig::new(LocalOptions { followers: 1, ..three_voters() }).await?;
    let (voter, follower) = (rig.probe.on(ServerId(1)), rig.probe.on(ServerId(4)));
    for round in 0..3 {
        let dropped = commit(&voter, small_block(2 * round)).await?;
        follower.header(dropped.number).await?;

        // The follower misses a reorg, so it knows another block at this height.
        rig.network.partition(&[ServerId(4)]);
        voter.rewind(dropped.number, dropped.parent).await?;
        let block = commit(&voter, small_block(2 * round + 1)).await?;
        assert!(follower.fork(Some(dropped.number)).await.is_ok(), "it needs nobody's consent");
        let heal = async {
            tokio::time::sleep(2 * RETRY_PAUSE).await;
            rig.network.heal();
        };
        let (fork, by_height, ()) = tokio::join!(
            follower.fork(Some(block.number)),
            follower.canonical_at(block.height),
            heal
        );
        assert!(fork?.read_some(&mut Traffic::new(1, round)).await);
        assert_eq!(by_height?, Some(block));
    }
    rig.finish(None).await.map(drop)
}
