//! How a store reaches the stores of other servers. The network belongs to whoever embeds it.

pub(crate) mod copy;
mod link;
pub(crate) mod publication;
mod request;

pub(crate) use link::{Link, with_link};
pub use request::layer_request;
pub(crate) use request::{Request, SliceRequest, decode, decode_queries, encode};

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
    /// The other servers that are in the cluster, or may be.
    fn ids(&self) -> Vec<ServerId>;

    /// Whether a peer is known to be slow, silent or not ready. It is a hint, by which work that any
    /// peer could do goes to the others.
    fn is_unwell(&self, _peer: ServerId) -> bool {
        false
    }

    /// Dropping the future gives the request up. The caller sets the deadline.
    fn ask(&self, peer: ServerId, lane: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>>;

    /// Whether a request to a peer has failed because no store runs there.
    fn runs_no_store(&self, _peer: ServerId, _failure: &Error) -> bool {
        false
    }

    /// Whether a peer is waited for no longer: it has left the cluster, or has sent no heartbeat
    /// for longer than a `lease`, or less if `failure` suggests that it has stopped. It may still run.
    fn is_away(
        &self,
        _peer: ServerId,
        _failure: &Error,
        _lease: Duration,
    ) -> BoxFuture<'static, bool> {
        Box::pin(async { false })
    }
}
