//! The calling end of a bare connection, for calls that are small and many.
//!
//! A call has no task, channel or timer of its own. The caller's thread writes the request, and the
//! connection's task hands the response to a closure.

use super::dial::{Dialer, Socket};
use super::frames::{self, MAX_FRAME_BYTES, RPC_MARK};
use super::proto::{Envelope, RpcRequest, RpcResponse};
use bytes::BytesMut;
use forkwood_store::peers::RoundSize;
use futures::TryStreamExt;
use parking_lot::Mutex;
use std::task::{Context, Poll, Waker, ready};
use std::{collections::BTreeMap, future::poll_fn, io, pin::Pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncWrite, WriteHalf},
    runtime::Handle,
    sync::oneshot,
    time::{Instant, sleep_until},
};
use tokio_util::{io::poll_write_buf, sync::CancellationToken};

/// The caller hangs up after this long without a response, by when every request has been given up.
/// TCP doubles its wait after each loss, so a new connection uses a repaired link far sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A caller sends an empty request this often, which is refused. It would otherwise hang up on a
/// peer that is well, but has been asked nothing, or only what takes it long.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A caller hangs up after this many of those with no request, or idle servers would keep calling
/// every peer that they have ever asked.
const MOST_UNUSED_TICKS: u32 = 60;
/// The room for requests that is kept once they are sent.
const KEPT_BYTES: usize = 64 << 10;

/// The connection ends when it breaks or goes unused, or soon after the last clone is dropped.
#[derive(Clone)]
pub(super) struct RpcConnection(Arc<Shared>);

/// Neither lock is held with the other, or while a caller's closure runs.
#[derive(Default)]
struct Shared {
    size: RoundSize,
    waiting: Mutex<Waiting>,
    outbox: Mutex<Outbox>,
}

#[derive(Default)]
struct Waiting {
    callers: BTreeMap<u64, Caller>,
    last_number: u64,
    unused_ticks: u32,
    ended: Option<Failure>,
}

struct Caller {
    deadline: Option<Instant>,
    then: Box<dyn FnOnce(Outcome) + Send>,
}

pub(super) type Outcome = Result<RpcResponse, Failure>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    /// The peer's host said that nothing listens there.
    Refused,
    Broken,
    Late,
}

#[derive(Default)]
struct Outbox {
    unsent: BytesMut,
    /// With the connection's task, which writes what the socket has no room for at once.
    socket: Option<(WriteHalf<Box<dyn Socket>>, Waker)>,
    is_unflushed: bool,
    error: Option<io::Error>,
}

impl Outbox {
    fn send(&mut self, request: &RpcRequest) {
        if self.unsent.len() > MAX_FRAME_BYTES {
            self.error = Some(io::Error::other("the peer does not keep up with its requests"));
        } else {
            frames::put(request, &mut self.unsent);
        }
        self.flush();
    }

    fn flush(&mut self) {
        let Self { unsent, socket: Some((socket, task)), is_unflushed, error } = self else {
            return;
        };
        let (cx, was_large) = (&mut Context::from_waker(task), unsent.len() > KEPT_BYTES);
        let mut write = || {
            while !unsent.is_empty() {
                if ready!(poll_write_buf(Pin::new(&mut *socket), cx, unsent))? == 0 {
                    return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
                }
            }
            Pin::new(&mut *socket).poll_flush(cx)
        };
        let written = write();
        *is_unflushed = written.is_pending();
        if let Poll::Ready(Err(why)) = written {
            *error = Some(why);
        }
        if error.is_some() {
            task.wake_by_ref();
        }
        if was_large && unsent.is_empty() {
            *unsent = BytesMut::new();
        }
    }
}

/// Forgets a request that is given up.
struct InFlight<'a>(&'a Shared, u64);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().callers.remove(&self.1);
    }
}

/// Fails every call, however the connection's task ends.
struct Ending(Arc<Shared>, Failure);

impl Drop for Ending {
    fn drop(&mut self) {
        let ended = Waiting { ended: Some(self.1), ..Waiting::default() };
        let Waiting { callers, .. } = std::mem::replace(&mut *self.0.waiting.lock(), ended);
        *self.0.outbox.lock() = Outbox::default();
        callers.into_values().for_each(|caller| (caller.then)(Err(self.1)));
    }
}

