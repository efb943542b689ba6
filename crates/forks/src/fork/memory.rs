//! What forks hold of memory, and what a request may add, for a server that shares it out.

use crate::view::View;
use forkwood_trees::{Item, Op, Read, TreeDigest, TreeId, TreeKind};
use serde::{Deserialize, Serialize};

/// A saved cursor for each tree.
pub(super) const CHECKPOINT_BYTES: u64 = 1024;
/// An appended leaf, once it is written and hashed.
pub(super) const LEAF_BYTES: u64 = 380;
/// A new key and its low leaf, with a dozen levels of hashes to themselves.
const KEY_BYTES: u64 = 1200;
/// The copies of an item's changes, and their plan, while they are hashed.
const HASHING_BYTES: u64 = 512;
/// A step as a peer sends it, and decoded.
const SENT_STEP_BYTES: u64 = 128;
/// Hashing this few items takes no memory to speak of.
const FEW_ITEMS: u64 = 1024;

/// The memory that some operations may need, besides that of their answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// What they add to their fork, if no other fork has done the same.
    pub growth_bytes: u64,
    /// What they need only while they run.
    pub scratch_bytes: u64,
}

impl Cost {
    /// That of taking a view's steps on another server.
    pub fn of_copying(view: &View) -> Self {
        let steps = view.cursors.iter().map(|cursor| {
            let added = cursor.size - view.block.size(cursor.tree) - u64::from(cursor.padding());
            let links = if view.block.hasher(cursor.tree).kind().is_indexed() { added } else { 0 };
            u64::from(cursor.change_count()) - links
        });
        let scratch_bytes = steps.sum::<u64>() * (HASHING_BYTES + SENT_STEP_BYTES);
        Self { growth_bytes: view.bytes(), scratch_bytes }
    }
}

/// Estimates the cost of one fork's requests.
pub(super) struct Estimator {
    kinds: Vec<TreeKind>,
}

impl Estimator {
    pub fn new(kinds: Vec<TreeKind>) -> Self {
        Self { kinds }
    }

    /// `unhashed_items` are those that the fork holds before `ops`.
    pub fn cost_of(&self, ops: &[Op], mut unhashed_items: u64) -> Cost {
        let mut cost = Cost::default();
        let mut hashed_items = 0;
        for op in ops {
            match op {
                Op::Write(write) => {
                    for (tree, items) in &write.trees {
                        cost.growth_bytes += self.write(*tree, items);
                        unhashed_items += items.len() as u64;
                    }
                }
                Op::Insert { tree, items, .. } => {
                    cost.growth_bytes += self.write(*tree, items);
                    unhashed_items += items.len() as u64;
                    hashed_items = hashed_items.max(unhashed_items);
                }
                // Its steps are there already, but perhaps not their hashes.
                Op::Match(digests) => {
                    let steps = digests.iter().map(|digest| digest.steps);
                    let steps = steps.filter(|steps| *steps <= TreeDigest::MAX_STEPS);
                    unhashed_items += steps.sum::<u64>();
                }
                Op::Checkpoint => cost.growth_bytes += CHECKPOINT_BYTES,
                // A path hashes only its own tree, so the count stays.
                Op::Read(
                    Read::Path { .. } | Read::Get { paths: true, .. } | Read::Multiproof { .. },
                ) => {
                    hashed_items = hashed_items.max(unhashed_items);
                }
                Op::Read(Read::Roots) | Op::Publish => {
                    hashed_items = hashed_items.max(std::mem::take(&mut unhashed_items));
                }
                _ => {}
            }
        }
        if hashed_items > FEW_ITEMS {
            cost.scratch_bytes = hashed_items * HASHING_BYTES;
        }
        cost
    }

    fn write(&self, tree: TreeId, items: &[Item]) -> u64 {
        let count = items.len() as u64;
        let is_indexed = self.kinds.get(tree.at()).is_some_and(|kind| kind.is_indexed());
        count * if is_indexed { KEY_BYTES } else { LEAF_BYTES }
    }
}
