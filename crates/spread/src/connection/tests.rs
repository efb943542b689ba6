use super::calling::{IDLE_TIMEOUT, KEEP_ALIVE};
use super::frame::{Frame, Inbox, Kind, MAX_BODY_BYTES, Outbox};
use super::*;
use bytes::Bytes;
use forkwood_trees::{Code, Result, ServerId};
use futures::FutureExt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// A caller, and the serving end of its connection.
fn connected(size: RoundSize) -> (Connection, DuplexStream) {
    let (near, far) = tokio::io::duplex(1 << 16);
    let opening = Opening {
        peer: ServerId(1),
        size,
        introduction: "me".into(),
        cut: <_>::default(),
        runtime: tokio::runtime::Handle::current(),
        sent_bytes: Arc::default(),
    };
    (Connection::start(opening, async { Ok(near) }), far)
}

async fn next(inbox: &mut Inbox, socket: &mut DuplexStream) -> Option<Frame> {
    poll_fn(|cx| inbox.poll_next(Pin::new(socket), cx)).await.unwrap()
}

/// Gives each body back, but `hang` never and `slow` late.
fn echo(socket: DuplexStream) -> tokio::task::JoinHandle<std::io::Result<()>> {
    let answer = async |_, body: Bytes| {
        match &*body {
            b"hang" => std::future::pending().await,
            b"slow" => sleep(IDLE_TIMEOUT + 2 * KEEP_ALIVE).await,
            b"refuse" => return Err(Code::PermissionDenied.because("no")),
            _ => {}
        }
        Ok(body)
    };
    tokio::spawn(serve(socket, move |_| answer))
}

fn post(caller: &Connection, body: &[u8]) -> impl Future<Output = Result<Bytes>> + use<> {
    let ((then, outcome), deadline) = (oneshot::channel(), Instant::now() + 2 * KEEP_ALIVE);
    caller.post(Recipient::Extents, [body], Some(deadline), Box::new(|it| drop(then.send(it))));
    outcome.map(Result::unwrap)
}

fn why(outcome: Result<Bytes>) -> String {
    outcome.unwrap_err().message
}

#[tokio::test]
async fn an_idle_caller_asks_for_a_sign_of_life_and_does_not_hang_up() {
    let ((_idle, mut socket), inbox) = (connected(RoundSize::Small), &mut Inbox::default());
    assert_eq!(socket.read_u8().await.unwrap(), 0xfd);
    assert_eq!(next(inbox, &mut socket).await.unwrap().body, "me");
    let second = next(inbox, &mut socket).await.map(|it| it.kind);
    assert_eq!(second, Some(Kind::Pulse), "it hung up on a peer that was well");
}

#[tokio::test]
async fn a_connection_that_nobody_uses_is_closed() {
    let (caller, socket) = connected(RoundSize::Small);
    caller.age();
    echo(socket).await.unwrap().unwrap();
    assert!(!caller.renew());
}

#[tokio::test]
async fn a_caller_does_not_hang_up_on_a_peer_that_is_busy_with_its_request() {
    let (caller, socket) = connected(RoundSize::Small);
    echo(socket);
    assert_eq!(caller.call(Recipient::Server, b"slow").await.unwrap(), "slow");
}

#[tokio::test]
async fn a_silent_connection_is_given_up_before_a_write_gives_up_on_its_holder() {
    let (caller, _silent) = connected(RoundSize::Small);
    let ended = timeout(Duration::from_secs(7), caller.call(Recipient::Server, b"")).await;
    assert_eq!(why(ended.unwrap()), "server 1: its connection broke");
}

#[tokio::test]
async fn a_posted_request_that_hangs_fails_alone_at_its_deadline() {
    let ((caller, socket), began) = (connected(RoundSize::Small), Instant::now());
    echo(socket);
    let hanging = post(&caller, b"hang");
    assert_eq!(post(&caller, b"before").await.unwrap(), "before");
    assert_eq!(post(&caller, b"refuse").await, Err(Code::PermissionDenied.because("no")));
    assert_eq!(why(hanging.await), "server 1: it does not answer");
    assert!(began.elapsed() >= 2 * KEEP_ALIVE);
    assert_eq!(post(&caller, b"after").await.unwrap(), "after");
}

