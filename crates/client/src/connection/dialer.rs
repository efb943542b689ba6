//! Making a connection.

use super::{
    Connection, Failure, Health,
    driver::{Driver, Http2},
    liveness::{SUSPECT_TICKS, TICKS, Watch, Watchdog},
    uplink::{self, Uplink},
};
use crate::{
    ClientConfig,
    rules::Penalty,
    wire::{self, Counted, Names, Socket, Traffic},
};
use bytes::Bytes;
use forkwood_trees::{Code, Result};
use h2::{Ping, PingPong, client::SendRequest};
use http::{HeaderValue, uri::Authority};
use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};
use tokio::time::{sleep, timeout};
use tokio_rustls::{
    TlsConnector, rustls, rustls::pki_types::ServerName, rustls::sign::CertifiedKey,
};

const RENEWAL_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Leaves room for a server whose clock is ahead.
const RENEWAL_NOTICE: Duration = Duration::from_secs(60);

/// How to reach servers.
pub(crate) struct Dialer {
    pub config: ClientConfig,
    /// The header that names the cluster in every call, as the config or the first server tells it.
    pub cluster: OnceLock<HeaderValue>,
    /// The newest that any server has told. Every call names it, and an older server refuses.
    membership: Arc<AtomicU64>,
    pub names: Names,
    tls: Option<TlsConnector>,
}

/// A connection whose server has answered a ping.
pub(super) struct Greeted {
    requests: SendRequest<Bytes>,
    driver: Http2,
    pings: PingPong,
    uplink: Uplink,
    round_trip: Duration,
}

fn authority_of(address: &str) -> Result<Authority> {
    let authority = address.parse::<Authority>().ok().filter(|parsed| parsed.port().is_some());
    authority.ok_or_else(|| Code::InvalidArgument.because(format!("{address:?} is not host:port")))
}

impl Dialer {
    pub fn new(config: &ClientConfig) -> Result<Arc<Self>> {
        // Some would first be needed when a server fails.
        for address in config.servers.iter().chain(config.via.values()) {
            authority_of(address)?;
        }
        let tls = config.tls.as_ref().map(|files| files.for_client()).transpose()?;
        let tls = tls.map(|tls| Arc::new(tls).into());
        let named = config.cluster.as_deref().map(wire::cluster_header);
        let cluster = named.map(OnceLock::from).unwrap_or_default();
        let (membership, names) = Default::default();
        Ok(Arc::new(Self { config: config.clone(), cluster, membership, names, tls }))
    }

