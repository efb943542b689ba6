//! What the planner needs to know of the chain.

use crate::overdue::FloorHistory;
use crate::pile::Pile;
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

    /// The layers that the leader keeps up to [`Chain::oldest`].
    fn pile(&self) -> Pile;

    /// For how long it has kept them.
    fn floor_history(&self) -> FloorHistory;

    /// The disk that the leader has to spare.
    fn spare_bytes(&self) -> u64 {
        u64::MAX
    }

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

    /// Whether that copy gets further, and every server has room to wait for it.
    fn has_an_advancing_copy(&self) -> bool {
        false
    }

    /// What the operator set before the base was spread.
    fn chosen(&self) -> Chosen {
        Chosen::default()
    }

    /// The voters: one set, or two while they change.
    fn voter_sets(&self) -> Vec<Vec<ServerId>>;
}
