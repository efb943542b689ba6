//! Accepting connections, learning who is at the other end, and speaking HTTP/2 with them.

use crate::{
    ServerConfig,
    admission::{Holder, Pulse},
    api::calls::Router,
    settings::{
        config::Sizes,
        credentials::{Access, Identity},
    },
    state::node::Caller,
    transport::{
        cork::Corked,
        gate::{Gate, Pass},
        intake::{Intake, RESET_STREAM_LIFE, RESET_STREAMS},
        lobby::{Guest, HANDSHAKE_TIMEOUT, Lobby},
        sockets::{accept, bind},
        writes::Audience,
    },
};
use bytes::Bytes;
use forkwood_proto::wire::{self, Counted, Socket, Traffic, Window};

use forkwood_replica::PeerName;
use forkwood_spread::connection::RoundSize;
use forkwood_store::Share;
use forkwood_trees::Result;
use h2::{Ping, PingPong};
use parking_lot::Mutex;
use rustix::{
    io::ioctl_fionread,
    net::{RecvFlags, recv},
};
use std::{
    error::Error,
    future::poll_fn,
    io::ErrorKind,
    sync::Arc,
    task::{Poll, ready},
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Interest},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    time::{sleep, timeout},
};

/// For each thread, before all other tasks get a turn. A rush then waits in line, and
/// not in front of the open connections, whose clients would take the server for dead.
const ACCEPTS_PER_ROUND: usize = 16;
/// The first byte of a TLS record of the handshake.
const TLS_HANDSHAKE: u8 = 22;
/// Peers move whole layers, and are trusted with the memory.
pub(crate) const PEER_STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// HTTP/2's own bookkeeping for the small frames of one poll, after which the intake takes them.
const SMALL_FRAMES_BYTES: usize = 16 << 20;
/// What TLS may hold for a client that does not read.
const TLS_BUFFER_BYTES: usize = 32 << 10;

/// A connection is pinged this often, and closed if the answer takes as long.
const PING_PERIOD: Duration = Duration::from_secs(60);
/// While claims wait for memory, it is pinged this often.
const SHORTEST_PING_PERIOD: Duration = Duration::from_millis(500);

pub(crate) type Failure = Box<dyn Error + Send + Sync>;

/// What a server does with its connections.
pub(crate) trait Entrance: Send + Sync + 'static {
    /// The task ends with the server.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static);

    fn traffic(&self) -> Arc<Traffic>;

    /// Shakes hands, and leaves the connection to a task of its own.
    fn admit(
        self: Arc<Self>,
        tls: Option<Arc<Gate>>,
        tcp: Counted,
    ) -> impl Future<Output = Result<(), Failure>> + Send;
}

impl Entrance for Router {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.node.spawn(task);
    }

    fn traffic(&self) -> Arc<Traffic> {
        self.node.traffic.clone()
    }

    async fn admit(self: Arc<Self>, tls: Option<Arc<Gate>>, tcp: Counted) -> Result<(), Failure> {
        admit(self, tls, tcp).await
    }
}

pub(crate) struct Listener {
    tcp: TcpListener,
    tls: Option<Arc<Gate>>,
    sizes: Sizes,
}

impl Listener {
    pub async fn bind(config: &ServerConfig, tls: Option<Arc<Gate>>) -> Result<Self> {
        let address = config.listen.as_ref().unwrap_or(&config.member()?.address);
        Ok(Self { tcp: bind(address, config).await?, tls, sizes: config.sizes() })
    }

    pub async fn run(self, entrance: Arc<impl Entrance>) {
        let sizes = &self.sizes;
        let lobby = Lobby::new(sizes.lobby_places as usize, sizes.handshakes as usize);
        let round = ACCEPTS_PER_ROUND * Handle::current().metrics().num_workers();
        for accepted in (0..round).cycle() {
            if accepted == 0 {
                tokio::task::yield_now().await;
            }
            let (tcp, from) = accept(&self.tcp).await;
            let guest = lobby.enter(from.ip()).await;
            let (tls, shared) = (self.tls.clone(), entrance.clone());
            entrance.spawn(async move {
                let admitted = tokio::select! {
                    biased;
                    admitted = wait_and_admit(shared, tls, tcp, &guest) => admitted,
                    () = guest.until_turned_out() => Err("too many wait for a handshake".into()),
                };
                if let Err(error) = admitted {
                    tracing::debug!(%from, "connection refused: {error}");
                }
            });
        }
    }
}

