//! The leaves of the parts that are here, as a key index sees them.

use super::layout::{Layout, STRIPE_LEVEL};
use super::parts::PartSet;
use super::{Cut, HeldParts, Record};
use crate::keys::{Entry, Leaves};
use crate::layer::Layer;
use crate::record::{Group, group_level};
use forkwood_trees::{Field, Leaf, LeafIndex, Result};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Whether this tree's entries have a reach. With one part, the entry below a key is always its
/// low leaf's, so a reach would only cost bytes and merging.
pub fn has_reach(layout: &Layout) -> bool {
    layout.kind.is_indexed() && layout.cut != Cut::Whole
}

pub fn entry(layout: &Layout, index: u64, leaf: &Leaf) -> Entry {
    match has_reach(layout) {
        true => Entry::linked(leaf, LeafIndex(index)),
        false => Entry::whole(&leaf.key, LeafIndex(index)),
    }
}

/// The leaves of some parts. Groups in `newer` stand in for those in the parts' files.
pub(super) struct HeldLeaves<'a> {
    pub base: &'a HeldParts,
    pub layout: &'a Layout,
    pub parts: PartSet,
    pub newer: FxHashMap<u64, Vec<u8>>,
    /// The layers that follow, up to [`Base::started`]. No repair repairs a group that one of them
    /// replaces, since no view reads it any more.
    pub later: &'a [Arc<Layer>],
}

impl HeldLeaves<'_> {
    /// A version of the group from a later layer. Its leaves have the same keys, but other links.
    #[cold]
    fn later_group(&self, position: u64) -> Option<Group<'_>> {
        let tree = self.layout.tree;
        self.later.iter().find_map(|layer| {
            let ordinal = layer.positions(tree).ok()?.binary_search(&position).ok()?;
            layer.group(tree, ordinal as u32, position).ok()
        })
    }

    /// Appends the entries of the leaves that a part of this `size` has in a group.
    pub fn list_stored(&self, position: u64, size: u64, entries: &mut Vec<Entry>) -> Result<()> {
        let listed = self.with_group(position, |it| self.list(position, it, |_, _| true, entries));
        listed.or_else(|error| {
            let (group, level) = (self.later_group(position), group_level(self.layout.kind));
            let group = group.ok_or(error)?;
            let leaves = (position << level..size.min((position + 1) << level))
                .map(|index| (LeafIndex(index), group.leaf(index)))
                .filter(|(_, leaf)| !leaf.is_empty());
            entries.extend(leaves.map(|(index, leaf)| Entry::whole(&leaf.key, index)));
            Ok(())
        })
    }

    pub fn with_group<T>(&self, group: u64, read: impl FnOnce(Group) -> T) -> Result<T> {
        let (layout, record) = (self.layout, Record::Group(group));
        let decode = |bytes: &[u8]| Group::decode(layout.kind, group, bytes).map(read);
        if let Some(bytes) = self.newer.get(&group) {
            return decode(bytes);
        }
        let found = self.base.part(layout.locate(record).part)?.with_record(layout, record, decode);
        found.map_err(|error| self.base.damaged_record(layout.tree, record, error))
    }

    /// Appends the entries of the group's leaves that `keep` accepts.
    pub fn list(
        &self,
        position: u64,
        group: Group,
        keep: impl Fn(u64, &Leaf) -> bool,
        entries: &mut Vec<Entry>,
    ) {
        let level = group_level(self.layout.kind);
        for index in position << level..(position + 1) << level {
            let leaf = group.leaf(index);
            if !leaf.is_empty() && keep(index, &leaf) {
                entries.push(entry(self.layout, index, &leaf));
            }
        }
    }

    pub fn holds_group(&self, group: u64) -> bool {
        self.is_held(LeafIndex(group << group_level(self.layout.kind)))
    }
}

impl Leaves for HeldLeaves<'_> {
    /// A key never changes, so any version of its group will do.
    fn key_at(&self, index: LeafIndex) -> Result<Field> {
        let group = index.0 >> group_level(self.layout.kind);
        let key = |leaves: Group| leaves.leaf(index.0).key;
        self.with_group(group, key).or_else(|error| self.later_group(group).map(key).ok_or(error))
    }

    #[inline]
    fn is_held(&self, index: LeafIndex) -> bool {
        self.layout.cut == Cut::Whole
            || self.parts.contains(self.layout.part_of(index.0 >> STRIPE_LEVEL))
    }
}
