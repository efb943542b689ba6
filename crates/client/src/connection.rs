//! One HTTP/2 connection to a server, its gRPC calls, and the watch for the server's silence.

use crate::{
    ClientConfig,
    wire::{self, Broken, Counted, Inbox, Socket, Traffic},
};
use bytes::Bytes;
use forkwood_trees::{Code, Error, Result};
use h2::{Ping, PingPong, RecvStream, SendStream, client::SendRequest};
use http::{HeaderMap, uri::Authority};
use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{net::TcpStream, sync::Notify, time::sleep};
use tokio_rustls::{TlsConnector, rustls, rustls::pki_types::ServerName};

/// Silence is counted in ticks of this client's own timer, not by the clock, so that a client that
/// was itself paused or starved does not blame the server.
const TICKS: u32 = 8;

/// Why a call gave no answer.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    /// The server's own word.
    Refused(Error),
    /// The call was not sent. `gone` if the server is dead or frozen, not just out of reach once.
    NotSent { why: String, gone: bool },
    /// The call may have arrived.
    Cut { why: String, gone: bool },
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(error) => error,
            Failure::NotSent { why, .. } | Failure::Cut { why, .. } => {
                Code::Unavailable.because(why)
            }
        }
    }
}

/// How to reach servers.
pub(crate) struct Dialer {
    pub config: ClientConfig,
    tls: Option<TlsConnector>,
}

type Driver = h2::client::Connection<Box<dyn Socket>>;

impl Dialer {
    pub fn new(config: &ClientConfig) -> Result<Arc<Self>> {
        let tls = config.tls.as_ref().map(|files| files.for_client()).transpose()?;
        Ok(Arc::new(Self { config: config.clone(), tls: tls.map(|tls| Arc::new(tls).into()) }))
    }

    pub fn liveness(&self) -> Duration {
        Duration::from_millis(self.config.liveness_ms)
    }

    pub async fn dial(self: &Arc<Self>, address: &str) -> Result<Connection, Failure> {
        let invalid = format!("{address:?} is not host:port");
        let authority = address.parse::<Authority>().ok().filter(|parsed| parsed.port().is_some());
        let authority =
            authority.ok_or(Failure::Refused(Code::InvalidArgument.because(invalid)))?;
        let watch = Arc::new(Watch::default());
        let patience = async {
            for _ in 0..TICKS {
                sleep(self.liveness() / TICKS).await;
            }
        };
        let (requests, mut driver, pings) = tokio::select! {
            biased;
            greeted = self.greet(&authority, watch.traffic.clone()) => greeted,
            () = patience => Err(io::ErrorKind::TimedOut.into()),
        }
        .map_err(|error| dial_failure(address, &error))?;

        let connection =
            Connection { requests, authority: authority.clone(), watch: watch.clone() };
        let dialer = self.clone();
        tokio::spawn(async move {
            let silent = tokio::select! {
                biased;
                _ = &mut driver => false,
                silent = dialer.watch(&authority, &watch, pings) => silent,
            };
            // Before the driver is dropped, which is what fails the calls.
            watch.ended_silent.get_or_init(|| silent);
        });
        Ok(connection)
    }

