//! How a store reaches the stores of other servers. The network belongs to whoever embeds it.

pub mod copy;
mod link;
mod places;
pub mod publication;
mod request;

pub use link::{Link, with_link};
pub use places::MAX_NESTED_CALLS;
pub use request::{Request, SliceRequest, decode, encode};

use bytes::Bytes;
use forkwood_trees::{Code, Denials, ProposalId, Result, ServerId};
use futures::future::BoxFuture;
use std::time::Duration;

/// How long a request of [`Lane::Reads`] may take.
pub const READS_TIMEOUT: Duration = Duration::from_secs(3);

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

    /// Those of them that are not known to have left, and so must answer a question to all.
    fn members(&self) -> Vec<ServerId> {
        self.ids()
    }

    /// Whether a peer is known to be slow, silent or not ready. It is a hint, by which work that any
    /// peer could do goes to the others.
    fn is_unwell(&self, _peer: ServerId) -> bool {
        false
    }

    /// Whether nothing has been heard of a peer for so long that it is not merely slow.
    fn has_fallen_silent(&self, _peer: ServerId) -> bool {
        false
    }

    /// Dropping the future gives the request up. The caller sets the deadline.
    fn ask(&self, peer: ServerId, lane: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>>;

    /// The other servers to ask for a proposal, after these `denials`. Without a log that lists them,
    /// it is the one that sealed it.
    fn keepers(&self, id: ProposalId, _denials: &Denials) -> Vec<ServerId> {
        self.ids().into_iter().filter(|&peer| id.may_be_from(peer)).collect()
    }

    /// How many of the log's roll calls have been answered, unless it lists this proposal.
    fn roll_calls_without(&self, _: ProposalId) -> Option<u64> {
        None
    }
}

async fn within(
    timeout: Duration,
    peer: ServerId,
    reply: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    let late = |_| Code::Unavailable.because(format!("server {peer} did not answer"));
    tokio::time::timeout(timeout, reply).await.map_err(late)?
}
