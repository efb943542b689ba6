//! The leaves of its base that a published block brings, which spare a server the holders.
//!
//! A block writes nearly all the keys that it reads. So those leaves answer most of the list of keys
//! that its validators ask for, and for which every server would otherwise search every holder.

use forkwood_sched as sched;
use forkwood_trees::{Field, Leaf, Parent, TreeId};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// Some leaves of one indexed tree of a block, with their indices.
#[derive(Default)]
pub(crate) struct LowLeaves {
    leaves: Vec<(u64, Leaf)>,
    /// Their keys, ascending, and their places.
    by_key: Vec<(Field, u32)>,
}

impl LowLeaves {
    pub async fn new(leaves: Vec<(u64, Leaf)>) -> Self {
        sched::run_by_cost(leaves.len(), move || {
            let filled = leaves.iter().zip(0..).filter(|((_, leaf), _)| !leaf.is_empty());
            let mut by_key = Vec::from_iter(filled.map(|((_, leaf), place)| (leaf.key, place)));
            by_key.sort_unstable_by_key(|&(key, _)| key);
            Self { leaves, by_key }
        })
        .await
    }

    /// The key's low leaf and its index, if that is here.
    pub fn of(&self, key: &Field) -> Option<(u64, Leaf)> {
        let &(_, place) = self.by_key[..self.by_key.partition_point(|(it, _)| it <= key)].last()?;
        Some(self.leaves[place as usize]).filter(|(_, leaf)| leaf.is_low_leaf_of(key))
    }
}

/// What a block has brought so far, for each tree. That lasts until it is dropped.
#[derive(Default)]
pub(crate) struct Bringer {
    /// The [`fingerprint`]s of the keys that it writes, ascending. They come first, with its steps.
    pub written: watch::Sender<Option<Vec<Arc<[u32]>>>>,
    /// Set once they have been proved.
    pub leaves: watch::Sender<Option<Vec<Arc<LowLeaves>>>>,
}

/// What one list waits for. Each is `None` if the block fails to bring it in time.
pub(crate) struct Awaited {
    pub written: BoxFuture<'static, Option<Arc<[u32]>>>,
    pub leaves: BoxFuture<'static, Option<Arc<LowLeaves>>>,
}

#[derive(Default)]
pub(crate) struct ComingLeaves(Mutex<Vec<Coming>>);

struct Coming {
    base: Parent,
    /// By tree, the [`fingerprint`]s of some of the block's keys.
    samples: Vec<FxHashSet<u32>>,
    /// How long a list waits.
    limit: Duration,
    bringer: std::sync::Weak<Bringer>,
}

pub(crate) fn fingerprint(key: &Field) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32
}

impl ComingLeaves {
    pub fn expect(&self, base: Parent, samples: &[Vec<u32>], limit: Duration) -> Arc<Bringer> {
        let samples = samples.iter().map(|tree| tree.iter().copied().collect()).collect();
        let (bringer, mut all) = (Arc::default(), self.0.lock());
        all.retain(|it| it.bringer.strong_count() > 0);
        all.push(Coming { base, samples, limit, bringer: Arc::downgrade(&bringer) });
        bringer
    }

    /// What a block on `base` that writes some of `keys` brings, if any is coming.
    pub fn likely_for(&self, base: Parent, tree: TreeId, keys: &[Field]) -> Option<Awaited> {
        let has_any =
            |samples: &FxHashSet<u32>| keys.iter().any(|key| samples.contains(&fingerprint(key)));
        let all = self.0.lock();
        let mut likely = all
            .iter()
            .filter(|it| it.base == base && it.samples.get(tree.at()).is_some_and(has_any));
        let (bringer, limit) = likely.find_map(|it| Some((it.bringer.upgrade()?, it.limit)))?;
        let written = of_tree(bringer.written.subscribe(), tree, limit).boxed();
        Some(Awaited { written, leaves: of_tree(bringer.leaves.subscribe(), tree, limit).boxed() })
    }
}

async fn of_tree<T: Clone>(
    mut trees: watch::Receiver<Option<Vec<T>>>,
    tree: TreeId,
    limit: Duration,
) -> Option<T> {
    let brought = sched::timeout(limit, trees.wait_for(Option::is_some)).await?.ok()?;
    brought.as_ref()?.get(tree.at()).cloned()
}

/// For [`Bringer::written`].
pub(crate) fn fingerprints<'a>(keys: impl Iterator<Item = &'a Field>) -> Arc<[u32]> {
    let mut all = Vec::from_iter(keys.map(fingerprint));
    all.sort_unstable();
    all.into()
}