impl RpcConnection {
    pub fn start(
        dialer: Dialer,
        size: RoundSize,
        cut: CancellationToken,
        runtime: &Handle,
    ) -> Self {
        let shared = Arc::new(Shared { size, ..Shared::default() });
        shared.outbox.lock().unsent.extend([RPC_MARK]);
        let ending = Ending(shared.clone(), Failure::Broken);
        runtime.spawn(async move {
            let mut ending = ending;
            if let Some(Err(why)) = cut.run_until_cancelled(drive(dialer, &ending.0)).await {
                tracing::debug!("an RPC connection to a peer broke: {why}");
                if why.kind() == io::ErrorKind::ConnectionRefused {
                    ending.1 = Failure::Refused;
                }
            }
        });
        Self(shared)
    }

    /// Returns whether it is open. If so, it does not end for want of use before the next call.
    pub fn renew(&self) -> bool {
        let mut waiting = self.0.waiting.lock();
        waiting.unused_ticks = 0;
        waiting.ended.is_none()
    }

    /// Sends a request and gives its response.
    pub async fn call(self, envelope: Envelope) -> Outcome {
        let (caller, outcome) = oneshot::channel();
        let number = self.post(envelope, None, |outcome| drop(caller.send(outcome)));
        let _in_flight = InFlight(&self.0, number.map_err(|(failure, _)| failure)?);
        outcome.await.unwrap_or(Err(Failure::Broken))
    }

    /// Sends a request, whose outcome the connection's task gives to `then`. If the connection has
    /// ended, it gives `then` back. A `timeout` below [`KEEP_ALIVE`] may be overrun.
    pub fn post<F: FnOnce(Outcome) + Send + 'static>(
        &self,
        envelope: Envelope,
        timeout: Option<Duration>,
        then: F,
    ) -> Result<u64, (Failure, F)> {
        let mut waiting = self.0.waiting.lock();
        if let Some(failure) = waiting.ended {
            return Err((failure, then));
        }
        waiting.last_number += 1;
        let (number, deadline) = (waiting.last_number, timeout.map(|it| Instant::now() + it));
        waiting.callers.insert(number, Caller { deadline, then: Box::new(then) });
        drop(waiting);
        let gives_way = self.0.size == RoundSize::Large;
        self.0.outbox.lock().send(&RpcRequest { number, envelope: Some(envelope), gives_way });
        Ok(number)
    }
}

impl Shared {
    /// Fails the calls that are late. Returns when to look again, if the connection is still wanted.
    fn tick(self: &Arc<Self>, now: Instant) -> Option<Instant> {
        let mut waiting = self.waiting.lock();
        let is_idle = waiting.callers.is_empty();
        waiting.unused_ticks = if is_idle { waiting.unused_ticks + 1 } else { 0 };
        if waiting.unused_ticks > MOST_UNUSED_TICKS || (is_idle && Arc::strong_count(self) == 1) {
            waiting.ended = Some(Failure::Broken);
            return None;
        }
        let is_late = |_: &u64, it: &mut Caller| it.deadline.is_some_and(|at| at <= now);
        let late = Vec::from_iter(waiting.callers.extract_if(.., is_late));
        let deadlines = waiting.callers.values().filter_map(|it| it.deadline);
        let next = deadlines.fold(now + KEEP_ALIVE, Ord::min);
        drop(waiting);
        late.into_iter().for_each(|(_, caller)| (caller.then)(Err(Failure::Late)));
        self.outbox.lock().send(&RpcRequest::default());
        Some(next)
    }
}

