//! Connections to peers, and which of them have stopped answering.

use super::{
    ENTRY_BYTES_HEADER, MAX_MESSAGE_BYTES, Request,
    dial::Dialer,
    full_packets::{PacketSize, pad, unpad},
    pieces,
    proto::{Envelope, Piece, peer_client::PeerClient},
    pull::{DISTANCE, Pieces, pull},
};
use crate::{
    ReplicaConfig,
    durable::version,
    schema::{codec, config::AdmitPeer, consensus::Voters, position::Position},
};
use bytes::{Bytes, BytesMut};
use forkwood_proto::wire::Names;
use forkwood_spread::connection::{
    self, Connection, DELIVERY_TIMEOUT, Opening, Recipient, RoundSize,
};
use forkwood_store::{ClusterVersion, Holder, Store, peers};
use forkwood_trees::{Code, Error, Result, ServerId};
use futures::{StreamExt, TryStreamExt};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use prost::Message;
use serde::de::DeserializeOwned;
use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, sync::watch};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

/// A store sets its own, shorter deadlines.
const STORE_TIMEOUT: Duration = Duration::from_secs(600);
/// A reply that has begun may pause for this long.
const STALL: Duration = Duration::from_secs(1);

/// Each lane is a TCP connection of its own, so a heartbeat never waits behind bulk data.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Log,
    Layers,
    Copies,
}

#[derive(Default)]
struct Link {
    address: String,
    lanes: HashMap<Lane, Channel>,
    /// By [`RoundSize`]. Each comes with the envelope that it was introduced with.
    bare: [Option<(Connection, Envelope)>; 2],
    /// When each [`Way`] last carried [full packets](super::full_packets).
    proved: [Option<Instant>; 2],
    cut: CancellationToken,
}

/// The connections that carry signs of life.
#[derive(Clone, Copy)]
enum Way {
    Control,
    Bare,
}

/// A server of either role or of both, as its peers see it.
#[tonic::async_trait]
pub trait Answerer: Send + Sync {
    fn links(&self) -> &Links;

    fn stop(&self) -> &CancellationToken;

    /// Refuses what a caller with this name in its certificate may not ask yet.
    fn screen(&self, from: ServerId, name: Option<&str>, request: &Request) -> Result<()>;

    /// Whether this caller's word on the cluster's version counts.
    fn believes(&self, from: ServerId, name: Option<&str>) -> bool {
        self.screen(from, name, &Request::Store(Bytes::new())).is_ok()
    }

    async fn answer(self: Arc<Self>, from: ServerId, request: Request) -> Result<Bytes>;

    /// What answers the queries that a peer has for this `recipient`, if that peer may ask.
    fn readable(&self, _from: ServerId, _recipient: Recipient) -> Result<Readable> {
        Err(Code::PermissionDenied.because("only a member may send queries"))
    }
}

pub enum Readable {
    Extents(Holder),
    Base(Store),
}

pub struct Links {
    pub(super) config: Arc<ReplicaConfig>,
    pub(super) position: watch::Receiver<Arc<Position>>,
    runtime: Handle,
    /// By [`RoundSize`], for the bare connections, whose messages grow with the clients' load.
    pub reads_runtimes: [Handle; 2],
    /// Addresses of voters whose entry is not applied here yet.
    heard_of: Mutex<HashMap<ServerId, String>>,
    links: Mutex<HashMap<ServerId, Link>>,
    /// They outlast a link that is cut.
    names: Arc<Names>,
    packet_size: Arc<PacketSize>,
    /// Peers to route around, with the reason.
    suspects: Mutex<BTreeMap<ServerId, String>>,
    pub sent_bytes: Arc<AtomicU64>,
    /// This server, if it has both roles.
    pub own: OnceLock<Weak<dyn Answerer>>,
}

