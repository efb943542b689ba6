//! What can be asked of the chain. A replicated log carries these.

use bytes::Bytes;
use forkwood_trees::{
    AttemptId, BlockNumber, ChainVersion, Code, Header, MAX_METADATA_BYTES, ProposalId, Result,
    TreeState,
};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The attempt ids of [`Command::GiveUp`] are this, followed by [`GIVE_UP_HASH_BITS`] of a hash.
const GIVE_UP_PREFIX: u128 = 0x6769_7665_7570;
const GIVE_UP_HASH_BITS: u32 = 80;

/// The new block, or the tip after any other command. The same on every replica.
pub type Verdict = Result<Arc<Header>>;

/// A change to the chain. Stores that apply the same commands in the same order reach the same
/// verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes the candidate the next block, if its base is the tip.
    Commit(Candidate),
    /// Moves the tip back.
    Rewind {
        /// A repeat under this id gets the first verdict, and does nothing.
        attempt: AttemptId,
        /// The command is refused unless this block is the tip.
        from: BlockNumber,
        /// The canonical block that becomes the tip.
        to: BlockNumber,
    },
    /// Forbids rewinds to below a block.
    Finalize {
        /// The canonical block that becomes final.
        block: BlockNumber,
    },
    /// Asks for an attempt's verdict, and makes it `not_committed` for good if it has none.
    Fence {
        /// The attempt whose verdict is wanted.
        attempt: AttemptId,
    },
    /// Sets the length of the history window.
    SetHistory {
        /// How many canonical blocks stay readable, at most [`crate::chain::MAX_HISTORY_BLOCKS`].
        blocks: u64,
    },
    /// Leaves the next numbers unused for good, since blocks that were lost may have had them.
    SkipNumbers {
        /// How many block numbers to leave out.
        count: u64,
    },
    /// Changes nothing but the caller's stamp.
    Nothing,
    /// An operator's command with one verdict, so that a late copy of it does nothing.
    Administer {
        /// A repeat under this id gets the first verdict, and does nothing.
        attempt: AttemptId,
        /// What the operator changes.
        setting: Setting,
    },
    /// Commits a proposal, or a fork of one. A proposal becomes a block at most once.
    CommitLinked(Candidate, Box<Links>),
    /// The commit of a proposal that its sender knows to be committed. It makes no block.
    Recommit {
        /// A repeat under this id gets the first verdict, and does nothing.
        attempt: AttemptId,
        /// The proposal whose block is the verdict.
        proposal: ProposalId,
    },
    /// Makes a proposal `fork_not_found` for good, unless it is committed. Then the verdict is that
    /// of a [`Command::Recommit`].
    GiveUp {
        /// The proposal, which no server that can be reached has.
        proposal: ProposalId,
    },
    /// A [`Command::CommitLinked`] that is refused unless the chain has this version.
    CommitIf(Candidate, Box<Links>, ChainVersion),
    /// A [`Command::Rewind`] that is refused if it is late, or would drop a block that is held.
    RewindIf {
        /// A repeat under this id gets the first verdict, and does nothing.
        attempt: AttemptId,
        /// The command is refused unless this block is the tip.
        from: BlockNumber,
        /// The canonical block that becomes the tip.
        to: BlockNumber,
        /// The command is refused unless the chain has this version.
        version: ChainVersion,
        /// A held head that the rewind would drop. A replica fills it in as it applies the command.
        /// The logs of release 0.4.0 have it already.
        held: Option<BlockNumber>,
    },
    /// Commits a proposal and its uncommitted ancestors as one block. If one of those has become
    /// the tip meanwhile, it is `unavailable`, and its attempt is left free to offer the rest.
    Squash(Candidate, Box<Squash>),
    /// A [`Command::Squash`] with a version, which may absorb nothing. The version guards only a new
    /// block, so a proposal that is committed gets the verdict of a [`Command::Recommit`]. The logs
    /// of release 0.4.0 have the commands above in its place, which test the version first.
    CommitProposalIf(Candidate, Box<Squash>),
    /// [`Command::SkipNumbers`] for a chain that has most likely lost nothing, so its cursors resume.
    SkipSeries {
        /// How many [series](BlockNumber::series) to leave out.
        count: u32,
    },
}

/// The proposals whose writes a [`Command::Squash`] has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Squash {
    /// The last of them, and the parent of the first.
    pub links: Links,
    /// All but the last, oldest first.
    pub absorbed: Vec<ProposalId>,
    /// As in a [`Command::CommitIf`].
    pub version: Option<ChainVersion>,
}

/// How a candidate stands to proposals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// The proposal that the candidate is.
    pub id: Option<ProposalId>,
    /// The proposal that it builds on. The tip must then be the block that this became, and the
    /// candidate's `base` does not count.
    pub parent: Option<ProposalId>,
}

/// What a [`Command::Administer`] changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// As [`Command::SetHistory`].
    History(u64),
    /// As [`Command::Finalize`].
    Finalize(BlockNumber),
    /// A change to the cluster's servers or its leader, which leaves the chain as it is.
    Members,
    /// Raises the chain's version, which bars every guarded commit and rewind that is on its way.
    Version,
    /// Makes a canonical block the window's oldest, unless a later one is. So it is final.
    Oldest(BlockNumber),
}

impl Command {
    /// With a version, a commit makes no block unless the chain still has that one.
    pub fn if_version(self, version: Option<ChainVersion>) -> Self {
        let (Some(candidate), Some(wanted)) = (self.candidate().cloned(), version) else {
            return self;
        };
        let (links, absorbed) = (self.links(), self.absorbed().to_vec());
        match links.id {
            Some(_) => {
                Self::CommitProposalIf(candidate, Squash { links, absorbed, version }.into())
            }
            None => Self::CommitIf(candidate, links.into(), wanted),
        }
    }

