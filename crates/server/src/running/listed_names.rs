//! Follows `revoked` in the config, since whoever adds a name there believes it locked out.

use crate::ServerConfig;
use forkwood_proto::Reloading;
use forkwood_replica::{KnownRevocations, Revocations};
use std::{convert::Infallible, future::pending, path::PathBuf, sync::Arc, time::Duration};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

const CHECK_PERIOD: Duration = Duration::from_secs(1);

pub(super) async fn follow(
    file: Option<PathBuf>,
    cluster: String,
    known: watch::Sender<KnownRevocations>,
) -> Infallible {
    let Some(file) = file else { return pending().await };
    let paths = vec![file.clone()];
    let load = move || {
        let config = ServerConfig::load(&file)
            .inspect_err(|error| tracing::warn!("no name in `revoked` was read: {error}"));
        // A successor's config, put here for the next start, lists all of this cluster's servers.
        let own = config.into_iter().filter(|it| it.cluster == cluster);
        Ok(Revocations::from_iter(own.flat_map(|it| it.revoked)))
    };
    let listed = Arc::new(Reloading::new(paths, load).expect("the load never fails"));
    loop {
        // The config may be on a disk that hangs.
        let listed = listed.clone();
        if let Ok(names) = spawn_blocking(move || listed.current()).await {
            KnownRevocations::list(&known, &names);
        }
        sleep(CHECK_PERIOD).await;
    }
}
