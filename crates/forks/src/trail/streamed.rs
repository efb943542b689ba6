//! Hashing the lower part of a builder's large writes while its later ones arrive and run.
//!
//! A tree takes its steps one after another, and a client may execute for longer than the server
//! does, so cores idle until the roots are asked for. Four fifths of a block's hashes are on the
//! levels that a changed leaf has to itself. [`super::early`] does the same between small requests.

use super::Cursor;
use super::early::EarlyLeaves;
use super::lanes::Lanes;
use super::log::Change;
use super::node::{Node, meeting_level};
use super::plan::{Plan, Source, Subtree};
use crate::block::Block;
use forkwood_sched::{self as sched, Background};
use forkwood_state::record::top_level;
use forkwood_trees::Result;
use std::sync::Arc;

/// Fewer changes are left to [`Cursor::hash_early`], or to the next write.
const FEWEST_CHANGES: u32 = 256;
/// What one batch copies and sorts.
const MOST_CHANGES: u32 = 1 << 16;
/// A few milliseconds of hashing.
const LEAVES_PER_JOB: usize = 128;
/// A leaf is hashed up to where it would meet others if the fork made 2^this times its changes.
const LEVELS_LEFT_FOR_LATER: u8 = 2;

/// The leaves of some consecutive changes, which are being hashed. Dropping it stops that.
pub(super) struct Batch(Background<Arc<Leaves>>);

/// Each job's nodes, and their bytes.
type Leaves = Vec<(Vec<Node>, u64)>;

impl Cursor {
    /// Starts on the leaves that have changed since its last call, if they are many.
    pub(crate) async fn hash_streamed(&mut self, block: &Arc<Block>) {
        let from = self.streamed_to.max(self.hashed.as_ref().map_or(0, |point| point.count));
        let from = from.max(self.count.saturating_sub(MOST_CHANGES));
        if self.count - from < FEWEST_CHANGES
            || !block.hasher(self.tree).kind().is_indexed()
            || self.is_shared()
            || !block.forest.has_memory_to_spare()
        {
            return;
        }
        self.streamed_to = self.count;
        let (changes, source, count) = (self.changes(from).await, self.source(block), self.count);
        let shared_levels = self.change_count().max(1).ilog2() as u8 + LEVELS_LEFT_FOR_LATER;
        let highest = top_level(block.size(self.tree)).saturating_sub(shared_levels);
        // A fork meets any error again when it asks.
        let job = async move {
            Arc::new(hash_leaves(changes, highest, count, source).await.unwrap_or_default())
        };
        let batch = Batch(Background::start_optional(job));
        self.segment.hashes.lock().batches.push((count, batch));
    }

    /// Adds what the batches on the way here have hashed to `early`, once they have.
    pub(super) async fn take_streamed(&self, early: &mut EarlyLeaves) {
        let (mut next, mut end, mut batches) = (Some(&self.segment), self.count, Vec::new());
        while let Some(segment) = next.filter(|_| self.streamed_to > 0) {
            // Past `end`, the same numbers stand for the changes of another branch.
            let mut hashes = segment.hashes.lock();
            batches.extend(hashes.batches.extract_if(.., |(count, _)| *count <= end));
            (next, end) = (segment.parent.as_ref(), segment.first);
        }
        for (_, Batch(job)) in batches {
            for (nodes, bytes) in job.wait().await.iter() {
                early.add(nodes.iter().cloned(), *bytes);
            }
        }
    }
}

