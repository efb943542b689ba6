//! One connection: its frames, and the order of their replies.

use super::{
    bridge::Bridge,
    busy_poll::BusyPoll,
    replies,
    requests::{self, Change, Request},
};
use bytes::Bytes;
use futures::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    future::{OptionFuture, ready},
    stream,
};
use std::{io, sync::Arc};
use tokio::{
    net::UnixStream,
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_util::codec::LengthDelimitedCodec;

const MAX_FRAME_BYTES: usize = 256 << 20;
/// A longer frame, such as a block's, is decoded while another thread serves the other connections.
const LARGE_FRAME_BYTES: usize = 256 << 10;
const REQUESTS_IN_FLIGHT: usize = 1024;
const ID_BYTES: usize = 8;

pub async fn serve(bridge: Bridge, busy_poll: BusyPoll, socket: UnixStream) {
    if let Err(error) = converse(bridge, busy_poll, socket).await {
        tracing::warn!("closed a connection: {error}");
    }
}

async fn converse(bridge: Bridge, busy_poll: BusyPoll, socket: UnixStream) -> io::Result<()> {
    let mut framing = LengthDelimitedCodec::builder();
    let framed = framing.little_endian().max_frame_length(MAX_FRAME_BYTES).new_framed(socket);
    let (mut out, mut frames) = framed.split::<Bytes>();
    let Some(first) = frames.try_next().await? else { return Ok(()) };
    // Later versions of Aztec put an id before each request, and take the replies in any order.
    let is_bare = matches!(first[..], [0x91, 0x92, _, b'W', b's', b'd', b'b', ..])
        || matches!(first[..], [0x91, 0x92, 0xd9, _, b'W', b's', b'd', b'b', ..]);
    let id_bytes = if is_bare { 0 } else { ID_BYTES };
    let order = is_bare.then(Order::default);

    let replies = stream::once(ready(Ok(first))).chain(frames).and_then(|frame| {
        let (id, request) = frame.split_at(id_bytes.min(frame.len()));
        let mut reply = id.to_vec();
        let decoded = match request.len() > LARGE_FRAME_BYTES {
            true => tokio::task::block_in_place(|| requests::decode(request)),
            false => requests::decode(request),
        };
        busy_poll.extend();
        let (bridge, order) = (&bridge, order.as_ref());
        async move {
            let (name, request) = decoded.map_err(io::Error::other)?;
            let request = bridge.check_framing(is_bare).and(request);
            let turn =
                OptionFuture::from(order.map(|it| it.turn_of(must_run_alone(&request)))).await;
            // The request takes its place in its fork's order here, and not when it is awaited.
            Ok(bridge.submit(request).map(move |fields| {
                drop(turn);
                replies::encode(&name, fields, &mut reply);
                Ok(reply.into())
            }))
        }
    });
    let replies = match is_bare {
        true => replies.try_buffered(REQUESTS_IN_FLIGHT).boxed(),
        false => replies.try_buffer_unordered(REQUESTS_IN_FLIGHT).boxed(),
    };
    out.send_all(&mut replies.inspect(|_| busy_poll.extend())).await
}

/// Replies without ids come in order, so each must be as if the requests had run in that order.
struct Order(Arc<Semaphore>);

impl Default for Order {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(REQUESTS_IN_FLIGHT)))
    }
}

impl Order {
    async fn turn_of(&self, runs_alone: bool) -> OwnedSemaphorePermit {
        let permits = if runs_alone { REQUESTS_IN_FLIGHT as u32 } else { 1 };
        self.0.clone().acquire_many_owned(permits).await.expect("it is never closed")
    }
}

/// Whether the request can change the answers to those that are not in its own queue.
fn must_run_alone(request: &forkwood_trees::Result<Request>) -> bool {
    matches!(request, Ok(Request::Chain(_) | Request::Change { change: Change::Delete, .. }))
}
