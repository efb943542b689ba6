//! How a store reaches the stores of other servers. The network belongs to whoever embeds it.

pub mod copy;
mod link;
pub mod publication;
mod request;

pub use link::{Link, with_link};
pub use request::{Request, SliceRequest, answer_read, decode, encode, layer_request};
pub use request::{decode_reply, encode_queries};

use bytes::Bytes;
use forkwood_trees::{Code, Denials, ProposalId, Result, ServerId};
use futures::future::BoxFuture;
use std::time::Duration;
use tokio::runtime::Handle;

/// How long a request of [`Lane::Reads`] may take.
pub const READS_TIMEOUT: Duration = Duration::from_secs(3);

/// Takes the outcome of [`Peers::post`]. It does not block, and may post again.
pub type OnReply = Box<dyn FnOnce(Result<Bytes>) + Send>;

/// Requests of different lanes must not share a connection, lest a read queue behind a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Small requests that something is waiting for.
    Reads,
    /// Large transfers, such as copies of the state.
    Bulk,
}

/// Which rounds a message to a holder carries. Small ones must not wait behind large ones, on a
/// connection or for the holder's core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RoundSize {
    /// Those of ordinary requests.
    #[default]
    Small,
    /// The pieces of a long list of keys, such as a bulk write's.
    Large,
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

    /// [`Peers::ask`] on [`Lane::Reads`], for the reads of holders, which are so many that a
    /// network gains by giving them no task. `then` is called within [`READS_TIMEOUT`] or soon
    /// after, and never from inside this call.
    fn post(&self, peer: ServerId, _: RoundSize, request: Bytes, runtime: &Handle, then: OnReply) {
        post_in_a_task(self, peer, request, runtime, then);
    }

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

/// What [`Peers::post`] does by default.
pub fn post_in_a_task(
    peers: &(impl Peers + ?Sized),
    peer: ServerId,
    request: Bytes,
    runtime: &Handle,
    then: OnReply,
) {
    let _entered = runtime.enter();
    let reply = peers.ask(peer, Lane::Reads, request);
    runtime.spawn(async move { then(within(READS_TIMEOUT, peer, reply).await) });
}

async fn within(
    timeout: Duration,
    peer: ServerId,
    reply: BoxFuture<'static, Result<Bytes>>,
) -> Result<Bytes> {
    let late = |_| Code::Unavailable.because(format!("server {peer} did not answer"));
    tokio::time::timeout(timeout, reply).await.map_err(late)?
}
