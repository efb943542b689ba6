//! Answering a list of keys that many clients ask for, with one upload and one look-up.

use super::get::Cores;
use crate::forest::coming_leaves::{Awaited, fingerprint};
use crate::forest::shared_batches::BatchId;
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{Answer, Field, KeysDigest, Read, Result, Salt, SharedKeys, TreeId, Values};
use futures::FutureExt;
use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout_at;

/// Validators ask within a millisecond of each other, and only the first should send the keys. The
/// others wait this long for them, which is all that a frozen client can cost.
const UPLOAD_TIMEOUT: Duration = Duration::from_millis(20);

/// After this each part of a proposer's list is looked up only when it is asked for.
const FIRST_ASKER_TIMEOUT: Duration = Duration::from_millis(700);
/// What a look-up that waits for that takes, besides its keys.
const WAITER_BYTES: usize = 4096;

/// After this a fork no longer waits for another's look-up of so many keys, and makes its own. It
/// must be well over what a spread or cold base needs, or hundreds of forks would all give up and
/// slow each other further.
fn look_up_timeout(keys: usize) -> Duration {
    Duration::from_millis(500) + Duration::from_micros(250 * keys as u64)
}

impl View {
    /// The keys' values as of the block, whatever this view has written.
    pub(super) async fn shared_values(&self, tree: TreeId, keys: &SharedKeys) -> Result<Answer> {
        let block = self.block.name();
        match keys {
            SharedKeys::Named(digest) => {
                let Some(keys) = self.shared_keys(tree, *digest).await else {
                    return Ok(Answer::KeysUnknown);
                };
                let id = BatchId { block, tree, digest: *digest };
                Ok(Answer::Values(self.look_up_once(id, &keys).await?))
            }
            SharedKeys::Listed(keys) => {
                let id = BatchId { block, tree, digest: digest_of(keys).await };
                Ok(Answer::Values(self.look_up_once(id, keys).await?))
            }
        }
    }

    pub(super) async fn fingerprints(
        &self,
        tree: TreeId,
        digest: KeysDigest,
        salt: &Salt,
    ) -> Answer {
        let Some(keys) = self.shared_keys(tree, digest).await else { return Answer::KeysUnknown };
        let (salt, cost) = (salt.clone(), keys.len() / 16);
        let all = move || keys.iter().map(|key| salt.fingerprint(key)).collect();
        Answer::Fingerprints(sched::run_by_cost(cost, all).await)
    }

    /// Keeps a proposer's lists, and says whether to look them up now.
    ///
    /// On a spread state that is not before the first validator. Its block is announced by then, and
    /// brings most of the leaves, for which every server would otherwise search every holder. A
    /// server that no validator asks looks nothing up.
    pub(crate) async fn keep_published(&self, lists: &[Read]) -> bool {
        let forest = &self.block.forest;
        if forest.base.searches_alone() || lists.iter().any(|list| self.check(list).is_err()) {
            return true;
        }
        for list in lists {
            if let Read::SharedValues { tree, keys: SharedKeys::Listed(keys) } = list {
                self.share_keys(*tree, digest_of(keys).await, keys);
            }
        }
        forest.shared_batches.until_asked_at(self.block.name()).now_or_never().is_some()
    }

    /// Runs `look_up`, which is of `lists`, once a validator has asked at this block. Nobody
    /// waits for that, so the lists count as passed ones meanwhile.
    pub(crate) fn when_first_asked(
        &self,
        lists: &[Read],
        look_up: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let bytes_of = |list: &Read| match list {
            Read::SharedValues { keys: SharedKeys::Listed(keys), .. } => size_of_val(&**keys),
            _ => 0,
        };
        let bytes = WAITER_BYTES + lists.iter().map(bytes_of).sum::<usize>();
        let (forest, block) = (self.block.forest.clone(), self.block.name());
        tokio::spawn(async move {
            let _room = forest.shared_batches.room_for_passed(bytes)?;
            sched::timeout(FIRST_ASKER_TIMEOUT, forest.shared_batches.until_asked_at(block))
                .await?;
            // A validator that names a list which has failed here looks it up again.
            look_up.await.ok()
        });
    }

    /// The keys with this digest, if some client has listed them for this view's block.
    pub(crate) async fn shared_keys(
        &self,
        tree: TreeId,
        digest: KeysDigest,
    ) -> Option<Arc<[Field]>> {
        let id = BatchId { block: self.block.name(), tree, digest };
        let batches = &self.block.forest.shared_batches;
        batches.note_asked_at(id.block);
        let (batch, false) = batches.find_or_add(id) else { return None };
        timeout_at(batch.added + UPLOAD_TIMEOUT, batch.keys.wait()).await.ok().cloned()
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
            if let Some(values) = batch.values() {
                return Ok(values);
            }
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

    /// Only the keys that no published block brings the leaves of are looked up. Those that it does
    /// not write are asked for while its leaves are being checked.
    async fn base_values(&self, tree: TreeId, keys: &Arc<[Field]>) -> Result<Values> {
        let (base, coming) = (self.on(self.block.clone()), &self.block.forest.coming_leaves);
        let Some(Awaited { written, leaves }) = coming.likely_for(self.block.name(), tree, keys)
        else {
            return base.values(tree, keys, Cores::Any).await;
        };
        let unwritten = async {
            let Some(written) = written.await else { return Ok(vec![None; keys.len()]) };
            let is_unwritten = move |key: &Field| written.binary_search(&fingerprint(key)).is_err();
            base.values_where(tree, keys, for_each(keys, is_unwritten).await).await
        };
        let brought = async {
            let Some(brought) = leaves.await else { return vec![None; keys.len()] };
            let value = move |key: &Field| {
                brought.of(key).map(|(_, leaf)| (leaf.key == *key).then_some(leaf.value))
            };
            for_each(keys, value).await
        };
        let (unwritten, brought) = futures::join!(unwritten, brought);
        let known =
            Vec::from_iter(zip(brought, unwritten?).map(|(first, second)| first.or(second)));
        let rest =
            base.values_where(tree, keys, known.iter().map(Option::is_none).collect()).await?;
        Ok(zip(known, rest).map(|(known, rest)| known.or(rest).expect("it was asked")).collect())
    }

    /// For each key that is `wanted`, its value or absence.
    async fn values_where(
        &self,
        tree: TreeId,
        keys: &[Field],
        wanted: Vec<bool>,
    ) -> Result<Vec<Option<Option<Field>>>> {
        let asked = Vec::from_iter(zip(keys, &wanted).filter(|it| *it.1).map(|it| *it.0));
        let values = self.values(tree, &asked, Cores::Any).await?;
        let mut values = values.iter().copied();
        Ok(wanted.into_iter().map(|is_wanted| is_wanted.then(|| values.next()).flatten()).collect())
    }
}

async fn for_each<T: Send + 'static>(
    keys: &Arc<[Field]>,
    of: impl Fn(&Field) -> T + Send + 'static,
) -> Vec<T> {
    let keys = keys.clone();
    sched::run_by_cost(keys.len(), move || keys.iter().map(of).collect()).await
}

/// This server's own work, so that nobody can plant an answer under it.
async fn digest_of(keys: &Arc<[Field]>) -> KeysDigest {
    let keys = keys.clone();
    sched::run_by_cost(keys.len() / 8, move || KeysDigest::of(&keys)).await
}