async fn wait_and_admit(
    entrance: Arc<impl Entrance>,
    tls: Option<Arc<Gate>>,
    tcp: TcpStream,
    guest: &Guest,
) -> Result<(), Failure> {
    // Tokio takes an accepted socket for ready without asking the kernel, so it is registered afresh.
    let tcp = TcpStream::from_std(tcp.into_std()?)?;
    timeout(HANDSHAKE_TIMEOUT, until_it_has_spoken(&tcp)).await??;
    let tcp = Counted::new(tcp, entrance.traffic())?;
    let received_bytes = tcp.received_bytes();
    let admit = move || async move {
        // After a rush, the line is full of callers who have given up. To spend a handshake on each
        // would keep those behind them waiting until they give up too.
        until_it_has_spoken(tcp.get_ref()).await?;
        entrance.admit(tls, tcp).await
    };
    // Boxed only now, since it takes kilobytes.
    guest.in_turns(Box::pin(admit()), &received_bytes).await?.inspect(|()| guest.note_entry())
}

/// Waits for a caller's first bytes, and for all of them if they start a handshake's record. Who
/// says less takes nobody's turn.
async fn until_it_has_spoken(tcp: &TcpStream) -> Result<(), Failure> {
    let look = || {
        let mut head = [0; 5];
        let (_, peeked) = recv(tcp, &mut head, RecvFlags::PEEK)?;
        let record_bytes = 5 + u64::from(u16::from_be_bytes([head[3], head[4]]));
        let is_cut =
            head[0] == TLS_HANDSHAKE && (peeked < 5 || ioctl_fionread(tcp)? < record_bytes);
        if is_cut { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
    };
    loop {
        if tcp.ready(Interest::READABLE).await?.is_read_closed() {
            return Err("it has hung up".into());
        }
        match tcp.try_io(Interest::READABLE, look) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            looked => return Ok(looked?),
        }
    }
}

async fn admit(router: Arc<Router>, tls: Option<Arc<Gate>>, tcp: Counted) -> Result<(), Failure> {
    let node = router.node.clone();
    let here = |who: Identity| if node.config.mirror.is_some() { who.on_mirror() } else { who };
    let Some(tls) = tls else {
        tcp.hold_little_unsent();
        return admit_client(router, here(Identity::local()), None, Box::new(tcp));
    };
    let (identity, pass, mut socket) = tls.admit(tcp).await?;
    let (identity, pass) = (here(identity), Some(pass));
    if !identity.roles.contains(&Access::Peer) {
        socket.get_ref().0.hold_little_unsent();
        socket.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        return admit_client(router, identity, pass, Box::new(socket));
    }
    // On the replica's runtime, so that heartbeats never wait behind forks.
    let runtime = node.replica.runtime();
    let moved = runtime.enter();
    socket.get_mut().0.move_to_this_runtime()?;
    drop(moved);
    let connection = node.admission.account(&identity).trusted_holder();
    let caller = caller(identity, connection);
    let serving =
        serve_connection(router, caller, pass, Box::new(socket), PEER_STREAM_WINDOW_BYTES);
    node.spawn_on(runtime, serving);
    Ok(())
}

fn admit_client(
    router: Arc<Router>,
    who: Identity,
    pass: Option<Pass>,
    socket: Box<dyn Socket>,
) -> Result<(), Failure> {
    let node = router.node.clone();
    let seat = node.admission.account(&who).admit_connection(&who)?;
    let caller = caller(who, seat.holder().clone());
    node.spawn(async move {
        serve_connection(router, caller, pass, socket, wire::STREAM_WINDOW_BYTES).await;
        drop(seat);
    });
    Ok(())
}

fn caller(identity: Identity, connection: Arc<Holder>) -> Caller {
    let account = connection.account.clone();
    let audience = Audience::of(&identity);
    Caller { account, connection, audience, identity: Arc::new(identity), cpu: Share::default() }
}