impl Links {
    pub fn new(
        config: Arc<ReplicaConfig>,
        position: watch::Receiver<Arc<Position>>,
        runtime: Handle,
    ) -> Self {
        let (heard_of, links, names, suspects, sent_bytes, own) = Default::default();
        let reads_runtimes = [runtime.clone(), runtime.clone()];
        Self {
            config,
            position,
            runtime,
            reads_runtimes,
            heard_of,
            links,
            names,
            packet_size: Arc::default(),
            suspects,
            sent_bytes,
            own,
        }
    }

    pub fn learn(&self, voters: &Voters) {
        self.heard_of.lock().extend(voters.nodes().map(|(id, node)| (*id, node.addr.clone())));
    }

    pub fn learn_address(&self, id: ServerId, address: &str) {
        self.heard_of.lock().insert(id, address.to_owned());
    }

    pub fn suspect(&self, id: ServerId, reason: &Error) {
        if self.suspects.lock().insert(id, reason.message.clone()).is_none() {
            tracing::info!(server = id.0, reason = reason.message, "routing around a peer");
        }
    }

    pub fn trust(&self, id: ServerId) {
        self.suspects.lock().remove(&id);
    }

    pub fn is_suspect(&self, id: ServerId) -> bool {
        self.suspects.lock().contains_key(&id)
    }

    pub fn suspects(&self) -> BTreeMap<ServerId, String> {
        self.suspects.lock().clone()
    }

    /// Ends every call to a silent peer. After a partition TCP may take minutes to notice.
    pub fn cut(&self, id: ServerId) {
        if let Some(link) = self.links.lock().remove(&id) {
            link.cut.cancel();
        }
    }

    pub async fn call<R: DeserializeOwned>(
        &self,
        to: ServerId,
        lane: Lane,
        request: &Request,
        timeout: Duration,
    ) -> Result<R> {
        codec::decode("a peer's reply", &self.call_raw(to, lane, request, timeout).await?)
    }

    pub async fn call_raw(
        &self,
        to: ServerId,
        lane: Lane,
        request: &Request,
        timeout: Duration,
    ) -> Result<Bytes> {
        if self.config.store.mirror {
            return self.fetch(to, lane, request, timeout).await?.bytes().await;
        }
        let call = |body| self.send(to, lane, request, body, timeout);
        match lane {
            Lane::Control => self.with_full_packets(to, Way::Control, request, call).await,
            _ => call(codec::encode(request).into()).await,
        }
    }

    async fn with_full_packets<F: Future<Output = Result<Bytes>>>(
        &self,
        to: ServerId,
        way: Way,
        request: &Request,
        call: impl FnOnce(Bytes) -> F,
    ) -> Result<Bytes> {
        let padding = self.packet_size.padding(self.link(to)?.proved[way as usize]);
        let began = Instant::now();
        let reply = call(pad(codec::encode(request).into(), padding)).await?;
        if padding > 0
            && let Some(link) = self.links.lock().get_mut(&to)
        {
            link.proved[way as usize] = link.proved[way as usize].max(Some(began));
        }
        unpad(reply, padding)
    }

