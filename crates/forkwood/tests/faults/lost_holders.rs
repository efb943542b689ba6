//! Lost holders are made up for with no command, and no answer changes.

use crate::rig::{Rig, commit, seeded, small_block};
use anyhow::Result;
use forkwood_chaos::probe::eventually;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{Field, ServerId, TreeId, Write};

fn held_by(holders: u64) -> LocalOptions {
    LocalOptions { holders, ..seeded(20_000) }
}

/// A voter that does not lead, and the holders of one zone.
async fn a_zone(rig: &Rig) -> Result<Vec<ServerId>> {
    let voter = rig.voters_by_rank().await?[1];
    // That is the copy which this voter asks first.
    let is_beside = |&id: &_| rig.zone_of(id) == Some(voter.to_string());
    Ok([voter].into_iter().chain(rig.members().holders.into_iter().filter(is_beside)).collect())
}

/// The checker excuses no error here.
#[tokio::test(flavor = "multi_thread")]
async fn every_holder_is_destroyed_in_turn() -> Result<()> {
    let rig = Rig::with_reserve(held_by(4), 3).await?;
    let load = rig.usual_load();
    for (turn, id) in rig.members().holders.into_iter().enumerate() {
        rig.lose_holder(id, turn % 2 == 1).await?;
        // The first is made up for by the holders that there are.
        if turn > 0 {
            rig.add_holder().await?;
        }
        rig.become_whole().await?;
    }
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_zone_is_lost_made_up_for_and_given_its_share_again() -> Result<()> {
    let rig = Rig::with_reserve(held_by(6), 0).await?;
    let (load, zone) = (rig.usual_load(), a_zone(&rig).await?);
    rig.more_blocks(10).await?;
    for &id in &zone {
        rig.cluster.kill(id).await?;
    }
    rig.extents_are_sound_without(&zone).await?;
    rig.layers_are_dropped(&rig.voters_by_rank().await?[..1]).await?;
    rig.heal()?;
    for &id in &zone[1..] {
        rig.status_when(id, |status| status.counters["fetched_extent_bytes"] > 0).await?;
    }
    rig.finish(load).await.map(drop)
}

/// The fork's lease and deadline outlast the test, so only the floor can end its pin.
#[tokio::test(flavor = "multi_thread")]
async fn a_zone_that_returns_with_an_old_fork_reads_the_tip_after_a_crash() -> Result<()> {
    let rig = Rig::new(held_by(6)).await?;
    let (leader, zone) = (rig.voters_by_rank().await?[0], a_zone(&rig).await?);
    let (builder, returned) = (rig.probe.on(leader), rig.probe.on(zone[0]));
    commit(&builder, small_block(0)).await?;
    let _pinning = eventually(|| returned.fork(None)).await?;
    zone.iter().try_for_each(|&id| rig.cluster.pause(id))?;
    for number in 1..30 {
        commit(&builder, small_block(number)).await?;
    }
    rig.status_when(leader, |status| status.folded > 10).await?;
    rig.heal()?;
    rig.settle().await?;

    rig.cluster.kill(zone[1]).await?;
    for number in 30..42 {
        let tip = commit(&builder, small_block(number)).await?;
        let keys = (0..20).map(|key| Field::from_noise(number << 32 | key));
        let write = Write::default().with(TreeId::NULLIFIERS, keys);
        assert!(returned.fork(None).await?.submit(vec![write.into()]).await, "the fork is lost");
        returned.scan(tip.number, TreeId::NULLIFIERS, 0..512).await?;
    }
    rig.finish(None).await.map(drop)
}
