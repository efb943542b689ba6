//! Numbered requests and responses on a bare connection, and the end that serves them.

use super::dial::Socket;
use super::proto::{Envelope, RpcRequest, RpcResponse};
use crate::schema::codec;
use bytes::{BufMut, Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::codec::{Encoder, FramedWrite, LengthDelimitedCodec};

/// The first byte of such a connection, with which HTTP/2 never starts.
pub const RPC_MARK: u8 = 0xfc;
pub(super) const MAX_FRAME_BYTES: usize = 64 << 20;
const REQUESTS_AT_ONCE: usize = 64;
/// The serving end keeps the connection of a caller that is paused for this long, or up to twice.
const CALLER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn put(message: &impl Message, into: &mut BytesMut) {
    let bytes = message.encoded_len();
    into.reserve(size_of::<u32>() + bytes);
    // The reader refuses a frame of that length.
    into.put_u32(bytes.try_into().unwrap_or(u32::MAX));
    message.encode(into).expect("the buffer grows");
}

pub(super) fn read<M: Message + Default>(
    socket: impl AsyncRead,
) -> impl Stream<Item = io::Result<M>> {
    let frames = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_read(socket);
    frames.map(|frame| Ok(M::decode(frame?.freeze())?))
}

struct Responses;

impl Encoder<RpcResponse> for Responses {
    type Error = io::Error;

    fn encode(&mut self, response: RpcResponse, into: &mut BytesMut) -> io::Result<()> {
        put(&response, into);
        Ok(())
    }
}

/// Answers on this task, and a request that waits holds up no other. The socket's first byte, still
/// unread, is [`RPC_MARK`].
pub async fn serve_rpc<F: Future<Output = forkwood_trees::Result<Bytes>>>(
    mut socket: impl Socket,
    serve: impl Fn(Envelope) -> F,
) -> io::Result<()> {
    socket.read_u8().await?;
    let (from_caller, to_caller) = tokio::io::split(socket);
    let (serve, is_heard) = (&serve, &AtomicBool::new(false));
    let turnstile = &tokio::sync::Mutex::new(());
    let respond = |RpcRequest { number, envelope, gives_way }| async move {
        is_heard.store(true, Relaxed);
        if gives_way {
            // If all yielded at once, they would then all run in a row.
            let _alone = turnstile.lock().await;
            tokio::task::yield_now().await;
        }
        let reply = serve(envelope.unwrap_or_default()).await;
        let failed = reply.is_err();
        let data = reply.unwrap_or_else(|error| codec::encode(&error).into());
        Ok(RpcResponse { number, failed, data })
    };
    let responses = read(from_caller).map_ok(respond).try_buffer_unordered(REQUESTS_AT_ONCE);
    let until_silent = async {
        loop {
            tokio::time::sleep(CALLER_TIMEOUT).await;
            if !is_heard.swap(false, Relaxed) {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    };
    tokio::select! {
        biased;
        ended = responses.forward(FramedWrite::new(to_caller, Responses)) => ended,
        silent = until_silent => silent,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, atomic::AtomicUsize};
    use tokio::{io::AsyncWriteExt, sync::Notify};

    #[tokio::test]
    async fn on_one_core_other_work_does_not_wait_for_all_of_a_callers_large_rounds() {
        let (mut caller, socket) = tokio::io::duplex(1 << 16);
        let mut sent = BytesMut::from(&[RPC_MARK][..]);
        for number in 0..8 {
            put(&RpcRequest { number, envelope: None, gives_way: true }, &mut sent);
        }
        caller.write_all(&sent).await.unwrap();
        let (served, begun) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
        let (counted, begins) = (served.clone(), begun.clone());
        tokio::spawn(serve_rpc(socket, move |_| {
            counted.fetch_add(1, Relaxed);
            begins.notify_one();
            async { Ok(Bytes::new()) }
        }));
        let other_work = async move {
            begun.notified().await;
            served.load(Relaxed)
        };
        assert_eq!(tokio::spawn(other_work).await.unwrap(), 1);
        assert_eq!(read::<RpcResponse>(caller).take(8).count().await, 8);
    }
}
