//! Committing a fork, and keeping it frozen while the outcome is unknown.

use super::Session;
use crate::{api::blocks::room_for_commit, settings::credentials::Access};
use forkwood_proto::wire::{CommitTerms, verdict_or_unknown};
use forkwood_store::Verdict;
use forkwood_trees::{AttemptId, Code, Error, Header, Op, Result};

/// A commit that may or may not be in the log. The fork is frozen, so it can propose the same
/// again.
pub(super) struct InDoubt {
    attempt: AttemptId,
    terms: CommitTerms,
    refused_a_change: bool,
}

impl InDoubt {
    pub fn refuse_change(&mut self) -> Error {
        self.refused_a_change = true;
        Code::Unavailable.because("the fork is frozen until the outcome of its commit is known")
    }

    /// How many of these a frozen fork runs: reads, but none behind a change that it refused.
    pub fn runnable(&mut self, ops: &[Op]) -> usize {
        let may_run = |op: &&Op| !self.refused_a_change && matches!(op, Op::Read(_));
        let count = ops.iter().take_while(may_run).count();
        self.refused_a_change |= ops[count..].iter().any(Op::is_change);
        count
    }
}

impl Session {
    pub(super) async fn commit(
        &mut self,
        attempt: AttemptId,
        terms: CommitTerms,
        acked: u64,
    ) -> Result<Header> {
        let terms = match &self.doubt {
            // Only here: to refuse an attempt that is in doubt would pass for its verdict.
            None => {
                self.caller.identity.require(Access::Committer)?;
                self.check_refusals_arrived(acked)?;
                self.node.admit_block(self.fork.change_counts()?)?;
                self.fork.check_roots(&self.caller.cpu, &terms.roots).await?;
                terms
            }
            Some(doubt) if doubt.attempt == attempt => doubt.terms.clone(),
            Some(InDoubt { attempt, .. }) => {
                let why = format!("the outcome of attempt {attempt} comes first");
                return Err(Code::InvalidArgument.because(why));
            }
        };
        let mut verdict = self.submit(attempt, &terms).await;
        // If the lease has run out meanwhile, the next op says so.
        let _ = self.fork.touch();
        let earlier = self.doubt.take();
        if earlier.is_some() {
            verdict = verdict.map_err(verdict_or_unknown);
        }
        let refused_a_change = earlier.is_some_and(|doubt| doubt.refused_a_change);
        match &verdict {
            Ok(block) => drop(self.fork.revoke(&format!("it became block {}", block.number))),
            Err(error) if error.code == Code::OutcomeUnknown => {
                self.doubt = Some(InDoubt { attempt, terms, refused_a_change });
            }
            Err(_) => {}
        }
        if refused_a_change && self.doubt.is_none() {
            self.fork.revoke("it refused a write while it was frozen, so nothing behind that runs");
        }
        verdict.map(|block| Header::clone(&block))
    }

    /// Refuses a commit or a seal that was sent before the refusal of an earlier change had
    /// arrived.
    pub(super) fn check_refusals_arrived(&self, acked: u64) -> Result<()> {
        let seq = self.last_refusal;
        if acked >= seq {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(format!(
            "request {seq} was refused in whole or in part, and this one's `acked` is only {acked}; \
             to go on without what was refused, set `acked` to {seq} or more"
        )))
    }

    async fn submit(&mut self, attempt: AttemptId, terms: &CommitTerms) -> Verdict {
        let proposed = async {
            let room = room_for_commit(self.place.holder(), self.fork.change_counts()?).await?;
            let command = self.fork.commit_command(attempt, terms.metadata.clone()).await?;
            Ok((room, command.if_version(terms.if_version)))
        };
        let (_room, command) = proposed.await.map_err(|error: Error| match self.doubt {
            Some(_) => Code::OutcomeUnknown.because(error.message),
            None => error,
        })?;
        let offered = command.candidate().expect("a fork's commit offers a block").clone();
        let is_on_proposal = command.links().parent.is_some();
        let block = self.node.replica_for(&self.caller).submit(command).await?;
        let reused = || format!("attempt {attempt} has been used for something else");
        let is_own = (is_on_proposal || block.parent == offered.base)
            && (&block.trees, &block.metadata) == (&offered.trees, &offered.metadata);
        is_own.then_some(block).ok_or_else(|| Code::InvalidArgument.because(reused()))
    }
}
