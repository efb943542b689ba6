//! The calling end of a bare connection.
//!
//! A call has no task, channel or timer of its own. The caller's thread writes the request, and the
//! connection's task hands the reply to a closure.

use super::frame::{Frame, Inbox, Kind, MAX_BODY_BYTES, Outbox, Recipient, RoundSize, malformed};
use bytes::Bytes;
use forkwood_sched::when_woken;
use forkwood_transfer::peers::decode;
use forkwood_trees::{Code, Error, Result, ServerId};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::{collections::BTreeMap, future::poll_fn, io, pin::Pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
    sync::oneshot,
    time::{Instant, sleep_until},
};
use tokio_util::sync::CancellationToken;

/// The caller hangs up after this long without a reply, by when every request has been given up.
/// TCP doubles its wait after each loss, so a new connection uses a repaired link far sooner.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A caller asks for a pulse this often. It would otherwise hang up on a peer that is well, but has
/// been asked nothing, or only what takes it long.
pub(super) const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A caller hangs up after this many of those with no request, or idle servers would keep calling
/// every peer that they have ever asked.
const MOST_UNUSED_TICKS: u32 = 60;

const REFUSED: &str = "it refuses connections";
const BROKEN: &str = "its connection broke";
const LATE: &str = "it does not answer";

/// Takes the outcome of a request. It does not block, and may post again.
pub type OnReply = Box<dyn FnOnce(Result<Bytes>) + Send>;

/// What a connection is for.
pub struct Opening {
    pub peer: ServerId,
    pub size: RoundSize,
    /// Says who calls, and whom. It is sent once.
    pub introduction: Bytes,
    /// Ends the connection.
    pub cut: CancellationToken,
    /// Where replies are taken.
    pub runtime: Handle,
    /// Counts the requests' bodies.
    pub sent_bytes: Arc<AtomicU64>,
}

/// The connection ends when it breaks or goes unused, or soon after the last clone is dropped.
#[derive(Clone)]
pub struct Connection(Arc<Shared>);

/// Neither lock is held with the other, or while a caller's closure runs.
struct Shared {
    opening: Opening,
    waiting: Mutex<Waiting>,
    sending: Mutex<Sending>,
}

#[derive(Default)]
struct Waiting {
    callers: BTreeMap<u64, Caller>,
    last_number: u64,
    unused_ticks: u32,
    /// When the last frame came, or else when it connected.
    heard_at: Option<Instant>,
    /// Why it has ended.
    ended: Option<&'static str>,
}

struct Caller {
    deadline: Option<Instant>,
    then: OnReply,
}

#[derive(Default)]
struct Sending {
    outbox: Outbox,
    /// With the connection's task, which writes what the socket has no room for at once.
    socket: Option<(Pin<Box<dyn AsyncWrite + Send>>, Waker)>,
    error: Option<io::Error>,
}

/// The error of a call when the peer's host has said that nothing listens there.
pub fn refused_by(peer: ServerId) -> Error {
    failure(peer, REFUSED)
}

fn failure(peer: ServerId, why: &str) -> Error {
    Code::Unavailable.because(format!("server {peer}: {why}"))
}

