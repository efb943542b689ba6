//! Frames, and the buffers that they pass through at either end.
//!
//! A frame is its body's length in four bytes, its number in eight, its [`Kind`] in one, and then
//! the body. Numbers are little-endian.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use std::task::{Context, Poll, ready};
use std::{io, pin::Pin};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_read_buf;

pub(super) const MAX_BODY_BYTES: usize = 64 << 20;
const HEAD_BYTES: usize = 13;
/// A read has room for a small message at least, and a buffer grows by up to the larger amount.
const READ_BYTES: [usize; 2] = [4 << 10, 1 << 20];
/// The room that is kept once all is sent.
const KEPT_BYTES: usize = 256 << 10;

/// Which rounds a connection carries. Small ones must not wait behind large ones, on a connection
/// or for the holder's core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RoundSize {
    /// Those of ordinary requests. Calls that are no rounds go with them.
    #[default]
    Small,
    /// The pieces of a long list of keys, such as a bulk write's.
    Large,
}

impl RoundSize {
    /// The first byte of such a connection, with which HTTP/2 never starts.
    const fn mark(self) -> u8 {
        0xfd + self as u8
    }

    /// `None` unless a connection that starts with these bytes is a bare one.
    pub fn of_connection(start: &[u8]) -> Option<Self> {
        [Self::Small, Self::Large].into_iter().find(|size| start.first() == Some(&size.mark()))
    }
}

/// Which part of a server a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Whatever owns the connection, which alone knows what the body means.
    Server,
    /// The extents that it holds. The body is queries.
    Extents,
    /// The parts of its store's base, likewise.
    Base,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// The first frame. Its body says who calls.
    Introduction,
    Request(Recipient),
    /// Asks for a sign of life, or is one.
    Pulse,
    Reply,
    /// Its body is an error.
    Refusal,
}

/// By their bytes.
const KINDS: [Kind; 7] = [
    Kind::Introduction,
    Kind::Request(Recipient::Server),
    Kind::Request(Recipient::Extents),
    Kind::Request(Recipient::Base),
    Kind::Pulse,
    Kind::Reply,
    Kind::Refusal,
];

#[derive(Debug, PartialEq)]
pub(super) struct Frame {
    pub kind: Kind,
    pub number: u64,
    pub body: Bytes,
}

pub(super) fn malformed(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the peer has sent {what}"))
}

#[derive(Default)]
pub(super) struct Inbox(BytesMut);

impl Inbox {
    /// What the next frame still lacks, as far as that is known.
    fn lacking_bytes(&self) -> usize {
        let body = self.0.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
        (HEAD_BYTES + body).saturating_sub(self.0.len())
    }

    pub fn has_frame(&self) -> bool {
        self.lacking_bytes() == 0
    }

    /// `None` if the peer has hung up.
    pub fn poll_next(
        &mut self,
        mut socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context,
    ) -> Poll<io::Result<Option<Frame>>> {
        while let lacking @ 1.. = self.lacking_bytes() {
            if self.0.len() + lacking > HEAD_BYTES + MAX_BODY_BYTES {
                return Poll::Ready(Err(malformed("too long a frame")));
            }
            self.0.reserve(lacking.clamp(READ_BYTES[0], READ_BYTES[1]));
            if ready!(poll_read_buf(socket.as_mut(), cx, &mut self.0))? == 0 {
                return Poll::Ready(Ok(None));
            }
        }
        let (length, number) = (self.0.get_u32_le() as usize, self.0.get_u64_le());
        let kind = KINDS.get(usize::from(self.0.get_u8()));
        let kind = *kind.ok_or_else(|| malformed("an unknown kind of frame"))?;
        Poll::Ready(Ok(Some(Frame { kind, number, body: self.0.split_to(length).freeze() })))
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    frames: Vec<u8>,
    /// Of those.
    sent_bytes: usize,
    is_unflushed: bool,
}

impl Outbox {
    /// For a connection's calling end.
    pub fn opening(size: RoundSize, introduction: &[u8]) -> Self {
        let mut outbox = Self { frames: vec![size.mark()], ..Self::default() };
        outbox.put(Kind::Introduction, 0, [introduction]);
        outbox
    }

    pub fn unsent_bytes(&self) -> usize {
        self.frames.len() - self.sent_bytes
    }

    /// Returns the length of the body.
    pub fn put<'a>(
        &mut self,
        kind: Kind,
        number: u64,
        body: impl IntoIterator<Item = &'a [u8]>,
    ) -> usize {
        if self.sent_bytes > self.unsent_bytes() {
            self.frames.drain(..std::mem::take(&mut self.sent_bytes));
        }
        let (start, kind) = (self.frames.len(), KINDS.iter().position(|&it| it == kind));
        self.frames.put_u32_le(0);
        self.frames.put_u64_le(number);
        self.frames.put_u8(kind.expect("every kind is listed") as u8);
        body.into_iter().for_each(|piece| self.frames.extend_from_slice(piece));
        let bytes = self.frames.len() - start - HEAD_BYTES;
        // The reader refuses a frame of the greatest length.
        let length = u32::try_from(bytes).unwrap_or(u32::MAX);
        self.frames[start..][..4].copy_from_slice(&length.to_le_bytes());
        self.is_unflushed = true;
        bytes
    }

    pub fn poll_flush(
        &mut self,
        mut socket: Pin<&mut impl AsyncWrite>,
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        if !self.is_unflushed {
            return Poll::Ready(Ok(()));
        }
        while self.unsent_bytes() > 0 {
            match ready!(socket.as_mut().poll_write(cx, &self.frames[self.sent_bytes..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.sent_bytes += count,
            }
        }
        self.sent_bytes = 0;
        self.frames.clear();
        self.frames.shrink_to(KEPT_BYTES);
        ready!(socket.poll_flush(cx))?;
        self.is_unflushed = false;
        Poll::Ready(Ok(()))
    }
}

#[test]
fn golden_bytes() {
    use {Kind::*, Recipient::*};
    let mut outbox = Outbox::opening(RoundSize::Large, b"i");
    let mut expected = vec![0xfe, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, b'i'];
    let kinds = [Request(Server), Request(Extents), Request(Base), Pulse, Reply, Refusal];
    assert_eq!(kinds.len() + 1, KINDS.len(), "a new kind needs golden bytes");
    for (byte, kind) in (1..).zip(kinds) {
        outbox.put(kind, 0x0807, [&b"ab"[..]]);
        expected.extend([2, 0, 0, 0, 7, 8, 0, 0, 0, 0, 0, 0, byte, b'a', b'b']);
    }
    assert_eq!((outbox.frames, RoundSize::Small.mark()), (expected, 0xfd));
}
