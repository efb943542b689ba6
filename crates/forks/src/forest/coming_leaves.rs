//! The leaves of its base that a published block brings, which spare a server the holders.
//!
//! A block writes nearly all the keys that it reads. So those leaves answer most of the list of keys
//! that its validators ask for, and for which every server would otherwise search every holder.

use forkwood_sched as sched;
use forkwood_trees::{Field, Leaf, Parent, TreeId};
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

/// Gives one for each tree, once they have been proved. They last until it is dropped.
pub(crate) type Bringer = watch::Sender<Option<Vec<Arc<LowLeaves>>>>;

#[derive(Default)]
pub(crate) struct ComingLeaves(Mutex<Vec<Coming>>);

struct Coming {
    base: Parent,
    /// By tree, the [`fingerprint`]s of some of the block's keys.
    samples: Vec<FxHashSet<u32>>,
    /// How long a list waits.
    limit: Duration,
    leaves: std::sync::Weak<Bringer>,
}

pub(crate) fn fingerprint(key: &Field) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32
}

impl ComingLeaves {
    pub fn expect(&self, base: Parent, samples: &[Vec<u32>], limit: Duration) -> Arc<Bringer> {
        let samples = samples.iter().map(|tree| tree.iter().copied().collect()).collect();
        let (bringer, mut all) = (Arc::default(), self.0.lock());
        all.retain(|it| it.leaves.strong_count() > 0);
        all.push(Coming { base, samples, limit, leaves: Arc::downgrade(&bringer) });
        bringer
    }

    /// Waits for the leaves of a block on `base` that writes some of `keys`, if any is coming.
    pub async fn likely_for(
        &self,
        base: Parent,
        tree: TreeId,
        keys: &[Field],
    ) -> Option<Arc<LowLeaves>> {
        let (mut leaves, limit) = {
            let all = self.0.lock();
            let has_any = |samples: &FxHashSet<u32>| {
                keys.iter().any(|key| samples.contains(&fingerprint(key)))
            };
            let mut likely = all
                .iter()
                .filter(|it| it.base == base && it.samples.get(tree.at()).is_some_and(has_any));
            likely.find_map(|it| Some((it.leaves.upgrade()?.subscribe(), it.limit)))?
        };
        let brought = sched::timeout(limit, leaves.wait_for(Option::is_some)).await?.ok()?;
        brought.as_ref()?.get(tree.at()).cloned()
    }
}
