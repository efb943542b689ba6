//! A published proposal outlives the server that sealed it.

use crate::support::{Cluster, counter, notes, until};
use forkwood_client::AdminCommand;
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::Code;
use std::time::{Duration, Instant};

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_has_its_spare_copies_on_live_servers_once_its_publish_has_returned() {
    let mut cluster = Cluster::configured(3, 2, |_| ()).await;
    // The followers are the first that server 3 asks.
    cluster.stop(4).await;
    cluster.stop(5).await;
    let client = cluster.admin().await;
    let fork = client.on(3).fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let proposal = fork.seal().await.unwrap();
    client.publish_proposal(proposal.id).await.unwrap();
    for id in [1, 2] {
        assert_eq!(counter(&client, id, "proposals").await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_that_made_no_copy_says_so_and_its_repeat_makes_them() {
    let mut cluster = Cluster::configured(1, 1, |_| ()).await;
    cluster.stop(2).await;
    let client = cluster.admin().await;
    let fork = client.on(1).fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    assert_eq!(client.on(1).publish_proposal(id).await.unwrap_err().code, Code::OutcomeUnknown);
    cluster.start(2);
    until(async || client.on(1).publish_proposal(id).await.is_ok()).await;
    assert_eq!(counter(&client, 2, "proposals").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_on_a_pruned_base_has_a_definite_answer() {
    let mut cluster = Cluster::configured(1, 1, |_| ()).await;
    cluster.stop(2).await;
    let client = cluster.admin().await;
    let home = client.on(1);
    let seal = async |from| {
        let fork = home.fork(None).await.unwrap();
        fork.write(notes(from..from + 3)).await.unwrap();
        fork.seal().await.unwrap().id
    };
    let (secret, in_doubt) = (seal(1).await, seal(11).await);
    let publish = async |id| home.publish_proposal(id).await.map_err(|error| error.code);
    assert_eq!(publish(in_doubt).await, Err(Code::OutcomeUnknown));
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    home.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    cluster.start(2);
    until(async || client.on(2).tip().await.is_ok_and(|tip| tip.number.0 == 1)).await;

    assert_eq!([publish(secret).await, publish(in_doubt).await], [Err(Code::BlockPruned); 2]);
    let elsewhere = async |id| client.on(2).proposal(id).await.unwrap_err().code;
    assert_eq!(elsewhere(secret).await, Code::ForkNotFound, "the refusal published it");
    assert_eq!(elsewhere(in_doubt).await, Code::Unavailable);
    assert!(home.fork_proposal(secret).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_on_a_base_that_only_an_archive_has_is_refused_and_stays_secret() {
    let cluster = Cluster::configured(1, 1, |config| config.archive = config.id.0 == 2).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    let old = client.on(1).fork(None).await.unwrap().commit(vec![]).await.unwrap().number;
    let tip = client.on(1).fork(None).await.unwrap().commit(vec![]).await.unwrap();
    let archive = client.on(2);
    until(async || archive.tip().await.is_ok_and(|seen| seen == tip)).await;
    until(async || archive.fork(Some(old)).await.is_ok()).await;
    let id = archive.fork(Some(old)).await.unwrap().seal().await.unwrap().id;

    assert_eq!(archive.publish_proposal(id).await.unwrap_err().code, Code::BlockPruned);
    let other = cluster.client("other", Access::Reader).await;
    assert_eq!(other.on(2).proposal(id).await.unwrap_err().code, Code::ForkNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn spare_copies_last_for_as_long_as_the_builder_renews_its_proposal() {
    let cluster = Cluster::with_limits(3, Limits { lease_ms: Some(8000), ..<_>::default() }).await;
    let client = cluster.admin().await;
    let id = client.on(1).fork(None).await.unwrap().seal().await.unwrap().id;
    until(async || client.publish_proposal(id).await.is_ok()).await;
    let copies =
        || futures::future::join_all([1, 2, 3].map(|id| counter(&client, id, "proposals")));
    let published = Instant::now();
    until(async || {
        client.on(1).proposal(id).await.unwrap();
        published.elapsed() > Duration::from_secs(10) && copies().await == [1; 3]
    })
    .await;
    until(async || copies().await == [0; 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn spare_copies_last_for_a_lease_after_a_single_renewal() {
    // The first is not passed on, and the second is.
    futures::future::join_all([20, 55].map(renew_once_and_stop_the_home)).await;
}

async fn renew_once_and_stop_the_home(after_percent_of_a_lease: u32) {
    const LEASE_MS: u64 = 20_000;
    let lease = Duration::from_millis(LEASE_MS);
    let limits = Limits { lease_ms: Some(LEASE_MS), ..<_>::default() };
    let mut cluster = Cluster::with_limits(3, limits).await;
    let client = cluster.admin().await;
    let home = client.on(1);
    let id = home.fork(None).await.unwrap().seal().await.unwrap().id;
    until(async || home.publish_proposal(id).await.is_ok()).await;
    tokio::time::sleep(lease * after_percent_of_a_lease / 100).await;
    let renewed = Instant::now();
    home.proposal(id).await.unwrap();
    cluster.stop(1).await;
    let copies =
        async || counter(&client, 2, "proposals").await + counter(&client, 3, "proposals").await;
    while copies().await > 0 && renewed.elapsed() < lease {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(renewed.elapsed() >= lease, "the spare copies ended within a lease of the renewal");
    until(async || copies().await == 0).await;
}
