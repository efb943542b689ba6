//! What is written to a tree, and what a tree holds.

use crate::{Field, LeafIndex};
use serde::{Deserialize, Serialize};

/// One thing to write. Only an indexed map has values; in other trees `value` is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    /// The key, or in an append-only tree the whole leaf.
    pub key: Field,
    /// What an indexed map stores under `key`. Zero is a value like any other, and deletes nothing.
    #[serde(default)]
    pub value: Field,
}

impl Item {
    /// Padding.
    pub const EMPTY: Self = Self { key: Field::ZERO, value: Field::ZERO };

    /// Whether this is padding: both its key and its value are zero.
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }
}

impl From<Field> for Item {
    #[inline]
    fn from(key: Field) -> Self {
        Self { key, value: Field::ZERO }
    }
}

/// A leaf's preimage. The fields that its kind of tree lacks are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaf {
    /// The key, or in an append-only tree the whole leaf.
    pub key: Field,
    /// What an indexed map stores under `key`.
    pub value: Field,
    /// The next larger key in the tree, or zero for the largest.
    pub next_key: Field,
    /// The position of the leaf that holds `next_key`, or zero for the largest key.
    pub next_index: LeafIndex,
}

impl Leaf {
    /// Padding, which hashes to zero.
    pub const EMPTY: Self = Self {
        key: Field::ZERO,
        value: Field::ZERO,
        next_key: Field::ZERO,
        next_index: LeafIndex(0),
    };

    /// Whether this is padding: every field is zero.
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }

    /// The key and the value, without the link to the next key.
    #[inline]
    pub fn item(&self) -> Item {
        Item { key: self.key, value: self.value }
    }

    /// Whether this is the low leaf of `key`: no key of its tree is above its own and at most
    /// `key`.
    #[inline]
    pub fn is_low_leaf_of(&self, key: &Field) -> bool {
        self.key <= *key && (*key < self.next_key || self.next_key.is_zero()) && !self.is_empty()
    }
}

impl From<Item> for Leaf {
    #[inline]
    fn from(item: Item) -> Self {
        Self { key: item.key, value: item.value, ..Self::EMPTY }
    }
}
