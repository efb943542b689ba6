//! The operations on a view, and their answers.

use crate::{BlockNumber, Field, Item, Leaf, LeafIndex, TreeId, TreeState, Witness};
use crate::{Entry, Fingerprint, KeysDigest, Multiproof, Salt, SharedKeys, Values};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A question to a view: a fork or a block. The answer is the [`Answer`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// Every tree's root and size. On a fork this hashes what has been written.
    Roots,
    /// The trees' sizes, which unlike their roots need no hashing.
    Sizes,
    /// The leaf at one position.
    Leaf {
        /// The tree to read.
        tree: TreeId,
        /// The leaf's position, which must be below 2^height.
        index: LeafIndex,
    },
    /// The siblings from the leaf level up, also past the size.
    Path {
        /// The tree to read.
        tree: TreeId,
        /// The leaf's position, which must be below 2^height.
        index: LeafIndex,
    },
    /// The leaf with the largest key that is at most `key`. Indexed trees only.
    LowLeaf {
        /// The indexed tree to search.
        tree: TreeId,
        /// The key, which the tree need not hold.
        key: Field,
    },
    /// For each value (in an indexed tree, key) the lowest index at or after `from` that holds it.
    Find {
        /// The tree to search.
        tree: TreeId,
        /// What to look for. Padding is never found.
        values: Vec<Field>,
        /// Matches at lower indices are ignored.
        from: LeafIndex,
    },
    /// The block that added each leaf. A fork answers for its base.
    LeafBlock {
        /// The tree to read.
        tree: TreeId,
        /// The leaves' positions.
        indices: Vec<LeafIndex>,
    },
    /// Each key's leaf or low leaf, which with its path proves that the tree has or lacks the key.
    /// In an append-only tree, the first leaf with each value, or [`Entry::NONE`].
    Get {
        /// The tree to search.
        tree: TreeId,
        /// The keys, which the tree need not hold.
        keys: Vec<Field>,
        /// Whether each leaf comes with its path. On a fork, paths need hashing.
        paths: bool,
    },
    /// The compact form of [`Read::Get`].
    Values {
        /// The indexed tree to search.
        tree: TreeId,
        /// The keys, which the tree need not hold.
        keys: Vec<Field>,
    },
    /// [`Read::Values`] **of a fork's base**, for keys that are public. The server keeps the answer
    /// for whoever asks next. Answered by [`Answer::Values`] or [`Answer::KeysUnknown`].
    SharedValues {
        /// The indexed tree to search.
        tree: TreeId,
        /// The keys, or the digest of a list that the server is likely to know.
        keys: SharedKeys,
    },
    /// The proofs of [`Read::Get`] as one, in far fewer bytes.
    Multiproof {
        /// The tree to search.
        tree: TreeId,
        /// The keys, or in an append-only tree the values. The tree need not hold them.
        keys: Vec<Field>,
    },
    /// The keys of a list that [`Read::SharedValues`] can name, in a third of their bytes. Answered
    /// by [`Answer::Fingerprints`] or [`Answer::KeysUnknown`].
    Fingerprints {
        /// The indexed tree that the list is of.
        tree: TreeId,
        /// Names the list.
        keys: KeysDigest,
        /// The asker's own.
        salt: Arc<Salt>,
    },
}

impl Read {
    /// The keys or values that it looks for, if it lists any.
    pub fn keys(&self) -> &[Field] {
        match self {
            Self::LowLeaf { key, .. } => std::slice::from_ref(key),
            Self::Find { values: keys, .. }
            | Self::Get { keys, .. }
            | Self::Values { keys, .. }
            | Self::Multiproof { keys, .. } => keys,
            Self::SharedValues { keys: SharedKeys::Listed(keys), .. } => keys,
            Self::SharedValues { keys: SharedKeys::Named(_), .. }
            | Self::Fingerprints { .. }
            | Self::Roots
            | Self::Sizes
            | Self::Leaf { .. }
            | Self::Path { .. }
            | Self::LeafBlock { .. } => &[],
        }
    }
}

/// Items for any number of trees, applied atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// Each tree's items, in the order that they are applied. A tree may have several lists.
    pub trees: Vec<(TreeId, Vec<Item>)>,
}

impl Write {
    /// Adds a list of items for `tree`. A bare [`Field`] stands for an item without a value.
    pub fn with(mut self, tree: TreeId, items: impl IntoIterator<Item: Into<Item>>) -> Self {
        self.trees.push((tree, items.into_iter().map(Into::into).collect()));
        self
    }

    /// The number of items over all trees, padding included.
    pub fn item_count(&self) -> usize {
        self.trees.iter().map(|(_, items)| items.len()).sum()
    }
}

/// Which of Aztec's two ways of inserting an [`Op::Insert`] follows and proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessKind {
    /// One item after another. Empty items are skipped, and an update adds no leaf.
    Sequential,
    /// All low leaves are changed first, and the new leaves are then appended together. An empty
    /// item or an update leaves padding at its position.
    Batch {
        /// The levels that [`BatchWitness::subtree_path`] leaves out.
        subtree_height: u8,
    },
    /// The same, but like Aztec it gives a subtree path even where that proves nothing.
    UncheckedBatch {
        /// The levels that [`BatchWitness::subtree_path`] leaves out.
        subtree_height: u8,
    },
    /// A batch whose request does not say which of the two it is, and so is refused where their
    /// answers differ. Clients up to 0.4.0 meant the second by that, and later ones the first.
    UnmarkedBatch {
        /// The levels that [`BatchWitness::subtree_path`] leaves out.
        subtree_height: u8,
    },
}

