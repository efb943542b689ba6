//! One HTTP/2 connection to a server, and its gRPC calls.

mod dialer;
mod driver;
mod health;
mod liveness;
mod uplink;

pub(crate) use dialer::Dialer;
pub(crate) use health::Health;

use crate::{
    rules::FailureKind,
    wire::{self, Broken, Inbox},
};
use bytes::Bytes;
use forkwood_trees::{Code, Error, Result};
use h2::{RecvStream, SendStream, client::SendRequest};
use http::{HeaderMap, HeaderValue, uri::Authority};
use liveness::Watch;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use std::time::Duration;

const USER_AGENT: &str = concat!("forkwood-rust/", env!("CARGO_PKG_VERSION"));

/// Why a call gave no answer.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    /// The server's own word.
    Refused(Error),
    /// No connection was made, as one end does not trust the other. Another server's may differ.
    Distrusted(String),
    /// Nothing listens at the server's address, so its forks are gone.
    Down(String),
    NotSent(String),
    /// The call may have arrived.
    Cut(String),
}

impl Failure {
    pub fn kind(&self) -> FailureKind {
        match self {
            Self::Refused(error) => FailureKind::Refused(error.code),
            Self::Distrusted(_) => FailureKind::Distrusted,
            Self::Down(_) => FailureKind::Down,
            Self::NotSent(_) => FailureKind::NotSent,
            Self::Cut(_) => FailureKind::Cut,
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(error) => error,
            Failure::Distrusted(why) => Code::PermissionDenied.because(why),
            Failure::Down(why) | Failure::NotSent(why) | Failure::Cut(why) => {
                Code::Unavailable.because(why)
            }
        }
    }
}

/// A connection to one server. It closes when its last clone and call are dropped.
#[derive(Clone)]
pub(crate) struct Connection {
    requests: SendRequest<Bytes>,
    authority: Authority,
    driver: driver::Driver,
    watch: Arc<Watch>,
    health: Arc<Health>,
    cluster: Option<HeaderValue>,
    /// As in [`Dialer`].
    membership: Arc<AtomicU64>,
    /// The server that its calls are meant for, since another may have taken over the address.
    server_id: Option<u64>,
    /// The lag that the calls of this clone allow their server.
    max_lag_ms: Option<u64>,
    /// Whether the calls of this clone say that they build nothing.
    validates: bool,
}

/// 0 if the header is absent.
fn number<T: std::str::FromStr + Default>(headers: &http::HeaderMap, name: &str) -> T {
    headers.get(name).and_then(|told| told.to_str().ok()?.parse().ok()).unwrap_or_default()
}

impl Connection {
    pub fn is_open(&self) -> bool {
        self.watch.ended_silent.get().is_none()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.watch.window.lock().round_trip()
    }

    /// Its watch pings a server that owes an answer, and ends the connection if none comes.
    pub fn ping_if_idle(&self) {
        drop(self.watch.waiting(0));
    }

    pub fn with_max_lag(self, max_lag_ms: Option<u64>) -> Self {
        Self { max_lag_ms, ..self }
    }

    pub fn validating(self, validates: bool) -> Self {
        Self { validates, ..self }
    }

    /// For a call that only this server can take, whichever voters it has.
    pub fn without_membership(self) -> Self {
        Self { membership: Arc::default(), ..self }
    }

    /// Starts a call with its first message, which is also its `last` unless it streams requests.
    pub async fn call(&self, path: &str, first: Bytes, last: bool) -> Result<Call, Failure> {
        let uri = http::Uri::builder().scheme("http").authority(self.authority.clone());
        let mut request =
            http::Request::post(uri.path_and_query(path).build().expect("a valid path"))
                .header("content-type", "application/grpc")
                .header("te", "trailers")
                .header("user-agent", USER_AGENT)
                .body(())
                .expect("constant headers are valid");
        if let Some(cluster) = &self.cluster {
            request.headers_mut().insert(wire::CLUSTER_HEADER, cluster.clone());
        }
        if let seen @ 1.. = self.membership.load(Relaxed) {
            request.headers_mut().insert(wire::MEMBERSHIP_HEADER, seen.into());
        }
        if let Some(id) = self.server_id {
            request.headers_mut().insert(wire::SERVER_HEADER, id.into());
        }
        if let Some(ms) = self.max_lag_ms {
            request.headers_mut().insert(wire::MAX_LAG_HEADER, ms.into());
        }
        if self.validates {
            request.headers_mut().insert(wire::NO_BUILDING_HEADER, 1.into());
        }
        let unanswered_bytes = first.len();
        let _waiting = self.watch.waiting(unanswered_bytes);
        let started = async { self.requests.clone().ready().await?.send_request(request, false) };
        let (response, mut outbox) = started.await.map_err(|error| {
            self.watch.ended_silent.get_or_init(|| false);
            Failure::NotSent(format!("{}: {error}", self.authority))
        })?;
        // If this fails then so does the response, and with the better reason.
        let _ = outbox.send_data(first, last);
        let (head, body) = response.await.map_err(|error| self.cut(error.into()))?.into_parts();
        self.membership.fetch_max(number(&head.headers, wire::MEMBERSHIP_HEADER), Relaxed);
        self.check_status(&head.headers)?;
        self.health.slow_by_us.store(number(&head.headers, wire::SLOW_HEADER), Relaxed);
        let inbox = Inbox::new(body, wire::MAX_RESPONSE_BYTES);
        Ok(Call { connection: self.clone(), unanswered_bytes, outbox, inbox })
    }

