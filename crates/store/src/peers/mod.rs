//! How a store reaches the stores of other servers. The network belongs to whoever embeds it.

pub(crate) mod copy;
mod link;
pub(crate) mod publication;
mod report;
mod request;

pub(crate) use link::{Link, with_link};
pub(crate) use report::{Cut, Report};
pub use request::layer_request;
pub(crate) use request::{Request, decode, encode};

use bytes::Bytes;
use forkwood_trees::{Error, Result, ServerId};
use futures::future::BoxFuture;
use std::time::Duration;

/// Requests of different lanes must not share a connection, lest a read queue behind a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Small requests that something is waiting for.
    Reads,
    /// Large transfers, such as copies of the state.
    Bulk,
}

/// Carries opaque requests to another server's `Store::answer`, and brings back its result.
pub trait Peers: Send + Sync + 'static {
    /// The cluster's other servers.
    fn ids(&self) -> Vec<ServerId>;

    /// Dropping the future gives the request up. The caller sets the deadline.
    fn ask(&self, peer: ServerId, lane: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>>;

    /// Whether what a peer had in memory is lost, given that a request to it has just failed so:
    /// it runs no store, or no server has heard from it for longer than a `lease`.
    fn is_lost(&self, _peer: ServerId, _failure: &Error, _lease: Duration) -> bool {
        false
    }
}
