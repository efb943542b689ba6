//! Committing a fork, and keeping it frozen while the outcome is unknown.

use super::Session;
use crate::credentials::Access;
use forkwood_client::wire::verdict_or_unknown;
use forkwood_store::{Command, Proposal};
use forkwood_trees::{AttemptId, Code, Header, Op, Result};

/// A commit that may or may not be in the log.
pub(super) struct Doubt {
    proposal: Proposal,
    refused_a_change: bool,
}

impl Doubt {
    /// How many of these a frozen fork runs: reads, but none behind a change that it refused.
    pub fn runnable(&mut self, ops: &[Op]) -> usize {
        let may_run = |op: &&Op| !self.refused_a_change && matches!(op, Op::Read(_));
        let count = ops.iter().take_while(may_run).count();
        self.refused_a_change |= count < ops.len();
        count
    }
}

impl Session {
    pub(super) async fn commit(&mut self, attempt: AttemptId, metadata: Vec<u8>) -> Result<Header> {
        let proposal = match &self.doubt {
            // Only here: to refuse an attempt that is in doubt would pass for its verdict.
            None => {
                self.caller.identity.require(Access::Committer)?;
                self.fork.propose(attempt, metadata).await?
            }
            Some(doubt) if doubt.proposal.attempt == attempt => doubt.proposal.clone(),
            Some(Doubt { proposal, .. }) => {
                let why = format!("the outcome of attempt {} comes first", proposal.attempt);
                return Err(Code::InvalidArgument.because(why));
            }
        };
        let mut verdict = self.node.replica.submit(Command::Commit(proposal.clone())).await;
        // If the lease has run out meanwhile, the next op says so.
        let _ = self.fork.touch();
        let earlier = self.doubt.take();
        if earlier.is_some() {
            verdict = verdict.map_err(verdict_or_unknown);
        }
        let refused_a_change = earlier.is_some_and(|doubt| doubt.refused_a_change);
        match &verdict {
            Ok(block) if (block.parent, &block.trees) != (proposal.base, &proposal.trees) => {
                let why = format!("attempt {attempt} has been used for something else");
                verdict = Err(Code::InvalidArgument.because(why));
            }
            Ok(block) => drop(self.fork.revoke(&format!("it became block {}", block.number))),
            Err(error) if error.code == Code::OutcomeUnknown => {
                self.doubt = Some(Doubt { proposal, refused_a_change });
            }
            Err(_) => {}
        }
        if refused_a_change && self.doubt.is_none() {
            self.fork.revoke("it refused a write while it was frozen, so nothing behind that runs");
        }
        verdict.map(|block| Header::clone(&block))
    }
}
