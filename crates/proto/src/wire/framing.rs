//! Cutting an HTTP/2 stream into gRPC messages.
//!
//! Unlike tonic's reader, this one tells a message's length before buffering it, so that a server
//! can first find the memory for it.

use bytes::{Buf, Bytes};
use h2::RecvStream;
use http::HeaderMap;
use std::{
    future::poll_fn,
    task::{Context, Poll},
};

/// A compression flag and a length.
pub(super) const PREFIX_BYTES: usize = 5;

/// Why a stream gave no more messages.
#[derive(Clone, Debug)]
pub enum Broken {
    /// The stream or its connection failed.
    Transport(String),
    /// The other end sent what it must not.
    Protocol(String),
}

impl From<h2::Error> for Broken {
    fn from(error: h2::Error) -> Self {
        Self::Transport(error.to_string())
    }
}

/// The bytes of one stream. Taking a piece lets the other end send as much again.
pub trait Source {
    /// `None` at the stream's orderly end.
    fn poll_piece(&mut self, cx: &mut Context) -> Poll<Option<Result<Bytes, Broken>>>;
}

impl Source for RecvStream {
    fn poll_piece(&mut self, cx: &mut Context) -> Poll<Option<Result<Bytes, Broken>>> {
        self.poll_data(cx).map(|data| {
            Some(data?.map_err(Broken::from).and_then(|data| {
                self.flow_control().release_capacity(data.len())?;
                Ok(data)
            }))
        })
    }
}

/// The incoming messages of one stream. Its futures can be dropped without losing anything.
pub struct Inbox<S> {
    stream: S,
    limit_bytes: usize,
    unread: Bytes,
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    partial: Vec<u8>,
}

impl Inbox<RecvStream> {
    /// Waits for the stream's trailers, which hold a call's gRPC status.
    pub async fn trailers(&mut self) -> Result<Option<HeaderMap>, Broken> {
        Ok(self.stream.trailers().await?)
    }
}

impl<S: Source> Inbox<S> {
    /// A message that is longer than `limit_bytes` breaks the stream, before it is buffered.
    pub fn new(stream: S, limit_bytes: usize) -> Self {
        let (unread, prefix, prefix_filled, partial) = Default::default();
        Self { stream, limit_bytes, unread, prefix, prefix_filled, partial }
    }

    /// The stream that the messages come from.
    pub fn source(&self) -> &S {
        &self.stream
    }

    /// Whether bytes have been taken from the stream that no message has had yet.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Copies of the next whole messages, given `waiting`, which adds the stream's next bytes to a
    /// list. Call it between messages.
    pub fn peek(&self, waiting: impl FnOnce(&mut Vec<u8>)) -> impl Iterator<Item = Bytes> {
        debug_assert_eq!(self.prefix_filled, 0);
        let mut bytes = self.unread.to_vec();
        waiting(&mut bytes);
        let mut bytes = Bytes::from(bytes);
        std::iter::from_fn(move || {
            let (_compressed, length) =
                (bytes.try_get_u8().ok()?, bytes.try_get_u32().ok()? as usize);
            (length <= bytes.len()).then(|| bytes.split_to(length))
        })
    }

    /// The length of the next message, or `None` at the stream's orderly end.
    pub async fn next_length(&mut self) -> Result<Option<usize>, Broken> {
        while self.prefix_filled < PREFIX_BYTES {
            if !self.fill().await? {
                return if self.prefix_filled == 0 { Ok(None) } else { Err(cut_short()) };
            }
            let count = self.unread.len().min(PREFIX_BYTES - self.prefix_filled);
            self.unread.copy_to_slice(&mut self.prefix[self.prefix_filled..][..count]);
            self.prefix_filled += count;
        }
        let [compressed, length @ ..] = self.prefix;
        let length = u32::from_be_bytes(length) as usize;
        let limit = self.limit_bytes;
        if compressed != 0 {
            Err(Broken::Protocol("compressed messages are not supported".into()))
        } else if length > limit {
            Err(Broken::Protocol(format!("a message holds at most {limit} bytes, not {length}")))
        } else {
            Ok(Some(length))
        }
    }

    /// The next message, or `None` at the stream's orderly end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Broken> {
        let Some(length) = self.next_length().await? else { return Ok(None) };
        while self.partial.len() < length {
            if !self.fill().await? {
                return Err(cut_short());
            }
            if self.partial.is_empty() && self.unread.len() >= length {
                self.prefix_filled = 0;
                return Ok(Some(self.unread.split_to(length)));
            }
            let missing = length - self.partial.len();
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(&self.unread.split_to(missing.min(self.unread.len())));
        }
        self.prefix_filled = 0;
        Ok(Some(std::mem::take(&mut self.partial).into()))
    }

    /// Makes sure that there are unread bytes, unless the stream has ended.
    async fn fill(&mut self) -> Result<bool, Broken> {
        while self.unread.is_empty() {
            let piece = poll_fn(|cx| self.stream.poll_piece(cx)).await;
            let Some(piece) = piece else { return Ok(false) };
            self.unread = piece?;
        }
        Ok(true)
    }
}

fn cut_short() -> Broken {
    Broken::Transport("the stream ended inside a message".into())
}
