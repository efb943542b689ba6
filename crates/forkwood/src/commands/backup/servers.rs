//! The ways of a backup to the servers.

use anyhow::{Result, ensure};
use bytes::Bytes;
use forkwood_client::{Client, ServerStatus};
use forkwood_replica::backup::BackupRequest;
use forkwood_store::peers::{Lane, Peers};
use forkwood_store::{ClusterVersion, Options, raise_version};
use forkwood_trees::{Code, ServerId};
use futures::future::{BoxFuture, FutureExt, join_all};
use serde::de::DeserializeOwned;
use std::{path::Path, sync::Arc, time::Duration};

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

/// A backup speaks the store's own encoding. Returns the cluster's version.
pub fn check_version(status: &ServerStatus) -> Result<ClusterVersion> {
    let (version, program) = (ClusterVersion(status.cluster_version), &status.version);
    ensure!(
        version >= ClusterVersion::OLDEST,
        "the server runs {program}, and this is {}: back it up with `forkwood` {program}",
        env!("CARGO_PKG_VERSION")
    );
    Ok(version.check_is_known("the cluster").map(|()| version)?)
}

/// Comes after each copy from `donor`, however that has ended, since the version may have been
/// raised meanwhile. It bars the backup in `dir` to the programs that could not read it.
pub async fn note_version(
    client: &Client,
    donor: ServerId,
    options: &Options,
    dir: &Path,
) -> Result<()> {
    match tokio::time::timeout(3 * REPORT_PERIOD, client.status_of(donor.0)).await {
        Ok(Ok(status)) => Ok(raise_version(&options.disk, dir, check_version(&status)?)?),
        // The state's own stamp has the version too.
        _ => Ok(()),
    }
}

#[test]
fn a_cluster_of_another_version_is_refused_with_the_program_to_use() {
    let check = |version: &str, cluster_version| {
        check_version(&ServerStatus { version: version.into(), cluster_version, ..<_>::default() })
    };
    assert!(check("0.2.0", 0).unwrap_err().to_string().contains("with `forkwood` 0.2.0"));
    assert!(check("9.1.4", 9000).unwrap_err().to_string().contains("needs Forkwood 9.0 or later"));
    check("9.1.4", ClusterVersion::NEWEST.0).unwrap();
}
