//! The operations on a view, and their answers.

use crate::{BlockNumber, Field, Item, Leaf, LeafIndex, TreeId, TreeState, Witness};
use crate::{Entry, SharedKeys, Values};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A question to a view: a fork or a block. The answer is the [`Answer`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    Roots,
    /// The trees' sizes, which unlike their roots need no hashing.
    Sizes,
    Leaf {
        tree: TreeId,
        index: LeafIndex,
    },
    /// The siblings from the leaf level up, also past the size.
    Path {
        tree: TreeId,
        index: LeafIndex,
    },
    /// The leaf with the largest key that is at most `key`. Indexed trees only.
    LowLeaf {
        tree: TreeId,
        key: Field,
    },
    /// For each value (in an indexed tree, key) the lowest index at or after `from` that holds it.
    Find {
        tree: TreeId,
        values: Vec<Field>,
        from: LeafIndex,
    },
    /// The block that added each leaf. A fork answers for its base.
    LeafBlock {
        tree: TreeId,
        indices: Vec<LeafIndex>,
    },
    /// Each key's leaf or low leaf, which with its path proves that the tree has or lacks the key.
    /// This and the next two take indexed trees only.
    Get {
        tree: TreeId,
        keys: Vec<Field>,
        paths: bool,
    },
    /// The compact form of [`Read::Get`].
    Values {
        tree: TreeId,
        keys: Vec<Field>,
    },
    /// [`Read::Values`] **of a fork's base**, for keys that are public. The server keeps the answer
    /// for whoever asks next. Answered by [`Answer::Values`] or [`Answer::KeysUnknown`].
    SharedValues {
        tree: TreeId,
        keys: SharedKeys,
    },
}

/// Items for any number of trees, applied atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub trees: Vec<(TreeId, Vec<Item>)>,
}

impl Write {
    pub fn with(mut self, tree: TreeId, items: impl IntoIterator<Item: Into<Item>>) -> Self {
        self.trees.push((tree, items.into_iter().map(Into::into).collect()));
        self
    }

    pub fn item_count(&self) -> usize {
        self.trees.iter().map(|(_, items)| items.len()).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessKind {
    Sequential,
    Batch { subtree_height: u8 },
}

/// One operation on a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Read(Read),
    /// Answered by [`Answer::Written`].
    Write(Arc<Write>),
    /// Writes to one indexed tree. Answered by [`Answer::Sequential`] or [`Answer::Batch`].
    Insert {
        tree: TreeId,
        items: Vec<Item>,
        witness: WitnessKind,
    },
    /// This and the next two are answered by [`Answer::Depth`].
    Checkpoint,
    Revert,
    Keep,
    /// Lets every client's forks share the work of this fork as it now stands. It changes no
    /// answer, and is answered by [`Answer::Written`].
    Publish,
}

impl Op {
    /// Whether it alters the fork's trees or checkpoints.
    pub fn is_change(&self) -> bool {
        !matches!(self, Self::Read(_) | Self::Publish)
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// One entry a tree, in genesis order.
    Roots(Vec<TreeState>),
    Sizes(Vec<u64>),
    /// `None` past the size.
    Leaf(Option<Leaf>),
    Path(Vec<Field>),
    LowLeaf(LowLeaf),
    Find(Vec<Option<LeafIndex>>),
    LeafBlock(Vec<Option<BlockNumber>>),
    Written,
    Sequential(SequentialWitness),
    Batch(BatchWitness),
    /// The checkpoints that are open afterwards.
    Depth(u32),
    Get(Vec<Entry>),
    Values(Values),
    /// The server does not know the keys of that digest, so list them.
    KeysUnknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowLeaf {
    pub index: LeafIndex,
    /// Whether that leaf holds the key itself.
    pub present: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequentialWitness {
    pub low_leaves: Vec<Witness>,
    pub insertions: Vec<Witness>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchWitness {
    pub low_leaves: Vec<Witness>,
    pub sorted_leaves: Vec<Item>,
    pub sorted_indices: Vec<u64>,
    pub subtree_path: Vec<Field>,
}
