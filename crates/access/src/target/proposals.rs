//! Proposals on either target.

use super::{Fork, Target, embedded};
use forkwood_store::Share;
use forkwood_trees::{ExpectedRoots, Header, Proposal, ProposalId, Result};
use std::sync::Arc;

impl Target {
    pub async fn fork_proposal(&self, id: ProposalId) -> Result<Fork> {
        Ok(match self {
            Self::Embedded { store, .. } => {
                let fork = store.proposal(id).await?.fork()?;
                Fork::Embedded(embedded::Fork::new(store.clone(), fork))
            }
            Self::Cluster(client) => Fork::Cluster(client.fork_proposal(id).await?),
        })
    }

    pub async fn publish_proposal(&self, id: ProposalId) -> Result<()> {
        match self {
            Self::Embedded { store, .. } => {
                store.proposal(id).await?.publish(&Share::default()).await
            }
            Self::Cluster(client) => client.publish_proposal(id).await,
        }
    }

    pub async fn commit_proposal(
        &self,
        id: ProposalId,
        roots: ExpectedRoots,
        squash: bool,
    ) -> Result<Header> {
        match self {
            Self::Embedded { store, .. } => {
                store.check_not_absorbed(id).await?;
                let proposal = store.proposal(id).await?;
                roots.check(&proposal.describe().trees)?;
                let block = match squash {
                    true => proposal.commit_squashed(Vec::new()).await,
                    false => proposal.commit(Vec::new()).await,
                };
                block.map(Arc::unwrap_or_clone)
            }
            Self::Cluster(client) if squash => {
                client.commit_squashed_expecting(id, Vec::new(), roots).await
            }
            Self::Cluster(client) => client.commit_proposal_expecting(id, Vec::new(), roots).await,
        }
    }
}

impl Fork {
    /// Like a script's commit, it does not depend on the answers before it.
    pub async fn seal(&self) -> Result<Proposal> {
        match self {
            Self::Embedded(fork) => fork.seal().await,
            Self::Cluster(fork) => fork.seal_despite_refusals().await,
        }
    }
}
