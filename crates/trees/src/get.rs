//! The questions and answers of reading a tree by key.

use crate::{Field, Leaf, LeafIndex, Witness};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// For each key its value, or `None` if the tree lacks it. A key of a set has the value zero.
pub type Values = Arc<[Option<Field>]>;

/// A key's own leaf, or else its low leaf. In an append-only tree, the first leaf with a value, or
/// else [`Entry::NONE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The position of `leaf` in its tree.
    pub index: LeafIndex,
    /// Whether the leaf holds the key itself.
    pub present: bool,
    /// The leaf with the largest key that is at most the one asked for.
    pub leaf: Leaf,
    /// Empty unless paths were asked for.
    pub path: Vec<Field>,
}

impl Entry {
    /// What an append-only tree gives for a value that it lacks. It proves nothing.
    pub const NONE: Self =
        Self { index: LeafIndex(0), present: false, leaf: Leaf::EMPTY, path: Vec::new() };
}

impl From<Entry> for Witness {
    fn from(Entry { index, leaf, path, .. }: Entry) -> Self {
        Self { index, leaf, path }
    }
}

/// Keys that are no secret, and that many clients ask for alike, such as those of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedKeys {
    /// The keys themselves, which the server then remembers by their digest.
    Listed(Arc<[Field]>),
    /// Stands for keys that some client has listed to this server already.
    Named(KeysDigest),
}

/// A short name for a list of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeysDigest {
    /// BLAKE3 of the keys end to end.
    pub hash: [u8; 32],
    /// How many keys the list has, which lets a server budget for the answer.
    pub count: u32,
}

impl SharedKeys {
    /// How many keys there are, whether they are listed or only named.
    pub fn count(&self) -> usize {
        match self {
            Self::Listed(keys) => keys.len(),
            Self::Named(digest) => digest.count as usize,
        }
    }
}

impl KeysDigest {
    /// The digest of these keys in this order.
    pub fn of(keys: &[Field]) -> Self {
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), Vec::new());
        // BLAKE3 is several times faster on long inputs.
        for keys in keys.chunks(2048) {
            bytes.clear();
            keys.iter().for_each(|key| bytes.extend_from_slice(key.as_bytes()));
            hasher.update(&bytes);
        }
        Self { hash: hasher.finalize().into(), count: keys.len() as u32 }
    }
}
