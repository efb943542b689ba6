//! The metrics of what is running out, which exist only while it is.

use crate::support::*;
use forkwood_client::{AdminCommand, Client};
use forkwood_disk::Simulator;
use forkwood_server::{Limits, ServerConfig};
use forkwood_trees::{Genesis, Seed};

/// One of the first server's, by its whole name.
pub async fn scrape(cluster: &Cluster, name: &str) -> Option<f64> {
    let (page, name) = (monitor_page(cluster, "metrics").await, format!("forkwood_{name}"));
    let line = page.lines().find(|line| line.split(['{', ' ']).next() == Some(&name))?;
    Some(line.rsplit_once(' ').unwrap().1.parse().unwrap())
}

async fn commit(client: &Client, leaves: u64) {
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..1 + leaves)).await.unwrap();
    fork.commit(vec![]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_blocks_that_are_left_for_keys_are_scraped() {
    let limits = Limits { window_budget_bytes: Some(4 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let (client, left) = (cluster.admin().await, || scrape(&cluster, "blocks_left_for_keys"));
    assert_eq!(left().await, None);
    commit(&client, 70_000).await;
    assert_eq!(left().await, Some(2.0));
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    until(async || left().await.is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_blocks_that_are_left_for_the_disk_are_scraped() {
    const SMALL_BYTES: u64 = 200 << 20;
    let mut cluster = Cluster::of(1).await;
    cluster.stop(1).await;
    let disk = Simulator::new(&cluster.configs[0].data_dir).unwrap();
    disk.set_capacity(SMALL_BYTES);
    cluster.configs[0].disk = disk.disk();
    cluster.start(1);
    let (client, left) = (cluster.admin().await, || scrape(&cluster, "blocks_left_for_disk"));
    client.administer(AdminCommand::SetHistoryBlocks(4096)).await.unwrap();
    assert_eq!(left().await, None);
    commit(&client, 2000).await;
    // Beside its layer, a block takes its steps twice, and the reserve takes a part of the disk.
    let most = SMALL_BYTES as f64 / scrape(&cluster, "layer_bytes").await.unwrap();
    until(async || left().await.is_some()).await;
    let told = left().await.unwrap();
    assert!(most / 4.0 < told && told < most, "{told} of {most}");
    disk.set_capacity(100 * SMALL_BYTES);
    until(async || left().await.is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_days_that_the_holders_room_lasts_are_scraped() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 2000 }), ..Genesis::default() };
    let spread = |config: &mut ServerConfig| {
        config.holder = holder_in(1);
        config.holder.as_mut().unwrap().disk_bytes = Some(2 << 30);
    };
    let cluster = Cluster::founded_on(&genesis, 1, 0, spread).await;
    let (client, left) = (cluster.admin().await, || scrape(&cluster, "holders_room_days"));
    assert_eq!(left().await, None);
    // The leader needs ten seconds to tell a rate.
    while left().await.is_none() {
        commit(&client, 100).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    // Now that the trees stand still, the forecast can only grow.
    let told =
        async || client.leaders_overview().await.unwrap().spread.unwrap().days_of_room.unwrap();
    let (before, scraped, after) = (told().await, left().await.unwrap(), told().await);
    assert!(0.0 < before && before <= scraped && scraped <= after, "{before} {scraped} {after}");
}
