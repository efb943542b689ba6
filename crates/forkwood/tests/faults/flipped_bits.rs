//! A flipped bit is never served, and is repaired from a peer.

use crate::rig::{Rig, WINDOW, commit, seeded, small_block};
use anyhow::Result;
use forkwood_chaos::{audit, damage::Damage};
use forkwood_trees::ServerId;
use rand::{SeedableRng, rngs::StdRng};

/// The audit needs every leaf from the damaged server, and `verify` a whole disk afterwards.
async fn flip(place: &str, while_running: bool) -> Result<()> {
    let rig = Rig::new(seeded(2000)).await?;
    let rng = &mut StdRng::seed_from_u64(1);
    for (round, id) in (0..).zip([1, 2]) {
        for number in 0..3 * WINDOW {
            commit(&rig.probe, small_block(100 * round + number)).await?;
        }
        if !while_running {
            rig.cluster.stop(ServerId(id)).await?;
        }
        for _ in 0..3 {
            rig.probe
                .fault("flipped-bit", rig.damage(ServerId(id), Damage::FlipBit, place, rng).await?);
        }
        rig.cluster.start(ServerId(id))?;
        let load = rig.usual_load();
        rig.more_blocks(3 * WINDOW).await?;
        load.stop().await;
        // Before the wait for repair, or the audit would only ever read a sound disk.
        rig.settle().await?;
        audit::finish(&rig.probe, &rig.start).await;
        rig.become_whole().await?;
    }
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_log() -> Result<()> {
    flip("raft", false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_chain_file() -> Result<()> {
    flip("chain", false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_layer_of_a_stopped_server() -> Result<()> {
    flip("layers", false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_layer_of_a_running_server() -> Result<()> {
    flip("layers", true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_layer_that_every_peer_has_folded_since() -> Result<()> {
    let rig = Rig::new(seeded(2000)).await?;
    commit(&rig.probe.on(ServerId(1)), small_block(0)).await?;
    rig.cluster.stop(ServerId(1)).await?;
    rig.probe.fault(
        "flipped-bit",
        rig.damage(ServerId(1), Damage::FlipBit, "layers", &mut StdRng::seed_from_u64(1)).await?,
    );
    let load = rig.usual_load();
    rig.more_blocks(8 * WINDOW).await?;
    load.stop().await;
    rig.garbage_is_collected(ServerId(2)).await?;
    rig.cluster.start(ServerId(1))?;
    rig.become_whole().await?;
    rig.garbage_is_collected(ServerId(1)).await?;
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_base_of_a_stopped_server() -> Result<()> {
    flip("base", false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_base_of_a_running_server() -> Result<()> {
    flip("base", true).await
}
