//! Finding many nodes in an overlay, as the forks of a proposal do.

use super::Node;
use crate::record::NodeAt;
use crate::trail::overlay::Overlay;
use forkwood_trees::{Field, TreeHasher};
use smallvec::SmallVec;

impl Overlay {
    /// The hash of each node that has changed. Neighbours in `wants` share their way down.
    pub fn changed_nodes(&self, hasher: &TreeHasher, wants: &[NodeAt]) -> Vec<Option<Field>> {
        // The branches above the last node that was wanted.
        let mut way: SmallVec<[&Node; 32]> = SmallVec::new();
        let changed = |&at: &NodeAt| {
            let first = at.first_leaf();
            while way.last().is_some_and(|it| it.level <= at.level || it.meets(first) > it.level) {
                way.pop();
            }
            let mut node = way.pop().unwrap_or(self.top());
            while node.level > at.level {
                let [toward, _] = node.children_toward(first)?;
                way.push(node);
                node = toward;
            }
            // Only the top lacks ancestors that have nothing else under them.
            let stored = at.level.min(node.level + node.hashes().len() as u8 - 1);
            (node.first_leaf >> at.level == at.position)
                .then(|| hasher.lift(node.hash_at(stored), stored, at.level))
        };
        wants.iter().map(changed).collect()
    }
}
