//! The keys that a view has read from its base. They are noted apart from the cache of values,
//! which the view's branches turn over too.

use forkwood_trees::{Field, TreeId};
use std::sync::Arc;

type Keys = Vec<(TreeId, Field)>;

/// In the order of their reads.
#[derive(Clone)]
pub(super) struct KeysRead {
    /// Those that branches have too.
    shared: Vec<Arc<Keys>>,
    own: Keys,
    room: usize,
}

impl KeysRead {
    pub fn new(room: usize) -> Self {
        Self { shared: Vec::new(), own: Vec::new(), room }
    }

    #[inline]
    pub fn note(&mut self, tree: TreeId, key: Field) {
        if self.room > 0 {
            self.room -= 1;
            self.own.push((tree, key));
        }
    }

    /// A copy that costs no time for each key.
    pub fn share(&mut self) -> Self {
        if !self.own.is_empty() {
            self.shared.push(Arc::new(std::mem::take(&mut self.own)));
        }
        self.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = (TreeId, Field)> {
        self.shared.iter().flat_map(|keys| keys.iter()).chain(&self.own).copied()
    }
}
