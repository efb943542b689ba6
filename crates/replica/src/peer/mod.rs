//! How servers talk to each other.

mod conversation;
mod dial;
mod links;
mod message;
mod service;
mod store_peers;

pub use conversation::{CONVERSATION_MARK, Conversations};
pub use links::{Incoming, Lane, Links};
pub use message::{Ballot, Feed, Health, Request};
pub use service::routes;
pub use store_peers::StorePeers;

#[allow(clippy::all)]
mod proto {
    tonic::include_proto!("forkwood.peer.v1");
}

/// Goes up with every change to a message, to a log entry or to what applying one does.
const VERSION: u32 = 2;

/// Gives the size of an entry that is sent to the leader, which can then wait for room to read it.
pub const ENTRY_BYTES_HEADER: &str = "forkwood-entry-bytes";

/// Small enough to copy between two heartbeats, and to tell a slow peer from a silent one.
const PIECE_BYTES: usize = 256 << 10;

fn pieces(bytes: bytes::Bytes) -> impl Iterator<Item = bytes::Bytes> {
    let starts = (0..bytes.len()).step_by(PIECE_BYTES);
    starts.map(move |start| bytes.slice(start..bytes.len().min(start + PIECE_BYTES)))
}

/// Above any entry that a fork's budget allows.
const MAX_MESSAGE_BYTES: usize = (1 << 31) - 1;
