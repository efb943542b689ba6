//! Loopback proxies between the parties of a local cluster, which can be stalled, slowed or cut.

use crate::disturbances::Disturbances;
use forkwood_trees::ServerId;
use futures::future::OptionFuture;
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, tcp},
    sync::watch,
    task::JoinSet,
};

const CHUNK_BYTES: usize = 32 << 10;
/// The largest burst that passes a black hole. Heartbeats and questions are far smaller.
const BLACK_HOLE_BYTES: usize = 4000;
/// What a packet can carry through a tunnel, which is a little less than on Ethernet.
const TUNNEL_BYTES: usize = 1400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Clients,
    Server(ServerId),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Conditions {
    /// Stalled bytes arrive after the healing, as retransmitted packets would.
    requests_stalled: bool,
    replies_stalled: bool,
    /// A connection stalls at its first large request, as on a path that drops large packets.
    black_hole: bool,
    /// Either way, a connection stalls at its first burst that needs a full packet.
    loses_full_packets: bool,
    /// A connection stalls if it was opened when this was lower.
    forgotten: u64,
    /// Goes up each time that connections are forgotten, and is not healed.
    age: u64,
    /// How long each burst is on its way. A stall that begins meanwhile catches it.
    latency: Option<Duration>,
    /// For each connection and direction.
    bytes_per_s: Option<u64>,
    /// Connections end when this changes.
    cuts: u64,
    /// Where the server listens. Nowhere until it has been given an address.
    target: Option<SocketAddr>,
}

impl Conditions {
    fn healed(&self) -> Self {
        Self { cuts: self.cuts, age: self.age, target: self.target, ..Self::default() }
    }

    fn stall_request(&self, bytes: usize) -> bool {
        self.requests_stalled || self.black_hole && bytes > BLACK_HOLE_BYTES
    }

    /// For a connection that was opened under the conditions `then`.
    fn stall_either_way(&self, then: &Self, bytes: usize) -> bool {
        self.loses_full_packets && bytes > TUNNEL_BYTES || then.age < self.forgotten
    }
}

/// The connections that one party makes to one server.
struct Link {
    address: SocketAddr,
    conditions: watch::Sender<Conditions>,
    /// In both directions.
    bytes: Arc<AtomicU64>,
}

pub struct Network {
    links: BTreeMap<(Party, ServerId), Link>,
    listeners: JoinSet<()>,
    held_ports: Vec<TcpSocket>,
    disturbances: Arc<Disturbances>,
}

impl Network {
    /// Links for servers 1 to `servers`.
    pub(crate) async fn new(
        servers: ServerId,
        disturbances: Arc<Disturbances>,
    ) -> io::Result<Self> {
        let (links, listeners, held_ports) = Default::default();
        let mut network = Self { links, listeners, held_ports, disturbances };
        for from in (1..=servers.0).map(ServerId).map(Party::Server).chain([Party::Clients]) {
            for to in (1..=servers.0).map(ServerId).filter(|&to| from != Party::Server(to)) {
                network.add_link(from, to, None).await?;
            }
        }
        Ok(network)
    }

    /// Links for a server that calls the others, and that only clients call.
    pub(crate) async fn add_outsider(&mut self, id: ServerId) -> io::Result<()> {
        let of_clients = self.links.keys().filter(|(from, _)| *from == Party::Clients);
        for to in Vec::from_iter(of_clients.map(|&(_, to)| to)) {
            let target = self.links[&(Party::Clients, to)].conditions.borrow().target;
            self.add_link(Party::Server(id), to, target).await?;
        }
        self.add_link(Party::Clients, id, None).await
    }