    async fn send(
        &self,
        to: ServerId,
        lane: Lane,
        request: &Request,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Bytes> {
        let (channel, cut) = self.channel(to, lane)?;
        let mut first = self.envelope(to, body);
        let (bytes, mut pieces) = (first.body.len(), pieces(first.body));
        first.body = pieces.next().unwrap_or_default();
        let more = pieces.map(|body| Envelope { body, ..Envelope::default() });
        let mut call = tonic::Request::new(futures::stream::iter([first].into_iter().chain(more)));
        if let Some(bytes) = request.entry_bytes(bytes) {
            call.metadata_mut().insert(ENTRY_BYTES_HEADER, bytes.into());
        }
        let reply = within(&self.config, to, timeout, &cut, client(channel).call(call)).await?;
        let Piece { data, version, .. } = reply.into_inner();
        version::hear(&self.config, ClusterVersion(version)).await.map(|()| data)
    }

    /// The address that another server with this one's id gives as its own, if one answers there.
    pub async fn namesake_at(&self, address: &str, timeout: Duration) -> Result<String> {
        let id = self.config.id;
        let dial = [(id, address.into())].into();
        let links = self.with(ReplicaConfig { dial, ..(*self.config).clone() });
        links.call(id, Lane::Control, &Request::Address, timeout).await
    }

    /// Links of their own, to the servers that pass this test in place of the usual one.
    pub fn admitting(&self, admit: AdmitPeer) -> Self {
        self.with(ReplicaConfig { admit_peer: Some(admit), ..(*self.config).clone() })
    }

    /// Links of their own, which look for `id` at this address, or where the config says to dial it.
    pub fn dialling(&self, id: ServerId, address: &str) -> Self {
        let mut dial = self.config.dial.clone();
        dial.entry(id).or_insert_with(|| address.into());
        self.with(ReplicaConfig { dial, ..(*self.config).clone() })
    }

    fn with(&self, config: ReplicaConfig) -> Self {
        let links = Self::new(config.into(), self.position.clone(), self.runtime.clone());
        Self { names: self.names.clone(), heard_of: self.heard_of.lock().clone().into(), ..links }
    }

    /// What a server shows in a handshake now. `None` if it is silent, or without TLS.
    pub async fn certificate_of(&self, id: ServerId, timeout: Duration) -> Option<Vec<u8>> {
        let dialer = self.dialer(id, &*self.link(id).ok()?);
        tokio::time::timeout(timeout, dialer.certificate()).await.ok()?
    }

    /// A call at a fraction of the cost, for those that are small and many. It has no deadline.
    pub async fn ask(&self, to: ServerId, request: &Request) -> Result<Bytes> {
        if self.config.store.mirror {
            return self.call_raw(to, Lane::Control, request, STORE_TIMEOUT).await;
        }
        let call = |body: Bytes| async move {
            self.bare(to, RoundSize::Small)?.call(Recipient::Server, &body).await
        };
        match self.with_full_packets(to, Way::Bare, request, call).await {
            Err(refusal) => Err(version::heed(&self.config, refusal).await),
            reply => reply,
        }
    }

    pub fn keep_open_for_large_rounds(&self, to: ServerId) {
        let _a_round_finds_its_own_error = self.bare(to, RoundSize::Large);
    }

    /// Carries one store's request to another's.
    pub async fn ask_store(&self, to: ServerId, lane: peers::Lane, body: Bytes) -> Result<Bytes> {
        let request = Request::Store(body);
        if let Some(own) = self.own.get().filter(|_| to == self.config.id).and_then(Weak::upgrade) {
            return own.answer(to, request).await;
        }
        match lane {
            peers::Lane::Reads => self.ask(to, &request).await,
            peers::Lane::Bulk => self.call_raw(to, Lane::Copies, &request, STORE_TIMEOUT).await,
        }
    }

    /// The error of [`Self::ask`] when nothing listens at the peer's address.
    pub fn refused_by(id: ServerId) -> Error {
        connection::refused_by(id)
    }

    /// The bare connection to a peer, which is opened if need be.
    pub fn bare(&self, to: ServerId, size: RoundSize) -> Result<Connection> {
        let envelope = self.empty_envelope(to);
        let mut link = self.link(to)?;
        if let Some((open, introduction)) = &link.bare[size as usize]
            && *introduction == envelope
            && open.renew()
        {
            return Ok(open.clone());
        }
        let opening = Opening {
            peer: to,
            size,
            introduction: envelope.encode_to_vec().into(),
            cut: link.cut.clone(),
            runtime: self.reads_runtimes[size as usize].clone(),
            sent_bytes: self.sent_bytes.clone(),
        };
        let dialer = Dialer { delivery_timeout: DELIVERY_TIMEOUT, ..self.dialer(to, &link) };
        let started = Connection::start(opening, dialer.connect());
        link.bare[size as usize] = Some((started.clone(), envelope));
        Ok(started)
    }

    /// Returns once the reply has begun.
    pub async fn fetch(
        &self,
        to: ServerId,
        lane: Lane,
        request: &Request,
        timeout: Duration,
    ) -> Result<Incoming> {
        let ((channel, cut), envelope) =
            (self.channel(to, lane)?, self.envelope(to, codec::encode(request).into()));
        let pieces = if self.config.store.mirror {
            within(&self.config, to, timeout + DISTANCE, &cut, pull(channel, envelope)).await?
        } else {
            within(&self.config, to, timeout, &cut, client(channel).fetch(envelope))
                .await?
                .into_inner()
                .boxed()
        };
        Ok(Incoming { config: self.config.clone(), from: to, pieces, cut })
    }

    fn envelope(&self, to: ServerId, body: Bytes) -> Envelope {
        self.sent_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        Envelope { body, ..self.empty_envelope(to) }
    }

    fn empty_envelope(&self, to: ServerId) -> Envelope {
        let position = self.position.borrow();
        Envelope {
            version: self.config.store.version.get().0,
            oldest: ClusterVersion::OLDEST.0,
            newest: ClusterVersion::NEWEST.0,
            cluster: self.config.cluster.clone(),
            founding: Bytes::copy_from_slice(&position.founding),
            from: self.config.id.0,
            to: to.0,
            body: Bytes::new(),
        }
    }

    pub fn address(&self, id: ServerId) -> Option<String> {
        (self.config.dial.get(&id).cloned())
            .or_else(|| self.position.borrow().address_of(id, &self.config))
            .or_else(|| self.heard_of.lock().get(&id).cloned())
    }

    fn link(&self, to: ServerId) -> Result<MappedMutexGuard<'_, Link>> {
        let address = self.address(to).ok_or_else(|| unreachable(to, "no address is known"))?;
        let mut link = MutexGuard::map(self.links.lock(), |links| links.entry(to).or_default());
        if link.address != address {
            *link = Link { address, ..Link::default() };
        }
        Ok(link)
    }