/// Leaves out those that changed twice, which are likely to change again.
async fn hash_leaves(
    changes: Vec<Change>,
    highest: u8,
    count: u32,
    source: Source,
) -> Result<Leaves> {
    let mut order = Vec::from_iter(changes.iter().map(|change| change.index).zip(0u32..));
    order.sort_unstable();
    let old_size = source.block.size(source.tree);
    let apart = |at: usize, other: Option<usize>| match other.and_then(|other| order.get(other)) {
        Some(&(other, _)) => meeting_level(order[at].0, other).checked_sub(1),
        None => Some(highest),
    };
    let leaves = (0..order.len()).filter_map(|at| {
        let alone = apart(at, at.checked_sub(1))?.min(apart(at, Some(at + 1))?).min(highest);
        let change = changes[order[at].1 as usize];
        Some((change, if change.index < old_size { alone } else { 0 }))
    });
    let leaves = Vec::from_iter(leaves);
    let (old, new) = leaves.split_at(leaves.partition_point(|(it, _)| it.index < old_size));
    let job = |leaves: &[(Change, u8)]| {
        let (source, (changes, tops)): (_, (Vec<_>, Vec<_>)) =
            (source.clone(), leaves.iter().copied().unzip());
        async move {
            let alone =
                |(at, level)| Subtree { level, before: None, after: None, changes: at..at + 1 };
            let subtrees = tops.into_iter().enumerate().map(alone).collect();
            let plan = Plan::new(count, 0, subtrees, &changes, &source.early);
            plan.run(&source, &Lanes::alone(&source.block)).await
        }
    };
    let jobs = old.chunks(LEAVES_PER_JOB).chain(new.chunks(8 * LEAVES_PER_JOB));
    sched::in_parallel(jobs.map(job).collect()).await
}

#[cfg(test)]
mod tests {
    use crate::testing::TestChain;
    use crate::trail::Audience;
    use crate::view::View;
    use forkwood_state::options::Options;
    use forkwood_trees::{Field, Item, TreeId, Write};
    use std::sync::atomic::Ordering::Relaxed;

    const TREE: TreeId = TreeId::PUBLIC_DATA;

    /// Each sets a tenth of the slots of the write before it again, and one slot twice.
    async fn write(view: &mut View, number: u64, items: u64, value: u64) {
        let first = number * items * 9 / 10;
        let item = |slot| Item { key: Field::from_noise(slot), value: value.into() };
        let write = Write::default().with(TREE, (first..first + items).chain([first]).map(item));
        view.write(&write.into()).await.unwrap();
    }

    // Whether a core is idle decides if a fork does this, so these call what it would.
    async fn stream(view: &mut View, number: u64, items: u64, value: u64) {
        write(view, number, items, value).await;
        view.cursors[TREE.at()].hash_streamed(&view.block).await;
    }

    fn apart(chain: &TestChain) -> View {
        let mut view = chain.start.clone();
        view.cursors[TREE.at()].audience = Audience::of("another");
        view
    }

    #[tokio::test]
    async fn most_of_a_block_is_hashed_before_its_roots_are_asked_for_and_little_twice() {
        let chain = TestChain::seeded(2_000_000, Options::default());
        let hashes = || chain.start.block.forest.trail_hashes.swap(0, Relaxed);
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        for number in 0..4 {
            write(&mut at_once, number, 300, number).await;
            stream(&mut view, number, 300, number).await;
        }
        let segment = &view.cursors[TREE.at()].segment;
        let jobs = Vec::from_iter(segment.hashes.lock().batches.iter().map(|it| it.1.0.clone()));
        futures::future::join_all(jobs.iter().map(|job| job.wait())).await;
        let early = hashes();
        let (roots, late) = (view.roots().await.unwrap(), hashes());
        assert_eq!(roots, at_once.roots().await.unwrap());
        let all = hashes();
        assert!(late < all / 2 && early + late < all * 9 / 8, "{early} and {late} for {all}");
        assert!(view.prove(&roots).await.is_ok());
    }

    #[tokio::test]
    async fn a_fork_takes_leaves_from_earlier_segments_but_none_from_a_way_that_it_has_left() {
        let chain = TestChain::seeded(20_000, Options::default());
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        for number in 0..8 {
            if number == 2 {
                // The same leaves under the same numbers, with other values.
                stream(&mut view.clone(), number, 3000, 777).await;
            }
            write(&mut at_once, number, 3000, number).await;
            stream(&mut view, number, 3000, number).await;
        }
        let roots = view.roots().await.unwrap();
        assert_eq!(roots, at_once.roots().await.unwrap());
        assert!(view.prove(&roots).await.is_ok());
    }
}
