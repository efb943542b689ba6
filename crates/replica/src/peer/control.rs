//! What servers ask the leader about each other. Any fork server passes it on.

use crate::schema::consensus::LogId;
use forkwood_control::{Dues, Heartbeat, Inventory, Orders, RollCall, Silence};
use forkwood_store::ClusterVersion;
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, ServerId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// How often each server sends a heartbeat, and the leader plans.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);

/// Each names its reply.
#[derive(Clone, Serialize, Deserialize)]
pub enum ToLeader {
    /// [`Briefing`]. A fork server adds its inventory of proposals.
    Heartbeat(ServerId, Box<Heartbeat>, Option<HolderFigures>, Option<Box<Inventory>>),
    /// The leader's table, for a voter that may succeed it: `Heartbeats`.
    Heartbeats,
    /// [`Charter`].
    Charter,
    /// A holder has folded this block, so the window must reach it if it is canonical: `()`.
    Folded(BlockNumber),
    /// `Health`.
    Health,
    /// `Bytes`: a `ClusterOverview` in protobuf.
    Overview,
}

/// What a holder's heartbeat carries besides its report. No plan rests on it.
#[derive(Clone, Serialize, Deserialize)]
pub struct HolderFigures {
    /// A `ServerStatus` in protobuf.
    pub status: bytes::Bytes,
    /// The disk that each extent takes, with its share of the indexes.
    pub extent_bytes: Vec<(ExtentId, u64)>,
    /// It is not ready until a voter has called it back.
    pub awaits_call: bool,
}

/// The reply to a heartbeat.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Briefing {
    pub leader: ServerId,
    pub version: ClusterVersion,
    /// The last entry that the leader has applied.
    pub applied: Option<LogId>,
    /// For a fork server: the holders that do not answer.
    pub silence: Silence,
    /// For a fork server, which can thus answer it even while it applies no entries.
    pub called: RollCall,
    /// For a holder: the fork servers that it should ask last.
    pub unwell: BTreeSet<ServerId>,
    /// For a fork server that also holds: no voter can call it.
    pub is_unreached: bool,
    /// For a holder that is in the map, as are the rest.
    pub orders: Option<Orders>,
    pub dues: Dues,
    /// The other holders of its extents, with their addresses.
    pub twins: BTreeMap<ServerId, String>,
    /// Changes when it should ask for the roster again.
    pub roster_digest: [u8; 32],
}

/// What a new holder's directory is made with.
#[derive(Serialize, Deserialize)]
pub struct Charter {
    /// As shared TOML.
    pub genesis: bytes::Bytes,
    pub aztec_padding: bool,
    pub level: ExtentLevel,
    /// As in a position.
    pub founding: Vec<u8>,
}
