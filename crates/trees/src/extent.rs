//! Extents: the runs of a tree's leaves by which a state is spread over servers.

use crate::{BadSetting, LeafIndex, TreeId};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range};

/// The leaves under one node of a tree. An [`ExtentLevel`] says how high that node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId {
    /// The tree whose leaves it has.
    pub tree: TreeId,
    /// Its place in the tree, from 0.
    pub number: u32,
}

impl fmt::Display for ExtentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "extent-{}-{}", self.tree, self.number)
    }
}

/// The level of each extent's root, so that an extent has 2 to this power leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct ExtentLevel(u8);

impl ExtentLevel {
    /// One stripe of the base, which lets a test spread a small state.
    pub const MIN: Self = Self(12);
    /// The default, at which an extent takes 0.8 to 2.8 GB.
    pub const MAX: Self = Self(24);

    /// The level as a number.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// How many leaves a full extent has.
    pub const fn leaves(self) -> u64 {
        1 << self.0
    }

    /// The extent that has this leaf.
    pub const fn extent_of(self, tree: TreeId, leaf: LeafIndex) -> ExtentId {
        ExtentId { tree, number: (leaf.0 >> self.0) as u32 }
    }

    /// The indices of an extent's leaves, whether or not they are filled.
    pub const fn span(self, extent: ExtentId) -> Range<u64> {
        let start = (extent.number as u64) << self.0;
        start..start + self.leaves()
    }

    /// The extents in which a tree of this size has leaves.
    pub fn extents(self, tree: TreeId, size: u64) -> impl Iterator<Item = ExtentId> {
        (0..size.div_ceil(self.leaves()) as u32).map(move |number| ExtentId { tree, number })
    }
}

impl Default for ExtentLevel {
    fn default() -> Self {
        Self::MAX
    }
}

impl TryFrom<u8> for ExtentLevel {
    type Error = BadSetting;

    fn try_from(level: u8) -> Result<Self, BadSetting> {
        let (least, most) = (Self::MIN.0, Self::MAX.0);
        let rule = format!("must be {least} to {most}");
        BadSetting::unless((least..=most).contains(&level), "extent_level", rule)?;
        Ok(Self(level))
    }
}

#[test]
fn every_leaf_is_in_the_span_of_its_extent_and_a_full_extent_starts_no_other() {
    let (level, tree) = (ExtentLevel::MIN, TreeId::NOTES);
    for leaf in [0, 4095, 4096, crate::MAX_TREE_SIZE - 1] {
        assert!(level.span(level.extent_of(tree, LeafIndex(leaf))).contains(&leaf));
    }
    assert_eq!([0, 1, 4096, 4097].map(|size| level.extents(tree, size).count()), [0, 1, 1, 2]);
    assert!(ExtentLevel::try_from(11).is_err() && ExtentLevel::try_from(25).is_err());
}
