//! What clients that share one chain tell the leader, and what they learn in return.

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
    /// Counts those requests, so that a late one changes nothing.
    pub seq: u64,
    /// `None` holds nothing.
    pub head: Option<BlockNumber>,
}

/// The chain as the leader had it when it took a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainMarks {
    /// What a guarded commit or rewind names.
    pub version: ChainVersion,
    /// The height of the oldest block in the window.
    pub oldest: Height,
}
