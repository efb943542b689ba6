//! On a spread base, validators gather on two servers of a copy and builders use the others.

use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::{
    layout::Layout,
    local::{LocalCluster, LocalOptions},
};
use forkwood_server::credentials::Access;
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::time::Duration;

/// Opens a fork for each client, slot after slot, until all of them land on these servers.
async fn until_all_on(clients: &[Client], servers: &[u64]) {
    let is_there = async |client: &Client| {
        client.fork(None).await.is_ok_and(|fork| servers.contains(&fork.server()))
    };
    let settle = async {
        while join_all(clients.iter().map(is_there)).await.contains(&false) {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let settled = tokio::time::timeout(Duration::from_secs(120), settle).await;
    settled.unwrap_or_else(|_| panic!("they never settled on {servers:?}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_gather_and_move_on_when_a_server_fails() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("c");
    let options = LocalOptions { voters: 1, followers: 3, parts: 2, ..<_>::default() };
    let program = env!("CARGO_BIN_EXE_forkwood").as_ref();
    let cluster = LocalCluster::create(&home, program, &options, &|_| ()).unwrap();
    cluster.up().await.unwrap();
    let connect = async |role: Access| {
        let out = home.join(role.name());
        let path = Layout::new(&home).unwrap().write_client(&out, role.name(), role, 1).unwrap();
        let config = ClientConfig::load(path).unwrap();
        join_all((0..12).map(async |_| Client::connect(&config).await.unwrap())).await
    };
    let validators = connect(Access::Reader).await;
    until_all_on(&validators, &[2, 3]).await;
    until_all_on(&connect(Access::Committer).await, &[1, 4, 5]).await;

    cluster.kill(ServerId(3)).await.unwrap();
    until_all_on(&validators, &[2, 4]).await;
}
