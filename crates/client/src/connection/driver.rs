//! The future that does a connection's reading and writing.
//!
//! A task polls it, and so does the sender of a request that comes alone. Tokio runs three tasks in
//! a row that wake each other, and for a fourth it wakes another thread. From a response to the
//! next request, this task would be that fourth.

use super::liveness::Watch;
use crate::wire::Socket;
use futures::{FutureExt, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Instant,
};

pub(super) type Http2 = h2::client::Connection<Box<dyn Socket>>;

/// Shared with the connection's calls, so it also outlives its task when the runtime stops.
#[derive(Clone)]
pub(super) struct Driver(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    notifier: Arc<Notifier>,
    /// Rings the bell. The connection is polled with this one, whoever polls it.
    waker: Waker,
}

struct State {
    http2: Option<Http2>,
    has_ended: bool,
    watch: Arc<Watch>,
}

#[derive(Default)]
struct Notifier {
    task: AtomicWaker,
    /// Set by the holder of the state's lock, who polls the connection after clearing it.
    is_muted: AtomicBool,
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        if !self.is_muted.load(SeqCst) {
            self.task.wake();
        }
    }
}

impl Driver {
    pub fn new(http2: Http2, watch: Arc<Watch>) -> Self {
        let state = Mutex::new(State { http2: Some(http2), has_ended: false, watch });
        let notifier = Arc::<Notifier>::default();
        Self(Arc::new(Shared { state, waker: notifier.clone().into(), notifier }))
    }

    /// Returns when the connection has ended.
    pub async fn run(&self) {
        poll_fn(|cx| {
            self.0.notifier.task.register(cx.waker());
            self.0.state.lock().poll(&self.0.waker)
        })
        .await;
    }

    /// Closes the socket, which fails the calls.
    pub fn stop(&self) {
        let _dropped_unlocked = self.0.state.lock().http2.take();
    }

    /// Writes what `queue` has queued, as far as the socket takes it, without the task.
    pub fn write_at_once(&self, queue: impl FnOnce()) {
        let Shared { state, notifier, waker } = &*self.0;
        let mut state = state.lock();
        notifier.is_muted.store(true, SeqCst);
        queue();
        notifier.is_muted.store(false, SeqCst);
        if state.poll(waker).is_ready() {
            notifier.task.wake();
        }
    }
}

impl State {
    fn poll(&mut self, waker: &Waker) -> Poll<()> {
        if let Some(http2) = self.http2.as_mut().filter(|_| !self.has_ended) {
            let mut noted_bytes = self.watch.received();
            while http2.poll_unpin(&mut Context::from_waker(waker)).is_pending() {
                let (mut window, received_bytes) =
                    (self.watch.window.lock(), self.watch.received());
                window.note_received(received_bytes - noted_bytes, Instant::now());
                noted_bytes = received_bytes;
                // A client is sent only what it has asked for.
                if !window.adjust(|| u64::MAX, |bytes| http2.set_initial_window_size(bytes)) {
                    return Poll::Pending;
                }
            }
        }
        self.has_ended = true;
        Poll::Ready(())
    }
}
