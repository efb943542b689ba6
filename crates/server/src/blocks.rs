//! What a committer may make the servers hold: for a commit in progress, and for the window.

use crate::node::Node;
use forkwood_store::{Extent, WINDOW_KEY_BYTES};
use forkwood_trees::{Code, Result};
use std::time::Duration;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

/// Besides the fork: its list of changes, the entry on its way to each voter, and the layer.
const CHANGE_BYTES: u64 = 512;
/// A server that hashes the block again holds an item for each position.
const PADDING_BYTES: u64 = 64;
/// A block of at most this many leaves is never refused for room, so the window can move on.
const ORDINARY_LEAVES: u64 = 1 << 16;
const PATIENCE: Duration = Duration::from_secs(10);

fn commit_bytes(extent: Extent) -> u64 {
    extent.changes * CHANGE_BYTES + extent.padding * PADDING_BYTES
}

impl Node {
    pub fn admit_block(&self, extent: Extent) -> Result<()> {
        let (sizes, bytes) = (&self.budgets.sizes, commit_bytes(extent));
        if bytes > sizes.commits_bytes {
            return Err(Code::InvalidArgument.because(format!(
                "the block needs {bytes} bytes to commit, and `commit_budget_bytes` is {}; split it",
                sizes.commits_bytes
            )));
        }
        let keys = || self.replica.store().map(|store| store.stats().window_keys);
        if extent.new_leaves > ORDINARY_LEAVES
            && (keys()? + extent.new_leaves) * WINDOW_KEY_BYTES > sizes.window_bytes
        {
            return Err(Code::Overloaded.because(format!(
                "the window's keys fill `window_budget_bytes`, so a block may have at most \
                 {ORDINARY_LEAVES} new leaves"
            )));
        }
        Ok(())
    }

    /// Forks that share their writes count once, but each one's commit is a copy of its own.
    pub async fn room_for_commit(&self, extent: Extent) -> Result<OwnedSemaphorePermit> {
        let (bytes, budget) = (commit_bytes(extent), self.budgets.sizes.commits_bytes);
        // The budget is not set aside, so while forks use its memory, commits go one at a time.
        let taken = if self.memory.is_short_of(budget) { budget } else { bytes };
        let full = |_| Code::Overloaded.because("other commits fill `commit_budget_bytes`");
        let room = timeout(PATIENCE, self.budgets.commits.take((taken >> 10) as usize));
        let room = room.await.map_err(full)?;
        // Large buffers grow by copying, so for a moment they are there twice.
        if bytes > 2 * ORDINARY_LEAVES * CHANGE_BYTES && self.memory.is_short_of(2 * bytes) {
            return Err(Code::Overloaded.because("the server is short of memory for such a block"));
        }
        Ok(room)
    }
}
