//! What a store tells the log of its published proposals.

use crate::Store;
use forkwood_forks::proposal::PublishedProposals;
use forkwood_state::command::Command;
use forkwood_trees::{ProposalId, Result};
use std::collections::BTreeSet;

impl Store {
    /// For a heartbeat. It reads no disk.
    pub fn published_proposals(&self) -> PublishedProposals {
        self.inner.proposals.published()
    }

    /// The log answers for these proposals from now on, and for those that the chain has settled.
    pub async fn note_listed(&self, listed: &BTreeSet<ProposalId>) {
        for id in self.inner.proposals.reporting.unlogged() {
            if listed.contains(&id) || self.is_settled(id).await == Ok(true) {
                self.inner.proposals.reporting.note_logged(id);
            }
        }
    }

    /// Whether the chain has the last word on a proposal: it is a block, or is given up.
    pub async fn is_settled(&self, id: ProposalId) -> Result<bool> {
        Ok(self.block_of(id).await?.is_some()
            || self.verdict(Command::attempt_to_give_up(id)).await?.is_some())
    }
}
