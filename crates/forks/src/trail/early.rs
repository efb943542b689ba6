//! Hashing the lower part of new changes on an idle core, while their client is a round trip away.
//!
//! A changed leaf has the first levels of its path to itself. Those hashes, which need nearly all
//! the reads of the block, are the same at any later point, so doing them early repeats nothing.
//! The levels that leaves share wait until the fork asks.

use super::Cursor;
use super::guess::Guess;
use super::lanes::Lanes;
use super::log::Change;
use super::node::{Node, meeting_level};
use super::overlay::Overlay;
use super::plan::{Plan, Subtree};
use super::points::NEAR;
use crate::block::Block;
use forkwood_sched as sched;
use forkwood_trees::Result;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Hashing early starts at this many changes, which are enough to fill the vector lanes.
const WORTH_HASHING_EARLY: u32 = 32;

/// Leaves of one segment that were hashed ahead of any point.
#[derive(Default)]
pub(super) struct EarlyLeaves {
    /// The changes before this have been seen to.
    count: u32,
    /// By the number of their change.
    nodes: FxHashMap<u32, Node>,
    /// Only while a scout makes its point from them.
    pub guesses: Vec<Guess>,
    pub bytes: u64,
}

impl EarlyLeaves {
    pub fn of_guesses(guesses: Vec<Guess>) -> Self {
        Self { bytes: guesses.iter().map(|guess| guess.bytes).sum(), guesses, ..Self::default() }
    }

    #[inline]
    pub fn get(&self, change: &Change) -> Option<&Node> {
        self.nodes.get(&change.number).filter(|node| node.first_leaf == change.index)
    }

    pub fn add(&mut self, nodes: impl Iterator<Item = Node>, bytes: u64) {
        self.bytes += bytes;
        self.nodes.extend(nodes.map(|node| (node.last_change, node)));
    }
}

impl Cursor {
    /// Starts on the hashes that a fork is likely to ask for, if it has asked for some before.
    pub(crate) fn hash_early(&self, block: &Arc<Block>) {
        let Some(last) = &self.hashed else { return };
        if self.segment.is_published {
            return self.foresee_points(block);
        }
        if self.count - last.count < WORTH_HASHING_EARLY
            || !block.hasher(self.tree).kind().is_indexed()
            || !self.has_leaves_to_hash_early(last.count)
            || sched::idle_cores() == 0
        {
            return;
        }
        // A point that waits in a queue could not be updated in place.
        let last = Arc::downgrade(last);
        let cursor = self.without_hashes();
        let block = block.clone();
        sched::spawn(async move {
            let Ok(_turn) = cursor.segment.advancing.take(cursor.count) else { return };
            if let Some(last) = last.upgrade()
                && let Some(overlay) = last.overlay()
                && cursor.has_leaves_to_hash_early(last.count)
            {
                // The fork meets any error again when it asks.
                drop(cursor.hash_leaves(last.count, overlay, &block).await);
            }
        });
    }

    fn seen_to(&self, hashed_count: u32) -> u32 {
        hashed_count.max(self.streamed_to).max(self.segment.hashes.lock().early.count)
    }

    fn has_leaves_to_hash_early(&self, hashed_count: u32) -> bool {
        let from = self.seen_to(hashed_count);
        (WORTH_HASHING_EARLY..=NEAR).contains(&self.count.saturating_sub(from))
            && self.is_at_front()
    }

    async fn hash_leaves(
        &self,
        hashed_count: u32,
        overlay: &Overlay,
        block: &Arc<Block>,
    ) -> Result<()> {
        let from = self.seen_to(hashed_count);
        let mut changes = self.net_changes(from).await;
        changes.retain(|change| !change.leaf.is_empty());
        let old = changes.partition_point(|change| change.index < block.size(self.tree));
        // A new leaf is soon to have a neighbour.
        let mut tops = overlay.free_levels(changes[..old].iter().map(|change| change.index));
        tops.resize(changes.len(), 0);
        for (at, pair) in changes.windows(2).enumerate() {
            let apart = meeting_level(pair[0].index, pair[1].index) - 1;
            tops[at] = tops[at].min(apart);
            tops[at + 1] = tops[at + 1].min(apart);
        }
        let alone = |(at, level)| Subtree { level, before: None, after: None, changes: at..at + 1 };
        let subtrees = tops.into_iter().enumerate().map(alone).collect();
        let source = self.source(block);
        let plan = Plan::new(self.count, 0, subtrees, &changes, &source.early);
        let (nodes, bytes) = plan.run(&source, &Lanes::alone(block)).await?;

        let early = &mut self.segment.hashes.lock().early;
        early.count = self.count;
        early.add(nodes.into_iter(), bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::TestChain;
    use forkwood_state::options::Options;
    use forkwood_trees::{Field, Item, TreeId, Write};
    use std::sync::Arc;

    const TREE: TreeId = TreeId::PUBLIC_DATA;

    /// Half of the slots of each write are those of the write before it.
    fn write(number: u64) -> Arc<Write> {
        let item = |slot| Item { key: Field::from_noise(slot), value: number.into() };
        Write::default().with(TREE, (20 * number..20 * number + 40).map(item)).into()
    }

    // Whether a core is idle decides if a fork hashes early, so this calls what it would.
    #[tokio::test]
    async fn leaves_that_were_hashed_early_give_the_same_roots_and_pass_the_proof() {
        let chain = TestChain::seeded(20_000, Options::default());
        let mut view = chain.start.clone();
        let mut at_once = view.clone();
        at_once.cursors[TREE.at()].audience = crate::trail::Audience::of("another");

        for number in 0..13 {
            at_once.write(&write(number)).await.unwrap();
            view.write(&write(number)).await.unwrap();
            let cursor = &view.cursors[TREE.at()];
            if let Some(last) = &cursor.hashed {
                cursor.hash_leaves(last.count, last.overlay().unwrap(), &view.block).await.unwrap();
                assert!(cursor.segment.hashes.lock().early.nodes.len() >= 40);
            }
            if number % 3 == 0 {
                view.roots().await.unwrap();
            }
        }
        let roots = view.roots().await.unwrap();
        assert_eq!(roots, at_once.roots().await.unwrap());
        assert!(view.prove(&roots).await.is_ok());
    }
}
