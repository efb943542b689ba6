//! What the planner needs to know of the chain.

use crate::settings::Chosen;
use forkwood_trees::{BlockNumber, ServerId, TreeId, TreeKind};

/// The disk that a leaf takes on a holder, with its nodes and its index entry.
pub fn leaf_bytes(kind: TreeKind) -> u64 {
    match kind {
        TreeKind::AppendOnly => 47,
        TreeKind::IndexedSet => 143,
        TreeKind::IndexedMap => 165,
    }
}

/// The chain and the servers that follow it, as the leader has applied them.
pub trait Chain {
    /// The newest block.
    fn tip(&self) -> BlockNumber;

    /// The oldest block of the window. It and its ancestors are final.
    fn oldest(&self) -> BlockNumber;

    /// The final block up to which layers have passed the deadline or the budget for pins. No
    /// single server keeps the floor below it.
    fn overdue(&self) -> BlockNumber;

    /// [`Chain::overdue`] for half of the deadline and of the budget.
    fn half_due(&self) -> BlockNumber;

    /// Each tree's size at a canonical block that is not below the floor.
    fn sizes(&self, block: BlockNumber) -> Vec<u64>;

    /// [`leaf_bytes`] for this tree.
    fn leaf_bytes(&self, tree: TreeId) -> u64;

    /// The servers that keep the window and obey the floor, voters included.
    fn fork_servers(&self) -> Vec<ServerId>;

    /// Whether some server is copying the state. It may be no member yet, and will need the layers
    /// of all the blocks that come meanwhile.
    fn is_being_copied(&self) -> bool {
        false
    }

    /// What the operator set before the base was spread.
    fn chosen(&self) -> Chosen {
        Chosen::default()
    }

    /// The voters: one set, or two while they change.
    fn voter_sets(&self) -> Vec<Vec<ServerId>>;
}
