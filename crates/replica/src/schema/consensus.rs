//! The types that Raft is built over, and what a log entry holds.

use crate::schema::identities::IdentityEntry;
use crate::schema::revoked::Revocations;
use bytes::Bytes;
use forkwood_store::{Candidate, Command, Store};
use forkwood_trees::{AttemptId, BlockNumber, ServerId};
use openraft::{BasicNode, EntryPayload, alias};
use serde::{Deserialize, Serialize};
use std::fmt;

openraft::declare_raft_types!(
    pub Types: D = Submission, R = (), NodeId = ServerId, Node = BasicNode
);

pub type Entry = alias::EntryOf<Types>;
/// A term and a server. These are totally ordered, and each leads at most once.
pub type Leadership = alias::LeaderIdOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
/// The voters (two sets of them during a change), and the entry that named them.
pub type Voters = alias::StoredMembershipOf<Types>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Submission {
    /// The server that waits for the verdict, and holds the fork if this is a commit.
    pub origin: ServerId,
    /// Random, so that the origin knows its entry again.
    pub nonce: u128,
    pub action: Action,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Action {
    Chain(Command),
    /// Only in logs from before release 0.5.0.
    AddFollower {
        id: ServerId,
        address: String,
    },
    /// Only in logs that version 0.1.0 wrote.
    RemoveFollower {
        id: ServerId,
    },
    ChangeMembers {
        attempt: AttemptId,
        change: MemberChange,
    },
    /// A member says whether it keeps an archive.
    SetArchive {
        id: ServerId,
        is_archive: bool,
    },
    /// It has no effect if the admin who asked is revoked by then, so two cannot revoke each other.
    Revoke {
        names: Revocations,
        by: Option<String>,
    },
    /// Changes the map of the holders. An operator's entry has an attempt, and a plan has none.
    Control {
        attempt: Option<AttemptId>,
        entry: forkwood_control::Entry,
    },
    /// An archive says how far back it reaches. Only in logs from before release 0.5.0.
    ArchivedFrom {
        id: ServerId,
        first: BlockNumber,
    },
    /// The leader changes the table of published proposals.
    Custody(forkwood_control::CustodyEntry),
    /// Only in logs that release 0.5.0 wrote. It is `HistoryHas` without the intake.
    Archived {
        id: ServerId,
        declared: super::histories::Declared,
    },
    /// A client holds a head, moves its hold or releases it.
    HoldHead(super::held_heads::HeldHead),
    Identity(IdentityEntry),
    /// A follower says where it is, and whether it keeps an archive.
    Enlist {
        id: ServerId,
        address: String,
        is_archive: bool,
    },
    /// Only in logs that release 0.5.0 wrote. It is `ExpectHistory` without the history.
    ExpectArchive {
        id: ServerId,
        address: String,
    },
    /// A founder names an archive that was restored with it, and may not have started yet. It may
    /// have any block, until it runs with the history that it was founded with.
    ExpectHistory {
        id: ServerId,
        address: String,
    },
    /// Only in logs that commit f2ffe7c2 wrote. It is `HistoryHas` with three fields of the intake.
    HistoryHad {
        id: ServerId,
        declared: super::histories::Declared,
        intake: Box<super::histories::FirstIntake>,
    },
    /// An archive names the blocks that its history is about to take.
    HistoryTakes {
        id: ServerId,
        history: forkwood_store::HistoryId,
        blocks: forkwood_store::BlockSet,
    },
    /// Every program must be able to read this, so as to stop before it.
    RaiseClusterVersion {
        attempt: AttemptId,
        version: forkwood_store::ClusterVersion,
    },
    /// An archive says what it has.
    HistoryHas {
        id: ServerId,
        declared: super::histories::Declared,
        intake: Box<forkwood_store::Intake>,
    },
    /// A server that was to become a voter, and will not, is a follower again, with its histories.
    Demote {
        id: ServerId,
    },
}

/// Adds a voter, removes a server of any kind, or both at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberChange {
    /// With its address.
    pub add: Option<(ServerId, String)>,
    pub remove: Option<ServerId>,
}

impl MemberChange {
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.add.iter().map(|(id, _)| *id).chain(self.remove)
    }
}

