//! The serving end of a bare connection.

use super::frame::{Frame, Inbox, Kind, Outbox, Recipient, RoundSize, malformed};
use bytes::Bytes;
use forkwood_sched::when_woken;
use forkwood_transfer::peers::{MAX_NESTED_CALLS, encode};
use forkwood_trees::Result;
use futures::{FutureExt, StreamExt, poll, stream::FuturesUnordered};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{future::poll_fn, io, pin::Pin, task::Poll, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

const REQUESTS_AT_ONCE: usize = 64;
const _: () = assert!(MAX_NESTED_CALLS < REQUESTS_AT_ONCE, "the calls that they await need places");
/// The serving end keeps the connection of a caller that is paused for this long, or up to twice.
const CALLER_TIMEOUT: Duration = Duration::from_secs(60);

/// Answers on this task, and a request that waits holds up no other. The socket's first byte is
/// still unread. `meet` takes the caller's introduction, and gives what answers it.
pub async fn serve<A, F>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    meet: impl FnOnce(Bytes) -> A,
) -> io::Result<()>
where
    A: Fn(Recipient, Bytes) -> F,
    F: Future<Output = Result<Bytes>>,
{
    let is_heard = &AtomicBool::new(false);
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
        ended = answer_all(socket, meet, is_heard) => ended,
        silent = when_woken(until_silent) => silent,
    }
}

async fn answer_all<A, F>(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    meet: impl FnOnce(Bytes) -> A,
    is_heard: &AtomicBool,
) -> io::Result<()>
where
    A: Fn(Recipient, Bytes) -> F,
    F: Future<Output = Result<Bytes>>,
{
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    let size = RoundSize::of_connection(&[socket.read_u8().await?]);
    let first = poll_fn(|cx| inbox.poll_next(Pin::new(&mut socket), cx)).await?;
    let (Some(size), Some(Frame { kind: Kind::Introduction, body, .. })) = (size, first) else {
        return Err(malformed("no introduction"));
    };
    let (answer, mut waiting) = (meet(body), FuturesUnordered::new());
    loop {
        // The replies to small requests that came together leave together.
        let has_more = inbox.has_frame() && waiting.len() < REQUESTS_AT_ONCE;
        if size == RoundSize::Large || !has_more {
            poll_fn(|cx| outbox.poll_flush(Pin::new(&mut socket), cx)).await?;
        }
        let next = poll_fn(|cx| inbox.poll_next(Pin::new(&mut socket), cx));
        let frame = tokio::select! {
            biased;
            Some(answered) = waiting.next(), if !waiting.is_empty() => {
                put(answered, &mut outbox);
                continue;
            }
            frame = next, if waiting.len() < REQUESTS_AT_ONCE => frame?,
        };
        let Some(Frame { kind, number, body }) = frame else { return Ok(()) };
        is_heard.store(true, Relaxed);
        match kind {
            Kind::Pulse => drop(outbox.put(Kind::Pulse, number, [])),
            Kind::Request(recipient) => {
                if size == RoundSize::Large {
                    tokio::task::yield_now().await;
                }
                // Few have to wait, and the set would wake a second thread for each of the others.
                let mut answering = Box::pin(answer(recipient, body).map(move |it| (number, it)));
                match poll!(&mut answering) {
                    Poll::Ready(answered) => put(answered, &mut outbox),
                    Poll::Pending => waiting.push(answering),
                }
            }
            _ => return Err(malformed("something other than a request")),
        }
    }
}

fn put((number, reply): (u64, Result<Bytes>), outbox: &mut Outbox) {
    match reply {
        Ok(reply) => outbox.put(Kind::Reply, number, [&*reply]),
        Err(error) => outbox.put(Kind::Refusal, number, [&*encode(&error)]),
    };
}
