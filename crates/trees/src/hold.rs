//! What clients that share one chain tell the cluster, and what they learn in return.

use crate::{BlockNumber, Height};
use serde::{Deserialize, Serialize};

/// Rises with each commit, and whenever a client raises it. A tip can come back after a rewind,
/// but never together with the same version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainVersion(pub u64);

/// A client's word that it still wants a block and its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadHold {
    /// Random, and the same for all requests about this hold.
    pub id: u128,
    /// Rises whenever `head` changes, so that a late request changes nothing.
    pub seq: u64,
    /// `None` holds nothing.
    pub head: Option<BlockNumber>,
}

/// The chain and a hold, as they were once the log had that hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainMarks {
    /// What a guarded commit or rewind names.
    pub version: ChainVersion,
    /// The height of the oldest block in the window.
    pub oldest: Height,
    /// The number that the next commit gets. Unlike the version, no raise changes it.
    pub next_block: BlockNumber,
    /// The highest that the log has for this hold, or 0. A request with a lower one did nothing.
    pub seq: u64,
}
