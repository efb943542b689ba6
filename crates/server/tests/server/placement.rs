//! A new fork goes where there is room.

use crate::support::*;
use forkwood_client::{AdminCommand, Client};
use futures::future::join_all;
use std::time::Duration;

async fn cluster_where_idle_forks_are_at_work() -> Cluster {
    Cluster::configured(3, 0, |config| config.busy_span = Some(Duration::MAX)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn builders_pass_over_servers_whose_cores_are_all_at_work() {
    let cluster = cluster_where_idle_forks_are_at_work().await;
    let crowd = cluster.admin().await;
    let cores = crowd.status_of(1).await.unwrap().cores as usize;
    let busy =
        [1, 2].repeat(cores).into_iter().map(async |id| crowd.on(id).fork(None).await.unwrap());
    let _busy = join_all(busy).await;
    for _ in 0..12 {
        let fork = cluster.admin().await.fork(None).await.unwrap();
        assert_eq!(fork.server(), 3);
        fork.close().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_are_held_after_their_roots_leave_room_for_builders() {
    let cluster = cluster_where_idle_forks_are_at_work().await;
    let crowd = cluster.admin().await;
    let cores = crowd.status_of(1).await.unwrap().cores as usize;
    let open = async |id| crowd.on(id).fork(None).await.unwrap();
    let _busy = join_all([1, 2].repeat(cores).into_iter().map(open)).await;
    let held = join_all([3].repeat(16 * cores).into_iter().map(open)).await;
    for fork in &held {
        fork.roots().await.unwrap();
    }
    for _ in 0..12 {
        let fork = cluster.admin().await.fork(None).await.unwrap();
        assert_eq!(fork.server(), 3);
        fork.close().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_all_came_to_one_server_spread_out() {
    let cluster = Cluster::of(3).await;
    let admin = cluster.admin().await;
    let drain = async |on| {
        for id in [2, 3] {
            admin.on(id).administer(AdminCommand::Drain(on)).await.unwrap();
        }
    };
    let validate = async |client: &Client| {
        let fork = client.fork(None).await.unwrap();
        fork.write(notes(1..100)).await.unwrap();
        let server = fork.server();
        fork.close().await;
        server
    };
    // Its write is then known, and nobody is taken for a builder.
    let on_first =
        async |validators: &[Client]| {
            join_all([1, 2, 3].map(async |id| {
                admin.on(id).fork(None).await.ok()?.write(notes(1..100)).await.ok()
            }))
            .await;
            join_all(validators.iter().map(validate)).await.iter().filter(|id| **id == 1).count()
        };
    let validators = join_all((0..30).map(|_| cluster.admin())).await;
    drain(true).await;
    // One at a time, so that each finds room, and favours the server from then on.
    for validator in &validators {
        assert_eq!(on_first(std::slice::from_ref(validator)).await, 1);
    }
    drain(false).await;
    until(async || on_first(&validators).await <= 15).await;
}
