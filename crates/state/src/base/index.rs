//! The base's key indexes: one for each tree, of the leaves in all the parts that are here.
//!
//! They follow from those leaves, so they are never copied between servers. An index that is
//! missing, damaged, of another moment than the parts, or short of a part is built again, in the
//! last case from its own entries and the leaves that it lacks.

use super::held_leaves::HeldLeaves;
use super::layout::Layout;
use super::parts::PartSet;
use super::{HeldParts, PartId, part::Part};
use crate::keys::{Entry, FoldedKeys, KeysBuilder, Leaves};
use crate::layer::Layer;
use arc_swap::ArcSwapOption;
use forkwood_trees::{BlockNumber, Code, Error, Leaf, Result, TreeId};
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub use super::held_leaves::{entry, has_reach};

/// The directory of the indexes, in the base's.
pub const KEYS: &str = "keys";

/// One tree's index, with the parts whose every leaf up to its block has an entry.
pub struct Index {
    pub keys: Arc<FoldedKeys>,
    pub parts: PartSet,
}

impl Index {
    /// Whether it has every leaf of a base that is all here.
    #[inline]
    pub(crate) fn covers_all(&self, layout: &Layout) -> bool {
        self.parts.len() == layout.cut.parts().into()
    }
}

/// Sorted entries of parts that have yet to join their tree's index. Folds do not outdate those of a
/// full stripe: its keys are final, and an old reach stays an upper bound.
pub(super) struct Draft {
    pub builder: KeysBuilder,
    pub parts: PartSet,
    /// The stripes whose every leaf it has.
    pub stripes: HashSet<u64>,
}

/// By tree. `None` until an index has been built.
pub(super) type Indexes = Vec<ArcSwapOption<Index>>;

pub fn keys_path(base_dir: &Path, tree: TreeId) -> PathBuf {
    base_dir.join(KEYS).join(tree.to_string())
}

impl HeldParts {
    pub(super) fn draft_path(&self, tree: TreeId) -> PathBuf {
        keys_path(&self.dir, tree).with_extension("draft")
    }

    pub fn index(&self, tree: TreeId) -> Option<Arc<Index>> {
        self.indexes[tree.at()].load_full()
    }

    pub(super) fn all_indexes(&self) -> impl Iterator<Item = Arc<Index>> {
        self.indexes.iter().filter_map(ArcSwapOption::load_full)
    }

    /// The held parts that the index of each of their trees covers.
    pub fn indexed_parts(&self) -> PartSet {
        self.indexed_among(&self.parts.load().ids)
    }

    pub(super) fn indexed_among(&self, parts: &PartSet) -> PartSet {
        self.indexed_in(parts, |_| true)
    }

    /// Those of the `parts` that no index of a tree that `is_asked` lacks.
    pub(super) fn indexed_in(&self, parts: &PartSet, is_asked: impl Fn(TreeId) -> bool) -> PartSet {
        let mut indexed = parts.clone();
        let trees = self.layouts.iter().zip(&self.indexes).filter(|it| is_asked(it.0.tree));
        for (layout, index) in trees.filter(|(layout, _)| parts.has_tree(layout.tree)) {
            let mut lacking = parts.of_tree(layout.tree);
            if let Some(index) = index.load().as_ref() {
                lacking = lacking.difference(&index.parts);
            }
            if !lacking.is_empty() {
                indexed = indexed.difference(&lacking);
            }
        }
        indexed
    }

    /// Opens each index that is of its tree and of the same moment as its parts. Returns why one
    /// is not. No fold here has begun past `started`. Only a tree that `has_one` can be at fault.
    pub fn open_indexes(
        &self,
        started: BlockNumber,
        has_one: impl Fn(TreeId) -> bool,
    ) -> Option<Error> {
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
            if scope.tree != layout.tree || block > started || self.held().iter().any(is_newer) {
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
        let faults = faults.filter(|(tree, _)| has_one(*tree) && !self.held_of(*tree).is_empty());
        let (tree, error) = Vec::from_iter(faults).pop()?;
        let message = format!("the key index of tree {tree} cannot be used: {}", error.message);
        Some(Code::Corrupt.because(message))
    }

    /// Loads what is locked in memory, in a few large reads, so that forks need not fetch it page
    /// by page after a start. It blocks, for as long as `go_on` says.
    pub fn load_resident(&self, go_on: &dyn Fn() -> bool) {
        for part in self.held() {
            for file in part.files() {
                while go_on() && file.map().load_resident() {}
            }
        }
        self.all_indexes().for_each(|index| index.keys.load_resident(go_on));
    }

    /// Makes the filters that the indexes lack, for as long as `go_on` says. It blocks.
    pub fn make_filters(&self, go_on: &dyn Fn() -> bool) {
        for layout in self.layouts.iter() {
            if let Some(index) = self.index(layout.tree)
                && let Err(error) = index.keys.make_filters(has_reach(layout), go_on)
            {
                self.damaged_keys(layout.tree, error);
            }
        }
    }

    /// The trees whose index lacks a part that is here.
    pub fn unindexed_trees(&self) -> Vec<TreeId> {
        let held = self.held_parts();
        let covered = |tree| self.index(tree).map_or(PartSet::default(), |it| it.parts.clone());
        let trees = self.layouts.iter().map(|layout| layout.tree);
        trees.filter(|&tree| !held.of_tree(tree).is_subset(&covered(tree))).collect()
    }

    /// Stops trusting the indexes for a part that is leaving. The caller holds the writer's lock.
    pub(super) fn unindex(&self, part: PartId) {
        for (tree, _) in self.drafts.lock().extract_if(.., |_, draft| draft.parts.contains(part)) {
            let _or_the_next_build_does = self.disk.remove_all(&self.draft_path(tree));
        }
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
        let (parts, newer) = (index.parts.clone(), <_>::default());
        let leaves = HeldLeaves { base: self, layout, parts, newer, later };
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
        keys.set_parts(&index.parts.iter().map(|part| part.0).collect());
        let added = keys.add_throttled(last.number(), &entries, &leaves, give_way);
        let merges = added.map_err(|error| self.damaged_keys(tree, error))?;
        self.key_merges.fetch_add(merges, Relaxed);
        Ok(())
    }

    /// Deletes a tree's index. Readers keep its mappings, and a crash leaves all of it or none.
    pub fn discard_index(&self, tree: TreeId) -> Result<()> {
        self.indexes[tree.at()].store(None);
        self.remove_index_files(tree)
    }

    pub(super) fn remove_index_files(&self, tree: TreeId) -> Result<()> {
        let path = keys_path(&self.dir, tree);
        let leaving = path.with_extension("leaving");
        self.disk.remove_all(&leaving)?;
        if path.try_exists()? {
            self.disk.rename(&path, &leaving)?;
            self.disk.sync_dir(&self.dir.join(KEYS))?;
        }
        Ok(self.disk.remove_all(&leaving)?)
    }
}
