//! When one of several nodes may change the chain that they share. The adapter has the same rule.
//!
//! A source that lags on an orphan and a source that has seen a reorg both give a block that the
//! cluster lacks, and no request says when a block was made. So blocks are dropped only for a
//! witness: a node whose source gave it the cluster's newest commit, and has withdrawn that since.
//! Any other node reads a dropped block without committing it, or waits.

use crate::aztec_socket::requests::invalid;
use forkwood_trees::{BlockNumber, Field, Header, Result};
use serde::{Deserialize, Serialize};

/// What the node's source has given it. It outlasts a restart.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    /// How far the source has come through the cluster's commits.
    pub seen: BlockNumber,
    /// Tells that commit from one with its number on a restored cluster.
    pub seen_hash: Field,
    /// A block whose commit the node has begun, and may not hear the outcome of.
    pub committing: Option<Field>,
}

impl Evidence {
    /// The source has given this block. If that was committed several times, it counts as the
    /// first of those that is new to the node, as the source may lag that far.
    pub fn note(&mut self, hash: Field, commits: &[Header]) {
        let is_next = |it: &&Header| it.number > self.seen && it.metadata == hash.as_bytes();
        if let Some(commit) = commits.iter().find(is_next) {
            (self.seen, self.seen_hash) = (commit.number, hash);
        }
    }
}

/// How to get from the cluster's tip to a new block's parent.
pub struct Route {
    pub tip: BlockNumber,
    /// The newest commit, which is not the tip if nothing has followed a rewind.
    pub newest: BlockNumber,
    /// The last block that the node and the cluster share.
    pub shared: BlockNumber,
    /// The node's blocks after that, oldest first.
    pub dropped: Vec<BlockNumber>,
}

impl Route {
    pub fn is_witnessed(&self, evidence: &Evidence) -> bool {
        evidence.seen == self.newest && self.dropped.is_empty()
    }

    /// Refuses unless a node that is no witness may commit a block that the cluster never held.
    ///
    /// While the newest commit is dropped, a witness is about to commit, and blocks that came back
    /// would be dropped again. It may be gone, so a node that started then stands in for it.
    pub fn check_unwitnessed(
        &self,
        block: u64,
        newest_at_start: Option<BlockNumber>,
    ) -> Result<()> {
        let may_revive = self.newest == self.tip || Some(self.newest) == newest_at_start;
        let rewind = format!("run `forkwood rewind --to {}`", self.shared);
        let steps = match (self.shared == self.tip, self.dropped.is_empty()) {
            (true, true) => return Ok(()),
            (true, false) if may_revive => return Ok(()),
            (true, false) => "restart this node".into(),
            (false, true) => rewind,
            (false, false) => format!("{rewind} and then restart this node"),
        };
        Err(invalid(format!(
            "Can't sync block {block}: it is not of the cluster's chain, and this node's source may \
             lag. If it does not, and no other node follows the reorg, {steps}"
        )))
    }
}