async fn drive(dialer: Dialer, shared: &Arc<Shared>) -> io::Result<()> {
    let heard_at = Mutex::new(None);
    let carrying = async {
        let (from_peer, to_peer) = tokio::io::split(dialer.connect().await?);
        *heard_at.lock() = Some(Instant::now());
        let mut to_peer = Some(to_peer);
        let writing = poll_fn(|cx| {
            let mut outbox = shared.outbox.lock();
            if let Some(socket) = to_peer.take() {
                (outbox.socket, outbox.is_unflushed) = (Some((socket, cx.waker().clone())), true);
            }
            if outbox.is_unflushed {
                outbox.flush();
            }
            outbox.error.take().map_or(Poll::Pending, |why| Poll::Ready(Err(why)))
        });
        let hand_out = async |response: RpcResponse| {
            *heard_at.lock() = Some(Instant::now());
            let caller = shared.waiting.lock().callers.remove(&response.number);
            if let Some(caller) = caller {
                (caller.then)(Ok(response));
            }
            Ok(())
        };
        tokio::select! {
            biased;
            ended = writing => ended,
            ended = frames::read(from_peer).try_for_each(&hand_out) => ended,
        }
    };
    let ticking = async {
        let mut next = Some(Instant::now() + KEEP_ALIVE);
        while let Some(tick_at) = next {
            let silent_at = || heard_at.lock().map(|at| at + IDLE_TIMEOUT);
            sleep_until(silent_at().map_or(tick_at, |at| at.min(tick_at))).await;
            if silent_at().is_some_and(|at| at <= Instant::now()) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            next = shared.tick(Instant::now());
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = carrying => ended,
        ended = ticking => ended,
    }
}

#[cfg(test)]
mod tests {
    use super::{frames::serve_rpc, *};
    use bytes::Bytes;
    use std::pin::pin;
    use tokio::{io::AsyncReadExt, time::timeout};

    /// A caller, and the serving end of its connection.
    async fn connected() -> (RpcConnection, tokio::net::TcpStream) {
        let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Dialer {
            address: peer.local_addr().unwrap().to_string(),
            names: Arc::default(),
            tls: None,
            admit: None,
            traffic: Arc::default(),
        };
        let caller =
            RpcConnection::start(dialer, RoundSize::Small, <_>::default(), &Handle::current());
        (caller, peer.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn an_idle_caller_asks_for_a_sign_of_life_and_does_not_hang_up() {
        let (_idle, mut socket) = connected().await;
        assert_eq!(socket.read_u8().await.unwrap(), RPC_MARK);
        let requests = frames::read::<RpcRequest>(socket);
        let first = pin!(requests).try_next().await.unwrap();
        assert_eq!(first, Some(RpcRequest::default()), "it hung up on a peer that was well");
    }

    #[tokio::test]
    async fn a_connection_that_nobody_uses_is_closed() {
        let (caller, socket) = connected().await;
        caller.0.waiting.lock().unused_ticks = MOST_UNUSED_TICKS;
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
        assert!(matches!(ended, Ok(Err(Failure::Broken))));
    }

    fn post(caller: &RpcConnection, envelope: Envelope) -> oneshot::Receiver<Outcome> {
        let (then, outcome) = oneshot::channel();
        let posted = caller.post(envelope, Some(2 * KEEP_ALIVE), |it| drop(then.send(it)));
        assert!(posted.is_ok());
        outcome
    }

    #[tokio::test]
    async fn a_posted_request_that_hangs_fails_alone_at_its_deadline() {
        let (caller, socket) = connected().await;
        tokio::spawn(serve_rpc(socket, async |envelope: Envelope| match envelope.from {
            1 => std::future::pending().await,
            _ => Ok(envelope.body),
        }));
        let began = Instant::now();
        let hanging = post(&caller, Envelope { from: 1, ..Envelope::default() });
        assert!(caller.clone().call(Envelope::default()).await.is_ok());
        assert!(matches!(hanging.await, Ok(Err(Failure::Late))));
        assert!(began.elapsed() >= 2 * KEEP_ALIVE);
        assert!(caller.call(Envelope::default()).await.is_ok());
    }

    #[tokio::test]
    async fn requests_that_the_socket_has_no_room_for_are_sent_once_the_peer_reads() {
        let (caller, socket) = connected().await;
        let body = |n: u8| Bytes::from(vec![n; 1 << 20]);
        let call = |n| caller.clone().call(Envelope { body: body(n), ..Envelope::default() });
        let mut calls = pin!(futures::future::join_all((0..24).map(call)));
        assert!(futures::poll!(&mut calls).is_pending());
        tokio::spawn(serve_rpc(socket, async |envelope: Envelope| Ok(envelope.body)));
        for (outcome, n) in calls.await.into_iter().zip(0..) {
            assert!(outcome.is_ok_and(|response| response.data == body(n)));
        }
    }

    #[tokio::test]
    async fn a_broken_connection_fails_what_was_posted_and_takes_no_more() {
        let (caller, socket) = connected().await;
        let outcome = post(&caller, Envelope::default());
        drop(socket);
        assert!(matches!(outcome.await, Ok(Err(Failure::Broken))));
        assert!(matches!(caller.post(Envelope::default(), None, drop), Err((Failure::Broken, _))));
    }
}
