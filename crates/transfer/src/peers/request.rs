//! What one store asks of another. Each request names the type of its reply.

use super::copy::{ArchiveRequest, CopyRequest};
use super::publication::{Announcement, Content, SliceId};
use super::{Lane, READS_TIMEOUT};
use bytes::Bytes;
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::piece::Piece;
use forkwood_trees::{
    BlockNumber, Code, Error, ExtentId, ExtentLevel, Parent, ProposalId, Result, ServerId,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// [`Request::Read`] of the receiver's base, and not of the extents that it may hold beside it.
    ReadParts(Bytes),
    /// A message of the `spread` crate, to a holder in the same process: its reply, as it is.
    Read(Bytes),
    /// What the receiver has of the base: `Holdings`.
    Holdings,
    /// A piece as at `block`, or if that is past, at the oldest block that the receiver can read.
    Piece {
        piece: Piece,
        block: BlockNumber,
    },
    /// The receiver sent this piece damaged, or with `None` a layer, and should check its own:
    /// `()`.
    Suspect(Option<Suspect>),
    /// What a layer's body has of these bytes, as they are.
    Layer {
        block: BlockNumber,
        bytes: Range<u64>,
    },
    Copy(CopyRequest),
    Archive(ArchiveRequest),
    /// A block that was published on the sender: `()`.
    Announce(Announcement),
    /// Some content of a block that was published on the receiver, once it is ready: `Offer`.
    Offer(u128, Content),
    /// A slice of such content, as it is, from its origin or from a relay.
    Slice(SliceId),
    /// What the receiver knows of a proposal: `Whereabouts`.
    FindProposal(ProposalId),
    /// The steps of a published proposal, as they are.
    ProposalSteps(ProposalId),
    /// The receiver should hold a published proposal for one lease of this publisher's: `()`.
    KeepProposal(ProposalId, String),
    /// The header of a block that every view of the window descends from or has left behind:
    /// `Option<Header>`, which is `None` if the block is not canonical.
    FinalHeader(BlockNumber),
    /// What a run of such blocks has changed in some extents: `Slice`.
    CutSlice(SliceRequest),
    /// [`Request::Piece`] of a stripe, which the receiver gets from a holder that is not among
    /// `asked`: `Relayed`.
    RelayPiece {
        piece: Piece,
        block: BlockNumber,
        asked: Vec<ServerId>,
    },
    /// [`Request::Suspect`] for the holder of a piece that the receiver has relayed: `()`.
    RelaySuspect(ServerId, Suspect),
    /// A proposer's keys, encoded as a `Vec<Read>`, which the receiver should look up, and pass on
    /// to these others: `()`.
    Keys {
        publisher: String,
        base: Parent,
        lists: Bytes,
        others: Vec<ServerId>,
    },
    /// Whether the receiver has the order of a block's writes: `bool`.
    HasOrder(BlockNumber),
    /// That order's file, as it is.
    Order(BlockNumber),
    /// What the receiver has of the old blocks and of the orders: `Inventory`.
    Inventory,
    /// Proposals that have just been published, each with its parent: `()`.
    PinBases(Vec<(ProposalId, Parent)>),
    /// What the sender claims for this share of its publication: each claim's digests, if the
    /// receiver's own reading bears all out. The receiver then has the share's slices.
    Check(SliceId, Bytes),
    /// Nothing, from an origin that is still at work: `()`.
    Hail,
    /// [`Request::Layer`], which a receiver that is at work on a slot holds back, for at most so
    /// many of the chain's periods.
    LayerInSpareTime {
        block: BlockNumber,
        bytes: Range<u64>,
        periods: f32,
    },
    /// What of the receiver's history is read, sound and synced: `Stock`.
    Lasting,
    /// Whether the receiver has read all its history, which it may be told to do `anew`: `bool`.
    ReadHistory {
        anew: bool,
    },
    /// The digest of the layer that the receiver hashes for the sender's publication: `u128`.
    OwnLayer(u128),
}

/// The reply may end before `to`, but has at least one block if there is any.
#[derive(Serialize, Deserialize)]
pub struct SliceRequest {
    pub level: ExtentLevel,
    pub extents: Vec<ExtentId>,
    pub after: BlockNumber,
    pub to: BlockNumber,
}

impl Request {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::ReadParts(_)
            | Self::Read(_)
            | Self::Holdings
            | Self::FinalHeader(_)
            | Self::Archive(ArchiveRequest::Spans)
            | Self::Suspect(_)
            | Self::RelaySuspect(..)
            | Self::FindProposal(_)
            | Self::HasOrder(_)
            | Self::Inventory
            | Self::Lasting
            | Self::ReadHistory { .. }
            | Self::KeepProposal(..)
            | Self::PinBases(_)
            | Self::Hail
            | Self::Announce(_) => Lane::Reads,
            Self::Piece { .. }
            | Self::RelayPiece { .. }
            | Self::Layer { .. }
            | Self::LayerInSpareTime { .. }
            | Self::Copy(_)
            | Self::Archive(_)
            | Self::Offer(..)
            | Self::Slice(_)
            | Self::Check(..)
            | Self::OwnLayer(_)
            | Self::CutSlice(_)
            | Self::Keys { .. }
            | Self::Order(_)
            | Self::ProposalSteps(_) => Lane::Bulk,
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        match self {
            // The relay must be left the time to say which holder was silent.
            Self::RelayPiece { .. } => Duration::from_secs(70),
            _ if self.lane() == Lane::Reads => READS_TIMEOUT,
            _ => Duration::from_secs(60),
        }
    }
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a message is plain data").into()
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(malformed)
}

fn malformed(error: postcard::Error) -> Error {
    Code::InvalidArgument.because(format!("a malformed message: {error}"))
}
