//! Sending all that one poll of a connection produces at once.
//!
//! HTTP/2 flushes after every frame of some size, and each flush is a TLS record, a system call, a
//! packet and a wake-up at the other end.

use crate::admission::Holder;
use forkwood_proto::wire::Socket;
use parking_lot::Mutex;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// Larger writes are not copied.
const HELD_BYTES: usize = 8 << 10;

/// A socket that flushes only when told to through [`Corked::poll_uncork`]. One task has all
/// clones.
#[derive(Clone)]
pub(crate) struct Corked {
    socket: Arc<Mutex<BufWriter<Box<dyn Socket>>>>,
    connection: Arc<Holder>,
    is_full: bool,
}

impl Corked {
    /// What is read, and room that a full socket gets, count as signs of life of `connection`.
    pub fn new(socket: Box<dyn Socket>, connection: Arc<Holder>) -> Self {
        let socket = Arc::new(Mutex::new(BufWriter::with_capacity(HELD_BYTES, socket)));
        Self { socket, connection, is_full: false }
    }

    /// Call it whenever the connection has been polled.
    pub fn poll_uncork(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_flush(cx)
    }
}

impl AsyncRead for Corked {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let read = ready!(Pin::new(&mut *self.socket.lock()).poll_read(cx, to));
        self.connection.pulse.note_bytes();
        Poll::Ready(read)
    }
}

impl AsyncWrite for Corked {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut *self.socket.lock()).poll_write_vectored(cx, slices);
        if std::mem::replace(&mut self.is_full, written.is_pending()) && written.is_ready() {
            self.connection.pulse.note_movement();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_shutdown(cx)
    }
}
