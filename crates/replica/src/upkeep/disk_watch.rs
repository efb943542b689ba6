//! Notices when a server's disk handle refuses all changes for good.

use crate::state::node::blocking;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Error};
use std::time::Duration;
use tokio::time::sleep;

/// Returns why the server must stop. It looks once a `period`.
pub async fn failure(disk: &Disk, period: Duration) -> Error {
    let error = tokio::select! {
        error = failed_sync(disk, period) => error,
        error = late_mount(disk, period) => error,
    };
    tracing::error!(%error, "stopping");
    error
}

/// Nothing more is acknowledged after one in any case. Stopping tells the peers and the operator too.
async fn failed_sync(disk: &Disk, period: Duration) -> Error {
    loop {
        if let Some(failure) = disk.failure() {
            return Code::Storage.because(format!("a sync failed: {failure}"));
        }
        sleep(period).await;
    }
}

/// An empty mount point looks like a new disk, so a server may start on one. Once the volume is
/// mounted, a new start finds what is there.
async fn late_mount(disk: &Disk, period: Duration) -> Error {
    loop {
        let disk = disk.clone();
        if let Ok(Err(error)) = blocking(move || disk.check_anchor()).await {
            return error.into();
        }
        sleep(period).await;
    }
}
