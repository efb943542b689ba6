//! How servers talk to each other.

mod conversation;
mod links;
mod message;
mod service;
mod store_peers;

pub use links::{Incoming, Lane, Links};
pub use message::{Ballot, Feed, Health, Request};
pub use service::routes;
pub use store_peers::StorePeers;

#[allow(clippy::all)]
mod proto {
    tonic::include_proto!("forkwood.peer.v1");
}

/// Goes up with every change to a message, to a log entry or to what applying one does.
const VERSION: u32 = 1;

/// Above any entry that a fork's budget allows.
const MAX_MESSAGE_BYTES: usize = (1 << 31) - 1;
