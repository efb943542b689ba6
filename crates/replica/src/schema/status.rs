//! What a replica tells operators, and what they can tell it.

use crate::{Member, Role};
use forkwood_control::Entry;
use forkwood_trees::{AttemptId, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Has not heard from enough peers to know what it may have forgotten.
    #[default]
    Waiting,
    /// Copies the state from a peer.
    Copying,
    /// Has a state, but not yet everything that was acknowledged before it started.
    CatchingUp,
    /// Caught up.
    Serving,
    /// Was caught up, but has lost the leader, or holders that others hear. It serves only the blocks that it has.
    CutOff,
    /// Acknowledges nothing until its process is restarted.
    Stopped,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: ServerId,
    /// What its config makes it.
    pub role: Role,
    /// False before it is added, and after it is removed.
    pub is_member: bool,
    pub phase: Phase,
    /// Why the phase is not `Serving`, or what is wrong with the disk. Empty when all is well.
    pub reason: String,
    /// It has not caught up since it started. One that falls behind is not joining.
    pub is_joining: bool,
    /// It has been away, and still lacks blocks that it missed.
    pub is_returning: bool,
    pub leader: Option<ServerId>,
    pub term: u64,
    /// Log entries applied to the store. The gap to another server's count is the lag.
    pub applied_entries: u64,
    /// The log on disk; 0 on a follower.
    pub log_bytes: u64,
    /// Entries that the log no longer has. A peer that has applied fewer must copy the state.
    pub purged_entries: u64,
    /// What blocks may yet take on its fullest volume, once that has been measured.
    pub room_bytes: Option<u64>,
    /// The server from which a follower gets its blocks.
    pub relay: Option<ServerId>,
    /// Payload sent to peers since the start, as requests and as replies.
    pub peer_bytes_sent: u64,
    /// Payload received for state copies since the start.
    pub copied_bytes: u64,
}

/// Any server takes all but `Lost`, and they get one verdict in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Makes a running server a voter, once it has caught up.
    AddVoter { id: ServerId, address: String },
    /// Takes a server out of the cluster.
    Remove { id: ServerId },
    /// Adds one voter and removes another in a single change.
    ReplaceVoter { old: ServerId, new: Member },
    /// Moves the leadership, by default to any voter that is caught up and healthy.
    HandOver { to: Option<ServerId> },
    /// Has the other members stop waiting for these `voters`. Any voter takes it, with no leader.
    /// It is refused if one of the others is in none of the [`runs`](crate::Replica::runs).
    Lost { voters: BTreeSet<ServerId>, runs: BTreeSet<u64> },
    /// Changes the settings, or retires or reinstates a holder.
    ChangeMap(Entry),
    /// Fails if the chain would halt without this server. One that only holds is then draining, and
    /// is not refused if the loss of its copies is accepted.
    PrepareStop { id: ServerId },
    /// Ends the draining of a server that only holds.
    CancelStop { id: ServerId },
    /// Ends going back to earlier programs. Fails unless every server answers, and supports it.
    RaiseClusterVersion(forkwood_store::ClusterVersion),
}

impl AdminCommand {
    pub fn retire(id: ServerId) -> Self {
        Self::ChangeMap(Entry::Retire(id))
    }

    pub fn reinstate(id: ServerId) -> Self {
        Self::ChangeMap(Entry::Reinstate(id))
    }
}

/// What an operator lets a command shed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// Copies of a spread base.
    pub copies: bool,
    /// The old blocks that no other archive has.
    pub history: bool,
}

/// A command on its way to the leader.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub attempt: AttemptId,
    pub command: AdminCommand,
    pub accepted: Losses,
    /// Who led when the command was given.
    pub leader_before: ServerId,
}
