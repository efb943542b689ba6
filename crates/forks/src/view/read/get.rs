//! Reading many keys of a tree at once: their leaves, their proofs, or only their values.

use crate::view::View;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{Entry, Field, Multiproof, Result, TreeId, Values};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;

/// The fewest steps that are worth waking a core for.
const STEPS_PER_PIECE: usize = 4;

/// The cores that a long list is looked up on.
#[derive(Clone, Copy)]
pub(super) enum Cores {
    Idle,
    /// For a list that many will wait for. They lend it their priority when they come.
    Any,
}

/// How a list of keys is cut up.
#[derive(Clone, Copy)]
struct Steps {
    keys_each: usize,
    /// This many steps wait for a disk or another server together.
    at_once: usize,
}

impl Steps {
    /// Their replies are paid for before they leave, so a usual block's all leave at once. A
    /// round has room for the trees' ends too.
    const WITH_KEPT_PATHS: Self = Self { keys_each: 500, at_once: 32 };

    /// With a whole base a step takes about a slice. With a spread base it is a large round, which
    /// queues apart from other forks' requests.
    fn of(view: &View, with_paths: bool) -> Self {
        match (view.block.forest.base.searches_alone(), with_paths) {
            (true, false) => Self { keys_each: 128, at_once: 128 },
            (true, true) => Self { keys_each: 32, at_once: 128 },
            (false, false) => Self { keys_each: 512, at_once: 8 },
            (false, true) => Self { keys_each: 256, at_once: 8 },
        }
    }
}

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
            let mut entries = view.tree(tree).entries(&keys).await?;
            let needs_path = |entry: &&mut Entry| with_paths && **entry != Entry::NONE;
            let found = Vec::from_iter(entries.iter_mut().filter(needs_path));
            let indices = Vec::from_iter(found.iter().map(|entry| entry.index.0));
            let paths = view.tree(tree).paths(&indices).await?;
            found.into_iter().zip(paths).for_each(|(entry, path)| entry.path = path);
            Ok(entries)
        };
        self.in_steps(keys, Steps::of(self, with_paths), Cores::Idle, entries).await
    }

    pub(super) async fn multiproof(&mut self, tree: TreeId, keys: &[Field]) -> Result<Multiproof> {
        let (entries, size) = (self.get(tree, keys, true).await?, self.cursors[tree.at()].size);
        let mut proof =
            sched::run_by_cost(16 * keys.len(), move || Multiproof::of(size, entries)).await;
        if proof.leaves.is_empty() {
            let own = std::slice::from_mut(&mut self.cursors[tree.at()]);
            proof.siblings.push(crate::trail::Cursor::states(own, &self.block).await?[0].root);
        }
        Ok(proof)
    }

    pub(super) async fn values(
        &self,
        tree: TreeId,
        keys: &[Field],
        cores: Cores,
    ) -> Result<Values> {
        let values = move |view: Arc<Self>, keys| view.values_of_step(tree, keys);
        Ok(self.in_steps(keys, Steps::of(self, false), cores, values).await?.into())
    }

    /// [`View::values`] for one client, which may go on to write them.
    pub(super) async fn own_values(&self, tree: TreeId, keys: &[Field]) -> Result<Values> {
        let noted = || self.block.forest.note_list(tree, keys);
        let Some(kept) = self.may_keep_paths(keys.len()).then(noted).flatten() else {
            return self.values(tree, keys, Cores::Idle).await;
        };
        let values = move |view: Arc<Self>, keys: Vec<Field>| {
            let kept = kept.clone();
            async move {
                view.fetch_paths(tree, &keys, &kept).await;
                view.values_of_step(tree, keys).await
            }
        };
        Ok(self.in_steps(keys, Steps::WITH_KEPT_PATHS, Cores::Idle, values).await?.into())
    }

    async fn values_of_step(
        self: Arc<Self>,
        tree: TreeId,
        keys: Vec<Field>,
    ) -> Result<Vec<Option<Field>>> {
        let lows = self.tree(tree).low_leaves(&keys).await?.into_iter().zip(keys);
        Ok(lows.map(|((_, leaf), key)| (leaf.key == key).then_some(leaf.value)).collect())
    }

    /// Runs `step` on each step's keys, on several `cores`, and keeps the order.
    async fn in_steps<T, F>(
        &self,
        keys: &[Field],
        Steps { keys_each, at_once }: Steps,
        cores: Cores,
        step: impl Fn(Arc<Self>, Vec<Field>) -> F + Clone + Send + Sync + 'static,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Vec<T>>> + Send + 'static,
    {
        let view = Arc::new(self.clone());
        let piece = |keys: &[Field]| {
            let (view, keys, step) = (view.clone(), keys.to_vec(), step.clone());
            let steps = stream::iter((0..keys.len()).step_by(keys_each)).map(move |first| {
                let keys = keys[first..keys.len().min(first + keys_each)].to_vec();
                let step = step(view.clone(), keys);
                async move {
                    TimeSlice::new().yield_if_due().await;
                    step.await
                }
            });
            steps.buffered(at_once).try_concat()
        };
        let most @ 2.. = keys.len() / (STEPS_PER_PIECE * keys_each) else {
            return piece(keys).await;
        };
        let cut = |pieces: usize| keys.chunks(keys.len().div_ceil(pieces)).map(piece).collect();
        let done = match cores {
            Cores::Idle => sched::on_idle_cores(cut(most.min(1 + sched::idle_cores()))),
            Cores::Any => sched::in_parallel(cut(most)),
        };
        Ok(done.await?.into_iter().flatten().collect())
    }
}
