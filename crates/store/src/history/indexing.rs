//! Moving old headers and verdicts out of memory, and repairing the index that finds them.

use crate::Inner;
use forkwood_trees::{Code, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Commands wait while more events than this are in memory alone, so a flood cannot fill it.
const MOST_UNINDEXED: u64 = 4096;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Inner {
    pub(crate) fn keep_indexing(&self, open: &AtomicBool) {
        let closed = || Code::Unavailable.because("the store was closed");
        let failure =
            self.index_chain(&|| open.load(Relaxed).then_some(()).ok_or_else(closed)).err();
        let before = std::mem::replace(&mut *self.failures.indexing.lock(), failure.clone());
        if let Some(error) = failure.filter(|_| open.load(Relaxed)) {
            if before.is_none() {
                tracing::error!(%error, "the chain could not be indexed, and will be tried again");
            }
            std::thread::park_timeout(RETRY_PAUSE);
        }
    }

    /// Moves old events from memory to the chain's index. It blocks, and an error from `go_on` ends
    /// it.
    pub(crate) fn index_chain(&self, go_on: &dyn Fn() -> Result<()>) -> Result<()> {
        let mut indexer = self.chain_log.indexer.lock();
        let was_damaged = indexer.forget_if_damaged()?;
        let is_due = {
            let chain = self.chain.read();
            let every = self.forest.options.archive_every_events;
            chain.unindexed_events() >= every.min(MOST_UNINDEXED)
                || !Arc::ptr_eq(chain.chain_index(), indexer.chain_index())
        };
        if is_due {
            indexer.catch_up(&self.chain_log.snapshot()?, 1, go_on)?;
            // Only a holder of this lock adds a layer.
            let mut chain = self.chain.write();
            let layer_set = self.forest.layer_set.load();
            let has_layer = |block| layer_set.layers.contains_key(&block);
            chain.rest_on(indexer.chain_index().clone(), layer_set.folded, has_layer);
            self.counters.repairs.fetch_add(was_damaged.into(), Relaxed);
        }
        Ok(())
    }

    pub(crate) async fn wait_for_indexing(&self) -> Result<()> {
        while self.chain.read().unindexed_events() > MOST_UNINDEXED {
            self.failures.indexing.lock().clone().map_or(Ok(()), Err)?;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }
}
