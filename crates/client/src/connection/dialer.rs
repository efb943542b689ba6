//! Making a connection, and giving it up when its server falls silent.

use super::{Connection, Failure, Watch};
use crate::{
    ClientConfig,
    wire::{self, Counted, Socket, Traffic},
};
use bytes::Bytes;
use forkwood_trees::{Code, Result};
use h2::{Ping, PingPong, client::SendRequest};
use http::{HeaderValue, uri::Authority};
use std::{
    io,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{net::TcpStream, time::sleep};
use tokio_rustls::{TlsConnector, rustls, rustls::pki_types::ServerName};

/// Silence is counted in ticks of this client's own timer, not by the clock, so that a client that
/// was itself paused or starved does not blame the server.
const TICKS: u32 = 8;

/// How to reach servers.
pub(crate) struct Dialer {
    pub config: ClientConfig,
    /// The header that names the cluster in every call, once the first server has told it.
    pub cluster: OnceLock<HeaderValue>,
    tls: Option<TlsConnector>,
}

type Driver = h2::client::Connection<Box<dyn Socket>>;

impl Dialer {
    pub fn new(config: &ClientConfig) -> Result<Arc<Self>> {
        let tls = config.tls.as_ref().map(|files| files.for_client()).transpose()?;
        let tls = tls.map(|tls| Arc::new(tls).into());
        Ok(Arc::new(Self { config: config.clone(), cluster: OnceLock::new(), tls }))
    }

    pub fn liveness(&self) -> Duration {
        Duration::from_millis(self.config.liveness_ms)
    }

    /// Gives up after a silence of `patience` times the liveness.
    pub async fn dial(
        self: &Arc<Self>,
        address: &str,
        patience: u32,
    ) -> Result<Connection, Failure> {
        let invalid = format!("{address:?} is not host:port");
        let authority = address.parse::<Authority>().ok().filter(|parsed| parsed.port().is_some());
        let authority =
            authority.ok_or(Failure::Refused(Code::InvalidArgument.because(invalid)))?;
        let watch = Arc::new(Watch::default());
        // A server that has begun a handshake is not left in the middle of it, or in a rush all
        // its work would go to handshakes that are never finished.
        let silence =
            async { while !self.is_silent_for(patience * TICKS, &watch.traffic).await {} };
        let (requests, mut driver, pings) = tokio::select! {
            biased;
            greeted = self.greet(&authority, watch.traffic.clone()) => greeted,
            () = silence => Err(io::ErrorKind::TimedOut.into()),
        }
        .map_err(|error| dial_failure(address, &error))?;

        let connection = Connection {
            requests,
            authority: authority.clone(),
            watch: watch.clone(),
            cluster: self.cluster.get().cloned(),
            max_lag_ms: None,
        };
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

    /// False as soon as a tick has brought any bytes.
    async fn is_silent_for(&self, ticks: u32, traffic: &Traffic) -> bool {
        let before = traffic.bytes_received.load(Relaxed);
        for _ in 0..ticks {
            sleep(self.liveness() / TICKS).await;
            if traffic.bytes_received.load(Relaxed) != before {
                return false;
            }
        }
        true
    }

    /// Returns when the connection must be given up: true if the server is silent, and false if
    /// only this connection is.
    async fn watch(&self, server: &Authority, watch: &Watch, mut pings: PingPong) -> bool {
        let received = || watch.traffic.bytes_received.load(Relaxed);
        loop {
            if watch.waiting.load(Relaxed) == 0 {
                watch.started_waiting.notified().await;
            }
            let before = received();
            let silent_for = async |ticks| {
                self.is_silent_for(ticks, &watch.traffic).await && received() == before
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
        return Failure::Distrusted(Code::PermissionDenied.because(why));
    }
    Failure::NotSent { why, gone: matches!(error.kind(), ConnectionRefused | TimedOut) }
}
