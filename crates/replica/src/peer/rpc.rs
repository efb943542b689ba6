//! Numbered requests and responses on a bare connection: for calls that are small and many.

use super::dial::{Dialer, Socket};
use super::proto::{Envelope, RpcRequest, RpcResponse};
use crate::codec;
use bytes::Bytes;
use futures::{Sink, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use std::{collections::HashMap, io, pin::pin, sync::Arc, task::Poll, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval_at, timeout},
};
use tokio_util::{codec::LengthDelimitedCodec, sync::CancellationToken};

/// The first byte of such a connection, with which HTTP/2 never starts.
pub const RPC_MARK: u8 = 0xfc;
const REQUESTS_AT_ONCE: usize = 64;
const MAX_FRAME_BYTES: usize = 64 << 20;
/// The caller hangs up after this long without a response, by when every request has been given up.
/// TCP doubles its wait after each loss, so a new connection uses a mended link far sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The serving end keeps the connection of a caller that is paused for longer.
const CALLER_TIMEOUT: Duration = Duration::from_secs(60);
/// A caller sends an empty request this often, which is refused. It would otherwise hang up on a
/// peer that is well, but has been asked nothing, or only what takes it long.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A caller hangs up after this many of those with no request, or idle servers would keep calling
/// every peer that they have ever asked.
const MOST_UNUSED_TICKS: u32 = 60;

/// The connection ends when it breaks, goes unused, or when the last clone is dropped.
#[derive(Clone)]
pub(super) struct RpcConnection {
    requests: mpsc::Sender<RpcRequest>,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    callers: HashMap<u64, oneshot::Sender<RpcResponse>>,
    last_number: u64,
    unused_ticks: u32,
    ended: Option<Ended>,
}

impl Waiting {
    /// Returns whether the connection is still wanted.
    fn tick(&mut self) -> bool {
        self.unused_ticks = if self.callers.is_empty() { self.unused_ticks + 1 } else { 0 };
        if self.unused_ticks > MOST_UNUSED_TICKS {
            self.ended = Some(Ended::Broken);
        }
        self.ended.is_none()
    }
}

/// Why a connection takes no more requests.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ended {
    /// The peer's host said that nothing listens there.
    Refused,
    Broken,
}

/// Forgets a request that is given up.
struct InFlight<'a>(&'a Mutex<Waiting>, u64);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.lock().callers.remove(&self.1);
    }
}

impl RpcConnection {
    pub fn start(dialer: Dialer, cut: CancellationToken, runtime: &Handle) -> Self {
        let (requests, mut queue) = mpsc::channel(REQUESTS_AT_ONCE);
        let waiting = Arc::<Mutex<Waiting>>::default();
        let connection = Self { requests, waiting: waiting.clone() };
        runtime.spawn(async move {
            let mut ended = Ended::Broken;
            let driving = drive(dialer, &mut queue, &waiting);
            if let Some(Err(why)) = cut.run_until_cancelled(driving).await {
                tracing::debug!("an RPC connection to a peer broke: {why}");
                if why.kind() == io::ErrorKind::ConnectionRefused {
                    ended = Ended::Refused;
                }
            }
            *waiting.lock() = Waiting { ended: Some(ended), ..Waiting::default() };
        });
        connection
    }

    /// Returns whether it is open. If so, it does not end for want of use before the next call.
    pub fn renew(&self) -> bool {
        let mut waiting = self.waiting.lock();
        waiting.unused_ticks = 0;
        waiting.ended.is_none()
    }

    /// Sends a request and gives its response.
    pub async fn call(self, envelope: Envelope) -> Result<RpcResponse, Ended> {
        let response = self.exchange(envelope).await;
        response.ok_or_else(|| self.waiting.lock().ended.unwrap_or(Ended::Broken))
    }

    async fn exchange(&self, envelope: Envelope) -> Option<RpcResponse> {
        let (caller, mut response) = oneshot::channel();
        let in_flight = {
            let mut waiting =
                Some(self.waiting.lock()).filter(|waiting| waiting.ended.is_none())?;
            waiting.last_number += 1;
            let number = waiting.last_number;
            waiting.callers.insert(number, caller);
            InFlight(&self.waiting, number)
        };
        tokio::select! {
            biased;
            sent = self.requests.send(RpcRequest { number: in_flight.1, envelope: Some(envelope) }) => {
                sent.ok()?;
            }
            _ended = &mut response => return None,
        }
        response.await.ok()
    }
}

