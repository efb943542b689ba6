//! What a committer may make the servers hold: for a commit in progress, and for the window.

use crate::{
    admission::{Class, Holder, Permit, Use},
    state::{node::Node, window::ORDINARY_LEAVES},
};
use forkwood_control::{Full, KeyBudget};
use forkwood_store::{ChangeCounts, WINDOW_KEY_BYTES};
use forkwood_trees::{Code, Result};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Besides the fork: its list of changes, the entry on its way to each voter, and the layer.
const CHANGE_BYTES: u64 = 512;
/// Padding is only a count in memory, but every server steps over it, and a fold writes it out.
const PADDING_BYTES: u64 = 64;
/// A leader holds an entry about this many times over: as received, logged, and sent to each voter.
const ENTRY_COPIES: u64 = 16;
const COMMIT_MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

fn commit_bytes(counts: ChangeCounts) -> u64 {
    counts.changes * CHANGE_BYTES + counts.padding * PADDING_BYTES
}

impl Node {
    pub fn admit_block(&self, counts: ChangeCounts) -> Result<()> {
        let sizes = self.admission.sizes();
        let bytes = commit_bytes(counts);
        if bytes > sizes.block_bytes {
            return Err(Code::InvalidArgument.because(format!(
                "the block needs {bytes} bytes to commit, and `commit_budget_bytes` is {}; split it",
                sizes.block_bytes
            )));
        }
        let store = self.replica.store()?;
        let Some(window) = self.most_window_keys(&store, counts.new_leaves) else { return Ok(()) };
        // Sorting the keys by what frees them takes a look at every layer.
        if store.window_keys() + counts.new_leaves <= window {
            return Ok(());
        }
        let with_dropped = sizes.ordinary_window_bytes / WINDOW_KEY_BYTES;
        let budget = KeyBudget { window, with_dropped, pins: store.pin_budget().keys };
        let keys = store.indexed_keys();
        let whose = match keys.refusal(counts.new_leaves, budget) {
            None => return Ok(()),
            Some(Full::Window) => "the window's keys",
            Some(Full::Dropped) => "the keys of the window and of dropped blocks",
            Some(Full::Pile) => {
                let why = "the keys of layers that are being folded fill the memory; try again";
                return Err(Code::Overloaded.because(why));
            }
        };
        let ordinary = keys.refusal(ORDINARY_LEAVES, KeyBudget { window: with_dropped, ..budget });
        let most_leaves = ordinary.map_or(ORDINARY_LEAVES, |_| self.always_taken(&store));
        Err(Code::Overloaded.because(format!(
            "{whose} fill `window_budget_bytes`, so a block may have at most {most_leaves} new \
             leaves; raise that budget, or keep fewer blocks with `forkwood admin history`"
        )))
    }
}

/// Forks that share their writes count once, but each one's commit is a copy of its own.
pub(crate) async fn room_for_commit(fork: &Arc<Holder>, counts: ChangeCounts) -> Result<Permit> {
    let bytes = commit_bytes(counts).max(counts.proof_bytes.min(fork.account.sizes().block_bytes));
    let room = fork.reserve(Class::Commit, Use::Work, bytes, 0);
    let full = |_| Code::Overloaded.because("other work fills the server's memory");
    timeout(COMMIT_MEMORY_TIMEOUT, room).await.map_err(full)?
}

/// On the leader, for another server's commit. That server decides how long to wait.
pub(crate) async fn room_for_entry(peer: &Arc<Holder>, entry_bytes: u64) -> Permit {
    let bytes = entry_bytes.saturating_mul(ENTRY_COPIES).min(peer.account.sizes().block_bytes);
    loop {
        match peer.reserve(Class::Commit, Use::Work, bytes, 0).await {
            Ok(room) => return room,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
