//! The sending half of a call, which hands HTTP/2 no more than the other end is ready for.

use crate::{admission::Pulse, transport::intake::Entry};
use bytes::Bytes;
use forkwood_proto::wire::{self, Broken};
use forkwood_trees::Result;
use h2::{SendStream, server::SendResponse};
use http::{HeaderValue, Response, header::CONTENT_TYPE};
use std::future::poll_fn;

/// The least that is sent at once, however little a client's window opens by, so that the client
/// cannot have many tiny frames queued.
const LEAST_PIECE_BYTES: usize = 16 << 10;

/// The sending half of a call. Dropping it before the call has ended resets the call, and frees
/// whatever is queued on it.
pub(crate) struct Outbox {
    pub stream: SendStream<Bytes>,
    entry: Entry,
}

impl Outbox {
    /// Sends the response's headers, which are all of it if `is_all`.
    pub fn open(
        respond: &mut SendResponse<Bytes>,
        mut head: Response<()>,
        is_all: bool,
        entry: Entry,
    ) -> Result<Self, Broken> {
        // A call that has ended stays in the connection's tables until its headers are written.
        let grpc = HeaderValue::from_maybe_shared(holding("application/grpc", entry.clone()));
        head.headers_mut().insert(CONTENT_TYPE, grpc.expect("a constant header is valid"));
        Ok(Self { stream: respond.send_response(head, is_all)?, entry })
    }

    /// Tells `pulse` each time that the client makes room.
    pub async fn send(&mut self, mut bytes: Bytes, pulse: &Pulse) -> Result<(), Broken> {
        while !bytes.is_empty() {
            self.stream.reserve_capacity(bytes.len());
            let mut room = self.stream.capacity();
            while room == 0 {
                let closed = || Broken::Transport("the stream was closed".into());
                room = poll_fn(|cx| self.stream.poll_capacity(cx)).await.ok_or_else(closed)??;
                pulse.note_movement();
            }
            let piece = bytes.split_to(room.max(LEAST_PIECE_BYTES).min(bytes.len()));
            self.stream.send_data(holding(piece, self.entry.clone()), false)?;
        }
        Ok(())
    }

    /// Ends the call in order, behind what has been sent.
    pub fn finish(mut self, result: Result<()>) -> Result<(), Broken> {
        let status = result.map_or_else(wire::to_status, |()| tonic::Status::ok(""));
        let mut trailers = http::HeaderMap::new();
        status.add_header(&mut trailers).map_err(|bad| Broken::Protocol(bad.to_string()))?;
        Ok(self.stream.send_trailers(trailers)?)
    }
}

/// Keeps `permits` taken for as long as any of the bytes exist, so also while they are stuck in
/// the connection of a client that does not read.
pub(crate) fn holding(
    bytes: impl AsRef<[u8]> + Send + 'static,
    permits: impl Send + 'static,
) -> Bytes {
    struct Held<B, P> {
        bytes: B,
        _permits: P,
    }
    impl<B: AsRef<[u8]>, P> AsRef<[u8]> for Held<B, P> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }
    Bytes::from_owner(Held { bytes, _permits: permits })
}
