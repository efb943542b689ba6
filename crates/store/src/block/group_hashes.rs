//! The levels that are not stored: recomputing them from a group of leaves, and caching them.

use super::Block;
use crate::pace::Pace;
use crate::record::{GROUP_LEAVES, GROUP_LEVEL, NodeAt};
use forkwood_trees::{Field, Leaf, Result, TreeId};
use parking_lot::Mutex;

const BELOW: usize = 2 * GROUP_LEAVES - 2;
/// About a slice of hashing.
const GROUPS_A_STEP: usize = 8;
const GROUPS_A_READ: usize = 128;

/// The nodes under one group's root: the leaves' hashes, then each level above them.
#[derive(Clone, Copy)]
pub(crate) struct Below([Field; BELOW]);

impl Below {
    #[inline]
    pub fn get(&self, at: NodeAt) -> Field {
        let width = GROUP_LEAVES >> at.level;
        self.0[2 * (GROUP_LEAVES - width) + at.position as usize % width]
    }
}

/// An entry is named by the group's root, which fixes all below it, so it is never out of date.
struct Entry {
    tree: TreeId,
    root: Field,
    below: Below,
}

/// Direct-mapped by position, so that a state that fits has no conflicts.
pub(crate) struct GroupHashes(Vec<Mutex<Option<Box<Entry>>>>);

impl GroupHashes {
    pub fn new(bytes: u64) -> Self {
        let slots = bytes as usize / (size_of::<Entry>() + 32);
        Self((0..slots).map(|_| Mutex::default()).collect())
    }

    #[inline]
    fn slot(&self, tree: TreeId, group: u64) -> Option<&Mutex<Option<Box<Entry>>>> {
        let slots = self.0.len();
        self.0.get((group as usize + slots * tree.at() * 3 / 8).checked_rem(slots)?)
    }
}

impl Block {
    /// Visits what is below each group, given as its position and root, in any order.
    pub(super) async fn below_groups(
        &self,
        tree: TreeId,
        groups: &[(u64, Field)],
        mut visit: impl FnMut(usize, &Below),
    ) -> Result<()> {
        let cache = &self.forest.group_hashes;
        let mut missing = Vec::new();
        for (want, &(group, root)) in groups.iter().enumerate() {
            let entry = cache.slot(tree, group).map(Mutex::lock);
            match entry.as_ref().and_then(|entry| entry.as_deref()) {
                Some(entry) if (entry.tree, entry.root) == (tree, root) => {
                    visit(want, &entry.below)
                }
                _ => missing.push(want),
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let mut pace = Pace::new();
        for missing in missing.chunks(GROUPS_A_READ) {
            let positions: Vec<u64> = missing.iter().map(|&want| groups[want].0).collect();
            let mut leaves = vec![[Leaf::EMPTY; GROUP_LEAVES]; missing.len()];
            let read = self.groups(tree, &positions, |at, group| leaves[at] = group.leaves()).await;
            // Other blocks use the cache too, so nothing doubtful may enter it.
            self.if_still_valid(read)?;
            for (wants, leaves) in missing.chunks(GROUPS_A_STEP).zip(leaves.chunks(GROUPS_A_STEP)) {
                pace.breathe().await;
                for (&want, below) in wants.iter().zip(self.hash_groups(tree, leaves)) {
                    visit(want, &below);
                    let (group, root) = groups[want];
                    if let Some(slot) = cache.slot(tree, group) {
                        *slot.lock() = Some(Box::new(Entry { tree, root, below }));
                    }
                }
            }
        }
        Ok(())
    }

    fn hash_groups(&self, tree: TreeId, groups: &[[Leaf; GROUP_LEAVES]]) -> Vec<Below> {
        let hasher = self.hasher(tree);
        let mut below = vec![Below([Field::ZERO; BELOW]); groups.len()];
        let mut row = hasher.leaves(groups.as_flattened());
        for level in 0..GROUP_LEVEL {
            if level > 0 {
                row = hasher.nodes_above(level - 1, row.as_chunks().0);
            }
            let width = GROUP_LEAVES >> level;
            for (below, row) in below.iter_mut().zip(row.chunks(width)) {
                below.0[2 * (GROUP_LEAVES - width)..][..width].copy_from_slice(row);
            }
        }
        below
    }
}
