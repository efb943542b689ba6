//! Proposals and the request that commits one, as generated messages and back.

use super::convert::id_from_bytes;
use super::protobuf::{field_from_bytes, malformed};
use crate::proto::{self, proposal::Parent as Named};
use forkwood_trees::{
    BlockNumber, Error, ExpectedRoot, ExpectedRoots, Height, Parent, Proposal, ProposalId, Result,
    TreeId,
};

impl From<ProposalId> for proto::ProposalId {
    fn from(id: ProposalId) -> Self {
        Self { id: id.0.to_be_bytes().into() }
    }
}

impl TryFrom<&proto::ProposalId> for ProposalId {
    type Error = Error;

    fn try_from(named: &proto::ProposalId) -> Result<Self> {
        id_from_bytes(&named.id).map(Self)
    }
}

impl From<&Proposal> for proto::Proposal {
    fn from(proposal: &Proposal) -> Self {
        Self {
            id: proposal.id.0.to_be_bytes().into(),
            parent: Some(match proposal.parent {
                Parent::Block(block) => Named::ParentBlock(block.0),
                Parent::Proposal(id) => Named::ParentProposal(id.0.to_be_bytes().into()),
            }),
            height: proposal.height.0,
            trees: proposal.trees.iter().map(Into::into).collect(),
            block: proposal.block.map(|block| block.0),
        }
    }
}

impl TryFrom<proto::Proposal> for Proposal {
    type Error = Error;

    fn try_from(proposal: proto::Proposal) -> Result<Self> {
        Ok(Self {
            id: ProposalId(id_from_bytes(&proposal.id)?),
            parent: match proposal.parent.ok_or_else(|| malformed("a proposal needs a parent"))? {
                Named::ParentBlock(block) => BlockNumber(block).into(),
                Named::ParentProposal(id) => ProposalId(id_from_bytes(&id)?).into(),
            },
            height: Height(proposal.height),
            trees: proposal.trees.into_iter().map(TryInto::try_into).collect::<Result<_>>()?,
            block: proposal.block.map(BlockNumber),
        })
    }
}

impl proto::Commit {
    /// The request of one attempt.
    pub fn new(attempt: u128, metadata: Vec<u8>, roots: &ExpectedRoots) -> Self {
        let expected = |&ExpectedRoot { tree, root, size }| proto::ExpectedRoot {
            tree: tree.0.into(),
            root: root.to_bytes().into(),
            size,
        };
        let roots = roots.0.iter().map(expected).collect();
        Self { attempt: attempt.to_be_bytes().into(), metadata, roots, if_version: None }
    }

    /// Its `roots`, checked to be trees and fields.
    pub fn expected_roots(&self) -> Result<ExpectedRoots> {
        let expected = |expected: &proto::ExpectedRoot| {
            let tree = expected.tree.try_into().map_err(|_| malformed("a tree is out of range"))?;
            let root = field_from_bytes(&expected.root)?;
            Ok(ExpectedRoot { tree: TreeId(tree), root, size: expected.size })
        };
        self.roots.iter().map(expected).collect::<Result<_>>().map(ExpectedRoots)
    }
}
