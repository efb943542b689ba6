//! A server that has been away takes no clients until it has caught up. One that is slow does.

use crate::rig::{Rig, commit, seeded};
use anyhow::Result;
use forkwood_chaos::{load::Traffic, network::Party, probe::eventually};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{Code, Header, ServerId};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const FOLLOWER: ServerId = ServerId(4);
const ABSENCE: Duration = Duration::from_secs(5);
const SERVERS_WAIT: Duration = Duration::from_secs(5);

/// Three voters and a follower on a spread state, so that the follower needs the layers.
async fn spread() -> Result<Rig> {
    let options = LocalOptions { followers: 1, holders: 3, history_blocks: 32, ..seeded(50_000) };
    Rig::new(options).await
}

async fn large_blocks(rig: &Rig, count: u64) -> Result<Header> {
    let mut tip = None;
    for number in 0..count {
        let changes = Traffic::new(7, number).block(1000);
        tip = Some(commit(&rig.probe.on(rig.voters_by_rank().await?[0]), changes).await?);
    }
    Ok(tip.expect("it has made some"))
}

fn throttle(rig: &Rig, id: ServerId, bytes_per_s: u64) {
    rig.network.throttle(|a, b| [a, b].contains(&Party::Server(id)), bytes_per_s);
}

async fn bytes_sent(rig: &Rig, id: ServerId) -> Result<u64> {
    Ok(rig.status_when(id, |_| true).await?.counters["peer_bytes_sent"])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_woken_server_refuses_forks_while_it_gathers_its_layers_from_several() -> Result<()> {
    let rig = spread().await?;
    let old = eventually(async || rig.probe.on(FOLLOWER).tip().await).await?.number;
    rig.cluster.pause(FOLLOWER)?;
    let tip = large_blocks(&rig, 8).await?;
    sleep(ABSENCE).await;
    let voters = rig.voters_by_rank().await?;
    let before = [bytes_sent(&rig, voters[1]).await?, bytes_sent(&rig, voters[2]).await?];
    throttle(&rig, FOLLOWER, 1_000_000);
    rig.cluster.resume(FOLLOWER)?;

    let status = rig.status_when(FOLLOWER, |it| it.returning || it.tip == tip.number.0).await?;
    assert!(status.returning && !status.serves(), "{status:?}");
    // A slot does not wait for a server that is joining, and must wait for one that takes forks.
    rig.probe.on(FOLLOWER).fork(Some(old)).await?;
    assert!(!status.joining, "{status:?}");
    let refusal = rig.probe.on(FOLLOWER).fork(Some(tip.number)).await.err().expect("it lacks that");
    assert!(refusal.code == Code::Unavailable && refusal.message.contains("missed"), "{refusal}");
    let status = rig.status_when(FOLLOWER, |it| it.serves()).await?;
    assert_eq!((status.tip, status.returning), (tip.number.0, false));
    let first = bytes_sent(&rig, voters[1]).await? - before[0];
    let second = bytes_sent(&rig, voters[2]).await? - before[1];
    assert!(first.min(second) * 4 > first.max(second), "{first} and {second} bytes");
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_forks_commit_waits_for_a_server_that_catches_up() -> Result<()> {
    let rig = spread().await?;
    let fork = eventually(async || rig.probe.client().on(FOLLOWER.0).fork(None).await).await?;
    rig.network.partition(&[FOLLOWER]);
    let renewals = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            _ = fork.keep_alive().await;
        }
    };
    let absence = async {
        let tip = large_blocks(&rig, 8).await;
        sleep(ABSENCE).await;
        tip
    };
    let tip = tokio::select! { tip = absence => tip?, never = renewals => never };
    rig.network.heal();
    throttle(&rig, FOLLOWER, 1_000_000);
    rig.status_when(FOLLOWER, |it| it.returning || it.tip == tip.number.0).await?;

    let began = Instant::now();
    let refusal = fork.commit(vec![]).await.unwrap_err();
    // Only a server that takes longer than its own wait may cost the fork.
    if began.elapsed() < SERVERS_WAIT {
        assert_eq!(refusal.code, Code::StaleBase, "{refusal}");
        fork.roots().await?;
    }
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_only_lags_never_counts_as_returning() -> Result<()> {
    let rig = spread().await?;
    throttle(&rig, FOLLOWER, 500_000);
    let tip = large_blocks(&rig, 8).await?;
    let status = rig.status_when(FOLLOWER, |it| it.returning || it.tip == tip.number.0).await?;
    assert!(!status.returning && !status.joining, "{status:?}");
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_goes_back_to_its_relay_only_once_that_has_caught_up() -> Result<()> {
    let rig = spread().await?;
    let leader = rig.voters_by_rank().await?[0];
    let is_usual = |relay| relay != leader.0;
    let relay = rig.status_when(FOLLOWER, |it| it.relay.is_some_and(is_usual)).await?.relay;
    let id = ServerId(relay.expect("it has waited for one"));
    rig.cluster.pause(id)?;
    let tip = large_blocks(&rig, 8).await?;
    sleep(ABSENCE).await;
    throttle(&rig, id, 1_000_000);
    rig.cluster.resume(id)?;
    rig.status_when(id, |it| it.returning).await?;
    loop {
        let own = rig.status_when(FOLLOWER, |_| true).await?.relay;
        if rig.status_when(id, |_| true).await?.tip == tip.number.0 {
            return rig.finish(None).await.map(drop);
        }
        assert_ne!(own, relay);
        sleep(Duration::from_millis(50)).await;
    }
}