    /// A lane whose bytes are not acknowledged for this long is dialled again, which ends its calls.
    fn lanes_timeout(&self) -> Duration {
        let distance = if self.config.store.mirror { DISTANCE } else { Duration::ZERO };
        (3 * DELIVERY_TIMEOUT / 2).max(3 * self.config.leader_lease) + distance
    }

    fn dialer(&self, peer: ServerId, link: &Link) -> Dialer {
        Dialer {
            peer,
            address: link.address.clone(),
            names: self.names.clone(),
            tls: self.config.tls.clone(),
            admit: self.config.admit_peer.clone(),
            traffic: self.config.dialled_traffic.clone(),
            delivery_timeout: self.lanes_timeout(),
            packet_size: self.packet_size.clone(),
        }
    }

    pub fn channel(&self, to: ServerId, lane: Lane) -> Result<(Channel, CancellationToken)> {
        let mut link = self.link(to)?;
        if !link.lanes.contains_key(&lane) {
            // The connection lives on the replica's runtime, whichever task asked for it.
            let _entered = self.runtime.enter();
            let channel =
                self.dialer(to, &link).channel().map_err(|error| unreachable(to, error))?;
            link.lanes.insert(lane, channel);
        }
        Ok((link.lanes[&lane].clone(), link.cut.clone()))
    }
}