    pub fn membership(&self) -> u64 {
        self.membership.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn liveness(&self) -> Duration {
        Duration::from_millis(self.config.liveness_ms)
    }

    /// How much of the time that one try took counts as its server's silence. A try that took
    /// longer than any dial does was itself paused.
    pub fn unless_paused(&self, took: Duration) -> Duration {
        took.min(self.liveness() + Duration::from_secs(1))
    }

    pub(super) fn tick(&self) -> Duration {
        self.liveness() / TICKS
    }

    /// Gives up after a silence of `timeout_factor` times the liveness.
    pub async fn dial(
        self: &Arc<Self>,
        address: &str,
        server_id: Option<u64>,
        timeout_factor: u32,
        health: Arc<Health>,
    ) -> Result<Connection, Failure> {
        let authority = authority_of(address).map_err(|it| Failure::NotSent(it.message))?;
        let (watch, certificate) = (Arc::new(Watch::default()), self.certificate());
        // A server that has begun a handshake is not left in the middle of it, or in a rush all
        // its work would go to handshakes that are never finished.
        let silence = async || {
            let received = &watch.traffic.bytes_received;
            let ticks = timeout_factor * TICKS;
            if watch.stays_at(0, SUSPECT_TICKS, self.tick()).await {
                health.note_silence();
                if watch.stays_at(0, ticks - SUSPECT_TICKS, self.tick()).await {
                    return;
                }
            }
            while !watch.stays_at(received.load(Relaxed), ticks, self.tick()).await {}
        };
        // A slow look-up is not the server's silence. Calls try the others meanwhile.
        let pass_over = async {
            sleep(SUSPECT_TICKS * self.tick()).await;
            health.note_silence();
            std::future::pending().await
        };
        let found = tokio::select! {
            biased;
            found = self.look_up(&authority) => found,
            never = pass_over => never,
        };
        let greeted = match found {
            Ok(addresses) => tokio::select! {
                biased;
                greeted = self.greet_at(addresses, &authority, watch.traffic.clone()) => greeted,
                () = silence() => Err(io::Error::new(io::ErrorKind::TimedOut, "the server is silent")),
            },
            Err(error) => Err(error),
        };
        let greeted = greeted.map_err(|error| self.dial_failure(address, &error));
        // Noted here, since the caller may have given up.
        match &greeted {
            Ok(_) => health.note_answer(),
            Err(Failure::NotSent(_)) => health.note_silence(),
            Err(_) => health.penalise(Penalty::Long),
        }
        let Greeted { requests, driver, pings, uplink, round_trip } = greeted?;
        watch.window.lock().note_round_trip(round_trip);
        let driver = Driver::new(driver, watch.clone());

        let connection = Connection {
            requests,
            authority: authority.clone(),
            driver: driver.clone(),
            watch: watch.clone(),
            health: health.clone(),
            cluster: self.cluster.get().cloned(),
            membership: self.membership.clone(),
            server_id,
            max_lag_ms: None,
            validates: false,
        };
        let dialer = self.clone();
        tokio::spawn(async move {
            let watchdog = Watchdog {
                dialer: &dialer,
                server: &authority,
                health: &health,
                watch: &watch,
                uplink,
                round_trip,
            };
            let silent = tokio::select! {
                biased;
                () = driver.run() => false,
                () = watchdog.run(pings) => true,
                () = dialer.until_renewed(certificate, &authority) => false,
            };
            // First, so that the calls can say why they failed.
            watch.ended_silent.get_or_init(|| silent);
            driver.stop();
        });
        Ok(connection)
    }

    /// What a handshake would now present.
    fn certificate(&self) -> Option<Arc<CertifiedKey>> {
        self.tls.as_ref()?.config().client_auth_cert_resolver.resolve(&[], &[])
    }

    /// Whether a certificate of `used` ends soon, and the files now have a later one, or need none.
    fn has_renewed(&self, used: &[(String, SystemTime)]) -> bool {
        let soon = SystemTime::now() + RENEWAL_NOTICE;
        used.iter().filter(|(_, end)| soon > *end).any(|(name, _)| {
            let present = self.certificate().as_deref().map(names_and_ends).unwrap_or_default();
            present.first().is_some_and(|(own, _)| *own == used[0].0)
                && last_end(&present, name).is_none_or(|end| Some(end) > last_end(used, name))
        })
    }

    /// Returns shortly before any of `used` ends, if the client has another of the same name that the
    /// server takes. The connection's calls are then cut, and under another name no fork could be
    /// resumed.
    async fn until_renewed(&self, used: Option<Arc<CertifiedKey>>, server: &Authority) {
        let Some(used) = used else {
            return std::future::pending().await;
        };
        let used = names_and_ends(&used);
        loop {
            sleep(RENEWAL_CHECK_PERIOD).await;
            if self.has_renewed(&used)
                && let Ok(Ok(_)) =
                    timeout(2 * self.liveness(), Box::pin(self.greet(server, Arc::default()))).await
            {
                return;
            }
        }
    }

    /// Connects, and waits for a pong: a frozen server's kernel still accepts connections.
    pub(super) async fn greet(
        &self,
        server: &Authority,
        traffic: Arc<Traffic>,
    ) -> io::Result<Greeted> {
        self.greet_at(self.look_up(server).await?, server, traffic).await
    }

    async fn look_up(&self, server: &Authority) -> io::Result<Vec<SocketAddr>> {
        let address = self.config.via.get(server.as_str()).map_or(server.as_str(), String::as_str);
        self.names.look_up(address).await
    }

    async fn greet_at(
        &self,
        addresses: Vec<SocketAddr>,
        server: &Authority,
        traffic: Arc<Traffic>,
    ) -> io::Result<Greeted> {
        let tcp = wire::connect_to_any(addresses).await?;
        if self.tls.is_none() && !tcp.peer_addr()?.ip().is_loopback() {
            let why = "a server beyond loopback needs a [tls] section in the client's settings";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        let (tcp, uplink) = uplink::watch(Counted::new(tcp, traffic)?);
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
        let pinged = Instant::now();
        tokio::select! {
            biased;
            ended = &mut driver => {
                Err(ended.map_or_else(io_error, |()| io::Error::other("closed")))
            }
            pong = pings.ping(Ping::opaque()) => pong.map_err(io_error),
        }?;
        let round_trip = pinged.elapsed().min(self.liveness());
        Ok(Greeted { requests, driver, pings, uplink, round_trip })
    }

    fn dial_failure(&self, address: &str, error: &io::Error) -> Failure {
        use io::ErrorKind::{ConnectionRefused, InvalidData, PermissionDenied};
        let why = format!("cannot reach {address}: {error}");
        let is_tls = error.get_ref().is_some_and(|inner| inner.is::<rustls::Error>());
        if is_tls || matches!(error.kind(), InvalidData | PermissionDenied) {
            Failure::Distrusted(why)
        } else if error.kind() == ConnectionRefused && !self.config.via.contains_key(address) {
            Failure::Down(why)
        } else {
            Failure::NotSent(why)
        }
    }
}

fn io_error(error: h2::Error) -> io::Error {
    // The only thing that HTTP/2 keeps of a TLS alert is its kind.
    let kind = error.get_io().map_or(io::ErrorKind::Other, io::Error::kind);
    io::Error::new(kind, error)
}

fn last_end(chain: &[(String, SystemTime)], name: &str) -> Option<SystemTime> {
    chain.iter().filter(|(it, _)| it == name).map(|(_, end)| *end).max()
}

/// Of the client's own certificate, and then of the intermediate ones.
fn names_and_ends(key: &CertifiedKey) -> Vec<(String, SystemTime)> {
    key.cert.iter().map_while(|der| name_and_end(der)).collect()
}

fn name_and_end(der: &[u8]) -> Option<(String, SystemTime)> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
    let name = certificate.subject().iter_common_name().next()?.as_str().ok()?.into();
    Some((name, certificate.validity().not_after.to_datetime().into()))
}
