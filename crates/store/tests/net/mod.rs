//! Stores in one process as each other's peers, with a hook in front of every request.

use bytes::Bytes;
use forkwood_store::peers::{Lane, Peers};
use forkwood_store::{Holder, Store};
use forkwood_trees::{Code, Denials, ProposalId, Result, ServerId};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Runs before a request reaches that server. It may fail the request, delay it, or hang.
pub type Hook = Arc<dyn Fn(ServerId, Lane) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// Is shown each request that a server has answered, and gives the reply that arrives.
pub type Tap = Arc<dyn Fn(ServerId, &[u8], Bytes) -> Bytes + Send + Sync>;

/// Is shown each request that a server has answered or refused.
pub type Watch = Arc<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Clone, Default)]
pub struct Net {
    /// `None` for a server that is down.
    stores: Arc<RwLock<BTreeMap<ServerId, Option<Store>>>>,
    /// The holders that are up. They are nobody's [`Peers::ids`].
    pub holders: Arc<RwLock<BTreeMap<ServerId, Holder>>>,
    pub hook: Arc<Mutex<Option<Hook>>>,
    pub tap: Arc<Mutex<Option<Tap>>>,
    pub watch: Arc<Mutex<Option<Watch>>>,
    /// A server whose requests reach no one.
    pub muted: Arc<Mutex<Option<ServerId>>>,
    /// A server that no request reaches.
    pub away: Arc<Mutex<Option<ServerId>>>,
    /// A server that all others know to be slow.
    pub unwell: Arc<Mutex<Option<ServerId>>>,
    /// A server that no other has heard of for long.
    pub silent: Arc<Mutex<Option<ServerId>>>,
    /// Shared by the requests that are being answered.
    answering: Arc<tokio::sync::RwLock<()>>,
}

struct Port(Net, ServerId);

impl Net {
    pub fn peers_of(&self, me: ServerId) -> Arc<dyn Peers> {
        Arc::new(Port(self.clone(), me))
    }

    pub fn join(&self, id: ServerId, store: &Store) {
        self.stores.write().insert(id, Some(store.clone()));
        store.connect(id, self.peers_of(id));
    }

    /// On return the net holds no clone of that store.
    pub async fn leave(&self, id: ServerId) {
        let _none_answering = self.answering.write().await;
        let holder = self.holders.write().remove(&id);
        let is_store = holder.is_none() || self.stores.read().contains_key(&id);
        let store = is_store.then(|| self.stores.write().insert(id, None));
        drop((holder, store));
    }

    /// Each store holds the net, so this is what lets them close.
    pub async fn dissolve(&self) {
        let mut ids: Vec<_> = self.stores.read().keys().copied().collect();
        ids.extend(self.holders.read().keys());
        self.tap.lock().take();
        self.hook.lock().take();
        for id in ids {
            self.leave(id).await;
        }
    }
}

impl Peers for Port {
    fn ids(&self) -> Vec<ServerId> {
        self.0.stores.read().keys().copied().filter(|&id| id != self.1).collect()
    }

    fn is_unwell(&self, peer: ServerId) -> bool {
        *self.0.unwell.lock() == Some(peer)
    }

    fn has_fallen_silent(&self, peer: ServerId) -> bool {
        *self.0.silent.lock() == Some(peer)
    }

    fn ask(&self, peer: ServerId, lane: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let (net, hook) = (self.0.clone(), self.0.hook.lock().clone());
        let is_muted = *net.muted.lock() == Some(self.1) || *net.away.lock() == Some(peer);
        Box::pin(async move {
            if let Some(hook) = hook {
                hook(peer, lane).await?;
            }
            let _answering = net.answering.read().await;
            let store = net.stores.read().get(&peer).cloned().flatten().filter(|_| !is_muted);
            let holder = net.holders.read().get(&peer).cloned().filter(|_| !is_muted);
            let reply = match (&store, &holder) {
                (Some(store), Some(holder)) => holder.answer_beside(store, request.clone()).await,
                (Some(store), None) => store.answer(request.clone()).await,
                (None, Some(holder)) => holder.answer(request.clone()).await,
                (None, None) => Err(Code::Unavailable.because("it is down")),
            };
            net.watch.lock().iter().for_each(|watch| watch(&request));
            let tap = net.tap.lock().clone();
            reply.map(|reply| tap.iter().fold(reply, |reply, tap| tap(peer, &request, reply)))
        })
    }

    /// There is no log here to say which.
    fn keepers(&self, _: ProposalId, _: &Denials) -> Vec<ServerId> {
        self.ids()
    }
}

/// Waits for background work. The limit only turns a hang into a failure.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(120), wait).await.is_ok(), "never: {what}");
}
