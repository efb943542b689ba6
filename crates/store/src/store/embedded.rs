//! Changing the chain of a store that stands alone. Each change is durable before it is visible.

use super::Store;
use super::apply::Durability;
use crate::command::{Command, NoPeers, Verdict};
use crate::fork::Fork;
use forkwood_trees::{AttemptId, BlockNumber, Code, Result};

impl Store {
    /// Makes the fork the next block, and ends it. After a refusal the fork stays usable.
    pub async fn commit(&self, fork: &mut Fork, metadata: Vec<u8>) -> Verdict {
        if !fork.belongs_to(&self.inner.storage) {
            return Err(Code::InvalidArgument.because("the fork is another store's"));
        }
        let command = fork.commit_command(AttemptId(rand::random()), metadata).await?;
        let header = self.decide_alone(command).await?;
        fork.revoke(&format!("it was committed as block {}", header.number));
        Ok(header)
    }

    /// Moves the tip from `from` back to `to`, and returns the new tip.
    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Verdict {
        self.decide_alone(Command::Rewind { attempt: AttemptId(rand::random()), from, to }).await
    }

    /// Forbids rewinds to below `block`.
    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        self.decide_alone(Command::Finalize { block }).await.map(drop)
    }

    /// Sets how many canonical blocks stay readable. Blocks that are already pruned do not return.
    pub async fn set_history(&self, blocks: u64) -> Result<()> {
        self.decide_alone(Command::SetHistory { blocks }).await.map(drop)
    }

    pub(super) async fn decide_alone(&self, command: Command) -> Verdict {
        if !self.stamp().is_empty() {
            let message = "this store is a replica, so only its cluster can change its chain";
            return Err(Code::PermissionDenied.because(message));
        }
        self.inner.apply(Vec::new(), &command, &NoPeers, Durability::BeforeVisible).await?
    }
}
