//! The floor of a base that is spread by extent.

use forkwood_trees::BlockNumber;

/// The border between the fork servers' layers and the holders' extents. Both blocks are final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    /// Leaves are folded up to here, so every view must descend from it.
    pub fold_to: BlockNumber,
    /// Layers may be deleted up to here, so an extent that is folded less is of no use.
    pub drop_to: BlockNumber,
}
