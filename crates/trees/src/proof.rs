//! Checking membership and non-membership against a root, without a server.

use crate::{Field, Leaf, LeafIndex, TreeHasher, TreeKind};
use serde::{Deserialize, Serialize};

/// A leaf, its index and its siblings from the leaf level up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// The leaf's position, whose bits say on which side each sibling is.
    pub index: LeafIndex,
    /// The preimage of the hash at that position.
    pub leaf: Leaf,
    /// One sibling for each level of the tree.
    pub path: Vec<Field>,
}

impl Witness {
    /// What an insert reports where it has nothing to prove.
    pub fn blank(height: u8) -> Self {
        Self { index: LeafIndex(0), leaf: Leaf::EMPTY, path: vec![Field::ZERO; height as usize] }
    }

    /// Whether the tree with this root holds exactly this leaf at this index.
    pub fn proves_leaf(&self, tree: &TreeHasher, root: Field) -> bool {
        let fits = self.path.len() == tree.height() as usize && self.index.0 >> tree.height() == 0;
        self.leaf.is_all_hashed(tree.kind())
            && fits
            && tree.function().takes(&root)
            && self.root(tree) == root
    }

    /// Whether the tree holds `key` (in an append-only tree, that value). Padding proves nothing.
    pub fn proves_membership(&self, tree: &TreeHasher, root: Field, key: Field) -> bool {
        self.leaf.key == key && !self.leaf.is_empty() && self.proves_leaf(tree, root)
    }

    /// Whether the indexed tree lacks `key`, because this low leaf's link passes over it.
    pub fn proves_non_membership(&self, tree: &TreeHasher, root: Field, key: Field) -> bool {
        let passes_over = self.leaf.is_low_leaf_of(&key) && self.leaf.key != key;
        let can_be_key = tree.kind().is_indexed() && tree.function().takes(&key);
        can_be_key && passes_over && self.proves_leaf(tree, root)
    }

    fn root(&self, tree: &TreeHasher) -> Field {
        let leaf = tree.leaves(&[self.leaf])[0];
        self.path.iter().enumerate().fold(leaf, |node, (level, &sibling)| {
            if self.index.0 >> level & 1 == 0 {
                tree.node(node, sibling)
            } else {
                tree.node(sibling, node)
            }
        })
    }
}

impl Leaf {
    /// Fields that the hash leaves out must be zero, or they could claim anything.
    pub(crate) fn is_all_hashed(&self, kind: TreeKind) -> bool {
        match kind {
            TreeKind::AppendOnly => *self == Self { key: self.key, ..Self::EMPTY },
            TreeKind::IndexedSet => self.value.is_zero(),
            TreeKind::IndexedMap => true,
        }
    }
}
