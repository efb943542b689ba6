//! Reading a span's blocks by position: following links down to a layer's record, or to the base.

use super::span::{Located, Span};
use crate::layer::links::{self, NodePointer};
use crate::layer::{Layer, outline::Outline};
use crate::record::{self, Group, NODE_BYTES, NodeAt, group_level, top_level};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Field, Header, Result, TreeId, TreeState};
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

/// One tree of one block of a span.
#[derive(Clone, Copy)]
pub struct TreeAt<'a> {
    pub(crate) span: &'a Span,
    pub(crate) block: BlockNumber,
    pub(crate) tree: TreeId,
    pub(crate) size: u64,
    /// What the block's layer must give as the tree's root, if the chain has been asked.
    pub(crate) root: Option<Field>,
}

/// Which of the wanted nodes are where. The numbers are places in the list of wants.
#[derive(Default)]
pub(super) struct Found {
    in_layers: Vec<(usize, NodePointer)>,
    in_base: Vec<usize>,
    empty: Vec<usize>,
}

impl Span {
    pub fn tree_at(&self, header: &Header, tree: TreeId) -> TreeAt<'_> {
        let TreeState { root, size } = header.trees[tree.at()];
        TreeAt { span: self, block: header.number, tree, size, root: Some(root) }
    }

    /// The groups that a block after the origin changed.
    pub async fn positions(&self, block: BlockNumber, tree: TreeId) -> Result<Vec<u64>> {
        let layer = self.layer(block).await?;
        let bytes =
            self.layers.read_one(layer.on_tape(layer.outline.positions_range(tree))).await?;
        layer.outline.positions(tree, &bytes).map_err(|error| self.damaged_block(block, error))
    }

    /// What the body of a block after the origin has of `range`, unchecked.
    pub async fn read_body(&self, block: BlockNumber, range: Range<u64>) -> Result<Bytes> {
        let layer = self.layer(block).await?;
        let [start, end] = [range.start, range.end].map(|at| at.min(layer.outline.body_bytes()));
        Ok(self.layers.read_one(layer.on_tape(start..end)).await?.into())
    }

    /// A block's layer with its links, as the disk has it now and with every checksum checked.
    pub async fn read_checked(&self, block: BlockNumber) -> Result<Layer> {
        let located = self.read_heads(&[block.serial()]).await?.remove(0);
        let bytes = self.layers.read_one(located.address..located.end()).await?;
        let layer = Layer::parse_checked(bytes.into());
        let layer = layer.and_then(|layer| layer.check_all_links().map(|()| layer));
        layer.map_err(|error| self.damaged_block(block, error))
    }

    /// The layer of each place, and one record of each, end to end.
    async fn records(
        &self,
        places: &[NodePointer],
        range: impl Fn(&Outline, u32) -> Range<u64>,
    ) -> Result<(Vec<Arc<Located>>, Vec<u8>)> {
        let layers = self.layers_of(&Vec::from_iter(places.iter().map(|it| it.serial))).await?;
        let ranges = layers.iter().zip(places);
        let ranges: Vec<_> =
            ranges.map(|(it, at)| it.on_tape(range(&it.outline, at.ordinal))).collect();
        let bytes = self.layers.read(ranges).await?;
        Ok((layers, bytes))
    }

    /// Checks that links from other layers have led to the nodes that they are for. Each comes with
    /// the serial of the layer that has the link.
    async fn check_arrivals(
        &self,
        tree: TreeId,
        arrivals: &[(u32, NodePointer, NodeAt)],
    ) -> Result<()> {
        if arrivals.is_empty() {
            return Ok(());
        }
        let places = Vec::from_iter(arrivals.iter().map(|(_, place, _)| *place));
        let (layers, bytes) = self.records(&places, |it, at| it.node_range(tree, at)).await?;
        for ((layer, bytes), &(from, _, at)) in
            layers.iter().zip(bytes.chunks(NODE_BYTES)).zip(arrivals)
        {
            // Either the node or the link is at fault.
            let blame =
                |error| self.damaged_serial(from, self.damaged_block(layer.number(), error));
            layer.outline.node(tree, at, bytes).map_err(blame)?;
        }
        Ok(())
    }

    async fn children(
        &self,
        tree: TreeId,
        places: &[NodePointer],
    ) -> Result<Vec<[NodePointer; 2]>> {
        let range = |outline: &Outline, ordinal| outline.children_range(tree, ordinal);
        let (layers, bytes) = self.records(places, range).await?;
        let decode = |((layer, place), bytes): ((&Arc<Located>, &NodePointer), &[u8])| {
            let children = layer.outline.children(tree, place.ordinal, bytes);
            children.map_err(|error| self.damaged_block(layer.number(), error))
        };
        layers.iter().zip(places).zip(bytes.chunks(links::RECORD_BYTES)).map(decode).collect()
    }
}