#[tokio::test]
async fn requests_that_the_socket_has_no_room_for_are_sent_once_the_peer_reads() {
    let (caller, socket) = connected(RoundSize::Small);
    let bodies = Vec::from_iter((0..24).map(|n| vec![n; 1 << 20]));
    let calls = bodies.iter().map(|body| caller.clone().call(Recipient::Server, body));
    let mut calls = pin!(futures::future::join_all(calls));
    assert!(futures::poll!(&mut calls).is_pending());
    echo(socket);
    for (outcome, body) in calls.await.into_iter().zip(&bodies) {
        assert!(outcome.is_ok_and(|reply| reply == body));
    }
}

#[tokio::test]
async fn more_requests_than_may_wait_at_once_are_all_answered() {
    let (caller, socket) = connected(RoundSize::Small);
    let later = async |_, body| sleep(Duration::from_millis(1)).map(|()| Ok(body)).await;
    tokio::spawn(serve(socket, move |_| later));
    let outcomes = Vec::from_iter((0..200).map(|n| post(&caller, &[n])));
    for (outcome, n) in outcomes.into_iter().zip(0..) {
        assert_eq!(outcome.await.unwrap(), vec![n]);
    }
}

#[tokio::test]
async fn a_broken_connection_fails_what_was_posted_and_takes_no_more() {
    let (caller, socket) = connected(RoundSize::Small);
    let outcome = post(&caller, b"");
    drop(socket);
    assert_eq!(why(outcome.await), "server 1: its connection broke");
    assert!(!caller.renew());
    assert_eq!(why(post(&caller, b"").await), "server 1: its connection broke");
}

#[tokio::test]
async fn a_frame_that_is_too_long_or_of_the_wrong_kind_ends_the_connection_at_either_end() {
    let head = |length: usize, kind| {
        [&(length as u32).to_le_bytes()[..], &1u64.to_le_bytes(), &[kind]].concat()
    };
    for garbage in [head(MAX_BODY_BYTES + 1, 5), head(0, 200), head(0, 0), head(0, 6)] {
        let (caller, mut socket) = connected(RoundSize::Small);
        let outcome = post(&caller, b"");
        socket.write_all(&garbage).await.unwrap();
        assert_eq!(why(outcome.await), "server 1: its connection broke");

        let (mut near, far) = tokio::io::duplex(1 << 16);
        near.write_all(&[&[0xfd][..], &head(0, 0), &garbage].concat()).await.unwrap();
        assert_eq!(echo(far).await.unwrap().unwrap_err().kind(), std::io::ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn on_one_core_other_work_does_not_wait_for_all_of_a_callers_large_rounds() {
    let (mut caller, socket) = tokio::io::duplex(1 << 16);
    let mut sent = Outbox::opening(RoundSize::Large, b"");
    (0..8).for_each(|number| _ = sent.put(Kind::Request(Recipient::Extents), number, []));
    poll_fn(|cx| sent.poll_flush(Pin::new(&mut caller), cx)).await.unwrap();
    let (served, begun) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
    let (counted, begins) = (served.clone(), begun.clone());
    let answer = move |_, _| {
        counted.fetch_add(1, Relaxed);
        begins.notify_one();
        async { Ok(Bytes::new()) }
    };
    tokio::spawn(serve(socket, |_| answer));
    let other_work = async move {
        begun.notified().await;
        served.load(Relaxed)
    };
    assert_eq!(tokio::spawn(other_work).await.unwrap(), 1);
    let inbox = &mut Inbox::default();
    for number in 0..8 {
        assert_eq!(next(inbox, &mut caller).await.unwrap().number, number);
    }
}