async fn drive(
    dialer: Dialer,
    queue: &mut mpsc::Receiver<RpcRequest>,
    waiting: &Mutex<Waiting>,
) -> io::Result<()> {
    let mut socket = dialer.connect().await?;
    socket.write_u8(RPC_MARK).await?;
    let (sink, responses) = frames::<RpcResponse>(socket, IDLE_TIMEOUT);
    let mut ticks = interval_at(Instant::now() + KEEP_ALIVE, KEEP_ALIVE);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let requests = stream::poll_fn(|cx| {
        if ticks.poll_tick(cx).is_ready() {
            return Poll::Ready(waiting.lock().tick().then(RpcRequest::default));
        }
        queue.poll_recv(cx)
    });
    let hand_out = async |response: RpcResponse| {
        if let Some(caller) = waiting.lock().callers.remove(&response.number) {
            let _ = caller.send(response);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = requests.map(|request| Ok(request.encode_to_vec().into())).forward(sink) => ended,
        ended = responses.try_for_each(&hand_out) => ended,
    }
}

/// The serving end. The socket's first byte, still unread, is [`RPC_MARK`].
pub async fn serve_rpc<F: Future<Output = forkwood_trees::Result<Bytes>>>(
    mut socket: impl Socket,
    serve: impl Fn(Envelope) -> F,
) -> io::Result<()> {
    let serve = &serve;
    socket.read_u8().await?;
    let (sink, requests) = frames::<RpcRequest>(socket, CALLER_TIMEOUT);
    let respond = |RpcRequest { number, envelope }| async move {
        let reply = serve(envelope.unwrap_or_default()).await;
        let failed = reply.is_err();
        let data = reply.unwrap_or_else(|error| codec::encode(&error).into());
        Ok(RpcResponse { number, failed, data }.encode_to_vec().into())
    };
    let responses = pin!(requests.map_ok(respond).try_buffer_unordered(REQUESTS_AT_ONCE));
    responses.forward(sink).await
}

/// Where to send messages, and those that come. A wait of `idle_timeout` for one is an error.
fn frames<M: Message + Default>(
    socket: impl Socket,
    idle_timeout: Duration,
) -> (impl Sink<Bytes, Error = io::Error>, impl Stream<Item = io::Result<M>>) {
    let framed =
        LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_framed(socket);
    let (sink, frames) = framed.split();
    let messages = stream::try_unfold(frames, move |mut frames| async move {
        let Some(frame) = timeout(idle_timeout, frames.try_next()).await?? else { return Ok(None) };
        Ok(Some((M::decode(frame.freeze())?, frames)))
    });
    (sink, messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A caller, and the serving end of its connection.
    async fn connected() -> (RpcConnection, tokio::net::TcpStream) {
        let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Dialer {
            address: peer.local_addr().unwrap().to_string(),
            tls: None,
            admit: None,
            traffic: Arc::default(),
        };
        let caller = RpcConnection::start(dialer, <_>::default(), &Handle::current());
        (caller, peer.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn an_idle_caller_asks_for_a_sign_of_life_and_does_not_hang_up() {
        let (_idle, mut socket) = connected().await;
        assert_eq!(socket.read_u8().await.unwrap(), RPC_MARK);
        let (_responses, requests) = frames::<RpcRequest>(socket, CALLER_TIMEOUT);
        let first = pin!(requests).try_next().await.unwrap();
        assert_eq!(first, Some(RpcRequest::default()), "it hung up on a peer that was well");
    }

    #[tokio::test]
    async fn a_connection_that_nobody_uses_is_closed() {
        let (caller, socket) = connected().await;
        caller.waiting.lock().unused_ticks = MOST_UNUSED_TICKS;
        serve_rpc(socket, async |_| Ok(Bytes::new())).await.unwrap();
        assert!(!caller.renew());
    }

    #[tokio::test]
    async fn a_caller_does_not_hang_up_on_a_peer_that_is_busy_with_its_request() {
        let (caller, socket) = connected().await;
        tokio::spawn(serve_rpc(socket, async |envelope: Envelope| {
            if envelope.from == 1 {
                tokio::time::sleep(IDLE_TIMEOUT + 2 * KEEP_ALIVE).await;
            }
            Ok(Bytes::new())
        }));
        assert!(caller.call(Envelope { from: 1, ..Envelope::default() }).await.is_ok());
    }

    #[tokio::test]
    async fn a_silent_connection_is_given_up_before_a_write_gives_up_on_its_holder() {
        let (caller, _silent) = connected().await;
        let ended = timeout(Duration::from_secs(7), caller.call(Envelope::default())).await;
        assert!(matches!(ended, Ok(Err(Ended::Broken))));
    }
}
