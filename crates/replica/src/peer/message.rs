//! What one server asks of another. Each request names its reply.

use crate::{
    durable::applier::Digest,
    schema::{
        consensus::{Entry, Leadership, LogId, Submission, Types, Vote, Voters},
        credential::Credential,
        load_reports::GossipTable,
        status::Order,
    },
};
use forkwood_store::PublicationId;
use forkwood_trees::{AttemptId, ServerId};
use openraft::{
    alias::SnapshotMetaOf,
    raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse},
};
use serde::{Deserialize, Serialize};

/// A voter keeps its log for this long after a [`Request::HoldLog`].
pub const LOG_HOLD: std::time::Duration = std::time::Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Raft's append or heartbeat: `StreamAppendResult`.
    Append(AppendEntriesRequest<Types>),
    /// From this entry's leader, which knows that a majority has it: `()` once a note is synced.
    Chosen(LogId),
    /// [`Ballot`].
    PreVote(VoteRequest<Types>),
    /// [`Ballot`]. `ticket` is the receiver's, as known before the election began.
    Vote { request: VoteRequest<Types>, ticket: Option<u64> },
    /// `TransferLeaderResponse`.
    HandOver(TransferLeaderRequest<Types>),
    /// The leader no longer has the entries up to `meta`, so get them elsewhere:
    /// `SnapshotResponse` once that is done.
    SkipTo { vote: Vote, meta: SnapshotMetaOf<Types> },
    /// `Standing`. A voter that is catching up names its run in `surveyor`. `address` is the
    /// sender's, which a receiver with an old or empty disk may not know. The leader says how much
    /// room the receiver is `to_reserve` for blocks. `voters` are those that the sender has applied.
    Probe { address: String, surveyor: Option<u64>, to_reserve: u64, voters: Voters },
    /// Whether the receiver's log syncs a write that it makes now: `bool`.
    TryWrite,
    /// [`Footprint`].
    Footprint,
    /// [`Health`].
    Ping,
    /// Keep the log for now, as the sender is copying a state and will need it: `()`. While it
    /// `is_advancing`, the layers that it will need may pass the disk's budget for pins.
    HoldLog { is_advancing: bool },
    /// From the sender's store to the receiver's: whatever that answers.
    Store(bytes::Bytes),
    /// [`Request::Store`], once the receiver has had `block` or has waited that long for it.
    StoreAfter {
        block: forkwood_trees::BlockNumber,
        wait: std::time::Duration,
        request: bytes::Bytes,
    },
    /// Logs a submission under that leadership or not at all: `true` once it is committed,
    /// `false` if it was not logged. A block comes with the digest of the sender's state, and
    /// with the size of its layer if the sender knows that. Another voter passes it on to that leader.
    Submit {
        leader: Leadership,
        submission: Submission,
        built_on: Option<Digest>,
        layer_bytes: Option<u64>,
        /// The client who asks, of whose revocation the sender may not know yet.
        by: Option<String>,
    },
    /// An entry that is not before any that was acknowledged before the request: `LogId`. It comes
    /// with the digest of the asker's state.
    ReadIndex(Asker, Option<Digest>),
    /// To the leader: the count of entries after which it has taken effect, as `u64`.
    Admin(Order),
    /// Committed entries, waiting briefly for the first: [`Feed`]. A server that hears of
    /// publications `may_restore` their steps.
    Entries { from: u64, may_restore: bool },
    /// All the load reports that the sender knows: those that the receiver does, as a
    /// [`GossipTable`]. `voters` are as in [`Request::Probe`], which no follower sends.
    LoadReports { table: GossipTable, voters: Voters },
    /// The receiver's newest digest for at most that many entries: `Option<Digest>`.
    Digest { applied: u64 },
    /// Whether a voter that has applied more has had this state, and this block: `bool`.
    HasHad { state: Digest, block: forkwood_trees::Header },
    /// If the receiver has one: `Option<Verdict>`.
    Verdict(AttemptId),
    /// Records of the `chain` file from that offset: `Vec<Vec<u8>>`.
    ChainRecords { from: u64 },
    /// The members by the receiver's own log: `Roster`.
    Roster,
    /// [`Request::Roster`], with all that was acknowledged before the request.
    CurrentRoster,
    /// A voter's `Standing`, for one that takes no part in elections by it, and the name in its
    /// certificate: `(Standing, Option<String>)`.
    Standing,
    /// `Option<Bytes>`: the whole request's reply, or `None` if the receiver lacks some steps.
    Abridged(Abridged),
    /// The receiver's own, by its config: `String`.
    Address,
    /// The leader, at this address, has not heard lately that the receiver is ready: `()`.
    Hail { address: String },
    /// From a voter at this address that cannot catch up, so that the receiver can ask it: `()`.
    Introduce { address: String },
    /// For `admin lost`, to that run of the receiver: its `Standing`, once it has synced the vote.
    Fence { run: u64, vote: Vote },
    /// Drops what that run has logged after `kept`: its `Standing`, once that is synced.
    Cut { run: u64, fence: Vote, kept: LogId },
    /// Ends the survey of that run, with this floor: `()`.
    Resume { run: u64, vote: Option<Vote>, last: Option<LogId>, chosen: Option<LogId> },
    /// [`Request::Verdict`], once the receiver has applied `count` entries.
    VerdictAfter { attempt: AttemptId, count: u64 },
    /// The first entries from `from` on, committed or not, of a log that has `last`: `Vec<Entry>`.
    LogTail { from: u64, last: LogId },
    /// Whether the receiver reaches a holder of every extent: `bool`.
    ReachesHolders,
    /// Whatever the question names.
    ToLeader { question: super::ToLeader, leader_only: bool },
    /// The receiver's `ServerStatus`, in protobuf.
    Status,
    /// Tells a server that only holds whether it is about to be stopped: `()`.
    Drain { attempt: AttemptId, is_draining: bool },
    /// Shows a holder that its advertised address leads to it: `()`.
    CallBack,
    /// Whether the receiver can call this holder: `bool`.
    Reaches { id: ServerId, address: String },
    /// From a mirror, waiting briefly for the first: the id and announcement of each publication
    /// that is not `known`, as `Vec<(u128, Bytes)>`.
    Publications { known: Vec<u128> },
    /// To the leader: `()` once this removed server has been told so, or is silent.
    FinishRemoval(ServerId),
    /// The receiver is removed and revoked, and these are the members now: `()`.
    Farewell { roster: bytes::Bytes },
    /// `()` unless the receiver's log revokes this identity, even in an entry that is not applied.
    CheckIdentity(Credential),
    /// The newest committed entry that the receiver knows of: `Furthest`.
    Furthest,
    /// From a holder that reaches no leader, which knows that this entry was committed: `()`.
    HasSeen(LogId),
    /// From a mirror, with the last receipt that this voter gave it: `Option<Receipt>`.
    SwapReceipt(Option<Receipt>),
    /// From a holder, whose config lists these names though its roster lacks them: `()`. The receiver
    /// refuses them too, and gets them logged.
    Revoke(crate::Revocations),
}

