//! The levels that are not stored: recomputing them from a group of leaves, and caching them.

use super::{Block, Few};
use crate::record::{NodeAt, group_leaves, group_level};
use crate::sched::TimeSlice;
use forkwood_trees::{Field, Result, TreeId, TreeKind};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

/// About half a slice of hashing.
const LEAVES_PER_STEP: usize = 128;
const GROUPS_PER_READ: usize = 256;

/// One group's nodes: its leaves' hashes, each level above them, and last its root.
#[derive(Clone, Copy)]
pub(crate) struct Below<'a>(&'a [Field]);

impl Below<'_> {
    #[inline]
    pub fn get(self, at: NodeAt) -> Field {
        self.0[place_of(self.0.len().div_ceil(2), at)]
    }
}

/// Where a node is in the [`Below`] of a group of `leaves`.
#[inline]
fn place_of(leaves: usize, at: NodeAt) -> usize {
    let width = leaves >> at.level;
    2 * (leaves - width) + (at.position as usize & (width - 1))
}

/// The nodes to compute in one group.
#[derive(Clone, Copy)]
pub(crate) struct Needed {
    pub group: u64,
    /// One bit for each place of a [`Below`].
    places: u32,
    /// If the group is worth caching, its root, which names its entry.
    pub root: Option<Field>,
}

impl Needed {
    /// `nodes` and all that is under them.
    pub fn new(kind: TreeKind, group: u64, nodes: impl Iterator<Item = NodeAt>) -> Self {
        let under = |at: NodeAt| {
            (0..=at.level).fold(0, |places, level| {
                let first = NodeAt { level, position: at.first_leaf() >> level };
                let row: u32 = (1 << (1 << (at.level - level))) - 1;
                places | row << place_of(group_leaves(kind), first)
            })
        };
        Self { group, places: nodes.fold(0, |places, at| places | under(at)), root: None }
    }

    fn has(&self, place: usize) -> bool {
        self.root.is_some() || self.places >> place & 1 == 1
    }
}

/// A tree and a [`Below`]. A group's root fixes all under it, so an entry is never out of date.
type Slot = Mutex<(TreeId, Vec<Field>)>;

/// Direct-mapped by position, so that a state that fits has no conflicts.
///
/// A group enters only when it is asked for twice running in its slot. A path or a write needs a
/// third less hashing than an entry does, and in a large state most groups are not met again.
pub(crate) struct GroupHashes {
    append_only: Table,
    indexed: Table,
    pub filled_bytes: AtomicU64,
}

struct Table {
    slots: Vec<Slot>,
    /// For each slot, a few bits of the group that was last asked for there.
    last_asked: Vec<AtomicU16>,
}

impl GroupHashes {
    pub fn new(bytes: u64) -> Self {
        let table = |kind, bytes| {
            let slot_bytes = size_of::<Slot>() + (2 * group_leaves(kind) - 1) * size_of::<Field>();
            let slots = 0..bytes as usize / (slot_bytes + size_of::<AtomicU16>());
            let last_asked = slots.clone().map(|_| AtomicU16::default()).collect();
            Table { slots: slots.map(|_| Slot::default()).collect(), last_asked }
        };
        let append_only = table(TreeKind::AppendOnly, bytes / 3);
        let indexed = table(TreeKind::IndexedSet, bytes / 3 * 2);
        Self { append_only, indexed, filled_bytes: AtomicU64::new(0) }
    }

    /// Empties every entry, once the leaves that some were made from are in doubt.
    pub fn clear(&self) {
        for slot in self.append_only.slots.iter().chain(&self.indexed.slots) {
            let entry = std::mem::take(&mut slot.lock().1);
            self.filled_bytes.fetch_sub(size_of_val(&entry[..]) as u64, Relaxed);
        }
    }

    /// The group's table, its slot there, and which of that slot's groups it is.
    #[inline]
    fn find(&self, tree: TreeId, kind: TreeKind, group: u64) -> Option<(&Table, usize, u16)> {
        let table = if kind.is_indexed() { &self.indexed } else { &self.append_only };
        let (place, slots) =
            (group as usize + table.slots.len() * tree.at() * 9 / 16, table.slots.len());
        let name = place.checked_div(slots)? * 257 + tree.at() + 1;
        Some((table, place % slots, name as u16))
    }

    /// Notes that the group is asked for, and tells whether that makes it worth caching.
    pub fn is_repeat(&self, tree: TreeId, kind: TreeKind, group: u64) -> bool {
        let Some((table, slot, name)) = self.find(tree, kind, group) else { return false };
        let is_repeat = table.last_asked[slot].load(Relaxed) == name;
        if !is_repeat {
            table.last_asked[slot].store(name, Relaxed);
        }
        is_repeat
    }

    /// [`GroupHashes::is_repeat`] for each of the groups.
    pub(super) fn ask(&self, tree: TreeId, kind: TreeKind, groups: &[Needed]) -> Vec<bool> {
        groups.iter().map(|needed| self.is_repeat(tree, kind, needed.group)).collect()
    }

    #[inline]
    fn slot(&self, tree: TreeId, kind: TreeKind, needed: &Needed) -> Option<(&Slot, Field)> {
        let root = needed.root?;
        self.find(tree, kind, needed.group).map(|(table, slot, _)| (&table.slots[slot], root))
    }
}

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
        let (width, mut time_slice) = (group_leaves(self.hasher(tree).kind()), TimeSlice::new());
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
    pub fn below_read_groups(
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
        (0..groups.len()).filter(move |&want| {
            let slot = self.storage.group_hashes.slot(tree, kind, &groups[want]);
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
        let (kind, cache) = (self.hasher(tree).kind(), &self.storage.group_hashes);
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

    /// The [`Below`] of each group in turn, with the roots and what is not needed left zero.
    /// `leaves` are the hashes of their leaves.
    fn hash_groups(&self, tree: TreeId, groups: &[&Needed], leaves: &[Field]) -> Vec<Field> {
        let hasher = self.hasher(tree);
        let width = group_leaves(hasher.kind());
        let size = 2 * width - 1;
        let mut hashed = vec![Field::ZERO; groups.len() * size];
        // Each needed node of a level, as its group and its place there.
        let mut row = Vec::with_capacity(leaves.len());
        for level in 0..group_level(hasher.kind()) {
            let first = place_of(width, NodeAt { level, position: 0 });
            row.clear();
            for (group, needed) in groups.iter().enumerate() {
                let places = (first..first + (width >> level)).filter(|&place| needed.has(place));
                row.extend(places.map(|place| (group, place)));
            }
            let hashes = if level == 0 {
                let leaf = |&(group, place): &(usize, usize)| leaves[group * width + place];
                row.iter().map(leaf).collect()
            } else {
                let children = |&(group, place): &(usize, usize)| {
                    [0, 1].map(|side| hashed[group * size + 2 * (place - width) + side])
                };
                hasher.nodes_above(level - 1, &row.iter().map(children).collect::<Vec<_>>())
            };
            for (&(group, place), hash) in row.iter().zip(hashes) {
                hashed[group * size + place] = hash;
            }
        }
        hashed
    }
}
