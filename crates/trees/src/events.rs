//! What happened to the chain, and what a block changed: all that an indexer follows.

use crate::{Header, Leaf, LeafIndex};
use serde::{Deserialize, Serialize};

/// A place between two events. It means the same on every server of its cluster, and any other
/// cluster refuses it. A later cursor need not be a greater number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventCursor(pub u64);

/// What happened to the block of a [`ChainEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The block is the new tip.
    Committed,
    /// The tip has moved back to the block.
    Rewound,
    /// No rewind can go below the block, by a `finalize` or because the window has moved.
    Finalized,
}

/// One commit, rewind or finalization.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainEvent {
    /// What happened to `block`.
    pub kind: EventKind,
    /// The new tip, or for a finalization the block that became final.
    pub block: Header,
    /// Where to resume once this event has been handled.
    pub cursor: EventCursor,
}

/// Where a stream of events begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventsFrom {
    /// After everything that was acknowledged before the call.
    Now,
    /// With the event that follows the one that gave this cursor.
    Cursor(EventCursor),
    /// Right after that block's commit. Block 0 gives the whole chain. If those events, or the
    /// changes of a block that they drop, are no longer kept, it gives the fewest events that lead
    /// from that block to the tip.
    AfterBlock(crate::BlockNumber),
}

/// Some events in order, and where the next begin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventsPage {
    /// Oldest first. Empty if nothing has happened since the page's start.
    pub events: Vec<ChainEvent>,
    /// Where to ask for the next page.
    pub next: EventCursor,
}

/// Leaves that a block added or altered in one tree, by ascending index and without padding.
pub type TreeChanges = Vec<(LeafIndex, Leaf)>;

/// A page may be empty though more follow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangesPage {
    /// This page's leaves, as they are after the block.
    pub leaves: TreeChanges,
    /// Where the next page begins, if there is one.
    pub next: Option<LeafIndex>,
}

impl ChangesPage {
    /// All the pages of one tree. `page` gives the one that begins at an index.
    pub async fn all<F: Future<Output = crate::Result<Self>>>(
        page: impl Fn(LeafIndex) -> F,
    ) -> crate::Result<TreeChanges> {
        let mut all = page(LeafIndex(0)).await?;
        while let Some(from) = all.next {
            let Self { leaves, next } = page(from).await?;
            all.leaves.extend(leaves);
            all.next = next;
        }
        Ok(all.leaves)
    }
}
