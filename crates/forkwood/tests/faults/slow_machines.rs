//! A machine that is slower than the rest loses its clients and its leadership until it recovers.

use crate::rig::{Rig, three_voters};
use anyhow::Result;
use forkwood_chaos::{network::crosses, probe::eventually};
use forkwood_client::Client;
use forkwood_trees::{Code, ServerId};
use futures::future::try_join_all;
use std::time::Duration;

/// A builder's forks go to all the servers that it has no reason to avoid.
async fn uses(client: &Client, id: ServerId) -> forkwood_trees::Result<bool> {
    let forks = try_join_all((0..12).map(|_| client.fork(None))).await?;
    Ok(forks.iter().any(|fork| fork.server() == id.0))
}

async fn a_leader_is_left_while_it_is(slowed: impl Fn(&Rig, ServerId)) -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let (client, slow) = (rig.probe.client(), rig.voters_by_rank().await?[0]);
    client.expect_building();
    let not_yet = || Code::Unavailable.because("not yet");
    let is_used = async || {
        client.refresh_servers().await?;
        uses(client, slow).await?.then_some(()).ok_or_else(not_yet)
    };
    eventually(is_used).await?;

    slowed(&rig, slow);
    let has_made_way = async || {
        let status = client.status_of(slow.0).await?;
        let follows = status.leader.is_some_and(|leader| leader != slow.0);
        (follows && status.counters["slow_by_us"] > 0).then_some(()).ok_or_else(not_yet)
    };
    eventually(has_made_way).await?;
    assert!(!uses(client, slow).await?);

    rig.heal()?;
    eventually(is_used).await?;
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_stops_and_goes() -> Result<()> {
    a_leader_is_left_while_it_is(|rig, id| rig.cluster.slow_down(id, Duration::from_millis(100)))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_network() -> Result<()> {
    a_leader_is_left_while_it_is(|rig, id| {
        rig.network.delay(|from, to| crosses(&[id], from, to), Duration::from_millis(30));
    })
    .await
}
