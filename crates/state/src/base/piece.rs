//! Names the pieces of the base, and the records that follow from each. See [`crate::piece`].

use super::layout::{self, Layout, STRIPE_LEAVES, STRIPE_LEVEL};
use super::{Cut, PartId, Record};
use crate::record::{self, NodeAt};
use forkwood_trees::{TreeId, TreeKind};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub tree: TreeId,
    pub tier: Tier,
    /// Counts the pieces of this tree and tier from the left.
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// The row is one stripe's leaves.
    Stripe,
    /// The row is of stripe roots.
    Top,
}

impl Piece {
    pub fn stripe(tree: TreeId, index: u64) -> Self {
        Self { tree, tier: Tier::Stripe, index }
    }

    /// A piece from which this record follows.
    pub(crate) fn of(layout: &Layout, record: Record) -> Self {
        let at = record.subtree(layout.kind);
        let stripe = at.first_leaf() >> STRIPE_LEVEL;
        match at.level < STRIPE_LEVEL {
            true => Self::stripe(layout.tree, stripe),
            false => Self { tree: layout.tree, tier: Tier::Top, index: stripe >> STRIPE_LEVEL },
        }
    }

    /// The pieces that make up one part of a tree of this size, from the left.
    pub fn all_in(layout: &Layout, part: PartId, size: u64) -> Vec<Self> {
        let (tree, stripes) = (layout.tree, layout::stripes(size));
        if part != PartId::TOP {
            return layout
                .stripes_in(part, size)
                .map(|stripe| Self::stripe(tree, stripe))
                .collect();
        }
        let has_top = record::top_level(size) >= STRIPE_LEVEL;
        let count = if has_top { stripes.end.div_ceil(STRIPE_LEAVES) } else { 0 };
        (0..count).map(|index| Self { tree, tier: Tier::Top, index }).collect()
    }

    /// Where it is stored in a base that is cut like this.
    pub fn part(self, cut: Cut) -> PartId {
        match self.tier {
            Tier::Stripe => cut.place_of(self.tree, self.index).0,
            Tier::Top => PartId::TOP,
        }
    }

    /// The level of its row.
    pub(crate) fn level(self) -> u8 {
        if self.tier == Tier::Stripe { 0 } else { STRIPE_LEVEL }
    }

    /// The kind of leaf in its row. A stripe root is one field, as an append-only tree's leaf is.
    pub(crate) fn row_kind(self, of_tree: TreeKind) -> TreeKind {
        if self.tier == Tier::Stripe { of_tree } else { TreeKind::AppendOnly }
    }

    /// The positions of its row in a tree of this size. Empty if that tree has no such piece.
    pub fn row(self, size: u64) -> Range<u64> {
        let is_stored = self.level() <= record::top_level(size);
        let width = if is_stored { size.div_ceil(1 << self.level()) } else { 0 };
        let start = self.index.saturating_mul(STRIPE_LEAVES).min(width);
        start..width.min(start + STRIPE_LEAVES)
    }

    /// The siblings from its root up to the top stored level of a tree of this size.
    pub fn siblings(self, size: u64) -> impl Iterator<Item = NodeAt> {
        NodeAt { level: self.level() + STRIPE_LEVEL, position: self.index }.siblings_above(size)
    }
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let tier = if self.tier == Tier::Stripe { "stripe" } else { "top piece" };
        write!(f, "{tier} {} of tree {}", self.index, self.tree)
    }
}