async fn serve_connection(
    router: Arc<Router>,
    caller: Caller,
    pass: Option<Pass>,
    socket: Box<dyn Socket>,
    window_bytes: u32,
) {
    let is_peer = caller.identity.roles.contains(&Access::Peer);
    let mut intake = Intake::new((!is_peer).then(|| caller.connection.clone()));
    let serving = async {
        let mut socket = BufReader::with_capacity(1, socket);
        if is_peer
            && RoundSize::of_connection(timeout(HANDSHAKE_TIMEOUT, socket.fill_buf()).await??)
                .is_some()
        {
            let name = Some(PeerName(caller.identity.name.as_str().into()));
            return Ok(router
                .node
                .replica
                .peer_service()
                .for_caller(name)
                .serve_rpc(socket)
                .await?);
        }
        let socket = Corked::new(Box::new(socket), caller.connection.clone());
        let handshake = h2::server::Builder::new()
            .initial_window_size(window_bytes)
            .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(wire::MAX_STREAMS)
            .max_send_buffer_size(window_bytes as usize)
            .max_concurrent_reset_streams(RESET_STREAMS)
            .reset_stream_duration(RESET_STREAM_LIFE)
            .max_header_list_size(8 << 10)
            .data_frame_budget(SMALL_FRAMES_BYTES)
            // A client may well cancel all its calls at once.
            .max_pending_accept_reset_streams(wire::MAX_STREAMS as usize)
            .handshake::<_, Bytes>(socket.clone());
        let mut connection = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let pings = connection.ping_pong().expect("the pings are taken only here");
        let window = Mutex::new(Window::default());
        let calls = poll_fn(|cx| {
            let mut is_first = true;
            while let Poll::Ready(call) = connection.poll_accept(cx) {
                let Some(call) = call else { return Poll::Ready(Ok(())) };
                let (request, respond) = call?;
                let request = request.map(|body| intake.take_on(body));
                router.start(&caller, request, respond, std::mem::take(&mut is_first));
            }
            let mut window = window.lock();
            window.note_received(intake.settle()?, Instant::now());
            let set = |bytes| connection.set_initial_window_size(bytes);
            if !is_peer && window.adjust(|| intake.room_per_stream_bytes(), set) {
                // A client that was slow to answer its first ping may be near after all.
                caller.connection.pulse.wanted.notify_one();
                cx.waker().wake_by_ref();
            }
            ready!(socket.poll_uncork(cx))?;
            Poll::<Result<(), Failure>>::Pending
        });
        tokio::select! {
            biased;
            ended = calls => ended,
            dead = until_dead(pings, &caller.connection.pulse, &window) => Err(dead),
        }
    };
    let ended = tokio::select! {
        // Only `serving` reads and writes the socket, so nothing passes after a revocation.
        biased;
        void = until_void(pass) => Err(void),
        ended = serving => ended,
        evicted = caller.connection.until_evicted() => Err(evicted.into()),
    };
    caller.connection.pulse.await_answer();
    if let Err(error) = ended {
        tracing::debug!(client = caller.identity.name, "connection ended: {error}");
    }
}

pub(crate) async fn until_void(pass: Option<Pass>) -> Failure {
    match pass {
        Some(pass) => forkwood_sched::when_woken(pass.until_void()).await.into(),
        None => std::future::pending().await,
    }
}

/// Returns once the other end has gone deaf. Its forks stay, for as long as their leases.
async fn until_dead(mut pings: PingPong, pulse: &Pulse, window: &Mutex<Window>) -> Failure {
    loop {
        let pinged = Instant::now();
        pulse.await_answer();
        match timeout(PING_PERIOD, pings.ping(Ping::opaque())).await {
            Ok(Ok(_)) => pulse.note_answer(),
            Ok(Err(error)) => return error.into(),
            Err(_) => return "it does not answer pings".into(),
        }
        window.lock().note_round_trip(pinged.elapsed());
        let due = async {
            sleep(SHORTEST_PING_PERIOD).await;
            timeout(PING_PERIOD, pulse.wanted.notified()).await
        };
        tokio::select! {
            _ = due => {}
            () = pulse.awaited.notified() => {}
        }
    }
}
