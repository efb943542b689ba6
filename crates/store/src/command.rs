//! What can be asked of the chain. A replicated log carries these.

use bytes::Bytes;
use forkwood_trees::{AttemptId, BlockNumber, Header, Result, TreeState};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The new block, or the tip after any other command. The same on every replica.
pub type Verdict = Result<Arc<Header>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Commit(Proposal),
    Rewind {
        attempt: AttemptId,
        from: BlockNumber,
        to: BlockNumber,
    },
    Finalize {
        block: BlockNumber,
    },
    /// Asks for an attempt's verdict, and makes it `not_committed` for good if it has none.
    Fence {
        attempt: AttemptId,
    },
    SetHistory {
        blocks: u64,
    },
    /// Leaves the next numbers unused for good, since blocks that were lost may have had them.
    SkipNumbers {
        count: u64,
    },
    /// Only moves the caller's stamp.
    Nothing,
    /// An operator's command with one verdict, so that a late copy of it does nothing.
    Administer {
        attempt: AttemptId,
        setting: Setting,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// As [`Command::SetHistory`].
    History(u64),
    /// As [`Command::Finalize`].
    Finalize(BlockNumber),
    /// A change to the cluster's servers or its leader, which leaves the chain as it is.
    Members,
}

impl Command {
    pub fn attempt(&self) -> Option<AttemptId> {
        match *self {
            Self::Commit(Proposal { attempt, .. })
            | Self::Rewind { attempt, .. }
            | Self::Administer { attempt, .. }
            | Self::Fence { attempt } => Some(attempt),
            Self::Finalize { .. }
            | Self::SetHistory { .. }
            | Self::SkipNumbers { .. }
            | Self::Nothing => None,
        }
    }
}

/// A fork's content, offered as the next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub attempt: AttemptId,
    pub base: BlockNumber,
    /// What the steps must lead to.
    pub trees: Vec<TreeState>,
    pub metadata: Vec<u8>,
    /// The digest of the proved layer, which the logs of format 1 lack, and then the steps.
    pub steps: Bytes,
}

/// Where a store gets a block's layer when none of its own forks has the same content.
pub trait LayerSource: Send + Sync {
    /// Another store's `layer_bytes`. With `None`, or bad bytes, the steps are hashed again.
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>>;
}

/// The source of a store that stands alone.
pub struct NoPeers;

impl LayerSource for NoPeers {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async { None })
    }
}
