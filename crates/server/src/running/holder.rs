//! A server that only holds extents. It speaks to its peers, and to no client.

use crate::{
    ServerConfig,
    gauges::memory::Memory,
    monitor::{self, HolderMonitor},
    running::full_disk::once_there_is_room,
    running::listener::{Entrance, Failure, Listener, PEER_STREAM_WINDOW_BYTES, until_void},
    settings::credentials::Access,
    state::{limiting::Limiter, status, tasks::Tasks},
    transport::{
        gate::{Gate, Pass},
        lobby::HANDSHAKE_TIMEOUT,
    },
};
use forkwood_proto::{
    proto::ServerStatus,
    wire::{self, Counted, Socket, Traffic},
};
use forkwood_replica::{HolderServer, PeerName, PeerService, ReplicaConfig, StatusSource};
use forkwood_sched::Lanes;
use forkwood_spread::connection::{DELIVERY_TIMEOUT, RoundSize};
use forkwood_trees::Result;
use hyper::server::conn::http2;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    runtime::Handle,
    time::timeout,
};

/// A peer that has lost power never closes its connections.
const PING_PERIOD: Duration = Duration::from_secs(60);
/// A holder has a few busy fork servers, and each sends its small rounds on one connection.
const MOST_ANSWERING_THREADS: usize = 4;

struct PeersOnly {
    service: PeerService,
    tasks: Tasks,
    traffic: Arc<Traffic>,
    /// For the connections of small rounds.
    lanes: Lanes,
}

pub(crate) async fn serve(
    config: &ServerConfig,
    mut replica_config: ReplicaConfig,
    limiter: Arc<Limiter>,
    gate: Option<Arc<Gate>>,
    monitor: monitor::Listener,
) -> Result<()> {
    // It pulls its slices and extents, so most of what it receives comes by what it dials.
    let traffic = replica_config.dialled_traffic.clone();
    if let Some(own) = &mut replica_config.holder {
        own.process =
            status_source(config.clone(), limiter, traffic.clone(), gate.clone(), monitor.address);
    }
    let (tasks, _owner) = Tasks::new();
    let holder = tokio::select! {
        biased;
        started = once_there_is_room(HolderServer::start, replica_config) => Arc::new(started?),
        never = monitor.run_while_starting(&tasks) => match never {},
    };
    gate.iter().try_for_each(|gate| gate.check_may_start(config))?;
    // Until now it refused connections, so that readers turned to another copy at once.
    let listener = Listener::bind(config, gate).await?;
    let pages = HolderMonitor { config: config.clone(), holder: holder.clone() };
    let monitoring = monitor.run(Arc::new(pages), tasks.clone());
    let cores = Handle::current().metrics().num_workers();
    let lanes = Lanes::start("answers", cores.min(MOST_ANSWERING_THREADS))?;
    let entrance = PeersOnly { service: holder.peer_service(), tasks, traffic, lanes };
    tracing::info!(id = config.id.0, address = config.member()?.address, "holding");
    tokio::select! {
        failure = holder.stopped() => Err(failure),
        () = listener.run(Arc::new(entrance)) => Ok(()),
        () = monitoring => Ok(()),
    }
}

fn status_source(
    config: ServerConfig,
    limiter: Arc<Limiter>,
    traffic: Arc<Traffic>,
    gate: Option<Arc<Gate>>,
    monitor: SocketAddr,
) -> StatusSource {
    let memory = Memory::new(config.memory_bytes(), config.release_memory);
    let (started, cores) = (Instant::now(), Handle::current().metrics().num_workers() as u32);
    StatusSource(Arc::new(move || {
        memory.measure();
        ServerStatus {
            cores,
            revoked: gate.iter().flat_map(|gate| gate.revoked()).collect(),
            ..status::of_process(&config, &limiter, &memory, &traffic, started, monitor)
        }
    }))
}

impl Entrance for PeersOnly {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(&Handle::current(), task);
    }

    fn traffic(&self) -> Arc<Traffic> {
        self.traffic.clone()
    }

    async fn admit(self: Arc<Self>, tls: Option<Arc<Gate>>, tcp: Counted) -> Result<(), Failure> {
        match tls {
            Some(tls) => {
                let (identity, pass, socket) = tls.admit(tcp).await?;
                identity.require(Access::Peer)?;
                let service = self.service.for_caller(Some(PeerName(identity.name.into())));
                let sorting = self.clone().sort(service, Some(pass), socket, |it| it.get_mut().0);
                self.spawn(logged(sorting));
            }
            None => {
                let service = self.service.for_caller(None);
                self.spawn(logged(self.clone().sort(service, None, tcp, |tcp| tcp)));
            }
        }
        Ok(())
    }
}

impl PeersOnly {
    /// Serves a connection by its first byte, which nothing has read yet.
    async fn sort<S: Socket + 'static>(
        self: Arc<Self>,
        service: PeerService,
        pass: Option<Pass>,
        socket: S,
        tcp_of: fn(&mut S) -> &mut Counted,
    ) -> Result<(), Failure> {
        let mut socket = BufReader::with_capacity(1, socket);
        let size = RoundSize::of_connection(timeout(HANDSHAKE_TIMEOUT, socket.fill_buf()).await??);
        let (tcp, mut runtime) = (tcp_of(socket.get_mut()), Handle::current());
        if size.is_some() {
            tcp.give_up_after(DELIVERY_TIMEOUT);
        }
        if size == Some(RoundSize::Small) {
            runtime = self.lanes.least_busy().clone();
            let _entered = runtime.enter();
            tcp.move_to_this_runtime()?;
        }
        let socket: Box<dyn Socket> = Box::new(socket);
        let serving = async move {
            match size {
                Some(_) => Ok(service.serve_rpc(socket).await?),
                None => serve_grpc(service, socket).await,
            }
        };
        let while_valid = async {
            tokio::select! {
                biased;
                void = until_void(pass) => Err(void),
                ended = serving => ended,
            }
        };
        self.tasks.spawn_on(&runtime, logged(while_valid));
        Ok(())
    }
}

async fn logged(serving: impl Future<Output = Result<(), Failure>>) {
    if let Err(error) = serving.await {
        tracing::debug!("connection ended: {error}");
    }
}

async fn serve_grpc(service: PeerService, socket: Box<dyn Socket>) -> Result<(), Failure> {
    let routes = TowerToHyperService::new(service.routes().prepare());
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_PERIOD)
        .keep_alive_timeout(PING_PERIOD)
        .initial_stream_window_size(PEER_STREAM_WINDOW_BYTES)
        .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(wire::MAX_STREAMS)
        .max_pending_accept_reset_streams(wire::MAX_STREAMS as usize)
        .serve_connection(TokioIo::new(socket), routes);
    Ok(connection.await?)
}
