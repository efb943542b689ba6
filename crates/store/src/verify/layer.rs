//! Checks one tree of a layer, given that its parent is sound. Every node is reached by its links.

use crate::base::layout::Layout;
use crate::layer::Layer;
use crate::record::{NodeAt, group_level};
use crate::store::Stopped;
use forkwood_trees::{LeafIndex, Result};

const NODES_A_BATCH: usize = 4096;

impl Stopped {
    pub(super) fn verify_layer(&self, layer: &Layer, layout: &Layout) -> Result<()> {
        let (tree, parent) = (layout.tree, self.chain.read().header(layer.number()).read()?.parent);
        let (stored, parent) = (self.stored(layout, layer.number())?, self.stored(layout, parent)?);
        let (hasher, lowest) = (&stored.hasher, group_level(layout.kind));

        let (mut balance, mut new_keys) = (Some(0_u128), Vec::new());
        for positions in layer.positions(tree)?.chunks(NODES_A_BATCH >> lowest) {
            let (mut leaves, mut stored_hashes) = (Vec::new(), Vec::new());
            for &position in positions {
                let first = position << lowest;
                let found = stored.group_with_hashes(position)?;
                let found = found.ok_or_else(|| stored.fault("a link skips a group"))?;
                let (new, hashes): (Vec<_>, Vec<_>) = found.into_iter().unzip();
                stored_hashes.extend(hashes);
                let added = stored.list_balance(first, &new)?;
                let removed = parent.group(position)?.map(|old| parent.list_balance(first, &old));
                let change = removed.transpose()?.map(|removed| added.wrapping_sub(removed));
                balance = balance.zip(change).map(|(balance, change)| balance.wrapping_add(change));
                let listed =
                    (first..).zip(&new).filter(|(at, l)| *at >= parent.state.size && !l.is_empty());
                new_keys.extend(listed.map(|(index, leaf)| (leaf.key, LeafIndex(index))));
                leaves.extend(new);
            }
            let mut row = stored.hash_leaves(&leaves, &stored_hashes)?;
            (0..lowest).for_each(|level| row = hasher.nodes_above(level, row.as_chunks().0));
            for (&position, hash) in positions.iter().zip(row) {
                stored.expect(NodeAt { level: lowest, position }, hash)?;
            }
        }
        balance.map_or(Ok(()), |balance| stored.expect_balanced(balance))?;
        new_keys.sort_unstable();
        if new_keys != layer.keys(tree)? {
            return Err(stored.fault("the layer's keys are not its new leaves"));
        }

        let inner: Vec<NodeAt> = layer.places(tree)?.filter(|at| at.level > lowest).collect();
        for nodes in inner.chunks(NODES_A_BATCH) {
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
            known
                .into_iter()
                .zip(hasher.nodes(&pairs))
                .try_for_each(|(at, hash)| stored.expect(at, hash))?;
        }
        stored.expect_root()
    }
}
