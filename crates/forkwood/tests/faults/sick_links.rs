//! A server whose links pass only small packets is avoided and named, as a dead one is.

use crate::rig::{Rig, commit, seeded, small_block, three_voters};
use anyhow::Result;
use forkwood_chaos::{network::Party, probe::eventually};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{Code, Field, ServerId, TreeId, Write};

/// Clients still reach it, so that it can be asked how it is.
fn sicken(rig: &Rig, id: ServerId) {
    let is_its = |from, to| from != Party::Clients && [from, to].contains(&Party::Server(id));
    rig.network.lose_full_packets(is_its);
}

async fn until_only_this_is_unready(rig: &Rig, sick: Option<ServerId>) -> Result<()> {
    let look = async || {
        let mut rows = rig.probe.client().overview().await.servers;
        rows.retain(|row| !row.status.as_ref().is_some_and(|status| status.ready));
        let unready = Vec::from_iter(rows.iter().map(|row| ServerId(row.id)));
        let wrong = || Code::Unavailable.because(format!("{unready:?} are not ready"));
        (unready == Vec::from_iter(sick)).then_some(()).ok_or_else(wrong)
    };
    Ok(eventually(look).await?)
}

/// In one try, and with an entry of many packets.
async fn commit_through(rig: &Rig, server: ServerId, first: u64) -> Result<()> {
    let fork = eventually(async || rig.probe.client().on(server.0).fork(None).await).await?;
    fork.write(Write::default().with(TreeId::NOTES, (first..first + 500).map(Field::from))).await?;
    Ok(fork.commit(vec![]).await.map(drop)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_a_voter_and_a_follower_that_lose_full_packets_hold_up_no_commit() -> Result<()> {
    let rig = Rig::new(LocalOptions { followers: 1, ..three_voters() }).await?;
    for turn in 0..3 {
        let voters = rig.voters_by_rank().await?;
        let sick = [voters[0], voters[1], ServerId(4)][turn];
        sicken(&rig, sick);
        commit_through(&rig, voters[2], 1 + 1000 * turn as u64).await?;
        until_only_this_is_unready(&rig, Some(sick)).await?;
        rig.network.heal();
        until_only_this_is_unready(&rig, None).await?;
    }
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_loses_full_packets_is_named_and_holds_back_no_layer() -> Result<()> {
    let rig = Rig::with_reserve(LocalOptions { holders: 4, ..seeded(20_000) }, 1).await?;
    let sick = rig.members().holders[0];
    sicken(&rig, sick);
    until_only_this_is_unready(&rig, Some(sick)).await?;
    for number in 0..20 {
        commit(&rig.probe, small_block(number)).await?;
    }
    rig.layers_are_dropped(&rig.voters_by_rank().await?[..1]).await?;
    rig.network.heal();
    until_only_this_is_unready(&rig, None).await?;
    rig.finish(None).await.map(drop)
}
