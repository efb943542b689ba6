//! A server with `takes_clients = false` gets clients only when no other answers.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, proto, proto::forkwood_client::ForkwoodClient};
use forkwood_server::credentials::Access;
use forkwood_trees::{BlockNumber, Read};
use futures::future::try_join_all;

/// Three voters and two followers.
async fn cluster_where_clients_go_to(takers: &[u64]) -> Cluster {
    let cluster = Cluster::configured(3, 2, |c| c.takes_clients = takers.contains(&c.id.0)).await;
    until_all_describe(&cluster, takers).await;
    cluster
}

async fn until_all_describe(cluster: &Cluster, takers: &[u64]) {
    for id in 1..=5 {
        let mut server = ForkwoodClient::new(cluster.channel_to(id, "a", Access::Reader).await);
        until(async || {
            let Ok(described) = server.describe(proto::Empty {}).await else { return false };
            let takes = |id| described.get_ref().offered_cores.get(&id).map(|cores| *cores > 0);
            (1..=5).all(|id| takes(id) == Some(takers.contains(&id)))
        })
        .await;
    }
}

async fn client_that_knows_only(cluster: &Cluster, id: u64) -> Client {
    let config = cluster.client_config("new", Access::Committer);
    let servers = vec![config.servers[id as usize - 1].clone()];
    Client::connect(&ClientConfig { servers, ..config }).await.unwrap()
}

/// Makes every kind of call, and gives the servers of its forks.
async fn use_fully(client: &Client) -> Vec<u64> {
    let forks = try_join_all((0..6).map(|_| client.fork(None))).await.unwrap();
    let block = forks[0].commit(vec![]).await.unwrap();
    assert_eq!(client.tip().await.unwrap(), block);
    assert_eq!(client.subscribe_tip().next().await.unwrap(), block);
    assert!(client.read(BlockNumber(0), vec![Read::Sizes]).await[0].is_ok());
    client.refresh_servers().await.unwrap();
    forks.iter().map(|fork| fork.server()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_knows_only_such_a_server_asks_it_for_the_others_and_for_nothing_else() {
    let cluster = cluster_where_clients_go_to(&[2, 4]).await;
    let connections = || [1, 3, 5].map(|id| cluster.proxy(id).connections_accepted());
    let before = connections();
    for known in [1, 5].repeat(4) {
        let client = client_that_knows_only(&cluster, known).await;
        assert!(use_fully(&client).await.iter().all(|id| [2, 4].contains(id)));
    }
    assert_eq!(connections(), [before[0] + 4, before[1], before[2] + 4]);

    let admin = cluster.admin().await;
    let statuses = admin.status().await.into_iter().map(|(_, status)| status.unwrap());
    let shown: Vec<_> = statuses.map(|status| status.takes_clients.unwrap()).collect();
    assert_eq!(shown, [false, true, false, true, false]);
    assert_eq!(admin.on(5).fork(None).await.unwrap().server(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn such_servers_stand_in_when_the_others_are_gone() {
    let mut cluster = cluster_where_clients_go_to(&[4, 5]).await;
    let old = client_that_knows_only(&cluster, 1).await;
    cluster.stop(4).await;
    assert_eq!(use_fully(&old).await, [5; 6]);
    cluster.stop(5).await;
    for client in [old, client_that_knows_only(&cluster, 1).await] {
        assert!(use_fully(&client).await.iter().all(|id| *id <= 3));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_keeps_the_setting_or_changes_it() {
    let mut cluster = cluster_where_clients_go_to(&[2, 4]).await;
    for (id, takes_clients) in [(1, false), (2, false), (4, false), (5, true)] {
        cluster.stop(id).await;
        cluster.configs[id as usize - 1].takes_clients = takes_clients;
        cluster.start(id);
        let admin = cluster.admin().await;
        until(async || admin.status_of(id).await.is_ok_and(|status| status.ready)).await;
    }
    until_all_describe(&cluster, &[5]).await;
    assert_eq!(use_fully(&client_that_knows_only(&cluster, 4).await).await, [5; 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_preferred_server_takes_everything_while_it_answers() {
    let mut cluster = cluster_where_clients_go_to(&[3, 4, 5]).await;
    let config = cluster.client_config("near", Access::Committer);
    let prefer = Some(cluster.admin().await.servers()[3].address.clone());
    let client = Client::connect(&ClientConfig { prefer, ..config }).await.unwrap();
    assert_eq!(use_fully(&client).await, [4; 6]);
    cluster.stop(4).await;
    assert!(use_fully(&client).await.iter().all(|id| [3, 5].contains(id)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_uses_the_server_on_its_own_machine_which_can_be_closed_to_all_others() {
    let mut cluster = Cluster::configured(3, 2, |c| c.local_clients_only = c.id.0 >= 3).await;
    until_all_describe(&cluster, &[1, 2]).await;
    // Whatever is behind `via` is taken to be on another machine.
    let beside = async |id: usize| {
        let mut config = cluster.client_config("near", Access::Committer);
        config.via.remove(&config.servers[id - 1]);
        Client::connect(&config).await.unwrap()
    };
    assert_eq!(use_fully(&beside(2).await).await, [2; 6]);
    assert!(use_fully(&cluster.admin().await).await.iter().all(|id| *id <= 2));
    let client = beside(4).await;
    assert_eq!(use_fully(&client).await, [4; 6]);
    client.expect_no_building();
    assert_eq!(use_fully(&client).await, [4; 6]);
    cluster.stop(4).await;
    assert!(use_fully(&client).await.iter().all(|id| *id <= 2));
}
