//! When one of several nodes may change the chain that they share. The adapter has the same rule.
//!
//! A source that lags on an orphan and a source that has seen a reorg both give a block that the
//! cluster lacks, and no request says when a block was made. So blocks are dropped, and dropped
//! ones committed again, only for a witness: a node whose source gave it the cluster's newest
//! commit, and has withdrawn that since. Any other node reads a dropped block without committing it, or waits.
//!
//! A witness can lag too, behind a chain that has returned. So it drops no block that another
//! node [holds](super::hold).

use crate::requests::invalid;
use forkwood_trees::{BlockNumber, Field, Header, Result};
use serde::{Deserialize, Serialize};

/// What the node's source has given it. It outlasts a restart. The files of 0.3.0 have one more
/// field, which is ignored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// How far the source has come through the cluster's commits.
    pub seen: BlockNumber,
    /// Tells that commit from one with its number on a restored cluster.
    pub seen_hash: Field,
    /// The blocks whose commits the node has begun since then. One that it has not heard the outcome
    /// of may have landed.
    pub committing: Vec<Field>,
}

impl Evidence {
    /// Of a source that has come just as far as this commit.
    pub fn up_to(seen: BlockNumber, seen_hash: Field) -> Self {
        Self { seen, seen_hash, ..Self::default() }
    }

    /// The source has given this block. If that was committed several times, it counts as the
    /// first of those that is new to the node, as the source may lag that far.
    pub fn note(&mut self, hash: Field, commits: &[Header]) {
        let is_next = |it: &&Header| it.number > self.seen && it.metadata == hash.as_bytes();
        if let Some(commit) = commits.iter().find(is_next) {
            (self.seen, self.seen_hash) = (commit.number, hash);
        }
    }

    /// The node has synced this block. Behind a newer commit, none that it had begun can land.
    pub fn note_synced(&mut self, hash: Field, commits: &[Header]) {
        let before = self.seen;
        self.note(hash, commits);
        if self.seen != before {
            self.committing.clear();
        }
    }

    /// The source gives this block in place of the others that the node had begun to commit.
    pub fn note_attempt(&mut self, hash: Field, commits: &[Header]) {
        self.committing.retain(|begun| *begun != hash);
        for withdrawn in self.committing.clone() {
            self.note(withdrawn, commits);
        }
        self.committing.push(hash);
    }
}

/// How to get from the cluster's tip to a new block's parent.
pub struct Route {
    pub tip: BlockNumber,
    /// The newest commit, which is not the tip if nothing has followed a rewind.
    pub newest: BlockNumber,
    /// The last block that the node and the cluster share.
    pub shared: BlockNumber,
    /// Whether the node has blocks after that.
    pub is_parent_dropped: bool,
}

impl Route {
    pub fn is_witnessed(&self, evidence: &Evidence) -> bool {
        evidence.seen == self.newest && !self.is_parent_dropped
    }

    /// Refuses unless a node that is no witness may commit a block that the cluster never held.
    pub fn check_unwitnessed(&self, block: u64) -> Result<()> {
        let step = if self.is_parent_dropped {
            format!("restart this node with FORKWOOD_WITNESS_OF={}", self.newest)
        } else if self.shared != self.tip {
            format!("run `forkwood rewind --from {} --to {}`", self.tip, self.shared)
        } else {
            return Ok(());
        };
        Err(invalid(format!(
            "Can't sync block {block}: it is not of the cluster's chain, and this node's source may \
             lag. If it does not, and no other node follows the reorg, {step}"
        )))
    }
}
