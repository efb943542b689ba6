//! The levels that are not stored: recomputing them from a group of leaves, and caching them.

use super::{Block, Few};
use crate::forest::group_hashes::{Below, Needed, place_of};
use forkwood_sched::TimeSlice;
use forkwood_state::record::{NodeAt, group_leaves, group_level};
use forkwood_trees::{Field, Result, TreeId};
use smallvec::{SmallVec, smallvec};
use std::sync::atomic::Ordering::Relaxed;

/// The leaves hashed between two yields, which take about half a slice.
const LEAVES_PER_STEP: usize = 128;
const GROUPS_PER_READ: usize = 256;

/// The [`Below`] of some groups in turn. One group of any tree fits inline.
type Belows = SmallVec<[Field; 32]>;

impl Block {
    /// Visits what is below each group, in any order. Only its needed nodes may be read.
    pub(super) async fn below_groups(
        &self,
        tree: TreeId,
        groups: &[Needed],
        mut visit: impl FnMut(usize, Below),
    ) -> Result<()> {
        let mut missing = Vec::with_capacity(groups.len());
        missing.extend(self.visit_cached(tree, groups, &mut visit));
        let width = group_leaves(self.hasher(tree).kind());
        let mut time_slice = TimeSlice::new();
        for missing in missing.chunks(GROUPS_PER_READ) {
            let positions: Vec<u64> = missing.iter().map(|&want| groups[want].group).collect();
            let mut leaves = vec![Field::ZERO; missing.len() * width];
            let read =
                self.groups(tree, &positions, |at, group| group.copy_hashes_to(&mut leaves, at));
            // Other blocks use the cache too, so nothing doubtful may enter it.
            self.if_still_valid(read.await)?;
            let steps = missing.chunks(LEAVES_PER_STEP / width).zip(leaves.chunks(LEAVES_PER_STEP));
            for (wants, leaves) in steps {
                time_slice.yield_if_due().await;
                self.visit_hashed(tree, groups, wants, leaves, &mut visit);
            }
        }
        Ok(())
    }

    /// [`Block::below_groups`] for a few groups, given the hashes of all their leaves in turn.
    pub(crate) fn below_read_groups(
        &self,
        tree: TreeId,
        groups: &[Needed],
        leaves: &[Field],
        mut visit: impl FnMut(usize, Below),
    ) {
        let width = group_leaves(self.hasher(tree).kind());
        let missing: Few<usize> = self.visit_cached(tree, groups, &mut visit).collect();
        if missing.len() < groups.len() {
            let of_group = |&want: &usize| &leaves[want * width..][..width];
            let leaves: Vec<Field> = missing.iter().flat_map(of_group).copied().collect();
            self.visit_hashed(tree, groups, &missing, &leaves, &mut visit);
        } else {
            self.visit_hashed(tree, groups, &missing, leaves, &mut visit);
        }
    }

    /// Visits the groups that are cached, and gives the places of the others.
    fn visit_cached(
        &self,
        tree: TreeId,
        groups: &[Needed],
        visit: &mut impl FnMut(usize, Below),
    ) -> impl Iterator<Item = usize> {
        let kind = self.hasher(tree).kind();
        let cache = self.forest.group_hashes.load();
        (0..groups.len()).filter(move |&want| {
            let slot = cache.slot(tree, kind, &groups[want]);
            match slot.map(|(slot, root)| (slot.lock(), root)) {
                Some((slot, root)) if slot.0 == tree && slot.1.last() == Some(&root) => {
                    visit(want, Below(&slot.1));
                    false
                }
                _ => true,
            }
        })
    }

    /// Hashes and visits the `wants` among the groups, and caches those that have a root.
    fn visit_hashed(
        &self,
        tree: TreeId,
        groups: &[Needed],
        wants: &[usize],
        leaves: &[Field],
        visit: &mut impl FnMut(usize, Below),
    ) {
        if wants.is_empty() {
            return;
        }
        let kind = self.hasher(tree).kind();
        let cache = self.forest.group_hashes.load();
        let size = 2 * group_leaves(kind) - 1;
        let needed: Few<&Needed> = wants.iter().map(|&want| &groups[want]).collect();
        let mut hashed = self.hash_groups(tree, &needed, leaves);
        for (&want, below) in wants.iter().zip(hashed.chunks_mut(size)) {
            visit(want, Below(below));
            if let Some((slot, root)) = cache.slot(tree, kind, &groups[want]) {
                below[size - 1] = root;
                let mut slot = slot.lock();
                if slot.1.is_empty() {
                    cache.filled_bytes.fetch_add(size_of_val(below) as u64, Relaxed);
                }
                slot.0 = tree;
                slot.1.clear();
                slot.1.reserve_exact(below.len());
                slot.1.extend_from_slice(below);
            }
        }
    }

    /// Leaves the roots zero, and the nodes that are not needed. `leaves` are the hashes of the
    /// groups' leaves.
    fn hash_groups(&self, tree: TreeId, groups: &[&Needed], leaves: &[Field]) -> Belows {
        let hasher = self.hasher(tree);
        let width = group_leaves(hasher.kind());
        let size = 2 * width - 1;
        let mut hashed: Belows = smallvec![Field::ZERO; groups.len() * size];
        for (below, leaves) in hashed.chunks_mut(size).zip(leaves.chunks(width)) {
            below[..width].copy_from_slice(leaves);
        }
        // Each needed node of a level, as its group and its place there.
        let mut row = SmallVec::<[_; 8]>::new();
        for level in 1..group_level(hasher.kind()) {
            let first = place_of(width, NodeAt { level, position: 0 });
            row.clear();
            for (group, needed) in groups.iter().enumerate() {
                let places = (first..first + (width >> level)).filter(|&place| needed.has(place));
                row.extend(places.map(|place| (group, place)));
            }
            let children = |&(group, place): &(usize, usize)| {
                [0, 1].map(|side| hashed[group * size + 2 * (place - width) + side])
            };
            let pairs: SmallVec<[_; 8]> = row.iter().map(children).collect();
            for (&(group, place), hash) in row.iter().zip(hasher.nodes_above(level - 1, &pairs)) {
                hashed[group * size + place] = hash;
            }
        }
        hashed
    }
}
