//! Building a key index from the leaves, or widening one to the parts that have arrived.

use super::HeldParts;
use super::held_leaves::HeldLeaves;
use super::index::{Index, KEYS, keys_path};
use super::layout::{self, Layout};
use crate::keys::{FoldedKeys, KeysBuilder, Scope};
use crate::layer::table::LayerTable;
use forkwood_trees::{Code, Result, TreeId};
use rayon::{ThreadPoolBuilder, prelude::*};
use std::iter::successors;
use std::sync::Arc;

impl HeldParts {
    /// Widens each index that lacks a part. One for which that fails is noted as damaged, so that
    /// it is tried again once its leaves have been repaired. It blocks.
    pub fn index_all_parts(&self, layers: &LayerTable) -> Result<()> {
        let widen = |tree: TreeId| {
            let widened = in_own_pool(|| self.build_keys(&self.layouts[tree.at()], layers, true));
            widened.inspect_err(|_| self.damage.lock().keys.extend([tree]))
        };
        self.unindexed_trees().into_iter().map(widen).fold(Ok(()), Result::and)
    }

    /// Builds a tree's index again from the parts that are here. `layers` must have those that the
    /// parts have begun to fold. Folding waits meanwhile. It blocks.
    pub fn rebuild_keys(&self, layout: &Layout, layers: &LayerTable) -> Result<()> {
        in_own_pool(|| self.build_keys(layout, layers, false))
    }

    /// [`HeldParts::rebuild_keys`] if the index is damaged or lacks a part. Returns whether it was.
    pub fn repair_keys(&self, tree: TreeId, layers: &LayerTable) -> Result<bool> {
        let is_sound = |index: Arc<Index>| index.keys.scrub(&mut |_| Ok(())).is_ok();
        if !self.unindexed_trees().contains(&tree) && self.index(tree).is_none_or(is_sound) {
            return Ok(false);
        }
        tracing::warn!(%tree, "building the key index again");
        self.rebuild_keys(self.layout(tree)?, layers).map(|()| true)
    }

    /// If it `trusts_old`, it takes what it can from the present index, which is a tenth the size of
    /// its leaves.
    fn build_keys(&self, layout: &Layout, layers: &LayerTable, trusts_old: bool) -> Result<()> {
        let _writer = self.writer.lock();
        let (tree, held) = (layout.tree, self.held_of(layout.tree));
        let Some(block) = held.iter().map(|part| part.folding().started).max() else {
            return Ok(());
        };
        let started = self.held().iter().map(|part| part.folding().started).fold(block, Ord::max);
        let lineage = successors(layers.get(&started), |it| layers.get(&it.parent_number()));
        let later = &Vec::from_iter(lineage.take_while(|it| it.number() > block).cloned());
        // Parts are folded to different blocks, and may be torn. Layers bring them all to `block`.
        let (parts, newer) = (self.held_parts().of_tree(tree), <_>::default());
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

        let old = self.index(tree).filter(|old| trusts_old && old.keys.block() == block);
        let old = old.filter(|old| !old.parts.is_empty());
        let lacking = held.iter().filter(|it| old.iter().all(|old| !old.parts.contains(it.id)));
        let stripes =
            Vec::from_iter(lacking.flat_map(|it| layout.stripes_in(it.id, it.size(tree))));
        let parts = held.iter().map(|part| part.id.0).collect();
        let keys = match old.map(|old| old.keys.clone()) {
            Some(keys) if stripes.is_empty() && leaves.newer.is_empty() => {
                keys.set_parts(&parts);
                keys.sync()?;
                keys
            }
            old => {
                let draft = keys_path(&self.dir, tree).with_extension("draft");
                self.disk.remove_all(&draft)?;
                let builder = KeysBuilder::new(&self.disk, &draft)?;
                self.add_entries(&builder, &leaves, stripes)?;
                let scope = Scope { base: self.name, tree, parts };
                builder.finish_with(old.as_deref(), scope, block, &leaves)?;
                // A crash in between leaves no index, to be built again.
                let replace = || {
                    self.remove_index_files(tree)?;
                    self.disk.rename(&draft, &keys_path(&self.dir, tree))?;
                    self.disk.sync_dir(&self.dir.join(KEYS))?;
                    FoldedKeys::open(&self.disk, &keys_path(&self.dir, tree))
                };
                replace().inspect_err(|_| self.indexes[tree.at()].store(None))?.into()
            }
        };
        self.indexes[tree.at()].store(Some(Arc::new(Index { keys, parts: leaves.parts })));
        Ok(())
    }

    /// Adds the entries of the leaves in `stripes`, and in the groups that are newer than the files.
    fn add_entries(&self, to: &KeysBuilder, leaves: &HeldLeaves, stripes: Vec<u64>) -> Result<()> {
        let layout = leaves.layout;
        stripes.into_par_iter().try_for_each(|stripe| {
            let part = self.part(layout.part_of(stripe))?;
            part.warm_stripe(layout, stripe)?;
            let (size, mut entries) = (part.size(layout.tree), Vec::new());
            let groups = layout::groups_of(layout.kind, &layout::stripe_leaves(stripe, size));
            for at in groups.filter(|at| !leaves.newer.contains_key(at)) {
                leaves.list_stored(at, size, &mut entries)?;
            }
            to.add_unsorted(&entries)
        })?;
        let mut entries = Vec::new();
        for &at in leaves.newer.keys() {
            leaves.with_group(at, |group| leaves.list(at, group, |_, _| true, &mut entries))?;
        }
        to.add_unsorted(&entries)
    }
}

/// Commits use the shared pool, and would wait there until this was over.
fn in_own_pool(work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().div_ceil(2));
    pool.build().map_err(|error| Code::Overloaded.because(error.to_string()))?.install(work)
}
