//! The server's end of a `Fork` or `Read` call: requests in and responses out, within the budgets.

use crate::{
    batch::Batch,
    budget::{Account, Permit},
    node::Node,
};
use bytes::Bytes;
use forkwood_client::wire::{self, Broken, Inbox, Request, Response};
use forkwood_trees::{Code, Error, Result};
use h2::{RecvStream, SendStream, server::SendResponse};
use std::{future::poll_fn, sync::Arc, time::Duration};
use tokio::time::timeout;

/// An item of 32 bytes takes 64 when decoded, beside the message itself.
pub(crate) const MEMORY_PER_REQUEST_BYTE: usize = 3;

/// A request with the memory that it holds. Its batch is `None` if a write was not known.
pub(crate) type Received = (Request<Option<Batch>>, Permit);

/// Dropping it resets the call, and frees whatever is still queued on it.
pub(crate) struct Stream {
    inbox: Inbox,
    outbox: SendStream<Bytes>,
}

impl Stream {
    pub fn accept(body: RecvStream, mut respond: SendResponse<Bytes>) -> Result<Self, Broken> {
        let head = http::Response::builder().header("content-type", "application/grpc").body(());
        let outbox = respond.send_response(head.expect("a constant header is valid"), false)?;
        Ok(Self { inbox: Inbox::new(body, wire::MAX_REQUEST_BYTES), outbox })
    }

    pub async fn next_length(&mut self) -> Result<Option<usize>, Broken> {
        self.inbox.next_length().await
    }

    /// The next request, or `None` once the client has finished. A large one is not read until
    /// there is memory for it, which pushes back on this stream alone.
    pub async fn receive(
        &mut self,
        node: &Node,
        account: &Account,
    ) -> Result<Option<Received>, Broken> {
        let Some(length) = self.next_length().await? else { return Ok(None) };
        let permit = account.requests.reserve(MEMORY_PER_REQUEST_BYTE * length).await;
        self.receive_into(node, length, permit).await
    }

    /// The request whose length has been told, and whose memory has been reserved.
    pub async fn receive_into(
        &mut self,
        node: &Node,
        length: usize,
        permit: Permit,
    ) -> Result<Option<Received>, Broken> {
        let message = if permit.is_held() {
            // Others may be waiting for this memory, so it must come at 1 MB/s or better.
            let patience = Duration::from_secs(10) + Duration::from_micros(length as u64);
            let too_slow = |_| Broken::Transport("a large request came too slowly".into());
            timeout(patience, self.inbox.next()).await.map_err(too_slow)??
        } else {
            self.inbox.next().await?
        };
        let Some(message) = message else { return Ok(None) };
        let writes = node.writes.clone();
        let decode = move || (Request::decode(&message, |ops| Batch::decode(ops, &writes)), permit);
        let (request, permit) = wire::off_thread_if_large(length, decode).await;
        Ok(Some((request.map_err(|error| Broken::Protocol(error.message))?, permit)))
    }

    pub async fn send(&mut self, message: Bytes) -> Result<(), Broken> {
        send(&mut self.outbox, message).await
    }

    /// Ends the call in order, behind what has been sent.
    pub fn finish(mut self, result: Result<()>) {
        let status = result.map_or_else(wire::to_status, |()| tonic::Status::ok(""));
        let mut trailers = http::HeaderMap::new();
        if status.add_header(&mut trailers).is_ok() {
            // This fails only if the client has gone.
            let _ = self.outbox.send_trailers(trailers);
        }
    }
}

/// Hands bytes to HTTP/2 as fast as the other end takes them, since it would queue any amount.
pub(crate) async fn send(outbox: &mut SendStream<Bytes>, mut bytes: Bytes) -> Result<(), Broken> {
    while !bytes.is_empty() {
        outbox.reserve_capacity(bytes.len());
        let mut room = outbox.capacity();
        while room == 0 {
            let closed = || Broken::Transport("the stream was closed".into());
            room = poll_fn(|cx| outbox.poll_capacity(cx)).await.ok_or_else(closed)??;
        }
        outbox.send_data(bytes.split_to(room.min(bytes.len())), false)?;
    }
    Ok(())
}

pub(crate) async fn encode(response: Response, mut memory: Permit, place: Arc<Permit>) -> Bytes {
    let bytes = wire::off_thread_if_large(response.bytes(), move || response.encode()).await;
    memory.shrink_to(bytes.len());
    holding(bytes, (memory, place))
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

/// What to tell a client whose call cannot go on.
pub(crate) fn refusal(broken: Broken) -> Error {
    match broken {
        Broken::Protocol(why) => Code::InvalidArgument.because(why),
        Broken::Transport(why) => Code::Unavailable.because(why),
    }
}
