//! Hashes of changes that a write is expected to make.
//!
//! A guess is some subtrees of a hashed point, with some changes on top. Any subtree in which the write turns out to
//! make just those changes can be taken from it. So a wrong guess only wastes its hashes.

use super::log::Change;
use super::node::Node;
use forkwood_state::record::NodeAt;

pub(super) struct Guess {
    /// By index. No number is lower than the change's own is expected to be.
    pub changes: Vec<Change>,
    /// The highest node of each subtree that has any of them.
    pub tops: Vec<Node>,
    /// The memory of the nodes that were made for it.
    pub bytes: u64,
}

impl Guess {
    /// The node `at`, if the guess has exactly these `changes` under it.
    pub fn node(&self, at: NodeAt, changes: &[Change]) -> Option<&Node> {
        let position = |change: &Change| change.index >> at.level;
        let own = &self.changes[self.changes.partition_point(|it| position(it) < at.position)..];
        let own = &own[..own.partition_point(|it| position(it) == at.position)];
        let is_right =
            own.len() == changes.len() && own.iter().zip(changes).all(|(a, b)| stands_for(a, b));
        let node = is_right.then(|| self.tops.iter().find_map(|top| top.within(at)))?;
        node.filter(|node| node.level == at.level)
    }
}

/// A node counts as the same at every point after its last change, so that must not be too early.
pub(super) fn stands_for(guessed: &Change, made: &Change) -> bool {
    (guessed.index, guessed.leaf) == (made.index, made.leaf) && guessed.number >= made.number
}
