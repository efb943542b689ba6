//! The record of what clients sent and got: one JSON event a line.

mod caller;
mod file;
mod pending;

pub use caller::{Caller, ForkCaller, Opened};
pub(crate) use caller::{digests, each};
pub use file::{Recorder, read_histories};
pub use pending::{Describe, Pending};

use forkwood_trees::{
    Answer, BlockNumber, Code, Error, EventCursor, EventKind, Genesis, Header, HeaderKey, Height,
    Item, Leaf, LeafIndex, Op, Parent, Proposal, ProposalId, Read, Result, ServerId, TreeChanges,
    TreeId, TreeState,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Names the clock: times compare exactly within a host, and loosely between hosts.
    pub host: u32,
    /// Microseconds since 1970.
    pub sent_us: u64,
    pub got_us: u64,
    /// The server that was asked, unless the client chose.
    pub server: Option<ServerId>,
    /// The caller stopped waiting at `got_us`, and the call may still have taken effect.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub abandoned: bool,
    pub call: Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Answered,
    /// Of a batch, the first error's code.
    Refused(Code),
    Abandoned,
}

impl Event {
    /// How the call ended. `None` for a note about the run, which is no call.
    pub fn ending(&self) -> Option<Ending> {
        match self.call.error() {
            _ if self.call.is_a_note() => None,
            _ if self.abandoned => Some(Ending::Abandoned),
            Some(error) => Some(Ending::Refused(error.code)),
            None => Some(Ending::Answered),
        }
    }
}

/// Names a fork or an attempt within the merged histories: the host, then a counter.
pub type Label = u64;

/// A fork's calls are in its submission order when sorted by `turn`.
#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Call {
    /// A final block from which every other in the history descends, with all its leaves. Without
    /// them it is only the tip at the start, and only the answers about the chain are checked.
    Start {
        genesis: Genesis,
        history_blocks: u64,
        header: Header,
        leaves: Option<Vec<Vec<Leaf>>>,
    },
    Tip {
        got: Result<Header>,
    },
    Header {
        block: BlockNumber,
        got: Result<Header>,
    },
    CanonicalAt {
        height: Height,
        got: Result<Option<Header>>,
    },
    FindHeader {
        key: HeaderKey,
        got: Result<Option<Header>>,
    },
    Read {
        block: BlockNumber,
        reads: Vec<Read>,
        got: Vec<Result<Got>>,
    },
    /// Reads a run of leaves, then finds each by its key. The digest covers both.
    Scan {
        block: BlockNumber,
        tree: TreeId,
        indices: Range<u64>,
        got: Result<Got>,
    },
    /// For each tree, the leaves that the block added or altered.
    Changes {
        block: BlockNumber,
        got: Result<Vec<TreeChanges>>,
    },
    /// The roots before and after that a block's witness was found to show, or why it is unsound.
    Witness {
        block: BlockNumber,
        got: Result<Result<[Vec<TreeState>; 2]>>,
    },
    /// The [`steps_digest`] of the writes in a sound witness.
    WitnessedSteps {
        of: Parent,
        digest: u64,
    },
    /// The next event of a stream, whose last was `after`.
    ChainEvent {
        after: Option<EventCursor>,
        got: Result<(EventCursor, EventKind, Header)>,
    },
    /// Gives the fork's id and base. No `block` means the tip.
    Fork {
        fork: Label,
        block: Option<BlockNumber>,
        got: Result<(String, Header)>,
    },
    /// Gives the fork's id, its base, and what its server said of the proposal.
    ForkProposal {
        fork: Label,
        proposal: ProposalId,
        /// The caller is known not to be the identity that sealed it.
        by_stranger: bool,
        got: Result<(String, Header, Proposal)>,
    },
    /// An executor's view went on as a second one, with the calls of the first up to this turn.
    Branch {
        fork: Label,
        of: Label,
        turn: u32,
    },
    Seal {
        fork: Label,
        turn: u32,
        got: Result<Proposal>,
    },
    Publish {
        proposal: ProposalId,
        got: Result<()>,
    },
    /// Its maker is about to end one of its leases.
    Releasing {
        proposal: ProposalId,
    },
    ReadProposal {
        proposal: ProposalId,
        reads: Vec<Read>,
        got: Vec<Result<Got>>,
    },
    /// The block's metadata names the attempt that made it, which may be another.
    CommitProposal {
        attempt: Label,
        proposal: ProposalId,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        squash: bool,
        got: Result<Header>,
    },
    Ops {
        fork: Label,
        turn: u32,
        ops: Vec<Op>,
        got: Vec<Result<Got>>,
    },
    /// The fork's next commit was called before the answers to this turn had reached the caller.
    CommitRanAhead {
        fork: Label,
        turn: u32,
    },
    /// A replayable fork was made again, with its acknowledged writes.
    Rebuild {
        fork: Label,
        turn: u32,
        got: Result<()>,
    },
    /// The block's metadata ends with [`metadata_of`] the attempt.
    Commit {
        fork: Label,
        turn: u32,
        attempt: Label,
        got: Result<Header>,
    },
    /// A commit by an identity that only has the role `proposer`.
    Overstep {
        got: Result<Header>,
    },
    Rewind {
        attempt: Label,
        from: BlockNumber,
        to: BlockNumber,
        got: Result<Header>,
    },
    Outcome {
        attempt: Label,
        got: Result<Header>,
    },
    Finalize {
        block: BlockNumber,
        got: Result<()>,
    },
    /// The event's server is an archive, and has the canonical ones among these for good.
    Archived {
        blocks: Vec<RangeInclusive<BlockNumber>>,
    },
    /// The event's server has lost its disk, and may come back with an older one.
    Emptied {},
    /// The event's server is a mirror, and is ready. The counts are those of this process.
    MirrorReady {
        pid: u32,
        pulled: u64,
        copied_bytes: u64,
    },
    /// The event's server is a mirror, and has ended for its owner to empty it.
    MirrorGaveUp {
        /// Whether it said that the log had left it behind.
        is_behind: bool,
        why: String,
    },
    /// For the reader of a failed history; the checker only counts these.
    Fault {
        kind: String,
        detail: String,
    },
    /// From here to the next [`Call::Disturbed`] nothing is wrong with the cluster. Errors are
    /// judged only after the first of these, so a history without one may have had any faults.
    Calm(Calm),
    /// A fault begins, and lasts until the next [`Call::Calm`].
    Disturbed {
        /// The server whose disk it harms, if any.
        disk: Option<ServerId>,
    },
    /// The disk of the event's server is full, until the next [`Call::Calm`] at most.
    DiskFull {},
    /// The machine under the cluster stood still from `sent_us` to `got_us`.
    Stall {},
    /// An operator is about to send `admin lost`, after which the block numbers may leap once.
    DeclaredLost {},
    /// The event's server ended, though nothing had ended it.
    Crash {
        what: String,
    },
    /// The highest value that each counter had on any server, and those that must be above zero.
    Reached {
        counters: BTreeMap<String, u64>,
        required: Vec<String>,
    },
    /// Something that should have happened once the faults had ended did not.
    Stuck {
        what: String,
    },
}

