//! Reading a block by position: following links down to the layer, or the base, that has a record.

use super::Block;
use crate::forest::Shelf;
use crate::layer::{Layer, links::Place};
use crate::record::{Group, NodeAt, top_level};
use forkwood_disk::Prefetch;
use forkwood_trees::{Field, Leaf, Result, TreeId};
use std::cmp::Reverse;
use std::ops::Range;

/// Which of the wanted nodes are where. The numbers are places in the list of wants.
#[derive(Default)]
struct Located<'a> {
    in_layers: Vec<(usize, &'a Layer, u32)>,
    in_base: Vec<usize>,
    empty: Vec<usize>,
}

impl Block {
    /// Any nodes of the tree, stored or not.
    pub async fn nodes(&self, tree: TreeId, wants: &[NodeAt]) -> Result<Vec<Field>> {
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
        let groups = || low.chunk_by(|a, b| a.0 == b.0);

        let capped = |&want: &usize| NodeAt { level: wants[want].level.min(top), ..wants[want] };
        let group_roots = groups().map(|low| NodeAt { level: lowest, position: low[0].0 });
        let asked: Vec<NodeAt> = stored.iter().map(capped).chain(group_roots).collect();
        let found = self.stored_nodes(tree, &asked).await?;
        for (&want, &hash) in stored.iter().zip(&found) {
            hashes[want] = hasher.lift(hash, top, wants[want].level);
        }
        if !low.is_empty() {
            let groups: Vec<_> = groups().zip(&found[stored.len()..]).collect();
            let roots: Vec<_> = groups.iter().map(|&(low, &root)| (low[0].0, root)).collect();
            self.below_groups(tree, &roots, |group, below| {
                groups[group].0.iter().for_each(|&(_, want)| hashes[want] = below.get(wants[want]));
            })
            .await?;
        }
        Ok(hashes)
    }

    /// Leaves below the size.
    pub async fn leaves(&self, tree: TreeId, indices: &[u64]) -> Result<Vec<Leaf>> {
        let mut leaves = vec![Leaf::EMPTY; indices.len()];
        let groups: Vec<u64> =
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
        let shelf = self.forest.shelf.load();
        let at = |&position| NodeAt { level: self.group_level(tree), position };
        let wants: Vec<NodeAt> = groups.iter().map(at).collect();
        let Located { in_layers, in_base, empty } =
            self.locate(&shelf, tree, &wants, Layer::want_group).await?;
        empty.into_iter().for_each(|want| visit(want, Group::empty(self.hasher(tree).kind())));
        if !in_base.is_empty() {
            let from_base: Vec<u64> = in_base.iter().map(|&want| groups[want]).collect();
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
        let shelf = self.forest.shelf.load();
        let Located { in_layers, in_base, empty } =
            self.locate(&shelf, tree, wants, Layer::want_node).await?;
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

    /// Walks to all the wants at once, a level at a time, so that their cache misses and cold
    /// reads overlap. Those in layers are in memory on return, as far as `want_record` asks.
    async fn locate<'a>(
        &self,
        shelf: &'a Shelf,
        tree: TreeId,
        wants: &[NodeAt],
        want_record: impl Fn(&Layer, &mut Prefetch, TreeId, u32),
    ) -> Result<Located<'a>> {
        let mut order: Vec<usize> = (0..wants.len()).collect();
        let Some(root) = shelf.holder(self.root(tree))? else {
            return Ok(Located { in_base: order, ..Located::default() });
        };
        // In this order a subtree's wants are adjacent, with those for its own root first.
        order.sort_unstable_by_key(|&want| (wants[want].first_leaf(), Reverse(wants[want].level)));

        let mut located =
            Located { in_base: Vec::with_capacity(wants.len()), ..Located::default() };
        let mut prefetch = Prefetch::new();
        let mut row = vec![(root, self.root(tree).ordinal, 0..order.len())];
        let mut below: Vec<(&Layer, u32, Range<usize>)> = Vec::new();
        let mut level = top_level(self.size(tree));
        while !row.is_empty() {
            row.retain_mut(|(layer, ordinal, span)| {
                while span.start < span.end && wants[order[span.start]].level == level {
                    want_record(layer, &mut prefetch, tree, *ordinal);
                    located.in_layers.push((order[span.start], layer, *ordinal));
                    span.start += 1;
                }
                let goes_on = span.start < span.end;
                if goes_on {
                    layer.want_children(&mut prefetch, tree, *ordinal);
                }
                goes_on
            });
            if !prefetch.is_warm() {
                std::mem::take(&mut prefetch).wait().await?;
            }
            level -= 1;
            for (layer, ordinal, span) in row.drain(..) {
                let is_left = |&want: &usize| wants[want].first_leaf() >> level & 1 == 0;
                let middle = span.start + order[span.clone()].partition_point(is_left);
                let [left, right] = layer.children(tree, ordinal)?;
                for (child, span) in [(left, span.start..middle), (right, middle..span.end)] {
                    if span.is_empty() {
                        continue;
                    }
                    let stays = child.block == layer.number();
                    match if stays { Some(layer) } else { shelf.holder(child)? } {
                        Some(holder) => below.push((holder, child.ordinal, span)),
                        None if child == Place::EMPTY => located.empty.extend(&order[span]),
                        None => located.in_base.extend(&order[span]),
                    }
                }
            }
            std::mem::swap(&mut row, &mut below);
        }
        Ok(located)
    }
}
