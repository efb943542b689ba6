//! A set of the base's parts.

use super::PartId;
use serde::{Deserialize, Serialize};

pub const MAX_PARTS: u16 = 1024;

/// A bit for each part from 1. It is copied and compared several times for each reply of a holder,
/// so it owns no allocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSet([u64; MAX_PARTS as usize / 64]);

impl PartSet {
    /// Every part of a base that is cut into `parts`.
    pub fn all(parts: u16) -> Self {
        let width = |word: usize| usize::from(parts).saturating_sub(64 * word).min(64);
        Self(std::array::from_fn(|word| ((1_u128 << width(word)) - 1) as u64))
    }

    /// False for the top, which is no member of any set.
    pub fn contains(&self, part: PartId) -> bool {
        let bit = part.at().wrapping_sub(1);
        self.0.get(bit / 64).is_some_and(|word| word >> (bit % 64) & 1 == 1)
    }

    /// Does nothing for the top.
    pub fn insert(&mut self, part: PartId) {
        let bit = part.at().wrapping_sub(1);
        if let Some(word) = self.0.get_mut(bit / 64) {
            *word |= 1 << (bit % 64);
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(&self) -> impl Iterator<Item = PartId> + use<> {
        let set = *self;
        (1..=MAX_PARTS).map(PartId).filter(move |&part| set.contains(part))
    }

    pub fn union(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }

    pub fn difference(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).is_empty()
    }
}

impl FromIterator<PartId> for PartSet {
    fn from_iter<I: IntoIterator<Item = PartId>>(parts: I) -> Self {
        let mut set = Self::default();
        parts.into_iter().for_each(|part| set.insert(part));
        set
    }
}