impl Sending {
    /// Returns the length of the body.
    fn send<'a>(
        &mut self,
        kind: Kind,
        number: u64,
        body: impl IntoIterator<Item = &'a [u8]>,
    ) -> usize {
        let mut bytes = 0;
        if self.outbox.unsent_bytes() > MAX_BODY_BYTES {
            self.error = Some(io::Error::other("the peer does not keep up with its requests"));
        } else {
            bytes = self.outbox.put(kind, number, body);
        }
        self.flush();
        bytes
    }

    fn flush(&mut self) {
        let Self { outbox, socket: Some((socket, task)), error } = self else { return };
        let flushed = outbox.poll_flush(Pin::new(socket), &mut Context::from_waker(task));
        if let Poll::Ready(Err(why)) = flushed {
            *error = Some(why);
        }
        if error.is_some() {
            task.wake_by_ref();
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
struct Ending(Arc<Shared>, &'static str);

impl Drop for Ending {
    fn drop(&mut self) {
        let ended = Waiting { ended: Some(self.1), ..Waiting::default() };
        let Waiting { callers, .. } = std::mem::replace(&mut *self.0.waiting.lock(), ended);
        *self.0.sending.lock() = Sending::default();
        callers.into_values().for_each(|it| (it.then)(Err(failure(self.0.opening.peer, self.1))));
    }
}

impl Connection {
    /// Requests wait for `dialling` to end.
    pub fn start<S: AsyncRead + AsyncWrite + Send + 'static>(
        opening: Opening,
        dialling: impl Future<Output = io::Result<S>> + Send + 'static,
    ) -> Self {
        let outbox = Outbox::opening(opening.size, &opening.introduction);
        let sending = Sending { outbox, ..Sending::default() }.into();
        let shared = Arc::new(Shared { opening, waiting: Mutex::default(), sending });
        let ending = Ending(shared.clone(), BROKEN);
        shared.opening.runtime.spawn(async move {
            let mut ending = ending;
            let ended = tokio::select! {
                biased;
                () = when_woken(ending.0.opening.cut.cancelled()) => Ok(()),
                ended = ending.0.carry(dialling) => ended,
                ended = when_woken(ending.0.keep_time()) => ended,
            };
            if let Err(why) = ended {
                tracing::debug!("a bare connection to a peer broke: {why}");
                if why.kind() == io::ErrorKind::ConnectionRefused {
                    ending.1 = REFUSED;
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

    /// Sends a request and gives its reply. It has no deadline.
    pub async fn call(self, to: Recipient, body: &[u8]) -> Result<Bytes> {
        let (caller, outcome) = oneshot::channel();
        let number = self.post(to, [body], None, Box::new(|outcome| drop(caller.send(outcome))));
        let _in_flight = InFlight(&self.0, number);
        outcome.await.unwrap_or_else(|_| Err(failure(self.0.opening.peer, BROKEN)))
    }

    /// Sends a request and returns its number. `then` is never called from inside this call. A
    /// deadline that is nearer than [`KEEP_ALIVE`] may be overrun.
    pub(crate) fn post<'a>(
        &self,
        to: Recipient,
        body: impl IntoIterator<Item = &'a [u8]>,
        deadline: Option<Instant>,
        then: OnReply,
    ) -> u64 {
        let Shared { opening, waiting, sending } = &*self.0;
        let mut waiting = waiting.lock();
        waiting.last_number += 1;
        let number = waiting.last_number;
        if let Some(why) = waiting.ended {
            drop(waiting);
            let error = failure(opening.peer, why);
            opening.runtime.spawn(async { then(Err(error)) });
            return number;
        }
        waiting.callers.insert(number, Caller { deadline, then });
        drop(waiting);
        let bytes = sending.lock().send(Kind::Request(to), number, body);
        opening.sent_bytes.fetch_add(bytes as u64, Relaxed);
        number
    }

    #[cfg(test)]
    pub(super) fn age(&self) {
        self.0.waiting.lock().unused_ticks = MOST_UNUSED_TICKS;
    }
}

impl Shared {
    async fn carry<S: AsyncRead + AsyncWrite + Send + 'static>(
        &self,
        dialling: impl Future<Output = io::Result<S>>,
    ) -> io::Result<()> {
        let (mut from_peer, to_peer) = tokio::io::split(dialling.await?);
        self.waiting.lock().heard_at = Some(Instant::now());
        let mut to_peer = Some(to_peer);
        // It has a waker of its own, so a reply never waits for a thread that is sending.
        let writing = when_woken(poll_fn(|cx| {
            let mut sending = self.sending.lock();
            if let Some(socket) = to_peer.take() {
                sending.socket = Some((Box::pin(socket), cx.waker().clone()));
            }
            sending.flush();
            sending.error.take().map_or(Poll::Pending, |why| Poll::Ready(Err(why)))
        }));
        let mut inbox = Inbox::default();
        let reading = poll_fn(|cx| {
            while let Some(frame) = ready!(inbox.poll_next(Pin::new(&mut from_peer), cx))? {
                self.hand_out(frame)?;
            }
            Poll::Ready(Ok(()))
        });
        tokio::select! {
            biased;
            ended = writing => ended,
            ended = reading => ended,
        }
    }

    fn hand_out(&self, Frame { kind, number, body }: Frame) -> io::Result<()> {
        let outcome = match kind {
            Kind::Pulse => None,
            Kind::Reply => Some(Ok(body)),
            Kind::Refusal => Some(Err(decode(&body).map_err(|_| malformed("a garbled error"))?)),
            _ => return Err(malformed("something other than a reply")),
        };
        let mut waiting = self.waiting.lock();
        waiting.heard_at = Some(Instant::now());
        let Some(outcome) = outcome else { return Ok(()) };
        let caller = waiting.callers.remove(&number);
        drop(waiting);
        if let Some(caller) = caller {
            (caller.then)(outcome);
        }
        Ok(())
    }

    async fn keep_time(self: &Arc<Self>) -> io::Result<()> {
        let mut next = Some(Instant::now() + KEEP_ALIVE);
        while let Some(tick_at) = next {
            let silent_at = || self.waiting.lock().heard_at.map(|at| at + IDLE_TIMEOUT);
            sleep_until(silent_at().map_or(tick_at, |at| at.min(tick_at))).await;
            if silent_at().is_some_and(|at| at <= Instant::now()) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            next = self.tick(Instant::now());
        }
        Ok(())
    }

    /// Fails the calls that are late. Returns when to look again, if the connection is still wanted.
    fn tick(self: &Arc<Self>, now: Instant) -> Option<Instant> {
        let mut waiting = self.waiting.lock();
        let is_idle = waiting.callers.is_empty();
        waiting.unused_ticks = if is_idle { waiting.unused_ticks + 1 } else { 0 };
        if waiting.unused_ticks > MOST_UNUSED_TICKS || (is_idle && Arc::strong_count(self) == 1) {
            waiting.ended = Some(BROKEN);
            return None;
        }
        let is_late = |_: &u64, it: &mut Caller| it.deadline.is_some_and(|at| at <= now);
        let late = Vec::from_iter(waiting.callers.extract_if(.., is_late));
        let deadlines = waiting.callers.values().filter_map(|it| it.deadline);
        let next = deadlines.fold(now + KEEP_ALIVE, Ord::min);
        drop(waiting);
        late.into_iter().for_each(|(_, it)| (it.then)(Err(failure(self.opening.peer, LATE))));
        self.sending.lock().send(Kind::Pulse, 0, []);
        Some(next)
    }
}
