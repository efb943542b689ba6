//! Restoring from a backup, which is a copy whose only donor is a store in this process.

use super::Store;
use crate::chain::ChainSummary;
use crate::copy;
use crate::options::Options;
use crate::peers::{Lane, Peers};
use bytes::Bytes;
use forkwood_trees::{Result, ServerId};
use futures::future::BoxFuture;
use std::path::Path;
use std::sync::Arc;

/// [`crate::copy_state`] from an open store, such as a backup. With [`Options::spread`] it makes
/// only that server's share, and with [`Options::archive`] it copies any archive too. After an
/// error in the state it leaves nothing of the copy behind.
pub async fn restore_state(
    dir: &Path,
    options: &Options,
    from: Store,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<ChainSummary> {
    copy::restore(dir, options, Arc::new(OnlyPeer(from)), fetched).await
}

struct OnlyPeer(Store);

impl Peers for OnlyPeer {
    fn ids(&self) -> Vec<ServerId> {
        vec![ServerId(0)]
    }

    fn ask(&self, _: ServerId, _: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let store = self.0.clone();
        Box::pin(async move { store.answer_backup(request).await })
    }
}
