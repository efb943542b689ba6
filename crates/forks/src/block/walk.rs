//! Reading a block's nodes and leaves by position.

use super::locate::Located;
use super::{Block, Few};
use crate::forest::group_hashes::Needed;
use forkwood_state::layer::Layer;
use forkwood_state::record::{Group, NodeAt, top_level};
use forkwood_trees::{Field, Leaf, Result, TreeId};

impl Block {
    /// Any nodes of the tree, stored or not.
    pub(crate) async fn nodes(&self, tree: TreeId, wants: &[NodeAt]) -> Result<Vec<Field>> {
        if let Some(pending) = &self.pending {
            return pending.nodes(tree, wants).await;
        }
        let (size, hasher) = (self.size(tree), self.hasher(tree));
        let (lowest, top) = (self.group_level(tree), top_level(size));
        let mut hashes = vec![Field::ZERO; wants.len()];
        let mut stored = Vec::with_capacity(wants.len());
        let mut low = Vec::new();
        for (want, &at) in wants.iter().enumerate() {
            if at.first_leaf() >= size {
                hashes[want] = hasher.zero(at.level);
            } else if at.level < lowest {
                low.push((at.first_leaf() >> lowest, want));
            } else {
                stored.push(want);
            }
        }
        low.sort_unstable();
        let by_group: Vec<_> = low.chunk_by(|a, b| a.0 == b.0).collect();
        let needed = |low: &&[(u64, usize)]| {
            Needed::new(hasher.kind(), low[0].0, low.iter().map(|&(_, want)| wants[want]))
        };
        let mut groups: Vec<Needed> = by_group.iter().map(needed).collect();
        let repeats = self.forest.group_hashes.load().ask(tree, hasher.kind(), &groups);
        let mut cached: Vec<_> = groups.iter_mut().zip(repeats).filter(|group| group.1).collect();

        let capped = |&want: &usize| NodeAt { level: wants[want].level.min(top), ..wants[want] };
        let roots =
            cached.iter().map(|(needed, _)| NodeAt { level: lowest, position: needed.group });
        let asked: Vec<NodeAt> = stored.iter().map(capped).chain(roots).collect();
        let found = self.stored_nodes(tree, &asked).await?;
        for (&want, &hash) in stored.iter().zip(&found) {
            hashes[want] = hasher.lift(hash, top, wants[want].level);
        }
        for ((needed, _), &root) in cached.iter_mut().zip(&found[stored.len()..]) {
            needed.root = Some(root);
        }
        self.below_groups(tree, &groups, |group, below| {
            by_group[group].iter().for_each(|&(_, want)| hashes[want] = below.get(wants[want]));
        })
        .await?;
        Ok(hashes)
    }

    /// Leaves below the size.
    pub(crate) async fn leaves(&self, tree: TreeId, indices: &[u64]) -> Result<Vec<Leaf>> {
        if let Some(pending) = &self.pending {
            return pending.leaves(tree, indices).await;
        }
        let mut leaves = vec![Leaf::EMPTY; indices.len()];
        let groups: Few<u64> =
            indices.iter().map(|index| index >> self.group_level(tree)).collect();
        self.groups(tree, &groups, |want, group| {
            leaves[want] = group.leaf(indices[want]);
        })
        .await?;
        Ok(leaves)
    }

    /// Visits groups that start below the size, in any order, with their places in `groups`.
    pub async fn groups(
        &self,
        tree: TreeId,
        groups: &[u64],
        mut visit: impl FnMut(usize, Group<'_>) + Send,
    ) -> Result<()> {
        if groups.is_empty() {
            return Ok(());
        }
        if let Some(past) = &self.past {
            let span = past.reader_of(self).span;
            return Box::pin(span.tree_at(&self.header, tree).groups(groups, visit)).await;
        }
        let layer_set = self.forest.layer_set.load();
        let at = |&position| NodeAt { level: self.group_level(tree), position };
        let wants: Few<NodeAt> = groups.iter().map(at).collect();
        let Located { in_layers, in_base, empty } =
            self.locate(&layer_set, tree, &wants, Layer::want_group).await?;
        empty.into_iter().for_each(|want| visit(want, Group::empty(self.hasher(tree).kind())));
        if !in_base.is_empty() {
            let from_base: Few<u64> = in_base.iter().map(|&want| groups[want]).collect();
            self.forest
                .base
                .groups(tree, &from_base, |at, group| visit(in_base[at], group))
                .await?;
        }
        for (want, layer, ordinal) in in_layers {
            visit(want, layer.group(tree, ordinal, groups[want])?);
        }
        Ok(())
    }

    async fn stored_nodes(&self, tree: TreeId, wants: &[NodeAt]) -> Result<Vec<Field>> {
        let mut hashes = vec![Field::ZERO; wants.len()];
        if wants.is_empty() {
            return Ok(hashes);
        }
        if let Some(past) = &self.past {
            let span = past.reader_of(self).span;
            return Box::pin(span.tree_at(&self.header, tree).stored_nodes(wants)).await;
        }
        let layer_set = self.forest.layer_set.load();
        let Located { in_layers, in_base, empty } =
            self.locate(&layer_set, tree, wants, Layer::want_node).await?;
        empty.into_iter().for_each(|want| hashes[want] = self.hasher(tree).zero(wants[want].level));
        if !in_base.is_empty() {
            let from_base: Vec<NodeAt> = in_base.iter().map(|&want| wants[want]).collect();
            for (want, hash) in
                in_base.into_iter().zip(self.forest.base.nodes(tree, &from_base).await?)
            {
                hashes[want] = hash;
            }
        }
        for (want, layer, ordinal) in in_layers {
            hashes[want] = layer.node(tree, ordinal, wants[want])?;
        }
        Ok(hashes)
    }
}