/// What a cluster without faults may still refuse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Calm {
    /// The cluster's members. Any other server may be down.
    pub servers: Vec<ServerId>,
    /// A fork that is idle for this long may be lost.
    pub lease_ms: u64,
    /// So may a fork of this age whose base has been pruned.
    pub pin_ms: u64,
    /// The servers whose own deadline for pins is another, each with that.
    #[serde(default)]
    pub other_pins_ms: Vec<(ServerId, u64)>,
    /// Whether servers read the base from each other's disks.
    pub spread: bool,
}

/// An answer, or for the long ones its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Got {
    Answer(Answer),
    Digest(u64),
}

impl Got {
    pub fn digest(answers: &[Answer]) -> Self {
        Self::Digest(digest(answers))
    }
}

/// `steps` has a list for each tree, with the empty item for each position of padding.
pub fn steps_digest(steps: &[Vec<Item>]) -> u64 {
    digest(steps)
}

fn digest(list: &[impl Serialize]) -> u64 {
    let bytes = postcard::to_stdvec(list).expect("it holds only lists and integers");
    u64::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0])
}

impl From<Answer> for Got {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Path(_)
            | Answer::Get(_)
            | Answer::Multiproof(_)
            | Answer::Sequential(_)
            | Answer::Batch(_) => Self::digest(&[answer]),
            _ => Self::Answer(answer),
        }
    }
}

/// The second half of a [`Call::Scan`], given the answers to the first.
pub fn find_all(tree: TreeId, leaves: &[Answer]) -> Read {
    let keys = leaves.iter().filter_map(|answer| match answer {
        Answer::Leaf(leaf) => leaf.map(|leaf| leaf.key),
        _ => None,
    });
    Read::Find { tree, values: keys.collect(), from: LeafIndex(0) }
}

