//! Answering a list of keys that many clients ask for, with one upload and one look-up.

use super::get::Cores;
use crate::forest::shared_batches::{Batch, BatchId};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{Answer, Field, KeysDigest, Result, SharedKeys, TreeId, Values};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout_at;

/// Validators ask within a millisecond of each other, and only the first should send the keys. The
/// others wait this long for them, which is all that a frozen client can cost.
const UPLOAD_TIMEOUT: Duration = Duration::from_millis(20);

/// After this a fork no longer waits for another's look-up of so many keys, and makes its own. It
/// must be well over what a spread or cold base needs, or hundreds of forks would all give up and
/// slow each other further.
fn look_up_timeout(keys: usize) -> Duration {
    Duration::from_millis(500) + Duration::from_micros(250 * keys as u64)
}

impl View {
    /// The keys' values as of the block, whatever this view has written.
    pub(super) async fn shared_values(&self, tree: TreeId, keys: &SharedKeys) -> Result<Answer> {
        let batches = &self.block.forest.shared_batches;
        let block = self.block.name();
        match keys {
            SharedKeys::Named(digest) => {
                let (batch, is_new) = batches.find_or_add(BatchId { block, tree, digest: *digest });
                let values = if is_new { None } else { awaited(&batch).await };
                Ok(values.map_or(Answer::KeysUnknown, Answer::Values))
            }
            SharedKeys::Listed(keys) => {
                // The digest is this server's own work, so nobody can plant an answer under it.
                let listed = keys.clone();
                let digest =
                    sched::run_by_cost(keys.len() / 8, move || KeysDigest::of(&listed)).await;
                let id = BatchId { block, tree, digest };
                Ok(Answer::Values(self.look_up_once(id, keys).await?))
            }
        }
    }

    /// The keys with this digest, if some client has listed them for this view's block.
    pub(crate) async fn shared_keys(
        &self,
        tree: TreeId,
        digest: KeysDigest,
    ) -> Option<Arc<[Field]>> {
        let id = BatchId { block: self.block.name(), tree, digest };
        let (batch, is_new) = self.block.forest.shared_batches.find_or_add(id);
        if is_new { None } else { keys_of(&batch).await.cloned() }
    }

    /// `digest` must be this server's own work.
    pub(crate) fn share_keys(&self, tree: TreeId, digest: KeysDigest, keys: &Arc<[Field]>) {
        let (batches, block) = (&self.block.forest.shared_batches, self.block.name());
        let id = BatchId { block, tree, digest };
        batches.keep_keys(id, &batches.find_or_add(id).0, keys);
    }

    async fn look_up_once(&self, id: BatchId, keys: &Arc<[Field]>) -> Result<Values> {
        let batches = &self.block.forest.shared_batches;
        let (batch, _) = batches.find_or_add(id);
        let timeout = look_up_timeout(keys.len());
        let _held = loop {
            match batch.look_up.take(keys.len()) {
                Ok(held) => break Some(held),
                Err(taken) if !taken.clone().ends_within(timeout).await => break None,
                Err(_) => {}
            }
        };
        if let Some(values) = batch.values() {
            return Ok(values);
        }
        batches.keep_keys(id, &batch, keys);
        let values = self.block.if_still_valid(self.base_values(id.tree, keys).await)?;
        batches.fill(id, &batch, values.clone());
        Ok(values)
    }

    /// Only the keys that no published block brings the leaves of are looked up.
    async fn base_values(&self, tree: TreeId, keys: &Arc<[Field]>) -> Result<Values> {
        let (base, coming) = (self.on(self.block.clone()), &self.block.forest.coming_leaves);
        let Some(brought) = coming.likely_for(self.block.name(), tree, keys).await else {
            return base.values(tree, keys, Cores::Any).await;
        };
        let listed = keys.clone();
        let known = sched::run_by_cost(keys.len(), move || {
            let value = |key: &Field| {
                brought.of(key).map(|(_, leaf)| (leaf.key == *key).then_some(leaf.value))
            };
            Vec::from_iter(listed.iter().map(value))
        })
        .await;
        let rest =
            keys.iter().zip(&known).filter(|(_, value)| value.is_none()).map(|(key, _)| *key);
        let rest = base.values(tree, &Vec::from_iter(rest), Cores::Any).await?;
        let mut rest = rest.iter().copied();
        Ok(known.into_iter().filter_map(|value| value.or_else(|| rest.next())).collect())
    }
}

async fn keys_of(batch: &Batch) -> Option<&Arc<[Field]>> {
    timeout_at(batch.added + UPLOAD_TIMEOUT, batch.keys.wait()).await.ok()
}

async fn awaited(batch: &Arc<Batch>) -> Option<Values> {
    if batch.values().is_none() {
        keys_of(batch).await?;
        if let Err(taken) = batch.look_up.take(0) {
            let timeout = look_up_timeout(taken.key);
            taken.ends_within(timeout).await;
        }
    }
    batch.values()
}
