//! The set of unfolded layers, which readers hold and commits replace.

use super::{Layer, links::NodePointer, table::LayerTable};
use forkwood_trees::{BlockNumber, Code, Result, TreeId};

/// The layers at one moment. An old layer set stays good for a view for as long as the view is
/// valid.
#[derive(Clone)]
pub struct LayerSet {
    pub folded: BlockNumber,
    pub layers: LayerTable,
}

impl LayerSet {
    /// The layer that holds a place, or `None` for the base or for padding. Every valid view
    /// descends from the folded block, so the smaller numbers that it meets are folded too.
    #[inline]
    pub fn holder(&self, place: NodePointer) -> Result<Option<&Layer>> {
        (place.serial > self.folded.serial()).then(|| self.layer_at(place)).transpose()
    }

    /// The layer of a place that is not folded.
    #[inline]
    pub fn layer_at(&self, place: NodePointer) -> Result<&Layer> {
        let gone = || Code::BlockPruned.because(format!("layer {} is pruned", place.serial));
        Ok(self.layers.by_serial(place.serial).ok_or_else(gone)?)
    }

    #[inline]
    pub fn layer(&self, block: BlockNumber) -> Result<&Layer> {
        let gone = || Code::BlockPruned.because(format!("block {block} is pruned"));
        Ok(self.layers.get(&block).ok_or_else(gone)?)
    }

    pub fn children(&self, tree: TreeId, place: NodePointer) -> Result<[NodePointer; 2]> {
        let holder = self.holder(place)?;
        let outside = if place == NodePointer::EMPTY { place } else { NodePointer::BASE };
        holder.map_or(Ok([outside; 2]), |layer| layer.children(tree, place.ordinal))
    }
}
