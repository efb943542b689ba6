//! A validator keeps off the servers that would make it the last.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, ReplayableFork};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use std::{collections::BTreeSet, time::Duration};

#[tokio::test(flavor = "multi_thread")]
async fn readers_avoid_a_server_while_its_host_takes_its_time_and_builders_do_not() {
    let dir = tempfile::tempdir().unwrap();
    let path = |id: u64| dir.path().join(id.to_string());
    let cluster = Cluster::configured(3, 0, |it| it.proc_stat = Some(path(it.id.0))).await;
    let admin = cluster.admin().await;
    let (mut busy, mut stolen) = (0, 0);
    let mut until_avoided = async |is_avoided: bool| {
        until(async || {
            (busy, stolen) = (busy * 11 / 10 + 1000, stolen + u64::from(is_avoided) * busy);
            std::fs::write(path(2), format!("cpu  {busy} 0 0 0 0 0 0 {stolen}")).unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
            (counter(&admin, 2, "avoided_by_us").await > 0) == is_avoided
        })
        .await;
    };
    let servers_of = async |role| {
        let mut servers = BTreeSet::new();
        for _ in 0..40 {
            let client = cluster.client("someone", role).await;
            servers.insert(client.fork(None).await.unwrap().server());
        }
        servers
    };
    until_avoided(true).await;
    assert!(!servers_of(Access::Reader).await.contains(&2));
    assert!(servers_of(Access::Committer).await.contains(&2));
    until_avoided(false).await;
    until(async || servers_of(Access::Reader).await.contains(&2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_client_leaves_a_sluggish_server_in_its_first_block() {
    let cluster = Cluster::of(3).await;
    let config = cluster.client_config("validator", Access::Reader);
    let client = Client::connect(&ClientConfig { liveness_ms: 60_000, ..config }).await.unwrap();
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let first_server = fork.server();
    cluster.proxy(first_server).slow_uplink(1500);
    let mut count = 0;
    while fork.server() == first_server {
        count += 1;
        assert!(count < 200, "it has stayed");
        fork.submit(vec![notes(count..count + 1).into()]).await.remove(0).unwrap();
    }
    let plain = client.fork(None).await.unwrap();
    assert_ne!(plain.server(), first_server);
    plain.write(notes(1..count + 1)).await.unwrap();
    let roots = plain.roots().await.map(Answer::Roots);
    assert_eq!(fork.submit(vec![Read::Roots.into()]).await, [roots]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_dials_two_servers_ahead_of_its_first_fork_and_keeps_sending_to_them() {
    let cluster = Cluster::of(3).await;
    let config = cluster.client_config("validator", Access::Reader);
    let config = ClientConfig { servers: config.servers[..1].to_vec(), liveness_ms: 900, ..config };
    let client = Client::connect(&config).await.unwrap();
    let dials = || [1, 2, 3].map(|id| cluster.proxy(id).connections_accepted()).iter().sum::<u64>();
    let before = dials();
    client.expect_no_building();
    until(async || dials() >= before + 2).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let sent = || [1, 2, 3].map(|id| cluster.proxy(id).uploaded_bytes());
    let idle = sent();
    until(async || sent().iter().zip(idle).filter(|(now, then)| **now > *then).count() >= 2).await;
}
