//! The base's key indexes: one for each tree, of the leaves in all the parts that are here.
//!
//! They follow from those leaves, so they are never copied between servers. An index that is
//! missing, damaged, of another moment than the parts, or short of a part is built again.

use super::layout::{self, Layout, STRIPE_LEVEL};
use super::parts::PartSet;
use super::{Base, PartId, Record, part::Part};
use crate::keys::{Entry, FoldedKeys, KeysBuilder, Leaves, Scope};
use crate::layer::{Layer, table::LayerTable};
use crate::record::{Group, group_level};
use arc_swap::ArcSwapOption;
use forkwood_trees::{Code, Error, Field, Leaf, LeafIndex, Result, TreeId};
use rayon::{ThreadPoolBuilder, prelude::*};
use rustc_hash::FxHashMap;
use std::iter::successors;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// The directory of the indexes, in the base's.
pub const KEYS: &str = "keys";

/// One tree's index, with the parts whose every leaf up to its block has an entry.
pub(crate) struct Index {
    pub keys: Arc<FoldedKeys>,
    pub parts: PartSet,
}

/// By tree. `None` until an index has been built.
pub(super) type Indexes = Vec<ArcSwapOption<Index>>;

pub fn keys_path(base_dir: &Path, tree: TreeId) -> PathBuf {
    base_dir.join(KEYS).join(tree.to_string())
}

/// Whether this tree's entries have a reach. With one part, the entry below a key is always its
/// low leaf's, so a reach would only cost bytes and merging.
pub fn has_reach(layout: &Layout) -> bool {
    layout.kind.is_indexed() && layout.parts > 1
}

pub fn entry(layout: &Layout, index: u64, leaf: &Leaf) -> Entry {
    match has_reach(layout) {
        true => Entry::linked(leaf, LeafIndex(index)),
        false => Entry::whole(&leaf.key, LeafIndex(index)),
    }
}

