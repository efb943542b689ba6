//! Proposals: the sealed writes of a fork, on which others can build before they are a block.

use crate::{BlockNumber, Code, Error, Header, Height, ProposalId, RunId, ServerId, TreeState};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, str::FromStr};

/// The most proposals in a row that are not committed.
pub const MAX_PROPOSAL_DEPTH: usize = 64;

/// How many servers besides its own are asked to keep a published proposal.
pub const SPARE_COPIES: usize = 2;

/// The bits of an id that are random.
const RANDOM_BITS: u32 = 112;

/// The state that a fork or a proposal builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Parent {
    /// A committed block.
    Block(BlockNumber),
    /// A proposal, which may have been committed since.
    Proposal(ProposalId),
}

/// What a server knows of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Its permanent name.
    pub id: ProposalId,
    /// What it builds on. Once it is committed, this is its block's parent.
    pub parent: Parent,
    /// The height that it has or would have as a block.
    pub height: Height,
    /// One entry a tree, in genesis order.
    pub trees: Vec<TreeState>,
    /// The block that it became, which a rewind may have dropped since.
    pub block: Option<BlockNumber>,
}

/// What came of asking a server for a proposal that it did not offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Denial {
    /// It has no published copy. If it has had one in this run, the log has that proposal.
    Lacks(RunId),
    /// It has had a published copy, of which the log may not know yet.
    Dropped,
    /// It could not be asked.
    Silent,
}

/// The denial of each server that was asked.
pub type Denials = BTreeMap<ServerId, Denial>;

impl Proposal {
    /// The proposal that became `block`.
    pub fn committed(id: ProposalId, block: &Header) -> Self {
        Self {
            id,
            parent: Parent::Block(block.parent),
            height: block.height,
            trees: block.trees.clone(),
            block: Some(block.number),
        }
    }
}

impl ProposalId {
    /// An id that starts with the low 16 bits of `server`, so that a client can find its way there.
    pub fn new(server: ServerId, random: u128) -> Self {
        Self(u128::from(server.0) << RANDOM_BITS | random >> (u128::BITS - RANDOM_BITS))
    }

    /// Whether the proposal may have been sealed on `server`.
    pub fn may_be_from(self, server: ServerId) -> bool {
        (self.0 >> RANDOM_BITS) as u16 == server.0 as u16
    }
}

impl FromStr for ProposalId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let is_hex = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        id.map(Self)
            .ok_or_else(|| Code::InvalidArgument.because("a proposal's id is 32 hex digits"))
    }
}

impl From<BlockNumber> for Parent {
    fn from(block: BlockNumber) -> Self {
        Self::Block(block)
    }
}

impl From<ProposalId> for Parent {
    fn from(proposal: ProposalId) -> Self {
        Self::Proposal(proposal)
    }
}

impl fmt::Display for Parent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Block(block) => write!(f, "block {block}"),
            Self::Proposal(proposal) => write!(f, "proposal {proposal}"),
        }
    }
}
