//! Checking that all that a trail read from its block is what the block really holds.
//!
//! A trail reads the leaves that it changes, and the siblings of their paths. Neither is copied for
//! this: a change shows what it took its leaf to be, and a node has a fingerprint of its siblings.

use super::Cursor;
use super::log::{Change, Effect};
use super::node::{Node, fingerprint};
use crate::block::{Block, PartialTree};
use forkwood_sched as sched;
use forkwood_state::record::{NodeAt, group_level};
use forkwood_trees::{Leaf, TreeHasher, TreeKind};
use std::collections::VecDeque;
use std::sync::Arc;

/// The items of one job, which with their siblings are about half a millisecond of checking.
const ITEMS_PER_JOB: usize = 1024;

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
        let top = self.overlay().expect("a cursor is hashed before it is proved").top().clone();
        let (tree, changes) = (self.tree, self.changes(0).await);
        let (kind, old_size) = (block.hasher(tree).kind(), block.size(tree));
        let items = 4 * changes.len();
        let leaves = sched::run_by_cost(items, {
            let proved = proved.clone();
            move || leaves_follow(&changes, kind, old_size, &proved)
        });
        let (above, subtrees) = cut(top, (items / ITEMS_PER_JOB).max(1));
        let check = |subtree: Node| {
            let (block, proved) = (block.clone(), proved.clone());
            async move { hashes_follow(&subtree, block.hasher(tree), &proved).then_some(()).ok_or(()) }
        };
        let below = sched::in_parallel(subtrees.into_iter().map(check).collect());
        let (leaves, below) = futures::join!(leaves, below);
        let follows = |node| run_follows(node, block.hasher(tree), proved);
        leaves && below.is_ok() && above.iter().all(follows)
    }
}

/// Whether the first change to each old leaf started from that leaf as it is in `proved`.
fn leaves_follow(changes: &[Change], kind: TreeKind, old_size: u64, proved: &PartialTree) -> bool {
    let level = group_level(kind);
    let mut is_changed = vec![false; proved.groups.leaves.len()];
    let mut to_old_leaves = changes.iter().enumerate().filter(|(_, it)| it.index < old_size);
    to_old_leaves.all(|(at, change)| {
        let Ok(group) = proved.groups.positions.binary_search(&(change.index >> level)) else {
            return false;
        };
        let place = (group << level) + (change.index as usize & ((1 << level) - 1));
        let old = proved.groups.leaves[place];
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

/// Whether every sibling that went into the hashes of `node`, or of a node below, is in `proved`.
fn hashes_follow(node: &Node, hasher: &TreeHasher, proved: &PartialTree) -> bool {
    run_follows(node, hasher, proved)
        && node.children.iter().flatten().all(|child| hashes_follow(child, hasher, proved))
}

/// The nodes near `top`, and the `count` or fewer subtrees below them.
fn cut(top: Node, count: usize) -> (Vec<Node>, Vec<Node>) {
    let mut above = Vec::new();
    let mut leaves = Vec::new();
    let mut open = VecDeque::from([top]);
    while leaves.len() + open.len() < count
        && let Some(node) = open.pop_front()
    {
        match node.children.clone() {
            Some(children) => {
                open.extend(children);
                above.push(node);
            }
            None => leaves.push(node),
        }
    }
    leaves.extend(open);
    (above, leaves)
}

/// Whether every sibling that went into the hashes of `node` itself is in `proved`.
fn run_follows(node: &Node, hasher: &TreeHasher, proved: &PartialTree) -> bool {
    let levels = node.level..node.level + node.hashes().len() as u8 - 1;
    let siblings = levels.into_iter().try_fold(0, |sum, level| {
        let sibling = NodeAt { level, position: node.first_leaf >> level ^ 1 };
        Some(fingerprint(sum, &proved.node(hasher, sibling)?))
    });
    siblings == Some(node.siblings)
}