    /// Connects, and waits for a pong: a frozen server's kernel still accepts connections.
    async fn greet(
        &self,
        server: &Authority,
        traffic: Arc<Traffic>,
    ) -> io::Result<(SendRequest<Bytes>, Driver, PingPong)> {
        let address = self.config.via.get(server.as_str()).map_or(server.as_str(), String::as_str);
        let tcp = TcpStream::connect(address).await?;
        if self.tls.is_none() && !tcp.peer_addr()?.ip().is_loopback() {
            let why = "a server beyond loopback needs a [tls] section in the client's settings";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        let tcp = Counted::new(tcp, traffic)?;
        let socket: Box<dyn Socket> = match &self.tls {
            None => Box::new(tcp),
            Some(tls) => {
                let name = ServerName::try_from(server.host().trim_matches(['[', ']']).to_owned());
                Box::new(tls.connect(name.map_err(io::Error::other)?, tcp).await?)
            }
        };
        let (requests, mut driver) = h2::client::Builder::new()
            .initial_window_size(wire::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
            .max_frame_size(wire::MAX_FRAME_BYTES)
            .enable_push(false)
            .handshake(socket)
            .await
            .map_err(io_error)?;
        let mut pings = driver.ping_pong().expect("the pings are taken only here");
        tokio::select! {
            biased;
            ended = &mut driver => {
                Err(ended.map_or_else(io_error, |()| io::Error::other("closed")))
            }
            pong = pings.ping(Ping::opaque()) => pong.map_err(io_error),
        }?;
        Ok((requests, driver, pings))
    }

    /// Returns when the connection must be given up: true if the server is silent, and false if
    /// only this connection is.
    async fn watch(&self, server: &Authority, watch: &Watch, mut pings: PingPong) -> bool {
        let tick = self.liveness() / TICKS;
        let received = || watch.traffic.bytes_received.load(Relaxed);
        loop {
            if watch.waiting.load(Relaxed) == 0 {
                watch.started_waiting.notified().await;
            }
            let before = received();
            let silent_for = async |ticks| {
                for _ in 0..ticks {
                    sleep(tick).await;
                    if received() != before {
                        return false;
                    }
                }
                true
            };
            if !silent_for(1).await || watch.waiting.load(Relaxed) == 0 {
                continue;
            }
            // Only one ping can be under way, and any bytes at all count as its answer.
            let _ = futures::poll!(std::future::poll_fn(|cx| pings.poll_pong(cx)));
            let _ = pings.send_ping(Ping::opaque());
            if !silent_for(TICKS / 2 - 1).await {
                continue;
            }
            // A tick may have passed unseen before the silence began, hence one fewer.
            tokio::select! {
                biased;
                silent = silent_for(TICKS / 2 - 1) => if silent { return true },
                Ok(_) = self.greet(server, Arc::default()) => {
                    if received() == before {
                        return false;
                    }
                }
            }
        }
    }
}

fn io_error(error: h2::Error) -> io::Error {
    // The only thing that HTTP/2 keeps of a TLS alert is its kind.
    let kind = error.get_io().map_or(io::ErrorKind::Other, io::Error::kind);
    io::Error::new(kind, error)
}

fn dial_failure(address: &str, error: &io::Error) -> Failure {
    use io::ErrorKind::{ConnectionRefused, InvalidData, PermissionDenied, TimedOut};
    let why = format!("cannot reach {address}: {error}");
    let is_tls = error.get_ref().is_some_and(|inner| inner.is::<rustls::Error>());
    if is_tls || matches!(error.kind(), InvalidData | PermissionDenied) {
        return Failure::Refused(Code::PermissionDenied.because(why));
    }
    Failure::NotSent { why, gone: matches!(error.kind(), ConnectionRefused | TimedOut) }
}

#[derive(Default)]
struct Watch {
    traffic: Arc<Traffic>,
    /// Calls that wait for the server. An idle connection is not watched, and costs nothing.
    waiting: AtomicUsize,
    started_waiting: Notify,
    ended_silent: OnceLock<bool>,
}

/// Keeps the connection under watch.
struct Waiting<'a>(&'a Watch);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

/// Closes when its last clone and call are dropped.
#[derive(Clone)]
pub(crate) struct Connection {
    requests: SendRequest<Bytes>,
    authority: Authority,
    watch: Arc<Watch>,
}

impl Connection {
    pub fn is_open(&self) -> bool {
        self.watch.ended_silent.get().is_none()
    }

    /// Starts a call with its first message, which is also its `last` unless it streams requests.
    pub async fn call(&self, path: &str, first: Bytes, last: bool) -> Result<Call, Failure> {
        let uri = http::Uri::builder().scheme("http").authority(self.authority.clone());
        let request = http::Request::post(uri.path_and_query(path).build().expect("a valid path"))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())
            .expect("constant headers are valid");
        let _waiting = self.waiting();
        let started = async { self.requests.clone().ready().await?.send_request(request, false) };
        let (response, mut outbox) = started.await.map_err(|error| {
            self.watch.ended_silent.get_or_init(|| false);
            Failure::NotSent { why: format!("{}: {error}", self.authority), gone: false }
        })?;
        // If this fails then so does the response, and with the better reason.
        let _ = outbox.send_data(first, last);
        let (head, body) = response.await.map_err(|error| self.cut(error.into()))?.into_parts();
        self.check_status(&head.headers)?;
        let inbox = Inbox::new(body, wire::MAX_RESPONSE_BYTES);
        Ok(Call { connection: self.clone(), outbox, inbox })
    }

    /// A call with one request and one response.
    pub async fn unary(&self, path: &str, request: Bytes) -> Result<Bytes, Failure> {
        let mut call = self.call(path, request, true).await?;
        let response = call.expect().await?;
        // Dropping the call before its trailers would reset the stream.
        call.receive().await?;
        Ok(response)
    }

    fn waiting(&self) -> Waiting<'_> {
        if self.watch.waiting.fetch_add(1, Relaxed) == 0 {
            self.watch.started_waiting.notify_one();
        }
        Waiting(&self.watch)
    }

    pub fn cut(&self, broken: Broken) -> Failure {
        let (Broken::Transport(why) | Broken::Protocol(why)) = broken;
        let gone = self.watch.ended_silent.get() == Some(&true);
        let why = if gone { "the server went silent" } else { &why };
        Failure::Cut { why: format!("{}: {why}", self.authority), gone }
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
    outbox: SendStream<Bytes>,
    inbox: Inbox<RecvStream>,
}

impl Call {
    /// Queues a message without waiting. A failure shows at the next `receive`.
    pub fn send(&mut self, message: Bytes) {
        let _ = self.outbox.send_data(message, false);
    }

    pub fn finish_sending(&mut self) {
        let _ = self.outbox.send_data(Bytes::new(), true);
    }

    /// The next message, or `None` once the call has succeeded. Safe to cancel.
    pub async fn receive(&mut self) -> Result<Option<Bytes>, Failure> {
        let connection = &self.connection;
        let _waiting = connection.waiting();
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
