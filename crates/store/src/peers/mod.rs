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
use forkwood_trees::{Result, ServerId};
use futures::future::BoxFuture;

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
}
