//! The levels that are not stored: recomputing them from a group of leaves, and caching them.

use super::Block;
use crate::pace::Pace;
use crate::record::{NodeAt, group_leaves};
use forkwood_trees::{Field, Leaf, Result, TreeId, TreeKind};
use parking_lot::Mutex;

/// About half a slice of hashing.
const LEAVES_A_STEP: usize = 64;
const GROUPS_A_READ: usize = 128;

/// One group's nodes: its leaves' hashes, each level above them, and last its root.
#[derive(Clone, Copy)]
pub(crate) struct Below<'a>(&'a [Field]);

impl Below<'_> {
    #[inline]
    pub fn get(self, at: NodeAt) -> Field {
        let leaves = self.0.len().div_ceil(2);
        let width = leaves >> at.level;
        self.0[2 * (leaves - width) + (at.position as usize & (width - 1))]
    }
}

/// A tree and a [`Below`]. A group's root fixes all under it, so an entry is never out of date.
type Slot = Mutex<(TreeId, Vec<Field>)>;

/// Direct-mapped by position, so that a state that fits has no conflicts.
pub(crate) struct GroupHashes {
    append_only: Vec<Slot>,
    indexed: Vec<Slot>,
}

impl GroupHashes {
    pub fn new(bytes: u64) -> Self {
        let table = |kind, bytes| {
            let slot_bytes = size_of::<Slot>() + (2 * group_leaves(kind) - 1) * size_of::<Field>();
            (0..bytes as usize / slot_bytes).map(|_| Slot::default()).collect()
        };
        let append_only = table(TreeKind::AppendOnly, bytes / 3);
        Self { append_only, indexed: table(TreeKind::IndexedSet, bytes / 3 * 2) }
    }

    #[inline]
    fn slot(&self, tree: TreeId, kind: TreeKind, group: u64) -> Option<&Slot> {
        let table = if kind.is_indexed() { &self.indexed } else { &self.append_only };
        table.get((group as usize + table.len() * tree.at() * 9 / 16).checked_rem(table.len())?)
    }
}

impl Block {
    /// Visits what is below each group, given as its position and root, in any order.
    pub(super) async fn below_groups(
        &self,
        tree: TreeId,
        groups: &[(u64, Field)],
        mut visit: impl FnMut(usize, Below),
    ) -> Result<()> {
        let kind = self.hasher(tree).kind();
        let slot = |group| self.forest.group_hashes.slot(tree, kind, group).map(Mutex::lock);
        let mut missing = Vec::new();
        for (want, (group, root)) in groups.iter().enumerate() {
            match slot(*group).filter(|slot| slot.0 == tree && slot.1.last() == Some(root)) {
                Some(slot) => visit(want, Below(&slot.1)),
                None => missing.push(want),
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let (width, mut pace) = (group_leaves(kind), Pace::new());
        for missing in missing.chunks(GROUPS_A_READ) {
            let positions: Vec<u64> = missing.iter().map(|&want| groups[want].0).collect();
            let mut leaves = vec![Leaf::EMPTY; missing.len() * width];
            let read = self.groups(tree, &positions, |at, group| group.copy_to(&mut leaves, at));
            // Other blocks use the cache too, so nothing doubtful may enter it.
            self.if_still_valid(read.await)?;
            let steps = missing.chunks(LEAVES_A_STEP / width).zip(leaves.chunks(LEAVES_A_STEP));
            for (wants, leaves) in steps {
                pace.breathe().await;
                let mut hashed = self.hash_groups(tree, leaves);
                for (&want, below) in wants.iter().zip(hashed.chunks_mut(2 * width - 1)) {
                    let (group, root) = groups[want];
                    below[2 * width - 2] = root;
                    visit(want, Below(below));
                    if let Some(mut slot) = slot(group) {
                        slot.0 = tree;
                        slot.1.clear();
                        slot.1.reserve_exact(below.len());
                        slot.1.extend_from_slice(below);
                    }
                }
            }
        }
        Ok(())
    }

    /// The [`Below`] of each group in turn, with the roots left zero.
    fn hash_groups(&self, tree: TreeId, leaves: &[Leaf]) -> Vec<Field> {
        let hasher = self.hasher(tree);
        let width = group_leaves(hasher.kind());
        let mut hashed = vec![Field::ZERO; leaves.len() / width * (2 * width - 1)];
        let mut row = hasher.leaves(leaves);
        for level in 0..self.group_level(tree) {
            if level > 0 {
                row = hasher.nodes_above(level - 1, row.as_chunks().0);
            }
            let nodes = width >> level;
            for (below, row) in hashed.chunks_mut(2 * width - 1).zip(row.chunks(nodes)) {
                below[2 * (width - nodes)..][..nodes].copy_from_slice(row);
            }
        }
        hashed
    }
}
