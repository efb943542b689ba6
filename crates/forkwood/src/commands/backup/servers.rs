//! The ways of a backup to the servers.

use anyhow::{Result, ensure};
use bytes::Bytes;
use forkwood_client::Client;
use forkwood_replica::backup::BackupRequest;
use forkwood_store::peers::{Lane, Peers};
use forkwood_trees::{Code, ServerId};
use futures::future::{BoxFuture, FutureExt, join_all};
use serde::de::DeserializeOwned;
use std::{sync::Arc, time::Duration};

/// How often a writer tells the voters of itself, and how long it waits for each.
pub const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// How long the servers get to give their list, however long the config lets a call try.
pub const LIST_TIMEOUT: Duration = Duration::from_secs(10);

/// The servers as stores to copy from, reached with an admin's credentials.
pub struct Donors {
    pub client: Client,
    pub ids: Vec<ServerId>,
}

impl Donors {
    pub fn all(client: &Client) -> Arc<dyn Peers> {
        let ids = client.servers().iter().map(|server| ServerId(server.id)).collect();
        Arc::new(Self { client: client.clone(), ids })
    }
}

impl Peers for Donors {
    fn ids(&self) -> Vec<ServerId> {
        self.ids.clone()
    }

    fn ask(
        &self,
        peer: ServerId,
        _: Lane,
        request: Bytes,
    ) -> BoxFuture<'static, forkwood_trees::Result<Bytes>> {
        let client = self.client.clone();
        async move { client.back_up_from(peer.0, request).await }.boxed()
    }
}

/// Fetches the list of servers after a short pause, and says whether any answered. A script replaces
/// all the voters in seconds, and after that none is left to name the new ones.
pub async fn refresh_servers(client: &Client) -> bool {
    tokio::time::sleep(REPORT_PERIOD).await;
    matches!(tokio::time::timeout(LIST_TIMEOUT, client.refresh_servers()).await, Ok(Ok(_)))
}

pub fn voters(client: &Client) -> Vec<u64> {
    client.servers().iter().filter(|server| server.voter).map(|server| server.id).collect()
}

pub async fn ask_voter<T: DeserializeOwned>(
    client: &Client,
    id: u64,
    request: &BackupRequest,
    timeout: Duration,
) -> forkwood_trees::Result<T> {
    let reply = tokio::time::timeout(timeout, client.back_up_log_from(id, request.encode())).await;
    let late = |_| Code::Unavailable.because("it did not answer in time");
    BackupRequest::decode_reply(&reply.map_err(late)??)
}

/// Tells all voters, since any of them may be the one that is left.
pub async fn tell_voters<T: DeserializeOwned>(
    client: &Client,
    request: &BackupRequest,
) -> Vec<forkwood_trees::Result<T>> {
    let ask = |id| ask_voter(client, id, request, 3 * REPORT_PERIOD);
    join_all(voters(client).into_iter().map(ask)).await
}

/// A backup speaks the store's own encoding, which only a patch release is sure to keep.
pub fn check_is_of_this_release(version: &str) -> Result<()> {
    let own = env!("CARGO_PKG_VERSION");
    ensure!(
        version.split('.').take(2).eq(own.split('.').take(2)),
        "the server runs {version}, and this is {own}: back it up with `forkwood` {version}"
    );
    Ok(())
}

#[test]
fn a_server_of_another_release_is_refused_with_the_program_to_use() {
    let refusal = check_is_of_this_release("0.2.0").unwrap_err();
    assert!(refusal.to_string().contains("with `forkwood` 0.2.0"));
    let (release, _patch) = env!("CARGO_PKG_VERSION").rsplit_once('.').unwrap();
    check_is_of_this_release(&format!("{release}.99")).unwrap();
}
