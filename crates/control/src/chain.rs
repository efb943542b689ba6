//! What the planner needs to know of the chain.

use forkwood_trees::{BlockNumber, ServerId, TreeId};

/// The chain and the servers that follow it, as the leader has applied them.
pub trait Chain {
    /// The newest block.
    fn tip(&self) -> BlockNumber;

    /// The oldest block of the window. It and its ancestors are final.
    fn oldest(&self) -> BlockNumber;

    /// The final block up to which layers have passed the deadline or the budget for pins. No
    /// single server keeps the floor below it.
    fn overdue(&self) -> BlockNumber;

    /// Each tree's size at a canonical block that is not below the floor.
    fn sizes(&self, block: BlockNumber) -> Vec<u64>;

    /// The disk that a leaf of this tree takes on a holder, with its nodes and its index entry.
    fn leaf_bytes(&self, tree: TreeId) -> u64;

    /// The servers that keep the window and obey the floor, voters included.
    fn fork_servers(&self) -> Vec<ServerId>;

    /// The voters: one set, or two while they change.
    fn voter_sets(&self) -> Vec<Vec<ServerId>>;
}
