//! Typed requests with deadlines, for tasks and for the store's own threads.

use super::places::Places;
use super::{Peers, Request, decode, encode, within};
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_trees::{Code, Result, ServerId};
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::runtime::Handle;

/// How soon a waiting thread notices that the link was closed.
const CLOSE_CHECK: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Link {
    pub peers: Arc<dyn Peers>,
    pub runtime: Handle,
    closed: Arc<AtomicBool>,
    places: Arc<Places>,
}

impl Link {
    /// Makes a link whose requests will run on the calling thread's runtime.
    pub fn new(peers: Arc<dyn Peers>) -> Self {
        Self { peers, runtime: Handle::current(), closed: Arc::default(), places: Arc::default() }
    }

    /// Fails every wait, now and later.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn check_open(&self) -> Result<()> {
        if self.closed.load(Relaxed) { Err(Code::Unavailable.because("closed")) } else { Ok(()) }
    }

    pub fn ask<R: DeserializeOwned>(
        &self,
        peer: ServerId,
        request: &Request,
    ) -> impl Future<Output = Result<R>> + Send + use<R> {
        let reply = self.ask_raw(peer, request);
        async { decode(&reply.await?) }
    }

    pub fn ask_raw(
        &self,
        peer: ServerId,
        request: &Request,
    ) -> impl Future<Output = Result<Bytes>> + Send + use<> {
        let peers = self.peers.clone();
        let lane = request.lane();
        let deadline = request.deadline();
        let places = self.places.of(peer, request);
        let request = encode(request);
        let ask = async move {
            let _place = match &places {
                Some(places) => places.acquire().await.ok(),
                None => None,
            };
            peers.ask(peer, lane, request).await
        };
        within(deadline, peer, ask)
    }

    pub fn ask_blocking<R>(&self, peer: ServerId, request: &Request) -> Result<R>
    where
        R: DeserializeOwned + Send + 'static,
    {
        self.wait(self.ask(peer, request))
    }

    /// Tells a peer that a layer from it was damaged. If that is lost, its scrub finds out later.
    pub fn suspect_layers_of(&self, peer: ServerId) {
        let _ = self.ask_blocking::<()>(peer, &Request::Suspect(None));
    }

    /// Blocks on `work` without needing the runtime to be free, as it is not while it drops a
    /// store.
    pub fn wait<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = mpsc::sync_channel(1);
        let task = self.runtime.spawn(async move { done.send(work.await).is_ok() });
        loop {
            self.check_open().inspect_err(|_| task.abort())?;
            match result.recv_timeout(CLOSE_CHECK) {
                Ok(result) => return result,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(_) => return Err(Code::Unavailable.because("the runtime has stopped")),
            }
        }
    }
}

/// Runs blocking work, which stops soon after the future is dropped.
pub async fn with_link<T: Send + 'static>(
    peers: Arc<dyn Peers>,
    work: impl FnOnce(&Link) -> T + Send + 'static,
) -> T {
    struct CloseOnDrop(Link);
    impl Drop for CloseOnDrop {
        fn drop(&mut self) {
            self.0.close();
        }
    }
    let link = Link::new(peers);
    let _stops_the_thread = CloseOnDrop(link.clone());
    sched::off_thread(move || work(&link)).await
}