    /// A call with one request and one response.
    pub async fn unary(&self, path: &str, request: Bytes) -> Result<Bytes, Failure> {
        let mut call = self.call(path, request, true).await?;
        let response = call.expect().await?;
        // Dropping the call before its trailers would reset the stream.
        call.receive().await?;
        Ok(response)
    }

    pub fn cut(&self, broken: Broken) -> Failure {
        let (Broken::Transport(why) | Broken::Protocol(why)) = broken;
        let was_silent = self.watch.ended_silent.get() == Some(&true);
        let why = if was_silent { "the server went silent" } else { &why };
        Failure::Cut(format!("{}: {why}", self.authority))
    }

    fn check_status(&self, headers: &HeaderMap) -> Result<(), Failure> {
        match tonic::Status::from_header_map(headers) {
            Some(status) if status.code() != tonic::Code::Ok => Err(wire::from_status(&status)
                .map_or_else(|| self.cut(Broken::Protocol(status.to_string())), Failure::Refused)),
            _ => Ok(()),
        }
    }
}

/// A call in progress.
pub(crate) struct Call {
    pub connection: Connection,
    /// What may still be on its way to the server, and so explains a silence.
    pub unanswered_bytes: usize,
    outbox: SendStream<Bytes>,
    inbox: Inbox<RecvStream>,
}

impl Call {
    /// Queues a message without waiting. A failure shows at the next `receive`.
    /// False if the call had ended, so that none of the message can have left.
    pub fn send(&mut self, message: Bytes) -> bool {
        self.outbox.send_data(message, false).is_ok()
    }

    /// Like [`Self::send`], for a call's only unanswered message. If other calls are waiting too,
    /// their messages may share a write, so it is left to the connection's task.
    pub fn send_alone(&mut self, message: Bytes) -> bool {
        if self.connection.watch.has_waiting_calls() {
            return self.send(message);
        }
        let mut is_taken = false;
        let send = || is_taken = self.outbox.send_data(message, false).is_ok();
        self.connection.driver.write_at_once(send);
        is_taken
    }

    pub fn finish_sending(&mut self) {
        let _ = self.outbox.send_data(Bytes::new(), true);
    }

    /// Like [`Self::finish_sending`], when the runtime is stopping and no task will run again.
    pub fn finish_at_shutdown(&mut self) {
        self.connection.driver.write_at_once(|| _ = self.outbox.send_data(Bytes::new(), true));
    }

    /// The next message, or `None` once the call has succeeded. Safe to cancel.
    pub async fn receive(&mut self) -> Result<Option<Bytes>, Failure> {
        let connection = &self.connection;
        let _waiting = connection.watch.waiting(self.unanswered_bytes);
        let message = self.inbox.next().await.map_err(|broken| connection.cut(broken))?;
        if message.is_none() {
            let trailers = self.inbox.trailers().await.map_err(|broken| connection.cut(broken))?;
            connection.check_status(&trailers.unwrap_or_default())?;
        }
        Ok(message)
    }

    /// The next message, which must come.
    pub async fn expect(&mut self) -> Result<Bytes, Failure> {
        let message = self.receive().await?;
        message.ok_or_else(|| self.connection.cut(Broken::Protocol("no response".into())))
    }
}

/// Runs `work` on a task of its own, so that it goes on if its caller gives up.
pub(crate) async fn run_to_end<T: Send + 'static>(
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    tokio::spawn(work).await.unwrap_or_else(|error| Err(Failure::Cut(error.to_string())))
}
