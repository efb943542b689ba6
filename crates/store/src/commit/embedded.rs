//! Changing the chain of a store that stands alone. Each change is durable before it is visible.

use crate::Store;
use crate::commit::apply::Durability;
use forkwood_forks::fork::Fork;
use forkwood_state::command::{Command, NoPeers, Verdict};
use forkwood_trees::{AttemptId, BlockNumber, Code, Header, Result};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;

/// The attempts of the rewinds whose futures were dropped, by `from` and `to`.
pub(crate) type DroppedRewinds = Mutex<HashMap<(BlockNumber, BlockNumber), Vec<AttemptId>>>;

/// A rewind's attempts whose verdicts its caller has yet to get. They are left for the next call.
struct Unanswered<'a> {
    dropped: &'a DroppedRewinds,
    span: (BlockNumber, BlockNumber),
    attempts: Vec<AttemptId>,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if !self.attempts.is_empty() {
            self.dropped.lock().entry(self.span).or_default().append(&mut self.attempts);
        }
    }
}

impl Store {
    /// Makes the fork the next block, and ends it. After a refusal the fork stays usable.
    ///
    /// If this future is dropped, the commit may still win. Call it again: it gives that block if
    /// so, and otherwise tries anew. Changing or sealing the fork before then ends it. So does a
    /// drop during its proof, and then no block is made.
    pub async fn commit(&self, fork: &mut Fork, metadata: Vec<u8>) -> Verdict {
        if !fork.belongs_to(&self.inner.forest) {
            return Err(Code::InvalidArgument.because("the fork is another store's"));
        }
        let won = match fork.unanswered_commit {
            Some(attempt) => self.settle(attempt).await?,
            None => None,
        };
        fork.unanswered_commit = None;
        let header = match won {
            Some(header) => header,
            None => {
                let attempt = AttemptId(rand::random());
                let command = fork.commit_command(attempt, metadata).await?;
                fork.unanswered_commit = Some(attempt);
                let verdict = self.decide_alone(command).await;
                fork.unanswered_commit = None;
                verdict?
            }
        };
        fork.revoke(&format!("it was committed as block {}", header.number));
        Ok(header)
    }

    /// Moves the tip from `from` back to `to`, and returns the new tip. After a call whose future
    /// was dropped, it succeeds if that one did, and otherwise tries anew.
    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Verdict {
        let (dropped, span) = (&self.inner.dropped_rewinds, (from, to));
        let attempts = dropped.lock().remove(&span).unwrap_or_default();
        let mut unanswered = Unanswered { dropped, span, attempts };
        while let Some(&attempt) = unanswered.attempts.last() {
            let won = self.settle(attempt).await?;
            unanswered.attempts.pop();
            if let Some(tip) = won {
                return Ok(tip);
            }
        }
        let attempt = AttemptId(rand::random());
        unanswered.attempts.push(attempt);
        let verdict = self.decide_alone(Command::Rewind { attempt, from, to }).await;
        unanswered.attempts.clear();
        verdict
    }

    /// Forbids rewinds to below `block`.
    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        self.decide_alone(Command::Finalize { block }).await.map(drop)
    }

    /// Sets how many canonical blocks stay readable. Blocks that are already pruned do not return.
    pub async fn set_history(&self, blocks: u64) -> Result<()> {
        self.decide_alone(Command::SetHistory { blocks }).await.map(drop)
    }

    /// The tip that `attempt` made, if it won. If it has not, it never will.
    async fn settle(&self, attempt: AttemptId) -> Result<Option<Arc<Header>>> {
        self.apply_alone(Command::Fence { attempt }).await.map(Result::ok)
    }

    pub(crate) async fn decide_alone(&self, command: Command) -> Verdict {
        self.apply_alone(command).await?
    }

    async fn apply_alone(&self, command: Command) -> Result<Verdict> {
        if !self.stamp().is_empty() {
            let message = "this store is a replica, so only its cluster can change its chain";
            return Err(Code::PermissionDenied.because(message));
        }
        self.inner.apply(Vec::new(), &command, &NoPeers, Durability::BeforeVisible).await
    }
}