    async fn add_link(
        &mut self,
        from: Party,
        to: ServerId,
        target: Option<SocketAddr>,
    ) -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (conditions, watched) = watch::channel(Conditions { target, ..Conditions::default() });
        let (address, bytes) = (listener.local_addr()?, Arc::<AtomicU64>::default());
        self.links.insert((from, to), Link { address, conditions, bytes: bytes.clone() });
        self.listeners.spawn(accept(listener, watched, bytes));
        Ok(())
    }

    /// What `from` dials to reach `to`.
    pub fn address(&self, from: Party, to: ServerId) -> SocketAddr {
        self.links[&(from, to)].address
    }

    pub fn dial_table(&self, from: ServerId) -> BTreeMap<ServerId, String> {
        let own = self.links.iter().filter(|((party, _), _)| *party == Party::Server(from));
        own.map(|(&(_, to), link)| (to, link.address.to_string())).collect()
    }

    /// All that this server and its peers have sent each other.
    pub fn peer_bytes(&self, server: ServerId) -> u64 {
        let is_own =
            |from, to| from == Party::Server(server) || from != Party::Clients && to == server;
        let own = self.links.iter().filter(|&(&(from, to), _)| is_own(from, to));
        own.map(|(_, link)| link.bytes.load(Relaxed)).sum()
    }

    /// Also holds the port without listening, so that no stranger takes it while the server is
    /// down.
    pub fn route(&mut self, server: ServerId, listens_at: SocketAddr) -> io::Result<()> {
        let holder = TcpSocket::new_v4()?;
        holder.set_reuseaddr(true)?;
        holder.bind(listens_at)?;
        self.held_ports.push(holder);
        self.change(|_, to| to == Party::Server(server), |link| link.target = Some(listens_at));
        Ok(())
    }

    /// Stalls every byte that travels a way for which `is_stalled(sender, receiver)` holds.
    pub fn stall(&self, is_stalled: impl Fn(Party, Party) -> bool) {
        self.stall_calls(&is_stalled);
        self.stall_replies(|caller, server| is_stalled(server, caller));
    }

    /// Stalls the replies to the calls that a party makes, until those connections are cut.
    pub fn stall_replies(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| link.replies_stalled = true);
    }

    /// Stalls the calls that a party makes, and not its replies to the calls of others.
    pub fn stall_calls(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| link.requests_stalled = true);
    }

    /// Ends [`stall_calls`](Self::stall_calls).
    pub fn release_calls(&self, between: impl Fn(Party, Party) -> bool) {
        self.change(between, |link| link.requests_stalled = false);
    }

    /// Stalls both ways between `servers` and the other servers. Clients still reach all.
    pub fn partition(&self, servers: &[ServerId]) {
        self.stall(|a, b| crosses(servers, a, b) || crosses(servers, b, a));
    }

    /// Ends all connections between servers, with what was stalled in them, and partitions anew.
    pub fn repartition(&self, servers: &[ServerId]) {
        for (&(from, to), link) in
            self.links.iter().filter(|((from, _), _)| *from != Party::Clients)
        {
            let to = Party::Server(to);
            let stalled = crosses(servers, from, to) || crosses(servers, to, from);
            self.disturbances.begin(None);
            link.conditions.send_modify(|now| {
                *now = Conditions {
                    requests_stalled: stalled,
                    replies_stalled: stalled,
                    cuts: now.cuts + 1,
                    ..now.healed()
                }
            });
        }
    }

    /// Stalls each connection at its first large request. Small ones pass until then.
    pub fn black_hole(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| link.black_hole = true);
    }

    /// As a link with too small an MTU does.
    pub fn lose_full_packets(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| link.loses_full_packets = true);
    }

    /// Stalls the connections that are open now, as a firewall that has forgotten them does.
    pub fn forget_connections(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| (link.age, link.forgotten) = (link.age + 1, link.age + 1));
    }

    pub fn delay(&self, between: impl Fn(Party, Party) -> bool, latency: Duration) {
        self.disturb(between, |link| link.latency = Some(latency));
    }

    pub fn throttle(&self, between: impl Fn(Party, Party) -> bool, bytes_per_s: u64) {
        self.disturb(between, |link| link.bytes_per_s = Some(bytes_per_s));
    }

    /// Ends connections, and loses what was stalled in them. New ones get their replies.
    pub fn cut(&self, between: impl Fn(Party, Party) -> bool) {
        self.disturb(between, |link| (link.cuts, link.replies_stalled) = (link.cuts + 1, false));
    }

    pub fn heal(&self) {
        self.change(|_, _| true, |link| *link = link.healed());
    }

    pub fn is_clear(&self) -> bool {
        let mut all = self.links.values().map(|link| *link.conditions.borrow());
        all.all(|conditions| conditions == conditions.healed())
    }

    fn disturb(&self, between: impl Fn(Party, Party) -> bool, change: impl Fn(&mut Conditions)) {
        self.disturbances.begin(None);
        self.change(between, change);
    }

    fn change(&self, between: impl Fn(Party, Party) -> bool, change: impl Fn(&mut Conditions)) {
        for (&(from, to), link) in &self.links {
            if between(from, Party::Server(to)) {
                link.conditions.send_modify(&change);
            }
        }
    }
}

/// Whether the way leads from one of `servers` to a server that is not among them.
pub fn crosses(servers: &[ServerId], from: Party, to: Party) -> bool {
    matches!((from, to), (Party::Server(from), Party::Server(to))
        if servers.contains(&from) && !servers.contains(&to))
}

async fn accept(
    listener: TcpListener,
    conditions: watch::Receiver<Conditions>,
    bytes: Arc<AtomicU64>,
) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                drop(connections.spawn(relay(caller, conditions.clone(), bytes.clone())))
            }
            // Out of file descriptors, until some connection ends.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn relay(
    mut caller: TcpStream,
    conditions: watch::Receiver<Conditions>,
    bytes: Arc<AtomicU64>,
) -> io::Result<()> {
    let then = *conditions.borrow();
    let Conditions { cuts, target: Some(target), .. } = then else { return Ok(()) };
    let mut server = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_server, to_server)) = (caller.split(), server.split());
    let mut watched = conditions.clone();
    tokio::select! {
        biased;
        _ = watched.wait_for(|now| now.cuts != cuts) => Ok(()),
        end = pump(from_caller, to_server, conditions.clone(), then, &bytes, Conditions::stall_request) => end,
        end = pump(from_server, to_caller, conditions, then, &bytes, |now, _| now.replies_stalled) => end,
    }
}

async fn pump(
    mut from: tcp::ReadHalf<'_>,
    mut to: tcp::WriteHalf<'_>,
    mut conditions: watch::Receiver<Conditions>,
    then: Conditions,
    bytes: &AtomicU64,
    is_stalled: fn(&Conditions, usize) -> bool,
) -> io::Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    loop {
        // The end of a connection is stalled like its bytes.
        let length = from.read(&mut chunk).await.unwrap_or(0);
        let latency = conditions.borrow().latency;
        OptionFuture::from(latency.map(tokio::time::sleep)).await;
        let passes =
            |now: &Conditions| !is_stalled(now, length) && !now.stall_either_way(&then, length);
        let now = *conditions.wait_for(passes).await.map_err(io::Error::other)?;
        if length == 0 || now.cuts != then.cuts {
            return Ok(());
        }
        if let Some(bytes_per_s) = now.bytes_per_s {
            tokio::time::sleep(Duration::from_secs_f64(length as f64 / bytes_per_s as f64)).await;
        }
        to.write_all(&chunk[..length]).await?;
        bytes.fetch_add(length as u64, Relaxed);
    }
}
