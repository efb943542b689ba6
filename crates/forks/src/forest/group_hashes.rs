//! The cache of the levels inside a group, which are not stored.

use forkwood_state::record::{NodeAt, group_leaves};
use forkwood_trees::{Field, TreeId, TreeKind};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

/// One group's nodes: its leaves' hashes, each level above them, and last its root.
#[derive(Clone, Copy)]
pub struct Below<'a>(pub &'a [Field]);

impl Below<'_> {
    #[inline]
    pub(crate) fn get(self, at: NodeAt) -> Field {
        self.0[place_of(self.0.len().div_ceil(2), at)]
    }
}

/// Where a node is in the [`Below`] of a group of `leaves`.
#[inline]
pub(crate) fn place_of(leaves: usize, at: NodeAt) -> usize {
    let width = leaves >> at.level;
    2 * (leaves - width) + (at.position as usize & (width - 1))
}

/// The nodes to compute in one group.
#[derive(Clone, Copy)]
pub struct Needed {
    pub(crate) group: u64,
    /// One bit for each place of a [`Below`].
    places: u32,
    /// If the group is worth caching, its root, which names its entry.
    pub(crate) root: Option<Field>,
}

impl Needed {
    /// `nodes` and all that is under them.
    pub(crate) fn new(kind: TreeKind, group: u64, nodes: impl Iterator<Item = NodeAt>) -> Self {
        let under = |at: NodeAt| {
            (0..=at.level).fold(0, |places, level| {
                let first = NodeAt { level, position: at.first_leaf() >> level };
                let row: u32 = (1 << (1 << (at.level - level))) - 1;
                places | row << place_of(group_leaves(kind), first)
            })
        };
        Self { group, places: nodes.fold(0, |places, at| places | under(at)), root: None }
    }

    pub(crate) fn has(&self, place: usize) -> bool {
        self.root.is_some() || self.places >> place & 1 == 1
    }
}

/// A tree and a [`Below`]. A group's root fixes all under it, so an entry is never out of date.
type Slot = Mutex<(TreeId, Vec<Field>)>;

/// The cache of groups' inner levels. It is direct-mapped by position, so that a state that fits
/// has no conflicts.
///
/// A group enters only when it is asked for twice running in its slot. A path or a write needs a
/// third less hashing than an entry does, and in a large state most groups are not met again.
pub struct GroupHashes {
    append_only: Table,
    indexed: Table,
    pub(crate) budget_bytes: u64,
    pub filled_bytes: AtomicU64,
}

struct Table {
    slots: Vec<Slot>,
    /// For each slot, a few bits of the group that was last asked for there.
    last_asked: Vec<AtomicU16>,
}

impl GroupHashes {
    pub(crate) fn new(bytes: u64) -> Self {
        let table = |kind, bytes| {
            let slot_bytes = size_of::<Slot>() + (2 * group_leaves(kind) - 1) * size_of::<Field>();
            let slots = 0..bytes as usize / (slot_bytes + size_of::<AtomicU16>());
            let last_asked = slots.clone().map(|_| AtomicU16::default()).collect();
            Table { slots: slots.map(|_| Slot::default()).collect(), last_asked }
        };
        let append_only = table(TreeKind::AppendOnly, bytes / 3);
        let indexed = table(TreeKind::IndexedSet, bytes / 3 * 2);
        Self { append_only, indexed, budget_bytes: bytes, filled_bytes: AtomicU64::new(0) }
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
        let place = group as usize + table.slots.len() * tree.at() * 9 / 16;
        let slots = table.slots.len();
        let name = place.checked_div(slots)? * 257 + tree.at() + 1;
        Some((table, place % slots, name as u16))
    }

    /// Notes that the group is asked for, and tells whether that makes it worth caching.
    pub(crate) fn is_repeat(&self, tree: TreeId, kind: TreeKind, group: u64) -> bool {
        let Some((table, slot, name)) = self.find(tree, kind, group) else { return false };
        let is_repeat = table.last_asked[slot].load(Relaxed) == name;
        if !is_repeat {
            table.last_asked[slot].store(name, Relaxed);
        }
        is_repeat
    }

    /// [`GroupHashes::is_repeat`] for each of the groups.
    pub(crate) fn ask(&self, tree: TreeId, kind: TreeKind, groups: &[Needed]) -> Vec<bool> {
        groups.iter().map(|needed| self.is_repeat(tree, kind, needed.group)).collect()
    }

    #[inline]
    pub(crate) fn slot(
        &self,
        tree: TreeId,
        kind: TreeKind,
        needed: &Needed,
    ) -> Option<(&Slot, Field)> {
        let root = needed.root?;
        self.find(tree, kind, needed.group).map(|(table, slot, _)| (&table.slots[slot], root))
    }
}