    /// `None` unless the command's block would absorb proposals.
    pub fn squash(&self) -> Option<&Squash> {
        match self {
            Self::Squash(_, squash) => Some(squash),
            Self::CommitProposalIf(_, squash) if !squash.absorbed.is_empty() => Some(squash),
            _ => None,
        }
    }

    /// The version that the chain must have, if the command names one.
    pub(crate) fn version(&self) -> Option<ChainVersion> {
        match self {
            Self::CommitIf(.., version) | Self::RewindIf { version, .. } => Some(*version),
            Self::Squash(_, squash) | Self::CommitProposalIf(_, squash) => squash.version,
            _ => None,
        }
    }

    /// The proposals that the command's block would absorb, oldest first.
    pub fn absorbed(&self) -> &[ProposalId] {
        self.squash().map_or(&[], |squash| &squash.absorbed)
    }

    /// Where the verdict on giving up a proposal is kept, so that its commit can look for it.
    #[doc(hidden)]
    pub fn attempt_to_give_up(proposal: ProposalId) -> AttemptId {
        let hash = blake3::hash(&proposal.0.to_le_bytes());
        let hash = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        AttemptId(GIVE_UP_PREFIX << GIVE_UP_HASH_BITS | hash >> (u128::BITS - GIVE_UP_HASH_BITS))
    }

    /// Refuses an id that is kept for [`Command::GiveUp`]. Whoever could use one could tell a secret
    /// proposal from an unknown id by its verdict, or set that verdict.
    pub fn check_is_free(attempt: AttemptId) -> Result<()> {
        let kept = || format!("attempt {attempt} is reserved; give each attempt a random id");
        let is_free = attempt.0 >> GIVE_UP_HASH_BITS != GIVE_UP_PREFIX;
        is_free.then_some(()).ok_or_else(|| Code::InvalidArgument.because(kept()))
    }

    /// The block that the command offers, if it offers one.
    pub fn candidate(&self) -> Option<&Candidate> {
        match self {
            Self::Commit(candidate)
            | Self::CommitLinked(candidate, _)
            | Self::CommitIf(candidate, ..)
            | Self::Squash(candidate, _)
            | Self::CommitProposalIf(candidate, _) => Some(candidate),
            _ => None,
        }
    }

    /// [`Command::candidate`], to change it.
    pub fn candidate_mut(&mut self) -> Option<&mut Candidate> {
        match self {
            Self::Commit(candidate)
            | Self::CommitLinked(candidate, _)
            | Self::CommitIf(candidate, ..)
            | Self::Squash(candidate, _)
            | Self::CommitProposalIf(candidate, _) => Some(candidate),
            _ => None,
        }
    }

    /// The proposals that the command names.
    pub fn links(&self) -> Links {
        match *self {
            Self::CommitLinked(_, ref links) | Self::CommitIf(_, ref links, _) => **links,
            Self::Squash(_, ref squash) | Self::CommitProposalIf(_, ref squash) => squash.links,
            Self::Recommit { proposal, .. } | Self::GiveUp { proposal } => {
                Links { id: Some(proposal), parent: None }
            }
            _ => Links::default(),
        }
    }

    /// The id under which the command's verdict is kept, if it has one.
    pub fn attempt(&self) -> Option<AttemptId> {
        match *self {
            Self::Commit(Candidate { attempt, .. })
            | Self::CommitLinked(Candidate { attempt, .. }, _)
            | Self::Recommit { attempt, .. }
            | Self::CommitIf(Candidate { attempt, .. }, ..)
            | Self::Squash(Candidate { attempt, .. }, _)
            | Self::CommitProposalIf(Candidate { attempt, .. }, _)
            | Self::Rewind { attempt, .. }
            | Self::RewindIf { attempt, .. }
            | Self::Administer { attempt, .. }
            | Self::Fence { attempt } => Some(attempt),
            Self::GiveUp { proposal } => Some(Self::attempt_to_give_up(proposal)),
            Self::Finalize { .. }
            | Self::SetHistory { .. }
            | Self::SkipNumbers { .. }
            | Self::SkipSeries { .. }
            | Self::Nothing => None,
        }
    }
}

/// A fork's content, offered as the next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// A repeat under this id gets the first verdict, and does nothing.
    pub attempt: AttemptId,
    /// The block that the fork was made from, which must still be the tip.
    pub base: BlockNumber,
    /// What the steps must lead to.
    pub trees: Vec<TreeState>,
    /// The committer's own bytes, for the block's header.
    pub metadata: Vec<u8>,
    /// The digest of the proved layer, which the logs of format 1 lack, and then the steps.
    pub steps: Bytes,
}

/// Refuses metadata that is too long for a [`Candidate`].
pub fn check_metadata(metadata: &[u8]) -> Result<()> {
    let too_long = || format!("a block's metadata is at most {MAX_METADATA_BYTES} bytes");
    let fits = metadata.len() <= MAX_METADATA_BYTES;
    fits.then_some(()).ok_or_else(|| Code::InvalidArgument.because(too_long()))
}

/// Where a store gets a block's layer when none of its own forks has the same content.
pub trait LayerSource: Send + Sync {
    /// Another store's `layer_bytes`. With `None`, or bad bytes, the steps are hashed again.
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>>;
}

/// The source of a store that stands alone.
pub struct NoPeers;

impl LayerSource for NoPeers {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async { None })
    }
}
