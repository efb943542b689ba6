//! A key of one tree, and the maps that a view keeps of them.

use forkwood_trees::{Field, TreeId};
use std::hash::{Hash, Hasher};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key(pub TreeId, pub Field);

/// Its entries lie in the order of their arrival, behind a table of a few bytes a key. An execution
/// reads a loaded list in that order, so only the small table is accessed at random.
pub(super) type KeyMap<V> = indexmap::IndexMap<Key, V, foldhash::fast::RandomState>;

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        for half in self.1.as_bytes().as_chunks().0 {
            state.write_u128(u128::from_ne_bytes(*half) ^ u128::from(self.0.0));
        }
    }
}
