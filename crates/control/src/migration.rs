//! What a cluster keeps from the strided base of a release up to 0.3.0.

use crate::chain::leaf_bytes;
use crate::settings::{Chosen, Settings};
use forkwood_trees::{ExtentLevel, Genesis, Header};
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU8, NonZeroU16};

/// Those releases had this only in each server's config. It enters a map that has no holder yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Migration {
    /// How many copies the base had.
    pub copies: NonZeroU8,
    /// How many servers shared one copy at first.
    pub width: NonZeroU16,
    /// The size of the new extents.
    #[serde(default)]
    pub extent_level: ExtentLevel,
}

/// Some parts of a strided base, which has at most 1024. They count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub(crate) of: u16,
    bits: [u64; 16],
}

impl Share {
    /// These parts, `of` so many.
    pub fn new(of: u16, parts: &[u16]) -> Self {
        let mut bits = [0; 16];
        for at in parts.iter().map(|part| usize::from(part - 1)) {
            bits[at / 64] |= 1 << (at % 64);
        }
        Self { of, bits }
    }

    pub(crate) fn has(self, part: u16) -> bool {
        let at = usize::from(part - 1);
        self.bits.get(at / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }
}

impl Migration {
    /// What is inherited is only a default. Release 0.4.0 did not note what was `chosen`, so any
    /// value that a map does not begin with counts too.
    pub(crate) fn yielding_to(mut self, set: Settings, chosen: Chosen) -> Self {
        let unset = Settings::default();
        if chosen.copies || set.copies != unset.copies {
            self.copies = NonZeroU8::new(set.copies).unwrap_or(self.copies);
        }
        if chosen.width || set.width != unset.width {
            self.width = NonZeroU16::new(set.width).unwrap_or(self.width);
        }
        self
    }

    /// How many extents such a `share` of the state at `tip` has.
    pub fn extents(self, tip: &Header, share: f64) -> u64 {
        (self.counts(tip).sum::<u64>() as f64 * share).ceil() as u64
    }

    fn counts(self, tip: &Header) -> impl Iterator<Item = u64> {
        let leaves = self.extent_level.leaves();
        tip.trees.iter().map(move |tree| (tree.size + leaves / 2).div_ceil(leaves))
    }

    /// The room that is given to the extents of such a `share` of the state at `tip`. They are
    /// whole, and each tree's next is reserved.
    pub fn extent_bytes(self, genesis: &Genesis, tip: &Header, share: f64) -> u64 {
        let leaves = self.extent_level.leaves();
        let sizes = || genesis.trees.iter().map(|tree| leaf_bytes(tree.kind) * leaves);
        let counts = self.counts(tip);
        let copy_bytes: u64 = sizes().zip(counts).map(|(bytes, count)| bytes * count).sum();
        (copy_bytes as f64 * share) as u64 + sizes().max().unwrap_or(0)
    }
}
