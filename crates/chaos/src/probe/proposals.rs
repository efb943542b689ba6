//! The calls that name a proposal, written to the history.

use super::{Probe, RecordedFork, digests, each};
use crate::history::{Call, metadata_of};
use forkwood_client::Fork;
use forkwood_trees::{AttemptId, Header, ProposalId, Read, Result};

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
        let describe = |fork, got: Result<&Fork>| {
            let told = |fork: &Fork| fork.proposal().expect("it was opened on one");
            let got = got.map(|fork| (fork.id().to_string(), fork.base().clone(), told(fork)));
            Call::ForkProposal { fork, proposal, by_stranger, got }
        };
        self.open(self.client.fork_proposal(proposal), describe).await
    }

    pub async fn publish_proposal(&self, proposal: ProposalId) -> Result<()> {
        let asked = self.client.publish_proposal(proposal);
        self.track(asked, |got| Call::Publish { proposal, got }).await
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
        drop(self.track(asked, describe).await);
    }

    /// Asks until the verdict is known.
    pub async fn commit_proposal(&self, proposal: ProposalId) -> Result<Header> {
        let attempt = self.recorder().label();
        let id = AttemptId(rand::random());
        let asked = self.client.commit_proposal_as(id, proposal, metadata_of(attempt));
        let describe = |got| Call::CommitProposal { attempt, proposal, got };
        self.to_verdict(attempt, id, self.track_header(asked, describe).await).await
    }
}
