//! How servers talk to each other.

mod control;
mod dial;
mod full_packets;
mod links;
mod message;
mod pull;
mod serving;

pub use control::{Briefing, Charter, HEARTBEAT_PERIOD, HolderFigures, ToLeader};
pub use dial::Socket;
pub use links::{Answerer, Lane, Links, Readable};
pub use message::{Abridged, Asker, Ballot, Feed, Footprint, Health, LOG_HOLD, Receipt, Request};
pub use serving::{PeerName, PeerService};

#[allow(clippy::all)]
pub mod proto {
    tonic::include_proto!("forkwood.peer.v1");
}

/// Gives the size of an entry that is sent to the leader, which can then wait for room to read it.
pub const ENTRY_BYTES_HEADER: &str = "forkwood-entry-bytes";

/// The size of a message's pieces: small enough to copy between two heartbeats, and to tell a slow
/// peer from a silent one.
pub const PIECE_BYTES: usize = 256 << 10;

pub fn pieces(bytes: bytes::Bytes) -> impl Iterator<Item = bytes::Bytes> {
    let starts = (0..bytes.len()).step_by(PIECE_BYTES);
    starts.map(move |start| bytes.slice(start..bytes.len().min(start + PIECE_BYTES)))
}

/// The largest message, which is above any entry that a fork's budget allows.
pub const MAX_MESSAGE_BYTES: usize = (1 << 31) - 1;
