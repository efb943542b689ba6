//! Reading many keys of an indexed tree at once: their leaves, their proofs, or only their values.

use crate::pace::{self, Pace};
use crate::view::View;
use forkwood_trees::{Entry, Field, Leaf, LeafIndex, Result, TreeId, Values};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;

/// About a slice, with and without paths.
const KEYS_PER_STEP: usize = 128;
const PATHS_PER_STEP: usize = 32;
/// Steps that wait for a disk or another server wait together, and so share a round trip.
const STEPS_AT_ONCE: usize = 128;
/// The fewest steps that are worth waking a core for.
const STEPS_PER_PIECE: usize = 4;

impl View {
    pub(super) async fn get(
        &mut self,
        tree: TreeId,
        keys: &[Field],
        with_paths: bool,
    ) -> Result<Vec<Entry>> {
        if with_paths && !self.cursors[tree.at()].is_hashed() {
            self.cursors[tree.at()].hash(&self.block).await?;
        }
        let entries = move |view: Arc<Self>, keys: Vec<Field>| async move {
            let lows = view.tree(tree).low_leaves(&keys).await?;
            let indices = lows.iter().filter(|_| with_paths).map(|(index, _)| *index);
            let mut paths = view.tree(tree).paths(&indices.collect::<Vec<_>>()).await?.into_iter();
            let entry = |((index, leaf), key): ((u64, Leaf), Field)| Entry {
                index: LeafIndex(index),
                present: leaf.key == key,
                leaf,
                path: paths.next().unwrap_or_default(),
            };
            Ok(lows.into_iter().zip(keys).map(entry).collect())
        };
        self.in_steps(keys, if with_paths { PATHS_PER_STEP } else { KEYS_PER_STEP }, entries).await
    }

    pub(super) async fn values(&self, tree: TreeId, keys: &[Field]) -> Result<Values> {
        let values = move |view: Arc<Self>, keys: Vec<Field>| async move {
            let lows = view.tree(tree).low_leaves(&keys).await?.into_iter().zip(keys);
            Ok(lows.map(|((_, leaf), key)| (leaf.key == key).then_some(leaf.value)).collect())
        };
        Ok(self.in_steps(keys, KEYS_PER_STEP, values).await?.into())
    }

    /// Runs `step` on each `keys_per_step` keys, on as many cores as are idle, and keeps the order.
    async fn in_steps<T, F>(
        &self,
        keys: &[Field],
        keys_per_step: usize,
        step: impl Fn(Arc<Self>, Vec<Field>) -> F + Copy + Send + Sync + 'static,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Vec<T>>> + Send + 'static,
    {
        let view = Arc::new(self.clone());
        let piece = |keys: &[Field]| {
            let (view, keys) = (view.clone(), keys.to_vec());
            let steps = stream::iter((0..keys.len()).step_by(keys_per_step)).map(move |first| {
                let keys = keys[first..keys.len().min(first + keys_per_step)].to_vec();
                let step = step(view.clone(), keys);
                async move {
                    Pace::new().breathe().await;
                    step.await
                }
            });
            steps.buffered(STEPS_AT_ONCE).try_concat()
        };
        let pieces = match keys.len() / (STEPS_PER_PIECE * keys_per_step) {
            0 | 1 => return piece(keys).await,
            most => most.min(1 + pace::idle_cores()),
        };
        let pieces = keys.chunks(keys.len().div_ceil(pieces)).map(piece).collect();
        Ok(pace::on_idle_cores(pieces).await?.into_iter().flatten().collect())
    }
}
