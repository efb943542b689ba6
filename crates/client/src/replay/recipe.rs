//! What it takes to make a second fork with a replayable fork's state.

use super::{Record, ReplayableFork};
use crate::Client;
use forkwood_trees::{Header, Op, Proposal, Result};

#[derive(Clone)]
pub(crate) struct Recipe {
    pub client: Client,
    pub base: Header,
    /// What the changes build on, if that is not `base`.
    pub proposal: Option<Proposal>,
    pub changes: Vec<Op>,
}

impl Recipe {
    /// Opens a fork, and leaves it to the caller to submit the changes.
    pub async fn open(&self) -> Result<ReplayableFork> {
        let fork = Record::on(self.proposal.clone()).open(&self.client, &self.base).await?;
        Ok(ReplayableFork { base: self.base.clone(), ..ReplayableFork::of(&self.client, fork) })
    }
}

impl ReplayableFork {
    /// With every acknowledged change. Whether to publish is the second fork's own choice.
    pub(crate) fn recipe(&self) -> Recipe {
        let changes = self.record.changes.iter().flatten().filter(|op| !matches!(op, Op::Publish));
        Recipe {
            client: self.client.clone(),
            base: self.base.clone(),
            proposal: self.record.parent.clone(),
            changes: changes.cloned().collect(),
        }
    }
}
