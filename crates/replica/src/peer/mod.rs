//! How servers talk to each other.

mod links;
mod message;
mod service;

pub use links::{Incoming, Lane, Links};
pub use message::{Ballot, Feed, Request};
pub use service::routes;

#[allow(clippy::all)]
mod proto {
    tonic::include_proto!("forkwood.peer.v1");
}

/// Goes up with every change to a message, to a log entry or to what applying one does.
const VERSION: u32 = 1;

/// Above any entry that a fork's budget allows.
const MAX_MESSAGE_BYTES: usize = (1 << 31) - 1;
