//! How a server learns that its cluster's version has been raised: from its log, or from a peer.
//!
//! A raise is committed before anyone speaks of it, so any member's word will do. The server records
//! it before it looks at what came with that word, so no earlier program meets those bytes.
//!
//! Only the same founding shows a member. So a server without a state takes the word of those alone
//! whom it calls, and nobody takes its word.

use crate::ReplicaConfig;
use forkwood_store::{ClusterVersion, raise_version};
use forkwood_trees::{Code, Error, Result};

/// Programs of different releases read each other's refusals by these words.
pub const CLUSTER: &str = "the cluster";

/// Fails if this program is too old for the cluster, which only a restart ends.
pub async fn hear(config: &ReplicaConfig, version: ClusterVersion) -> Result<()> {
    let known = &config.store.version;
    if version > known.get() {
        if version <= ClusterVersion::NEWEST {
            let (disk, dir) = (config.store.disk.clone(), config.data_dir.clone());
            let raised = tokio::task::spawn_blocking(move || raise_version(&disk, &dir, version));
            raised.await.map_err(|error| Code::Unavailable.because(error.to_string()))??;
        }
        match (known.raise(version), check(config)) {
            (true, Ok(())) => tracing::info!(%version, "the cluster's version has been raised"),
            (true, Err(error)) => tracing::error!(%error, "this program is too old, and waits"),
            (false, _) => {}
        }
    }
    check(config)
}

/// Fails once this program is known to be too old for the cluster.
pub fn check(config: &ReplicaConfig) -> Result<()> {
    config.store.version.get().check_is_known(CLUSTER)
}

/// Hears the version that a peer has named in refusing this server, and gives the refusal back.
pub async fn heed(config: &ReplicaConfig, refusal: Error) -> Error {
    if let Some(version) = named_in(&refusal) {
        let _the_refusal_says_as_much = hear(config, version).await;
    }
    refusal
}

fn named_in(refusal: &Error) -> Option<ClusterVersion> {
    let rest = refusal.message.strip_prefix(CLUSTER)?.strip_prefix(" is at version ")?;
    rest.split_once(',')?.0.parse().ok().map(ClusterVersion)
}

#[test]
fn the_words_of_a_refusal_are_frozen() {
    let words = "the cluster is at version 1002, which needs Forkwood 1.2 or later";
    assert_eq!(ClusterVersion(1002).needs(CLUSTER), words);
    assert_eq!(named_in(&Code::PermissionDenied.because(words)), Some(ClusterVersion(1002)));
}
