//! Lets a connection's watch ask the kernel whether an upload is getting through.
//!
//! TLS and HTTP/2 own the socket, and a second descriptor would halve the connections that a process
//! can have.

use crate::wire::Counted;
use parking_lot::Mutex;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(super) struct Watched(Arc<Mutex<Counted>>);

/// It does not keep the socket open.
pub(super) struct Uplink(Weak<Mutex<Counted>>);

pub(super) fn watch(socket: Counted) -> (Watched, Uplink) {
    let socket = Arc::new(Mutex::new(socket));
    let uplink = Uplink(Arc::downgrade(&socket));
    (Watched(socket), uplink)
}

impl Uplink {
    /// See [`Counted::is_stalled`].
    pub fn is_stalled(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| socket.lock().is_stalled())
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, into)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(cx)
    }
}