impl Action {
    pub fn attempt(&self) -> Option<AttemptId> {
        match self {
            Self::Chain(command) => command.attempt(),
            Self::ChangeMembers { attempt, .. } | Self::RaiseClusterVersion { attempt, .. } => {
                Some(*attempt)
            }
            Self::Control { attempt, .. } => *attempt,
            Self::AddFollower { .. }
            | Self::Enlist { .. }
            | Self::ExpectArchive { .. }
            | Self::ExpectHistory { .. }
            | Self::RemoveFollower { .. }
            | Self::SetArchive { .. }
            | Self::ArchivedFrom { .. }
            | Self::Archived { .. }
            | Self::HistoryHad { .. }
            | Self::HistoryHas { .. }
            | Self::HistoryTakes { .. }
            | Self::Demote { .. }
            | Self::Custody(_)
            | Self::HoldHead(_)
            | Self::Identity(_)
            | Self::Revoke { .. } => None,
        }
    }

    pub fn candidate(&self) -> Option<&Candidate> {
        match self {
            Self::Chain(command) => command.candidate(),
            _ => None,
        }
    }
}

impl fmt::Display for Submission {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:x} from server {}", self.nonce, self.origin)
    }
}

/// Leaves out the steps, which run to megabytes.
impl fmt::Debug for Submission {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The entry that names the first voters. It is in every founder's store, and in no log.
pub fn founding_entry() -> LogId {
    LogId::new(Leadership { term: 0, node_id: ServerId(0) }, 0)
}

/// `None` for the entries that Raft writes for itself.
pub fn submission(entry: &Entry) -> Option<&Submission> {
    match &entry.payload {
        EntryPayload::Normal(submission) => Some(submission),
        _ => None,
    }
}

/// Whether it is an operator's change under an attempt that has a verdict in `store` already.
pub async fn is_repeat(entry: &Entry, store: &Store) -> forkwood_trees::Result<bool> {
    match submission(entry).map(|submission| &submission.action) {
        Some(
            Action::ChangeMembers { attempt, .. }
            | Action::RaiseClusterVersion { attempt, .. }
            | Action::Control { attempt: Some(attempt), .. },
        ) => Ok(store.verdict(*attempt).await?.is_some()),
        _ => Ok(false),
    }
}

/// Empties the steps of a commit. One that is refused has the same effect without them.
pub fn drop_steps(entry: &mut Entry) {
    if let Some(candidate) = candidate_mut(entry) {
        candidate.steps = Bytes::new();
    }
}

pub fn candidate_mut(entry: &mut Entry) -> Option<&mut Candidate> {
    match &mut entry.payload {
        EntryPayload::Normal(Submission { action: Action::Chain(it), .. }) => it.candidate_mut(),
        _ => None,
    }
}

pub fn voters(entry: &Entry) -> Option<Voters> {
    match &entry.payload {
        EntryPayload::Membership(named) => Some(Voters::new(Some(entry.log_id), named.clone())),
        _ => None,
    }
}

/// Whether those that `count` are a majority of each set of the voters.
pub fn are_majority(voters: &Voters, counts: impl Fn(&ServerId) -> bool) -> bool {
    let sets = voters.get_joint_config();
    sets.iter().all(|set| set.iter().filter(|id| counts(id)).count() > set.len() / 2)
}

/// Whether the leader with this vote has committed an entry of its own. Until then no read of the tip
/// is answered, however well its heartbeats are.
pub fn has_a_tip(leader: Vote, committed: Option<LogId>) -> bool {
    committed.is_some_and(|entry| entry.leader_id == leader.leader_id)
}

/// Moves Raft's own account of what is applied past `entry`.
pub fn advance(applied: &mut alias::SnapshotMetaOf<Types>, entry: &Entry) {
    applied.last_log_id = Some(entry.log_id);
    if let Some(voters) = voters(entry) {
        applied.last_membership = voters;
    }
}

/// Roughly what an entry takes. Small ones count for more, which bounds their number too.
pub fn weight_bytes(entry: &Entry) -> u64 {
    weight_with(submission(entry).and_then(|submission| submission.action.candidate()))
}

/// [`weight_bytes`] of an entry that has this block, or none.
pub fn weight_with(candidate: Option<&Candidate>) -> u64 {
    2048 + candidate.map_or(0, |candidate| candidate.steps.len() + candidate.metadata.len()) as u64
}

/// Collects entries until they fill one message. Takes at least one, however large.
pub fn one_message<T>(items: impl Iterator<Item = T>, weigh: impl Fn(&T) -> u64) -> Vec<T> {
    const MESSAGE_BYTES: u64 = 4 << 20;
    let mut bytes = 0;
    let fits = |item: &T| {
        let first = bytes == 0;
        bytes += weigh(item);
        first || bytes <= MESSAGE_BYTES
    };
    items.take_while(fits).collect()
}
