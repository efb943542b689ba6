//! How a base is cut into parts, and which stripes each part has. Pure arithmetic.

use super::layout::STRIPE_LEVEL;
use forkwood_trees::{ExtentId, ExtentLevel, TreeId};
use serde::{Deserialize, Serialize};
use std::fmt;

pub const MAX_PARTS: u16 = 1024;
/// In a manifest, a cut by extent is this plus the extents' level.
const BY_EXTENT: u16 = 1 << 15;
/// The id of an extent's part has one more than its tree above this many bits of its number.
const NUMBER_BITS: u32 = u32::BITS;

/// How the stripes of every tree are shared out among the parts of one directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub enum Cut {
    /// Part 1 has them all.
    Whole,
    /// They are dealt in turn to this many parts.
    Strided(u16),
    /// Each part is one extent of one tree.
    Extents(ExtentLevel),
    /// Holders have them all, in extents. To a reader they are in a part 1 that is never here.
    TopOnly,
}

/// One share of the base, held and folded as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId(pub u64);

impl Cut {
    pub fn dealt(parts: u16) -> Self {
        if parts == 1 { Self::Whole } else { Self::Strided(parts) }
    }

    /// How many parts make a base that is all in one directory, or 0 if none of this cut is.
    pub fn parts(self) -> u16 {
        match self {
            Self::Whole => 1,
            Self::Strided(parts) => parts,
            Self::Extents(_) | Self::TopOnly => 0,
        }
    }

    /// The ids of [`Cut::parts`].
    pub fn ids(self) -> impl Iterator<Item = PartId> + Clone {
        (1..=self.parts().into()).map(PartId)
    }

    /// The part that has a stripe, and the stripe's place among that part's of the same tree.
    #[inline]
    pub fn place_of(self, tree: TreeId, stripe: u64) -> (PartId, u64) {
        match self {
            Self::Whole | Self::TopOnly => (PartId::WHOLE, stripe),
            // Each tree starts at another part, so that small trees do not all land on the first.
            Self::Strided(parts) => {
                let parts = u64::from(parts);
                (PartId(1 + stripe.wrapping_add(tree.0.into()) % parts), stripe / parts)
            }
            Self::Extents(level) => {
                let bits = level.get() - STRIPE_LEVEL;
                (ExtentId { tree, number: (stripe >> bits) as u32 }.into(), stripe % (1 << bits))
            }
        }
    }

    /// The inverse of [`Cut::place_of`].
    #[inline]
    pub fn stripe_at(self, tree: TreeId, part: PartId, place: u64) -> u64 {
        match self {
            Self::Whole | Self::TopOnly => place,
            Self::Strided(parts) => {
                let parts = u64::from(parts);
                place * parts + (part.0 - 1 + parts - u64::from(tree.0) % parts) % parts
            }
            Self::Extents(level) => {
                (u64::from(part.0 as u32) << (level.get() - STRIPE_LEVEL)) + place
            }
        }
    }

    /// The distance between two stripes that are neighbours in a file.
    pub fn stride(self) -> u64 {
        self.parts().max(1).into()
    }
}

impl From<Cut> for u16 {
    fn from(cut: Cut) -> Self {
        match cut {
            Cut::Extents(level) => BY_EXTENT + u16::from(level.get()),
            _ => cut.parts(),
        }
    }
}

impl TryFrom<u16> for Cut {
    type Error = &'static str;

    fn try_from(stored: u16) -> Result<Self, Self::Error> {
        let level = || u8::try_from(stored.checked_sub(BY_EXTENT)?).ok()?.try_into().ok();
        match stored {
            0 => Ok(Self::TopOnly),
            1..=MAX_PARTS => Ok(Self::dealt(stored)),
            _ => level().map(Self::Extents).ok_or("no base is cut like that"),
        }
    }
}

impl PartId {
    /// The top of every tree, which every server with a chain holds.
    pub const TOP: Self = Self(0);
    /// The only other part of a whole base.
    pub const WHOLE: Self = Self(1);

    #[inline]
    pub fn extent(self) -> Option<ExtentId> {
        let tree = (self.0 >> NUMBER_BITS).checked_sub(1)?;
        Some(ExtentId { tree: TreeId(tree as u8), number: self.0 as u32 })
    }

    /// Whether the part has files for this tree.
    #[inline]
    pub fn has_tree(self, tree: TreeId) -> bool {
        self.extent().is_none_or(|extent| extent.tree == tree)
    }

    /// Its number, if it is one of some [`Cut::ids`].
    pub fn number(self) -> u16 {
        self.0 as u16
    }

    /// Whether the directory of a store's part could have this name.
    pub(crate) fn is_name(name: &str) -> bool {
        name == "top" || name.strip_prefix("part-").is_some_and(|id| id.parse::<u16>().is_ok())
    }
}

impl From<u16> for PartId {
    fn from(number: u16) -> Self {
        Self(number.into())
    }
}

impl From<ExtentId> for PartId {
    #[inline]
    fn from(ExtentId { tree, number }: ExtentId) -> Self {
        Self((u64::from(tree.0) + 1) << NUMBER_BITS | u64::from(number))
    }
}

/// The name of the part's directory.
impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.extent() {
            Some(extent) => extent.fmt(f),
            None if *self == Self::TOP => f.write_str("top"),
            None => write!(f, "part-{}", self.0),
        }
    }
}

#[test]
fn a_cut_and_an_id_are_stored_as_the_16_bit_numbers_of_format_2() {
    for number in [1, 2, 200, MAX_PARTS] {
        let stored = postcard::to_stdvec(&(number, number)).unwrap();
        let both = (PartId::from(number), Cut::dealt(number));
        assert_eq!(postcard::to_stdvec(&both).unwrap(), stored);
        assert_eq!(postcard::from_bytes(&stored), Ok(both));
    }
    let by_extent = Cut::Extents(ExtentLevel::MAX);
    assert_eq!(u16::from(by_extent).try_into(), Ok(by_extent));
    assert!(Cut::try_from(MAX_PARTS + 1).is_err() && Cut::try_from(BY_EXTENT + 25).is_err());
}