/// Names all that a fork has written to one tree, however the writes were cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeDigest {
    /// The tree that was written to.
    pub tree: TreeId,
    /// How many steps the hash covers.
    pub steps: u64,
    /// BLAKE3 of the base and those steps.
    pub hash: [u8; 32],
}

impl TreeDigest {
    /// A digest of more steps matches nothing. No block has more in one tree.
    pub const MAX_STEPS: u64 = 1 << 25;
}

/// One operation on a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Sees every change that was submitted before it.
    Read(Read),
    /// Answered by [`Answer::Written`].
    Write(Arc<Write>),
    /// Writes to one indexed tree. Answered by [`Answer::Sequential`] or [`Answer::Batch`].
    Insert {
        /// The indexed tree to write to.
        tree: TreeId,
        /// The keys to add, or in a map the slots to set.
        items: Vec<Item>,
        /// How the items are applied, and which witnesses come back.
        witness: WitnessKind,
    },
    /// Saves the state of all trees on the fork's stack. Answered by [`Answer::Depth`].
    Checkpoint,
    /// Ends the newest checkpoint and restores its state. Answered by [`Answer::Depth`].
    Revert,
    /// Ends the newest checkpoint and keeps the writes since. Answered by [`Answer::Depth`].
    Keep,
    /// Lets every client's forks share the work of this fork as it now stands. It changes no
    /// answer, and is answered by [`Answer::Written`].
    Publish,
    /// Stands for the writes that would give these trees these digests, and is answered by
    /// [`Answer::Written`]. Unless a published block starts with those steps, it is refused as
    /// `invalid_argument`: send the writes then. A [`ForkHasher`](crate::ForkHasher) makes it.
    Match(Vec<TreeDigest>),
}

impl Op {
    /// Whether it alters the fork's trees or checkpoints.
    pub fn is_change(&self) -> bool {
        !matches!(self, Self::Read(_) | Self::Publish)
    }

    /// Its content, if it is a write.
    pub fn as_write(&self) -> Option<&Write> {
        if let Self::Write(write) = self { Some(write) } else { None }
    }
}

impl From<Read> for Op {
    fn from(read: Read) -> Self {
        Self::Read(read)
    }
}

impl From<Write> for Op {
    fn from(write: Write) -> Self {
        Self::Write(Arc::new(write))
    }
}

/// The result of a [`Read`] or an [`Op`] that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// One entry a tree, in genesis order.
    Roots(Vec<TreeState>),
    /// Each tree's filled positions, padding included, in genesis order.
    Sizes(Vec<u64>),
    /// `None` past the size.
    Leaf(Option<Leaf>),
    /// The siblings from the leaf level up.
    Path(Vec<Field>),
    /// Where the key's low leaf is.
    LowLeaf(LowLeaf),
    /// For each value its index, or `None` if the tree lacks it at or after `from`.
    Find(Vec<Option<LeafIndex>>),
    /// For each index the block that added the leaf, or `None` past the block's size.
    LeafBlock(Vec<Option<BlockNumber>>),
    /// A write or a publish has taken effect.
    Written,
    /// The witnesses of an insert with [`WitnessKind::Sequential`].
    Sequential(SequentialWitness),
    /// The witnesses of an insert with [`WitnessKind::Batch`].
    Batch(BatchWitness),
    /// The checkpoints that are open afterwards.
    Depth(u32),
    /// One entry a key, in the order asked.
    Get(Vec<Entry>),
    /// One value a key, in the order asked.
    Values(Values),
    /// The server does not know the keys of that digest, so list them.
    KeysUnknown,
    /// The leaves and low leaves of all the keys.
    Multiproof(Multiproof),
    /// One fingerprint a key, in the list's order.
    Fingerprints(Arc<[Fingerprint]>),
}

/// Where a key is in an indexed tree, or the leaf whose link passes over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowLeaf {
    /// The position of the leaf with the largest key that is at most the one asked for.
    pub index: LeafIndex,
    /// Whether that leaf holds the key itself.
    pub present: bool,
}

/// The proof of a sequential insert. Both lists have an entry for each item that is not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequentialWitness {
    /// Each item's low leaf and its path, just before the item changed that leaf.
    pub low_leaves: Vec<Witness>,
    /// Each new leaf's position and path, just before the leaf was stored. An update has
    /// [`Witness::blank`].
    pub insertions: Vec<Witness>,
}

/// The proof of a batch insert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchWitness {
    /// In the order of `sorted_leaves`, each item's low leaf just before the item changed it. Empty
    /// items have none, and [`Witness::blank`] fills the list up at the end.
    pub low_leaves: Vec<Witness>,
    /// The items by descending key, empty ones included.
    pub sorted_leaves: Vec<Item>,
    /// The position in the request of each of `sorted_leaves`.
    pub sorted_indices: Vec<u64>,
    /// The path of the first new position, after the low leaves have changed, without its first
    /// `subtree_height` siblings. It is empty if the rest would not prove the insert: if any are
    /// left out, and the batch does not start such a subtree or does not fit in it.
    pub subtree_path: Vec<Field>,
}