const METADATA_PREFIX: &str = "chaos ";

pub fn metadata_of(attempt: Label) -> Vec<u8> {
    format!("{METADATA_PREFIX}{attempt}").into_bytes()
}

pub fn attempt_of(header: &Header) -> Option<Label> {
    String::from_utf8_lossy(&header.metadata).rsplit_once(METADATA_PREFIX)?.1.parse().ok()
}

impl Call {
    fn is_a_note(&self) -> bool {
        matches!(
            self,
            Self::Start { .. }
                | Self::Branch { .. }
                | Self::CommitRanAhead { .. }
                | Self::Releasing { .. }
                | Self::WitnessedSteps { .. }
                | Self::Archived { .. }
                | Self::Emptied {}
                | Self::MirrorReady { .. }
                | Self::MirrorGaveUp { .. }
                | Self::Fault { .. }
                | Self::Calm(_)
                | Self::Disturbed { .. }
                | Self::DiskFull {}
                | Self::Stall {}
                | Self::DeclaredLost {}
                | Self::Crash { .. }
                | Self::Reached { .. }
                | Self::Stuck { .. }
        )
    }

    /// The header that the answer carried, if any.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Start { header, .. } | Self::Fork { got: Ok((_, header)), .. } => Some(header),
            Self::ForkProposal { got: Ok((_, header, _)), .. } => Some(header),
            Self::ChainEvent { got: Ok((_, _, header)), .. } => Some(header),
            Self::CanonicalAt { got: Ok(header), .. }
            | Self::FindHeader { got: Ok(header), .. } => header.as_ref(),
            Self::Tip { got }
            | Self::Header { got, .. }
            | Self::Commit { got, .. }
            | Self::CommitProposal { got, .. }
            | Self::Rewind { got, .. }
            | Self::Outcome { got, .. } => got.as_ref().ok(),
            _ => None,
        }
    }

    /// The block that a read or fork asked for by number.
    pub fn named_block(&self) -> Option<BlockNumber> {
        match *self {
            Self::Header { block, .. } | Self::Read { block, .. } | Self::Scan { block, .. } => {
                Some(block)
            }
            Self::Fork { block, .. } => block,
            _ => None,
        }
    }

    /// The proposal that the call asked for by id.
    pub fn named_proposal(&self) -> Option<ProposalId> {
        match *self {
            Self::ForkProposal { proposal, .. }
            | Self::Publish { proposal, .. }
            | Self::ReadProposal { proposal, .. }
            | Self::CommitProposal { proposal, .. } => Some(proposal),
            _ => None,
        }
    }

    /// The call's error; of a batch, the first.
    pub fn error(&self) -> Option<&Error> {
        self.errors().next()
    }

    pub fn errors(&self) -> impl Iterator<Item = &Error> {
        let (single, batch): (_, &[Result<Got>]) = match self {
            Self::Tip { got }
            | Self::Header { got, .. }
            | Self::Commit { got, .. }
            | Self::CommitProposal { got, .. }
            | Self::Rewind { got, .. }
            | Self::Overstep { got }
            | Self::Outcome { got, .. } => (got.as_ref().err(), &[]),
            Self::CanonicalAt { got, .. } | Self::FindHeader { got, .. } => {
                (got.as_ref().err(), &[])
            }
            Self::Changes { got, .. } => (got.as_ref().err(), &[]),
            Self::Witness { got, .. } => (got.as_ref().err(), &[]),
            Self::ChainEvent { got, .. } => (got.as_ref().err(), &[]),
            Self::Scan { got, .. } => (got.as_ref().err(), &[]),
            Self::Fork { got, .. } => (got.as_ref().err(), &[]),
            Self::ForkProposal { got, .. } => (got.as_ref().err(), &[]),
            Self::Seal { got, .. } => (got.as_ref().err(), &[]),
            Self::Finalize { got, .. } | Self::Rebuild { got, .. } | Self::Publish { got, .. } => {
                (got.as_ref().err(), &[])
            }
            Self::Read { got, .. } | Self::Ops { got, .. } | Self::ReadProposal { got, .. } => {
                (None, got)
            }
            _ => (None, &[]),
        };
        single.into_iter().chain(batch.iter().filter_map(|got| got.as_ref().err()))
    }
}