/// The leaves of some parts. Groups in `newer` stand in for those in the parts' files.
struct HeldLeaves<'a> {
    base: &'a Base,
    layout: &'a Layout,
    parts: PartSet,
    newer: FxHashMap<u64, Vec<u8>>,
    /// The layers that follow, up to [`Base::started`]. No repair mends a group that one of them
    /// replaces, since no view reads it any more.
    later: &'a [Arc<Layer>],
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
    fn list_stored(&self, position: u64, size: u64, entries: &mut Vec<Entry>) -> Result<()> {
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

    fn with_group<T>(&self, group: u64, read: impl FnOnce(Group) -> T) -> Result<T> {
        let (layout, record) = (self.layout, Record::Group(group));
        let decode = |bytes: &[u8]| Group::decode(layout.kind, group, bytes).map(read);
        if let Some(bytes) = self.newer.get(&group) {
            return decode(bytes);
        }
        let found = self.base.part(layout.locate(record).part)?.with_record(layout, record, decode);
        found.map_err(|error| self.base.damaged_record(layout.tree, record, error))
    }

    /// Appends the entries of the group's leaves that `keep` accepts.
    fn list(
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

    fn holds_group(&self, group: u64) -> bool {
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
        self.layout.parts == 1 || self.parts.contains(self.layout.part_of(index.0 >> STRIPE_LEVEL))
    }
}

impl Base {
    pub(crate) fn index(&self, tree: TreeId) -> Option<Arc<Index>> {
        self.indexes[tree.at()].load_full()
    }

    /// The parts that can be read here.
    pub(crate) fn held_parts(&self) -> PartSet {
        self.parts.load().iter().flatten().map(|part| part.id).collect()
    }

    /// The held parts that every tree's index covers.
    pub(crate) fn indexed_parts(&self) -> PartSet {
        self.indexes.iter().fold(self.held_parts(), |parts, index| {
            index.load().as_ref().map_or(PartSet::default(), |it| parts.intersection(&it.parts))
        })
    }

    /// Opens each index that is of its tree and of the same moment as its parts. Returns why one
    /// is not.
    pub(super) fn open_indexes(&self) -> Option<Error> {
        let open = |layout: &Layout| {
            let path = keys_path(&self.dir, layout.tree);
            let keys = FoldedKeys::open(&self.disk, &path)?;
            let (scope, block) = (keys.scope(), keys.block());
            if scope.base != self.name() {
                return Err(Code::Corrupt.because("it is that of another base"));
            }
            let parts: PartSet = scope.parts.into_iter().map(PartId).collect();
            let is_newer =
                |part: &Arc<Part>| parts.contains(part.id) && part.folding().folded > block;
            if scope.tree != layout.tree
                || block > self.started()
                || self.held().iter().any(is_newer)
            {
                let message = format!("it is that of tree {} at block {block}", scope.tree);
                return Err(Code::Corrupt.because(message));
            }
            let parts = parts.intersection(&self.held_parts());
            self.indexes[layout.tree.at()]
                .store(Some(Arc::new(Index { keys: keys.into(), parts })));
            Ok(())
        };
        let faults =
            self.layouts.iter().filter_map(|layout| Some((layout.tree, open(layout).err()?)));
        let mut faults: Vec<(TreeId, Error)> = faults.collect();
        let (tree, error) = faults.pop().filter(|_| self.held().len() > 1)?;
        let message = format!("the key index of tree {tree} cannot be used: {}", error.message);
        Some(Code::Corrupt.because(message))
    }

    /// Loads what is locked in memory, in a few large reads, so that forks need not fetch it page
    /// by page after a start. It blocks, for as long as `go_on` says.
    pub(crate) fn load_resident(&self, go_on: &dyn Fn() -> bool) {
        for part in self.held() {
            for file in part.files() {
                while go_on() && file.map().load_resident() {}
            }
        }
        for index in self.layouts.iter().filter_map(|layout| self.index(layout.tree)) {
            index.keys.load_resident(go_on);
        }
    }

    /// The trees whose index lacks a part that is here.
    pub(crate) fn unindexed_trees(&self) -> Vec<TreeId> {
        let held = self.held_parts();
        let covered = |tree| self.index(tree).map_or(PartSet::default(), |index| index.parts);
        let trees = self.layouts.iter().map(|layout| layout.tree);
        trees.filter(|&tree| !held.is_subset(&covered(tree))).collect()
    }

    /// Stops trusting the indexes for a part that is leaving. The caller holds the writer's lock.
    pub(super) fn unindex(&self, part: PartId) {
        for slot in &self.indexes {
            if let Some(index) = slot.load_full() {
                let parts = index.parts.difference(&PartSet::from_iter([part]));
                slot.store(Some(Arc::new(Index { keys: index.keys.clone(), parts })));
            }
        }
    }

    /// Adds the leaves of `step`, whose records are written, to a tree's index. It does not sync.
    /// `later` are the other layers of this fold. `give_way` is called before each step of merging.
    pub(super) fn fold_keys(
        &self,
        layout: &Layout,
        step: &[Arc<Layer>],
        later: &[Arc<Layer>],
        give_way: &mut dyn FnMut() -> Result<()>,
    ) -> Result<()> {
        let (Some(index), Some(last)) = (self.index(layout.tree), step.last()) else {
            return Ok(());
        };
        let (tree, keys) = (layout.tree, &index.keys);
        let leaves =
            HeldLeaves { base: self, layout, parts: index.parts, newer: <_>::default(), later };
        let mut entries = Vec::new();
        for layer in step.iter().filter(|layer| layer.number() > keys.block()) {
            if !has_reach(layout) {
                let own = layer.keys(tree)?.into_iter().filter(|(_, at)| leaves.is_held(*at));
                entries.extend(own.map(Entry::from));
                continue;
            }
            // A leaf that links to a new one has a shorter gap than its entry says.
            let first_new = layer.added(tree).start;
            let is_changed = |at, leaf: &Leaf| at >= first_new || leaf.next_index.0 >= first_new;
            for (position, ordinal) in layer.positions(tree)?.into_iter().zip(0..) {
                if leaves.holds_group(position) {
                    let group = layer.group(tree, ordinal, position)?;
                    leaves.list(position, group, is_changed, &mut entries);
                }
            }
        }
        keys.narrow(&index.parts.iter().map(|part| part.0).collect());
        let added = keys.add_throttled(last.number(), &entries, &leaves, give_way);
        let merges = added.map_err(|error| self.damaged_keys(tree, error))?;
        self.key_merges.fetch_add(merges, Relaxed);
        Ok(())
    }

    /// Builds each index that lacks a part. One that cannot be built is noted as damaged, so that
    /// it is tried again once its leaves have been repaired. It blocks.
    pub(crate) fn index_all_parts(&self, layers: &LayerTable) -> Result<()> {
        let rebuild = |tree: TreeId| {
            let rebuilt = self.rebuild_keys(&self.layouts[tree.at()], layers);
            rebuilt.inspect_err(|_| self.damage.lock().keys.extend([tree]))
        };
        self.unindexed_trees().into_iter().map(rebuild).fold(Ok(()), Result::and)
    }

    /// Builds a tree's index again from the parts that are here. `layers` must have those that the
    /// parts have begun to fold. Folding waits meanwhile. It blocks.
    pub(crate) fn rebuild_keys(&self, layout: &Layout, layers: &LayerTable) -> Result<()> {
        // Commits use the shared pool, and would wait there until this was over.
        let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().div_ceil(2));
        let pool = pool.build().map_err(|error| Code::Overloaded.because(error.to_string()))?;
        pool.install(|| self.build_keys(layout, layers))
    }

    fn build_keys(&self, layout: &Layout, layers: &LayerTable) -> Result<()> {
        let _writer = self.writer.lock();
        let (tree, held) = (layout.tree, &self.held()[1..]);
        let Some(block) = held.iter().map(|part| part.folding().started).max() else {
            return Ok(());
        };
        let lineage = successors(layers.get(&self.started()), |it| layers.get(&it.parent_number()));
        let later = &Vec::from_iter(lineage.take_while(|it| it.number() > block).cloned());
        // Parts are folded to different blocks, and may be torn. Layers bring them all to `block`.
        let (parts, newer) = (self.held_parts(), <_>::default());
        let mut leaves = HeldLeaves { base: self, layout, parts, newer, later };
        let mut at = block;
        while held.iter().any(|part| part.folding().folded < at) {
            let lacking = || Code::Unavailable.because(format!("layer {at} is not at hand"));
            let layer = layers.get(&at).ok_or_else(lacking)?;
            for found in layer.groups(tree) {
                let (position, bytes) = found?;
                if leaves.holds_group(position) {
                    leaves.newer.entry(position).or_insert_with(|| bytes.to_portable());
                }
            }
            at = layer.parent_number();
        }

        let path = keys_path(&self.dir, tree);
        let draft = path.with_extension("draft");
        self.disk.remove_all(&draft)?;
        let builder = KeysBuilder::new(&self.disk, &draft)?;
        for part in held {
            let size = part.size(tree);
            let own = layout::stripes(size).into_par_iter();
            own.filter(|&stripe| layout.part_of(stripe) == part.id).try_for_each(|stripe| {
                part.warm_stripe(layout, stripe)?;
                let mut entries = Vec::new();
                let groups = layout::groups_of(layout.kind, &layout::stripe_leaves(stripe, size));
                for at in groups.filter(|at| !leaves.newer.contains_key(at)) {
                    leaves.list_stored(at, size, &mut entries)?;
                }
                builder.add_unsorted(&entries)
            })?;
        }
        let mut entries = Vec::new();
        for &at in leaves.newer.keys() {
            leaves.with_group(at, |group| leaves.list(at, group, |_, _| true, &mut entries))?;
        }
        builder.add_unsorted(&entries)?;
        let scope =
            Scope { base: self.name(), tree, parts: held.iter().map(|part| part.id.0).collect() };
        builder.finish(scope, block, &leaves)?;

        // Readers keep the old index's mappings. A crash in between leaves none, to be built again.
        let replaced = (|| {
            self.disk.remove_all(&path)?;
            self.disk.rename(&draft, &path)?;
            self.disk.sync_dir(&self.dir.join(KEYS))?;
            FoldedKeys::open(&self.disk, &path)
        })();
        let index = replaced.map(|keys| Arc::new(Index { keys: keys.into(), parts: leaves.parts }));
        self.indexes[tree.at()].store(index.as_ref().ok().cloned());
        index.map(drop)
    }
}
