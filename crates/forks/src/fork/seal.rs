//! Sealing a fork, and committing what builds on a proposal.

use super::Fork;
use crate::drafts::Draft;
use crate::owner::Owner;
use crate::proposal::{Proposals, Sealed};
use crate::publish::Publications;
use forkwood_sched::{Share, unless_reads_hang};
use forkwood_state::command::{Command, Links};
use forkwood_trees::{AttemptId, Proposal, ProposalId, Result};
use std::sync::Arc;

impl Fork {
    /// A fork that holds the writes of `sealed`, through which those are committed. `None` once
    /// they have been.
    #[doc(hidden)]
    pub fn with_writes_of(
        sealed: &Sealed,
        owner: Owner,
        proposals: Arc<Proposals>,
        publications: Arc<Publications>,
    ) -> Option<Self> {
        let (view, parent) = sealed.writes()?;
        let fork = Self::new(view, parent, proposals, publications);
        if let Ok(mut state) = fork.watcher.take() {
            state.take_work_of(sealed);
            state.owner = owner;
            fork.watcher.put_back(state);
        }
        Some(fork)
    }

    /// The fork's layer, once it is proved to follow from its base's roots.
    #[doc(hidden)]
    pub async fn into_proved_layer(self) -> Result<Arc<Draft>> {
        let mut state = self.watcher.take()?;
        let proved = unless_reads_hang(state.prove()).await?;
        self.after_proof(state, proved).map(|(_, draft)| draft)
    }

    /// Makes the writes since the fork's base a proposal, on which the fork then goes on.
    ///
    /// It is refused as `invalid_argument` while a checkpoint is open, and on top of
    /// [`MAX_PROPOSAL_DEPTH`](forkwood_trees::MAX_PROPOSAL_DEPTH) uncommitted proposals.
    pub async fn seal(&mut self) -> Result<Proposal> {
        self.seal_as(&Share::default()).await
    }

    /// [`Fork::seal`] on a client's share of the CPU.
    pub async fn seal_as(&mut self, share: &Share) -> Result<Proposal> {
        self.end_if_commit_is_unanswered();
        // A proposal is read from its hashes.
        let mut state = self.watcher.take()?;
        state.view.needs_hashes = true;
        self.watcher.put_back(state);
        let trees = self.roots(share).await.map_err(|error| self.lost().unwrap_or(error))?;
        let mut state = self.watcher.take()?;
        let sealed = state.seal(trees, &self.proposals, self.is_untrusted);
        self.watcher.put_back(state);
        let sealed = self.proposals.add(sealed?);
        self.proposal = Some(sealed.describe());
        Ok(sealed.describe())
    }

    /// The proposal that the fork builds on, as it was when the fork was opened or last sealed.
    pub fn proposal(&self) -> Option<&Proposal> {
        self.proposal.as_ref()
    }

    /// The command that commits this fork, once it is proved to follow from its base's roots. If it
    /// does not, this store's records are damaged and the fork is lost.
    pub async fn commit_command(
        &mut self,
        attempt: AttemptId,
        metadata: Vec<u8>,
    ) -> Result<Command> {
        self.command_as(None, attempt, metadata).await
    }

    /// With `id`, the fork holds the writes of that proposal.
    #[doc(hidden)]
    pub async fn command_as(
        &mut self,
        id: Option<ProposalId>,
        attempt: AttemptId,
        metadata: Vec<u8>,
    ) -> Result<Command> {
        let (candidate, parent) = self.candidate(attempt, metadata).await?;
        Ok(match (id, parent) {
            (None, None) => Command::Commit(candidate),
            _ => Command::CommitLinked(candidate, Links { id, parent }.into()),
        })
    }
}
