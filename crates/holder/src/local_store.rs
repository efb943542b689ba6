//! What a holder needs of a store in the same process: beside it on a server, or in a restore.

use bytes::Bytes;
use forkwood_state::base::Base;
use forkwood_state::chain::Chain;
use forkwood_transfer::peers::{Lane, Peers};
use forkwood_trees::{Genesis, Result, ServerId};
use futures::future::BoxFuture;
use parking_lot::RwLock;

/// An open `forkwood_store::Store`.
pub trait LocalStore: Clone + Send + Sync + 'static {
    /// Its trees.
    fn genesis(&self) -> &Genesis;
    /// Its base, which may be only the top.
    fn base(&self) -> &Base;
    /// Its chain.
    fn shared_chain(&self) -> &RwLock<Chain>;
    /// Its reply to a peer's request.
    fn answer(&self, request: Bytes) -> impl Future<Output = Result<Bytes>> + Send;
}

/// Such stores as peers. Each one's id is its place.
pub struct OpenStores<S>(pub Vec<S>);

impl<S: LocalStore> Peers for OpenStores<S> {
    fn ids(&self) -> Vec<ServerId> {
        (0..self.0.len() as u64).map(ServerId).collect()
    }

    fn ask(&self, id: ServerId, _: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let store = self.0[id.0 as usize].clone();
        Box::pin(async move { store.answer(request).await })
    }
}
