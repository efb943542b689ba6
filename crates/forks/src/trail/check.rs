//! Checking that all that a trail read from its block is what the block really holds.
//!
//! A trail reads the leaves that it changes, and the siblings of their paths. Neither is copied for
//! this: a change shows what it took its leaf to be, and a node has a fingerprint of its siblings.

use super::Cursor;
use super::log::{Change, Effect};
use super::node::fingerprint;
use crate::block::{Block, Groups, PartialTree};
use forkwood_sched as sched;
use forkwood_state::record::{NodeAt, group_level};
use forkwood_trees::{Leaf, TreeHasher, TreeKind};
use std::ops::Range;
use std::sync::Arc;

/// With their siblings, about half a millisecond of checking.
const RUNS_PER_JOB: usize = 512;

impl Cursor {
    /// The groups that a proof of this trail needs: the block's that it changed, and that of the
    /// first position that it filled.
    pub(crate) async fn touched_groups(&self, block: &Block) -> Vec<u64> {
        self.groups_touched_from(block, 0).await
    }

    /// At least those that a proof up to number `start` lacks, and one if the trail has any.
    pub(crate) async fn groups_touched_from(&self, block: &Block, start: u32) -> Vec<u64> {
        let level = block.group_level(self.tree);
        let old_size = block.size(self.tree);
        let first_new = (self.size > old_size).then_some(old_size);
        let changes = self.changes(start.min(self.count.saturating_sub(1))).await;
        sched::run_by_cost(changes.len(), move || {
            let old = changes.iter().map(|change| change.index).filter(|&index| index < old_size);
            let mut groups: Vec<u64> = old.chain(first_new).map(|index| index >> level).collect();
            groups.sort_unstable();
            groups.dedup();
            groups
        })
        .await
    }

    /// Whether the changes and hashes up to here follow from `proved`. The cursor must be hashed.
    pub(crate) async fn follows_from(&self, block: &Arc<Block>, proved: &Arc<PartialTree>) -> bool {
        let tree = self.tree;
        let check = |runs: &[Run]| {
            let (block, proved, runs) = (block.clone(), proved.clone(), runs.to_vec());
            async move { Run::all_follow(&runs, block.hasher(tree), &proved).then_some(()).ok_or(()) }
        };
        let hashes = async {
            sched::in_parallel(self.runs().await.chunks(RUNS_PER_JOB).map(check).collect()).await
        };
        let (leaves, hashes) = futures::join!(self.started_from(block, &proved.groups), hashes);
        leaves && hashes.is_ok()
    }

    /// Whether each old leaf was taken to be as `groups` have it.
    pub(crate) async fn started_from(&self, block: &Block, groups: &Arc<Groups>) -> bool {
        let (changes, groups) = (self.changes(0).await, groups.clone());
        let (kind, old_size) = (block.hasher(self.tree).kind(), block.size(self.tree));
        let items = 4 * changes.len();
        sched::run_by_cost(items, move || leaves_follow(&changes, kind, old_size, &groups)).await
    }

    /// All that its hashes took from the block, by ascending first leaf. The cursor must be hashed.
    async fn runs(&self) -> Vec<Run> {
        let top = self.overlay().expect("a cursor is hashed before it is proved").top().clone();
        sched::run_by_cost(self.change_count() as usize, move || {
            let (mut runs, mut unvisited) = (Vec::new(), vec![&top]);
            while let Some(node) = unvisited.pop() {
                let levels = node.level..node.level + node.hashes().len() as u8 - 1;
                if !levels.is_empty() {
                    runs.push(Run { first_leaf: node.first_leaf, levels, siblings: node.siblings });
                }
                if let Some([left, right]) = &node.children {
                    right.prefetch();
                    unvisited.extend([right, left]);
                }
            }
            runs
        })
        .await
    }
}

/// The levels at which a node of an overlay was hashed with the block's nodes.
#[derive(Clone)]
struct Run {
    first_leaf: u64,
    levels: Range<u8>,
    /// The [`fingerprint`] of those nodes.
    siblings: u64,
}

impl Run {
    /// Whether every sibling that went into `runs` is in `proved`.
    fn all_follow(runs: &[Self], hasher: &TreeHasher, proved: &PartialTree) -> bool {
        runs.iter().all(|run| {
            let siblings = run.levels.clone().try_fold(0, |sum, level| {
                let sibling = NodeAt { level, position: run.first_leaf >> level ^ 1 };
                Some(fingerprint(sum, &proved.node(hasher, sibling)?))
            });
            siblings == Some(run.siblings)
        })
    }
}

/// Whether the first change to each old leaf started from that leaf as it is in `groups`.
fn leaves_follow(changes: &[Change], kind: TreeKind, old_size: u64, groups: &Groups) -> bool {
    let level = group_level(kind);
    let mut is_changed = vec![false; groups.leaves.len()];
    let mut to_old_leaves = changes.iter().enumerate().filter(|(_, it)| it.index < old_size);
    to_old_leaves.all(|(at, change)| {
        let Ok(group) = groups.positions.binary_search(&(change.index >> level)) else {
            return false;
        };
        let place = (group << level) + (change.index as usize & ((1 << level) - 1));
        let old = groups.leaves[place];
        let assumed = match change.effect {
            // The added leaf took over the link that its low leaf had.
            Effect::Link => {
                let Leaf { next_key, next_index, .. } = changes[at + 1].leaf;
                Leaf { next_key, next_index, ..change.leaf }
            }
            Effect::Update => Leaf { value: old.value, ..change.leaf },
            Effect::Add => unreachable!("leaves are added past the block's size"),
        };
        std::mem::replace(&mut is_changed[place], true) || assumed == old
    })
}
