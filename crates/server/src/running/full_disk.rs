//! Starting on a disk that is full.

use forkwood_replica::ReplicaConfig;
use forkwood_trees::{Code, Result};
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Repeats a start for as long as it fails for want of room. It can be cut short at any point.
pub async fn once_there_is_room<T, F: Future<Output = Result<T>>>(
    start: impl Fn(ReplicaConfig) -> F,
    config: ReplicaConfig,
) -> Result<T> {
    let (disk, mut told) = (&config.store.disk, None);
    loop {
        let refusals = disk.refusals();
        let error = match start(config.clone()).await {
            Err(error) if disk.failure().is_none() => error,
            started => return started,
        };
        let may_pass = match error.code {
            Code::Storage => disk.refusals() > refusals,
            // A thread of the last try may still have the directory locked.
            Code::Unavailable => told.is_some(),
            _ => false,
        };
        if !may_pass {
            return Err(error);
        }
        if told.replace(error.clone()).as_ref() != Some(&error) {
            tracing::warn!(%error, "this server will start once its disk has room");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
