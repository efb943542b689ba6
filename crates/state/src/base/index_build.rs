//! Building a key index from the leaves, or widening one to the parts that have arrived.

use super::HeldParts;
use super::held_leaves::HeldLeaves;
use super::index::{Draft, Index, KEYS, keys_path};
use super::layout::{self, Layout};
use super::part::Part;
use crate::keys::{FoldedKeys, KeysBuilder, Scope};
use crate::layer::table::LayerTable;
use forkwood_trees::{Code, Result, TreeId};
use rayon::{ThreadPoolBuilder, prelude::*};
use std::collections::{BTreeSet, HashSet};
use std::iter::successors;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// Widening takes what it can from the present index, which is a tenth the size of its leaves.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    FromLeaves,
    Widen,
    WidenOnceDoubled,
}

impl HeldParts {
    /// Widens each index that lacks a part. One for which that fails is noted as damaged, so that
    /// it is tried again once its leaves have been repaired. It blocks.
    pub fn index_all_parts(&self, layers: &LayerTable) -> Result<()> {
        self.index_arrivals(layers, &BTreeSet::new())
    }

    /// [`HeldParts::index_all_parts`], but of a tree of which more parts are `coming` it only sorts
    /// the new entries, until they are as many as the old. So taking any number of parts writes each
    /// entry a few times, and not once for each later part.
    pub fn index_arrivals(&self, layers: &LayerTable, coming: &BTreeSet<TreeId>) -> Result<()> {
        let widen = |tree: TreeId| {
            let way = if coming.contains(&tree) { Way::WidenOnceDoubled } else { Way::Widen };
            let widened = in_own_pool(|| self.build_keys(&self.layouts[tree.at()], layers, way));
            widened.inspect_err(|_| self.damage.lock().keys.extend([tree]))
        };
        self.unindexed_trees().into_iter().map(widen).fold(Ok(()), Result::and)
    }

    /// Builds a tree's index again from the parts that are here. `layers` must have those that the
    /// parts have begun to fold. Folding waits meanwhile. It blocks.
    pub fn rebuild_keys(&self, layout: &Layout, layers: &LayerTable) -> Result<()> {
        in_own_pool(|| self.build_keys(layout, layers, Way::FromLeaves))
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

    fn build_keys(&self, layout: &Layout, layers: &LayerTable, way: Way) -> Result<()> {
        let _writer = self.writer.lock();
        let trusts_old = way != Way::FromLeaves;
        // After an error it may have only some entries of a stripe, so only success puts it back.
        let draft = self.drafts.lock().remove(&layout.tree).filter(|_| trusts_old);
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
        let stripes_of = |it: &Arc<Part>| layout.stripes_in(it.id, it.size(tree));
        let mut stripes = Vec::from_iter(lacking.clone().flat_map(stripes_of));
        let arrived = lacking.map(|it| it.id).collect();
        let may_wait = way == Way::WidenOnceDoubled
            && leaves.newer.is_empty()
            && 2 * stripes.len() < held.iter().flat_map(stripes_of).count();
        let parts = held.iter().map(|part| part.id.0).collect();
        let keys = match old.map(|old| old.keys.clone()) {
            Some(keys) if stripes.is_empty() && leaves.newer.is_empty() => {
                keys.set_parts(&parts);
                keys.sync()?;
                keys
            }
            old => {
                let path = self.draft_path(tree);
                let (builder, mut sorted) = match draft.filter(|_| leaves.newer.is_empty()) {
                    Some(Draft { builder, stripes, .. }) => (builder, stripes),
                    None => {
                        self.disk.remove_all(&path)?;
                        (KeysBuilder::new(&self.disk, &path)?, HashSet::new())
                    }
                };
                stripes.retain(|stripe| !sorted.contains(stripe));
                if may_wait {
                    let size = held.iter().map(|it| it.size(tree)).min().unwrap_or(0);
                    stripes.retain(|stripe| (stripe + 1) << layout::STRIPE_LEVEL <= size);
                    sorted.extend(&stripes);
                    self.add_entries(&builder, &leaves, stripes)?;
                    self.drafts
                        .lock()
                        .insert(tree, Draft { builder, parts: arrived, stripes: sorted });
                    return Ok(());
                }
                self.add_entries(&builder, &leaves, stripes)?;
                let scope = Scope { base: self.name, tree, parts };
                builder.finish_with(old.as_deref(), scope, block, &leaves)?;
                // A crash in between leaves no index, to be built again.
                let replace = || {
                    self.remove_index_files(tree)?;
                    self.disk.rename(&path, &keys_path(&self.dir, tree))?;
                    self.disk.sync_dir(&self.dir.join(KEYS))?;
                    FoldedKeys::open(&self.disk, &keys_path(&self.dir, tree))
                };
                let keys = replace().inspect_err(|_| self.indexes[tree.at()].store(None))?;
                self.keys_indexed.fetch_add(keys.entries(), Relaxed);
                keys.into()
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