impl TreeAt<'_> {
    /// Nodes at stored levels that start below the size.
    pub async fn stored_nodes(self, wants: &[NodeAt]) -> Result<Vec<Field>> {
        let Self { span, tree, .. } = self;
        let Found { in_layers, in_base, empty } = self.find(wants).await?;
        let mut hashes = vec![Field::ZERO; wants.len()];
        for want in empty {
            hashes[want] = span.base.hashers[tree.at()].zero(wants[want].level);
        }
        let from_base: Vec<NodeAt> = in_base.iter().map(|&want| wants[want]).collect();
        let found = span.base.nodes(tree, &from_base).await.map_err(|e| span.damaged_base(e))?;
        in_base.into_iter().zip(found).for_each(|(want, hash)| hashes[want] = hash);

        let (asked, places): (Vec<_>, Vec<_>) = in_layers.into_iter().unzip();
        let (layers, bytes) = span.records(&places, |it, at| it.node_range(tree, at)).await?;
        for ((want, layer), bytes) in asked.into_iter().zip(layers).zip(bytes.chunks(NODE_BYTES)) {
            let node = layer.outline.node(tree, wants[want], bytes);
            hashes[want] = node.map_err(|error| span.damaged_block(layer.number(), error))?;
        }
        Ok(hashes)
    }

    /// Visits groups that start below the size, in any order, with their places in `groups`.
    pub async fn groups(
        self,
        groups: &[u64],
        mut visit: impl FnMut(usize, Group<'_>) + Send,
    ) -> Result<()> {
        let Self { span, tree, .. } = self;
        let kind = span.base.layouts[tree.at()].kind;
        let at = |&position| NodeAt { level: group_level(kind), position };
        let wants: Vec<NodeAt> = groups.iter().map(at).collect();
        let Found { in_layers, in_base, empty } = self.find(&wants).await?;
        empty.into_iter().for_each(|want| visit(want, Group::empty(kind)));
        let from_base: Vec<u64> = in_base.iter().map(|&want| groups[want]).collect();
        let visited = span.base.groups(tree, &from_base, |at, group| visit(in_base[at], group));
        visited.await.map_err(|error| span.damaged_base(error))?;

        let (asked, places): (Vec<_>, Vec<_>) = in_layers.into_iter().unzip();
        let (layers, bytes) = span.records(&places, |it, at| it.group_range(tree, at)).await?;
        let records = bytes.chunks(record::group_bytes(kind));
        for ((want, layer), bytes) in asked.into_iter().zip(layers).zip(records) {
            let group = layer.outline.group(tree, groups[want], bytes);
            visit(want, group.map_err(|error| span.damaged_block(layer.number(), error))?);
        }
        Ok(())
    }

    /// [`TreeAt::groups`] for adjacent ones of the block's [positions](Span::positions), from the
    /// one at `first`. They lie end to end in its layer, so no link is read.
    pub async fn written_groups(
        self,
        first: u32,
        groups: &[u64],
        mut visit: impl FnMut(usize, Group<'_>) + Send,
    ) -> Result<()> {
        let Self { span, block, tree, .. } = self;
        let layer = self.own_layer().await?;
        let one = layer.on_tape(layer.outline.group_range(tree, first));
        let record_bytes = one.end - one.start;
        let all = one.start..one.start + groups.len() as u64 * record_bytes;
        for (at, bytes) in
            span.layers.read_one(all).await?.chunks(record_bytes as usize).enumerate()
        {
            let group = layer.outline.group(tree, groups[at], bytes);
            visit(at, group.map_err(|error| span.damaged_block(block, error))?);
        }
        Ok(())
    }

    async fn own_layer(self) -> Result<Arc<Located>> {
        let layer = self.span.layer(self.block).await?;
        if self.root.is_some_and(|root| root != layer.outline.head().state(self.tree).root) {
            let why = format!("block {} of the archive is that of another chain", self.block);
            return Err(Code::Corrupt.because(why));
        }
        Ok(layer)
    }

    pub(super) async fn root_place(self) -> Result<NodePointer> {
        if self.block == self.span.origin() {
            return Ok(NodePointer::BASE);
        }
        let ordinal = self.own_layer().await?.outline.above_root(self.tree);
        let above = NodePointer { serial: self.block.serial(), ordinal };
        Ok(self.span.children(self.tree, &[above]).await?[0][0])
    }

    /// [`TreeAt::locate`] for an answer. A link that was inherited from a wrong node may lead to the
    /// base, where nothing shows that.
    async fn find(self, wants: &[NodeAt]) -> Result<Found> {
        if let Some(replaced) = self.span.astray_after.lock().filter(|&it| it < self.block) {
            let why = format!("the archive's links into block {replaced} are not yet mended");
            return Err(Code::Corrupt.because(why));
        }
        self.locate(wants, |_, _| ()).await
    }

    /// Follows links a level at a time for all the wants together, so that their cold reads
    /// overlap. `passed` is told each node on the way, with its children.
    pub(super) async fn locate(
        self,
        wants: &[NodeAt],
        mut passed: impl FnMut(NodePointer, [NodePointer; 2]) + Send,
    ) -> Result<Found> {
        // The wants of one subtree are adjacent, its own root first.
        let mut order: Vec<usize> = (0..wants.len()).collect();
        order.sort_unstable_by_key(|&want| (wants[want].first_leaf(), Reverse(wants[want].level)));
        let mut found = Found::default();
        let mut reached = vec![(self.block.serial(), self.root_place().await?, &order[..])];
        let mut level = top_level(self.size);
        loop {
            reached.retain_mut(|(_, place, below)| {
                match *place {
                    NodePointer::BASE => found.in_base.extend(std::mem::take(below)),
                    NodePointer::EMPTY => found.empty.extend(std::mem::take(below)),
                    _ => {}
                }
                while below.first().is_some_and(|&want| wants[want].level == level) {
                    found.in_layers.push((below[0], *place));
                    *below = &below[1..];
                }
                !below.is_empty()
            });
            if reached.is_empty() {
                return Ok(found);
            }
            let arrivals = reached.iter().filter(|(from, place, _)| *from != place.serial);
            let arrivals = Vec::from_iter(arrivals.map(|&(from, place, below)| {
                (from, place, NodeAt { level, position: wants[below[0]].first_leaf() >> level })
            }));
            level -= 1;
            let places: Vec<NodePointer> = reached.iter().map(|(_, place, _)| *place).collect();
            let (arrived, children) = futures::join!(
                self.span.check_arrivals(self.tree, &arrivals),
                self.span.children(self.tree, &places)
            );
            let children = arrived.and(children)?;
            for ((_, place, below), children) in
                std::mem::take(&mut reached).into_iter().zip(children)
            {
                passed(place, children);
                let is_left = |&want: &usize| wants[want].first_leaf() >> level & 1 == 0;
                let (left, right) = below.split_at(below.partition_point(is_left));
                let sides = children.into_iter().zip([left, right]);
                reached.extend(sides.map(|(child, below)| (place.serial, child, below)));
            }
        }
    }
}
