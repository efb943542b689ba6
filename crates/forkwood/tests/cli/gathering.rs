//! With servers enough, validators gather on two for each copy, and builders use the others.

use forkwood_client::{Client, ClientConfig, Fork};
use forkwood_cluster::{
    layout::Layout,
    local::{LocalCluster, LocalOptions},
};
use forkwood_server::credentials::Access;
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::{collections::BTreeSet, time::Duration};

/// Opens a fork for each client, slot after slot, until they land on all these servers and no other.
async fn until_all_on(clients: &[Client], servers: &[u64]) {
    let slot = async || {
        let forks = join_all(clients.iter().map(|client| client.fork(None))).await;
        forks
            .iter()
            .map(|fork| fork.as_ref().ok().map(Fork::server))
            .collect::<Option<BTreeSet<_>>>()
    };
    let settle = async {
        while !slot().await.is_some_and(|used| used.iter().eq(servers)) {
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
    let options =
        LocalOptions { voters: 1, followers: 8, holders: 2, copies: Some(2), ..<_>::default() };
    let program = env!("CARGO_BIN_EXE_forkwood").as_ref();
    let cluster = LocalCluster::create(&home, program, &options, &|_| ()).unwrap();
    cluster.up().await.unwrap();
    let connect = async |role: Access| {
        let out = home.join(role.name());
        let path = Layout::new(&home).unwrap().write_client(&out, role.name(), role, 1).unwrap();
        let config = ClientConfig::load(path).unwrap();
        join_all((0..60).map(async |_| Client::connect(&config).await.unwrap())).await
    };
    // The odd servers read one copy, and the even ones the other.
    let validators = connect(Access::Reader).await;
    until_all_on(&validators, &[2, 3, 4, 5]).await;
    until_all_on(&connect(Access::Committer).await, &[1, 6, 7, 8, 9]).await;

    cluster.kill(ServerId(3)).await.unwrap();
    until_all_on(&validators, &[2, 4, 5, 7]).await;
}