/// A [`Request::Submit`] or [`Request::Append`] whose published blocks lack their steps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Abridged {
    pub request: Box<Request>,
    /// For each of its commits in turn, the publication that has the steps, if they were left out.
    pub publications: Vec<Option<PublicationId>>,
    pub omitted_bytes: usize,
}

impl Request {
    /// The size of the entry that it asks the leader to log, given its own encoded size.
    pub(super) fn entry_bytes(&self, encoded_bytes: usize) -> Option<usize> {
        match self {
            Self::Submit { .. } => Some(encoded_bytes),
            Self::Abridged(abridged) => {
                abridged.request.entry_bytes(encoded_bytes + abridged.omitted_bytes)
            }
            _ => None,
        }
    }
}

/// A voter's word that an entry is committed. Only that voter can make it or check it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub entry: LogId,
    pub seal: [u8; 32],
}

/// Who wants a [`Request::ReadIndex`], and what must be true of the history that it is given for.
#[derive(Clone, Serialize, Deserialize)]
pub enum Asker {
    /// Only the leader may answer. Its log must have these entries of the asker's store.
    Voter { joints: Vec<LogId> },
    /// The voters must be no earlier than those of the entry with this index.
    Follower { membership: u64 },
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    /// `None` if the voter abstains.
    pub response: Option<VoteResponse<Types>>,
    pub ticket: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Health {
    pub in_touch: bool,
    /// 0 without a state.
    pub applied: u64,
    /// Whether its state is damaged, and so unfit to be copied.
    pub damaged: bool,
}

/// The disk that a state takes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Footprint {
    pub applied: u64,
    pub base_bytes: u64,
    pub layer_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Feed {
    /// `None` if the sender no longer has the first entry asked for.
    pub entries: Option<Vec<Entry>>,
    /// The entry before those, if the sender has it. An asker that has another is of another history.
    pub previous: Option<LogId>,
    /// The index of the entry that named the sender's voters.
    pub membership: u64,
    /// The count of entries that the sender knows to be committed.
    pub committed: u64,
    /// Whether the sender hears the leader and can ask it, directly or through its own relay.
    pub in_touch: bool,
    pub leader: Option<Leadership>,
    /// As in [`Abridged`], or empty if the entries are whole.
    pub publications: Vec<Option<PublicationId>>,
}
