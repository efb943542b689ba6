//! A full disk or a failed fsync loses nothing that was acknowledged, and the server rejoins.

use crate::{
    rig::{Rig, commit, small_block, three_voters},
    simulated::Simulated,
};
use anyhow::Result;
use forkwood_chaos::probe::eventually;
use forkwood_trees::{Code, Field, ServerId, TreeId, Write};
use futures::future::try_join_all;
use std::time::Duration;

async fn simulate(rig: &Rig, ids: &[u64]) -> Result<Vec<Simulated>> {
    let servers =
        try_join_all(ids.iter().map(|&id| Simulated::start(rig, ServerId(id), |_| ()))).await?;
    rig.settle().await?;
    Ok(servers)
}

async fn lose_power(servers: Vec<Simulated>) -> Result<()> {
    try_join_all((0..).zip(servers).map(|(seed, server)| server.lose_power(seed))).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disks_take_no_commit_and_recover_when_space_returns() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let servers = simulate(&rig, &[1, 2, 3]).await?;
    let before = commit(&rig.probe, small_block(0)).await?;
    let mut fork = rig.probe.fork(None).await?;
    let notes = (1..2000).map(Field::from_noise);
    fork.submit(vec![Write::default().with(TreeId::NOTES, notes).into()]).await;

    servers.iter().for_each(|server| server.disk.set_full(true));
    let (mut verdict, mut while_full) = (Box::pin(fork.commit()), None);
    tokio::select! {
        early = &mut verdict => while_full = Some(early),
        () = tokio::time::sleep(Duration::from_secs(3)) => {}
    }
    assert!(while_full.as_ref().is_none_or(Result::is_err), "{while_full:?}");
    rig.probe.read(before.number, vec![forkwood_trees::Read::Roots]).await?;
    servers.iter().for_each(|server| server.disk.set_full(false));
    if while_full.is_none() {
        drop(tokio::time::timeout(forkwood_chaos::probe::TIMEOUT, verdict).await?);
    }

    commit(&rig.probe, small_block(1)).await?;
    assert!(!servers.iter().any(Simulated::has_ended), "no restart is needed");
    lose_power(servers).await?;
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_fill_up_in_turn_under_load() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let (servers, load) = (simulate(&rig, &[1, 2, 3]).await?, rig.usual_load());
    for server in &servers {
        server.disk.set_full(true);
        rig.more_blocks(8).await?;
        server.disk.set_full(false);
        rig.settle().await?;
    }
    lose_power(servers).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_fsync_stops_the_server_and_it_rejoins_after_a_restart() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let load = rig.usual_load();
    for failing in [&[1][..], &[2, 3], &[1, 2, 3]] {
        let servers = simulate(&rig, failing).await?;
        rig.more_blocks(8).await?;
        servers.iter().for_each(|server| server.disk.fail_next_sync());
        rig.probe.fault("failed-fsync", format!("{failing:?}"));
        let running = || Code::Unavailable.because("every server whose fsync failed still runs");
        eventually(async || {
            servers.iter().any(Simulated::has_ended).then_some(()).ok_or_else(running)
        })
        .await?;
        lose_power(servers).await?;
        rig.heal()?;
    }
    rig.finish(load).await.map(drop)
}