fn client(channel: Channel) -> PeerClient<Channel> {
    PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

/// A reply on its way.
pub struct Incoming {
    config: Arc<ReplicaConfig>,
    from: ServerId,
    pieces: Pieces,
    cut: CancellationToken,
}

impl Incoming {
    pub async fn bytes(mut self) -> Result<Bytes> {
        let mut whole = BytesMut::new();
        while let Some(piece) =
            within(&self.config, self.from, STALL, &self.cut, self.pieces.try_next()).await?
        {
            if whole.is_empty() {
                version::hear(&self.config, ClusterVersion(piece.version)).await?;
                whole.reserve((piece.total_bytes as usize).min(MAX_MESSAGE_BYTES));
            }
            whole.extend_from_slice(&piece.data);
            if whole.len() as u64 > piece.total_bytes {
                return Err(unreachable(self.from, "its reply is longer than it said"));
            }
        }
        Ok(whole.freeze())
    }
}

async fn within<T>(
    config: &ReplicaConfig,
    to: ServerId,
    timeout: Duration,
    cut: &CancellationToken,
    call: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T> {
    match tokio::time::timeout(timeout, cut.run_until_cancelled(call)).await {
        Ok(Some(Ok(reply))) => Ok(reply),
        Ok(Some(Err(status))) => Err(match codec::decode("", status.details()) {
            Ok(refusal) => version::heed(config, refusal).await,
            Err(_) => unreachable(to, status.message()),
        }),
        Ok(None) | Err(_) => Err(unreachable(to, "it does not answer")),
    }
}

fn unreachable(id: ServerId, why: impl std::fmt::Display) -> Error {
    Code::Unavailable.because(format!("server {id}: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, Role};
    use tokio_rustls::rustls::{ClientConfig, RootCertStore};

    /// Server 1's socket, and the config of one that calls it.
    async fn peer_and_caller() -> (tokio::net::TcpListener, ReplicaConfig) {
        let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = peer.local_addr().unwrap().to_string();
        let members = vec![Member { id: ServerId(1), address, role: Role::Voter }];
        (peer, ReplicaConfig::new("test".into(), ServerId(2), "unused".into(), members))
    }

    #[tokio::test]
    async fn no_large_round_is_ahead_of_a_small_one_on_its_connection() {
        let (peer, config) = peer_and_caller().await;
        let links = Links::new(config.into(), watch::channel(<_>::default()).1, Handle::current());
        let post = |size, body: &'static [u8]| {
            tokio::spawn(links.bare(ServerId(1), size).unwrap().call(Recipient::Extents, body))
        };
        (0..8).for_each(|_| drop(post(RoundSize::Large, b"large")));
        let small = post(RoundSize::Small, b"small");
        for _ in 0..2 {
            let ahead = AtomicU64::new(0);
            let answer = move |_, _| {
                std::future::ready(Ok(ahead.fetch_add(1, Ordering::Relaxed).to_string().into()))
            };
            tokio::spawn(connection::serve(peer.accept().await.unwrap().0, |_| answer));
        }
        assert_eq!(small.await.unwrap().unwrap(), "0");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_lane_whose_bytes_are_not_taken_is_given_up() {
        use tokio::io::AsyncWriteExt;
        let (_deaf, config) = peer_and_caller().await;
        let links = Links::new(config.into(), watch::channel(<_>::default()).1, Handle::current());
        let dialer = links.dialer(ServerId(1), &links.link(ServerId(1)).unwrap());
        let (mut socket, entry) = (dialer.connect().await.unwrap(), vec![0; 64 << 20]);
        // The limit only turns a hang into a failure.
        let sent = tokio::time::timeout(60 * STALL, socket.write_all(&entry)).await.unwrap();
        assert_eq!(sent.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn a_lane_dials_again_when_its_peer_falls_silent_in_mid_handshake() {
        let (peer, mut config) = peer_and_caller().await;
        #[allow(deprecated, reason = "no handshake is finished, so any provider will do")]
        let tls = ClientConfig::builder().with_root_certificates(RootCertStore::empty());
        config.tls = Some(tls.with_no_client_auth().into());
        let links = Links::new(config.into(), watch::channel(<_>::default()).1, Handle::current());
        let calls = async {
            // The limit only turns a hang into a failure.
            for _ in 0..120 {
                let call = links.call_raw(ServerId(1), Lane::Layers, &Request::Ping, STALL).await;
                assert!(call.is_err());
            }
        };
        tokio::select! {
            _held = async { (peer.accept().await.unwrap(), peer.accept().await.unwrap()) } => {}
            () = calls => panic!("it never dialled again"),
        }
    }
}
