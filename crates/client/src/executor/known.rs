//! Answers about a fork's trees that stay true until the view changes them.
//!
//! A caller that proves each step, as Aztec's does, asks for the same roots again and again, and
//! follows each low leaf with that leaf's content.

use forkwood_trees::{Entry, Field, Leaf, LeafIndex, LowLeaf, TreeId, TreeState};
use std::collections::HashMap;
use std::sync::Arc;

const MAX_PRESENT_KEYS: usize = 4096;

#[derive(Clone)]
pub(super) struct Known {
    states: States,
    /// Rises with every change, so that an answer which a change has overtaken is not kept.
    version: Version,
    last_low_leaf: Option<(TreeId, LeafIndex, Leaf)>,
    /// A key keeps its index through all writes, and each call of a contract looks up the same few.
    present: HashMap<(TreeId, Field), LeafIndex>,
    /// Whether anyone has asked for one tree's state, and so is likely to again.
    is_watched: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Version(u64);

/// Cheap to save at a checkpoint.
#[derive(Clone)]
pub(super) struct States {
    last_read: Arc<[TreeState]>,
    /// A bit for each tree that has changed since.
    changed: u64,
}

impl Known {
    pub fn new(base: &[TreeState]) -> Self {
        assert!(base.len() <= u64::BITS as usize);
        Self {
            states: States { last_read: base.into(), changed: 0 },
            version: Version(0),
            last_low_leaf: None,
            present: HashMap::new(),
            is_watched: false,
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn state(&mut self, tree: TreeId) -> Option<TreeState> {
        self.is_watched = true;
        (self.states.changed >> tree.0 & 1 == 0).then(|| self.states.last_read[tree.at()])
    }

    /// Whether a request that is sent anyway should also bring the roots.
    pub fn wants_roots(&self) -> bool {
        self.is_watched && self.states.changed != 0
    }

    pub fn leaf(&self, tree: TreeId, index: LeafIndex) -> Option<Leaf> {
        let (its_tree, its_index, leaf) = self.last_low_leaf?;
        (its_tree == tree && its_index == index).then_some(leaf)
    }

    pub fn low_leaf(&self, tree: TreeId, key: Field) -> Option<LowLeaf> {
        self.present.get(&(tree, key)).map(|&index| LowLeaf { index, present: true })
    }

    pub fn learn_roots(&mut self, asked_at: Version, trees: &[TreeState]) {
        if asked_at == self.version && trees.len() == self.states.last_read.len() {
            self.states = States { last_read: trees.into(), changed: 0 };
        }
    }

    pub fn learn_entry(&mut self, asked_at: Version, tree: TreeId, entry: &Entry) {
        if asked_at != self.version {
            return;
        }
        self.last_low_leaf = Some((tree, entry.index, entry.leaf));
        if self.present.len() == MAX_PRESENT_KEYS {
            self.present.clear();
        }
        self.present.insert((tree, entry.leaf.key), entry.index);
    }

    #[inline]
    pub fn note_write(&mut self, tree: TreeId) {
        self.states.changed |= 1 << tree.0;
        self.version.0 += 1;
        self.last_low_leaf.take_if(|(its_tree, ..)| *its_tree == tree);
    }

    pub fn save(&self) -> States {
        self.states.clone()
    }

    pub fn revert_to(&mut self, saved: States) {
        // A tree that had changed by then was at least as large as when it was last read.
        self.present.retain(|(tree, _), index| index.0 < saved.last_read[tree.at()].size);
        self.states = saved;
        self.version.0 += 1;
        self.last_low_leaf = None;
    }
}
