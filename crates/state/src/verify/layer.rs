//! Checks layers, given that what lies below them is sound. Every node is reached by its links.

use crate::base::layout::Layout;
use crate::disk_state::{ALL_WRITTEN, DiskState, DiskTree, IsWritten};
use crate::layer::Layer;
use crate::record::{NodeAt, group_level};
use forkwood_trees::{Field, Leaf, LeafIndex, Result};
use rayon::prelude::*;

const NODES_PER_BATCH: usize = 4096;

impl DiskState<'_> {
    /// Checks every layer, on all cores. An error from `go_on` ends it.
    ///
    /// If each piece of the base was proved at some block up to the oldest, this proves the whole
    /// state: a record that no layer has is the same at all those blocks.
    pub fn verify_window(self, go_on: &(dyn Fn() -> Result<()> + Sync)) -> Result<()> {
        let verify =
            |layer: &std::sync::Arc<Layer>| go_on().and_then(|()| self.verify_layer(layer));
        Vec::from_iter(self.layer_set.layers.values()).into_par_iter().try_for_each(verify)
    }

    /// Of a layer whose fold has begun, only what is still to be read is hashed.
    pub fn verify_layer(self, layer: &Layer) -> Result<()> {
        self.verify_layer_over(layer, ALL_WRITTEN)
    }

    pub(super) fn verify_layer_over(self, layer: &Layer, is_written: IsWritten) -> Result<()> {
        layer.check_body()?;
        layer.verify_links(self.layer_set)?;
        let oldest = self.base.started();
        for layout in self.base.layouts.iter() {
            let stored = self.tree(layout, layer.number().max(oldest))?.with_only(is_written);
            verify_hashes(&stored, layer)?;
            if layer.number() > oldest {
                self.verify_leaves(&stored, layer, layout)?;
            }
        }
        Ok(())
    }

    /// Checks that the block keeps the list in order, and that its keys are its new leaves.
    fn verify_leaves(self, stored: &DiskTree, layer: &Layer, layout: &Layout) -> Result<()> {
        let parent = self.tree(layout, layer.parent())?.with_only(stored.is_written);
        let (mut balance, mut new_keys) = (Some(0_u128), Vec::new());
        for position in layer.positions(layout.tree)? {
            let first = position << group_level(layout.kind);
            let new =
                stored.group(position)?.ok_or_else(|| stored.fault("a link skips a group"))?;
            let added = stored.list_balance(first, &new)?;
            let removed = parent.group(position)?.map(|old| parent.list_balance(first, &old));
            let change = removed.transpose()?.map(|removed| added.wrapping_sub(removed));
            balance = balance.zip(change).map(|(balance, change)| balance.wrapping_add(change));
            let listed = (first..)
                .zip(&new)
                .filter(|(at, leaf)| *at >= parent.state.size && !leaf.is_empty());
            new_keys.extend(listed.map(|(index, leaf)| (leaf.key, LeafIndex(index))));
        }
        balance.map_or(Ok(()), |balance| stored.expect_balanced(balance))?;
        new_keys.sort_unstable();
        if new_keys != layer.keys(layout.tree)? {
            return Err(stored.fault("the layer's keys are not its new leaves"));
        }
        Ok(())
    }
}

/// Checks that each node that `layer` changes is, in `stored`, the hash of what is below it.
pub(super) fn verify_hashes(stored: &DiskTree, layer: &Layer) -> Result<()> {
    let tree = stored.layout.tree;
    let hasher = stored.hasher;
    let lowest = group_level(stored.layout.kind);
    for positions in layer.positions(tree)?.chunks(NODES_PER_BATCH >> lowest) {
        let mut found: (Vec<Leaf>, Vec<Field>) = Default::default();
        for &position in positions {
            let group = stored.group_with_hashes(position)?;
            found.extend(group.ok_or_else(|| stored.fault("a link skips a group"))?);
        }
        let mut row = stored.hash_leaves(&found.0, &found.1)?;
        for level in 0..lowest {
            row = hasher.nodes_above(level, row.as_chunks().0);
        }
        for (&position, hash) in positions.iter().zip(row) {
            stored.expect(NodeAt { level: lowest, position }, hash)?;
        }
    }

    let inner: Vec<NodeAt> = layer.places(tree)?.filter(|at| at.level > lowest).collect();
    for nodes in inner.chunks(NODES_PER_BATCH) {
        let (mut known, mut pairs) = (Vec::new(), Vec::new());
        for &at in nodes {
            let child = |side| {
                stored.node(NodeAt { level: at.level - 1, position: 2 * at.position + side })
            };
            if let Some(pair) = child(0)?.zip(child(1)?) {
                known.push(at);
                pairs.push(pair.into());
            }
        }
        for (at, hash) in known.into_iter().zip(hasher.nodes(&pairs)) {
            stored.expect(at, hash)?;
        }
    }
    stored.expect_root()
}
