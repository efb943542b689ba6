//! A published proposal's copies end one after another, as the pin of its base does on each server.

use crate::support::{Cluster, counter, notes, until};
use forkwood_client::{AdminCommand, Client, ClientConfig};
use forkwood_server::credentials::Access;
use forkwood_trees::{Code, Field, ProposalId, Read, TreeId};
use futures::future::join_all;
use std::time::Duration;

const RETRY_MS: u64 = 2000;

/// Server 1 has sealed and published a proposal. Only server 3 keeps a pin past the window.
async fn published() -> (Cluster, Client, ProposalId) {
    let cluster = Cluster::configured(3, 0, |config| {
        config.limits.pin_deadline_ms = (config.id.0 != 3).then_some(1);
        config.limits.lease_ms = Some(600_000);
    });
    let cluster = cluster.await;
    let admin = cluster.direct_client().await;
    admin.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    let fork = admin.on(1).fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    until(async || admin.publish_proposal(id).await.is_ok()).await;
    admin.on(3).proposal(id).await.unwrap();
    (cluster, admin, id)
}

async fn prune_its_base(admin: &Client) {
    for _ in 0..2 {
        admin.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    }
}

async fn impatient_client(cluster: &Cluster) -> Client {
    let config = cluster.client_config("admin", Access::Admin);
    let config = ClientConfig { retry_ms: RETRY_MS, liveness_ms: 600_000, ..config };
    Client::connect(&config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_during_which_one_copy_ends_does_not_call_the_proposal_lost() {
    let (cluster, admin, id) = published().await;
    let home = impatient_client(&cluster).await.on(1);
    let keys = Vec::from_iter((0..5000).map(Field::from_noise));
    let read = Read::Get { tree: TreeId::NULLIFIERS, keys, paths: true };
    let read_until_refused = async || loop {
        if let Err(refusal) = home.read_proposal(id, vec![read.clone()]).await.remove(0) {
            return refusal.code;
        }
    };
    let readers = join_all([(); 8].map(|()| read_until_refused()));
    let (refusals, ()) = tokio::join!(readers, prune_its_base(&admin));
    assert_eq!(refusals, [Code::Unavailable; 8]);
    admin.on(3).fork_proposal(id).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_commit_does_not_end_with_a_refusal_from_before_the_last_copy_ended() {
    let (cluster, admin, id) = published().await;
    let client = impatient_client(&cluster).await;
    prune_its_base(&admin).await;
    for server in [1, 2] {
        until(async || counter(&admin, server, "proposals").await == 0).await;
    }
    let code = async |client: Client| client.commit_proposal(id, vec![]).await.unwrap_err().code;
    let pause_the_others = |is_paused| [2, 3].map(|id| cluster.proxy(id).set_paused(is_paused));

    // The home says that server 3 has it, and the others answer only once the call's time is up.
    pause_the_others(true);
    let end_the_last_copy = async {
        tokio::time::sleep(Duration::from_millis(RETRY_MS)).await;
        until(async || {
            admin.on(3).release_proposal(id).await.unwrap();
            counter(&admin, 3, "proposals").await == 0
        })
        .await;
        for server in 1..=3 {
            until(async || code(admin.on(server)).await == Code::ForkNotFound).await;
        }
        pause_the_others(false);
    };
    assert_eq!(tokio::join!(code(client), end_the_last_copy).0, Code::ForkNotFound);
}
