//! The future that does a connection's reading and writing.

use crate::wire::Socket;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

pub(super) type Http2 = h2::client::Connection<Box<dyn Socket>>;

/// Shared with the connection's calls, so that it outlives its task when the runtime stops.
#[derive(Clone)]
pub(super) struct Driver(Arc<Mutex<Option<Http2>>>);

impl Driver {
    pub fn new(http2: Http2) -> Self {
        Self(Arc::new(Mutex::new(Some(http2))))
    }

    /// Returns when the connection has ended.
    pub async fn run(&self) {
        poll_fn(|cx| self.poll(cx)).await;
    }

    /// Closes the socket, which fails the calls.
    pub fn stop(&self) {
        let _dropped_unlocked = self.0.lock().take();
    }

    /// Writes what the socket takes at once. It displaces the waker of [`Self::run`], so it is only
    /// for a runtime that is stopping.
    pub fn flush_at_shutdown(&self) {
        let _ = self.poll(&mut Context::from_waker(Waker::noop()));
    }

    fn poll(&self, cx: &mut Context) -> Poll<()> {
        self.0.lock().as_mut().map_or(Poll::Ready(()), |http2| http2.poll_unpin(cx).map(drop))
    }
}
