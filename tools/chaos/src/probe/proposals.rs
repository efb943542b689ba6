//! The calls that name a proposal, written to the history.

use super::{Probe, RecordedFork};
use crate::history::{Call, digests, each, metadata_of};
use forkwood_trees::{AttemptId, ExpectedRoots, Header, ProposalId, Read, Result};

impl Probe {
    /// Whether the load has readers of its own, who are then not the makers of any proposal.
    pub fn has_readers(&self) -> bool {
        !self.shared.identities.readers.is_empty()
    }

    pub async fn fork_proposal(
        &self,
        proposal: ProposalId,
        by_stranger: bool,
    ) -> Result<RecordedFork> {
        let opening = self.client.fork_proposal(proposal);
        Ok(self.recorded(self.caller.fork_proposal(proposal, by_stranger, opening).await?))
    }

    pub async fn publish_proposal(&self, proposal: ProposalId) -> Result<()> {
        self.caller.publish_proposal(&self.client, proposal).await
    }

    pub async fn release_proposal(&self, proposal: ProposalId) {
        self.recorder().note(Call::Releasing { proposal });
        drop(self.client.release_proposal(proposal).await);
    }

    pub async fn read_proposal(&self, proposal: ProposalId, mut reads: Vec<Read>) {
        // Its answer is for a block that such a read does not name.
        reads.retain(|read| !matches!(read, Read::LeafBlock { .. }));
        let asked = async { Ok(digests(self.client.read_proposal(proposal, reads.clone()).await)) };
        let describe = |got| Call::ReadProposal {
            proposal,
            reads: reads.clone(),
            got: each(got, reads.len()),
        };
        drop(self.caller.track(asked, describe).await);
    }

    /// Tries to commit as a proposer, which must be refused: `proposal` by its id, or else a fork.
    pub async fn overstep(&self, proposal: ProposalId, by_id: bool) {
        let asked = async {
            match by_id {
                true => self.client.commit_proposal(proposal, Vec::new()).await,
                false => self.client.fork(None).await?.commit(Vec::new()).await,
            }
        };
        drop(self.caller.track(asked, |got| Call::Overstep { got }).await);
    }

    /// Asks until the verdict is known.
    pub async fn commit_proposal(&self, proposal: ProposalId) -> Result<Header> {
        self.commit_by_id(proposal, ExpectedRoots::default(), false).await
    }

    /// With `squash`, the block has the proposal's uncommitted ancestors too.
    pub async fn commit_by_id(
        &self,
        proposal: ProposalId,
        roots: ExpectedRoots,
        squash: bool,
    ) -> Result<Header> {
        let attempt = self.recorder().label();
        let id = AttemptId(rand::random());
        let asked =
            self.client.commit_expecting_as(id, proposal, metadata_of(attempt), roots, squash);
        let describe = |got| Call::CommitProposal { attempt, proposal, squash, got };
        self.to_verdict(attempt, id, self.track_header(asked, describe).await).await
    }
}
