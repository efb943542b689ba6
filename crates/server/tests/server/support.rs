//! A cluster for one test, with a proxy in front of each server that only clients go through.

use crate::proxy::Proxy;
use forkwood_client::{Client, ClientConfig, Fork, proto};
use forkwood_cluster::{Authority, Seeding};
use forkwood_control::FirstHolders;
use forkwood_server::{HolderSettings, Limits, Member, Role, ServerConfig, credentials::Access};
use forkwood_store::load::Seeded;
use forkwood_trees::{ExtentLevel, Field, Genesis, Result, ServerId, TreeId, Write};
use std::{collections::BTreeSet, fs, net::TcpListener, ops::Range, time::Duration};
use tempfile::TempDir;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

type Running = (oneshot::Sender<()>, JoinHandle<Result<()>>);

pub struct Cluster {
    pub configs: Vec<ServerConfig>,
    pub proxies: Vec<Proxy>,
    running: Vec<Option<Running>>,
    authority: Authority,
    pub dir: TempDir,
}

impl Cluster {
    pub async fn of(servers: u64) -> Self {
        Self::with_limits(servers, Limits::default()).await
    }

    pub async fn with_limits(servers: u64, limits: Limits) -> Self {
        Self::configured(servers, 0, |config| config.limits = limits.clone()).await
    }

    pub async fn configured(voters: u64, followers: u64, edit: impl Fn(&mut ServerConfig)) -> Self {
        Self::founded_on(&Genesis::default(), voters, followers, edit).await
    }

    pub async fn founded_on(
        genesis: &Genesis,
        voters: u64,
        followers: u64,
        edit: impl Fn(&mut ServerConfig),
    ) -> Self {
        Self::named("test", genesis, (voters, followers), edit).await
    }

    pub async fn named(
        cluster_name: &str,
        genesis: &Genesis,
        (voters, followers): (u64, u64),
        edit: impl Fn(&mut ServerConfig),
    ) -> Self {
        let servers = voters + followers;
        let dir = TempDir::new().unwrap();
        let authority = Authority::create(&dir.path().join("authority"), cluster_name).unwrap();
        // A loopback address of its own, so that nothing else takes a port between its two binds.
        let [.., a, b] = std::process::id().to_be_bytes();
        static CLUSTERS: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
        let nth = 1 + CLUSTERS.fetch_add(1, std::sync::atomic::Ordering::Relaxed) % 254;
        let host = format!("127.{nth}.{a}.{b}");
        let ports: Vec<_> = (0..servers).map(|_| TcpListener::bind((&*host, 0)).unwrap()).collect();
        let member = |(port, id): (TcpListener, u64)| Member {
            id: ServerId(id),
            address: port.local_addr().unwrap().to_string(),
            role: if id <= voters { Role::Voter } else { Role::Follower },
        };
        let members: Vec<_> = ports.into_iter().zip(1..).map(member).collect();
        let (configs, proxies, running) = Default::default();
        let mut cluster = Self { configs, proxies, running, authority, dir };
        for Member { id, address, .. } in &members {
            let (home, name) = (cluster.dir.path(), format!("node-{id}"));
            let mut config =
                ServerConfig::new(cluster_name.into(), *id, home.join(&name), members.clone());
            let hosts = &[host.clone(), forkwood_server::cluster_uri(cluster_name)];
            let files = cluster.authority.issue(home, &name, Access::Peer, hosts, 1).unwrap();
            config.tls = Some(files.beside(&home.join("server.toml")));
            // Many tests stop a server to lose its forks.
            config.stop_wait_ms = Some(0);
            edit(&mut config);
            cluster.configs.push(config);
            cluster.proxies.push(Proxy::to(address).await);
            cluster.running.push(None);
        }
        cluster.found(genesis);
        (1..=servers).for_each(|id| cluster.start(id));
        let client = cluster.admin().await;
        for id in 1..=servers {
            until(async || {
                client.refresh_servers().await.unwrap();
                client.status_of(id).await.is_ok_and(|status| status.ready)
            })
            .await;
        }
        cluster
    }

    /// With one copy of the base for each zone of holders, if there are any.
    fn found(&self, genesis: &Genesis) {
        let mut first = FirstHolders { extent_level: ExtentLevel::MIN, ..FirstHolders::default() };
        for config in &self.configs {
            let own = config.replica_config().unwrap().holder;
            first.holders.extend(own.map(|own| (config.id, own.site)));
        }
        match BTreeSet::from_iter(first.holders.values().map(|site| &site.zone)).len() {
            0 => first = FirstHolders::default(),
            zones => {
                first.settings.copies = zones as u8;
                first.settings.width = (first.holders.len() / zones) as u16;
            }
        }
        let seeding = Seeding::new(genesis, 256, Seeded::new(genesis).unwrap(), &first).unwrap();
        for config in &self.configs {
            let share = seeding.share_of(config.member().unwrap());
            let create = |options: &_| seeding.create(&share, (&config.data_dir, options), &|_| ());
            forkwood_server::found_with(config, first.clone(), create, |_| Ok(())).unwrap();
        }
    }

    pub fn start(&mut self, id: u64) {
        let (stop, stopped) = oneshot::channel();
        let config = self.configs[id as usize - 1].clone();
        let serving = forkwood_server::serve(config, async { stopped.await.unwrap_or_default() });
        let serving = async move { serving.await.inspect_err(|it| eprintln!("server {id}: {it}")) };
        self.running[id as usize - 1] = Some((stop, tokio::spawn(serving)));
    }

    pub async fn stop(&mut self, id: u64) {
        let (stop, serving) = self.running[id as usize - 1].take().unwrap();
        drop(stop);
        serving.await.unwrap().unwrap();
        self.until_unlocked(id).await;
    }

    pub async fn until_unlocked(&self, id: u64) {
        let dir = &self.configs[id as usize - 1].data_dir;
        until(async || fs::File::open(dir).unwrap().try_lock().is_ok()).await;
    }

    pub fn proxy(&self, id: u64) -> &Proxy {
        &self.proxies[id as usize - 1]
    }

    /// Patient with a silent server, since tests share their machine.
    pub fn client_config(&self, name: &str, role: Access) -> ClientConfig {
        let dir = TempDir::new_in(self.dir.path()).unwrap().keep();
        let names =
            Vec::from_iter((role == Access::Peer).then(|| forkwood_server::cluster_uri("test")));
        let files = self.authority.issue(&dir, name, role, &names, 1).unwrap();
        let servers: Vec<_> = self.configs[0].members.iter().map(|m| m.address.clone()).collect();
        ClientConfig {
            via: servers.iter().cloned().zip(self.proxies.iter().map(Proxy::address)).collect(),
            servers,
            tls: self.configs[0].tls.is_some().then(|| files.beside(&dir.join("client.toml"))),
            liveness_ms: 10_000,
            retry_ms: 30_000,
            ..ClientConfig::default()
        }
    }

    pub async fn client(&self, name: &str, role: Access) -> Client {
        Client::connect(&self.client_config(name, role)).await.unwrap()
    }

    pub async fn admin(&self) -> Client {
        self.client("admin", Access::Admin).await
    }

    /// An admin that goes past the proxies, and so can tell a dead server from a broken link.
    pub async fn direct_client(&self) -> Client {
        let config = self.client_config("admin", Access::Admin);
        Client::connect(&ClientConfig { via: Default::default(), ..config }).await.unwrap()
    }

    /// An ordinary gRPC channel to server 1.
    pub async fn channel(&self, name: &str, role: Access) -> Channel {
        self.channel_to(1, name, role).await
    }

    pub async fn channel_to(&self, id: u64, name: &str, role: Access) -> Channel {
        self.endpoint(id, name, role).connect().await.unwrap()
    }

    pub fn endpoint(&self, id: u64, name: &str, role: Access) -> Endpoint {
        let ClientConfig { servers, tls, .. } = self.client_config(name, role);
        let (files, read) = (tls.unwrap(), |path| fs::read(path).unwrap());
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(read(files.ca)))
            .identity(Identity::from_pem(read(files.cert), read(files.key)));
        let address = &servers[id as usize - 1];
        let endpoint = Channel::from_shared(format!("https://{address}")).unwrap();
        endpoint.tls_config(tls).unwrap()
    }
}

/// A fork's stream as generated code drives it.
pub struct RawFork {
    requests: mpsc::UnboundedSender<proto::ForkRequest>,
    responses: tonic::Streaming<proto::ForkResponse>,
}

impl RawFork {
    pub async fn start(channel: &Channel, first: proto::ForkRequest) -> Self {
        let (requests, mut queue) = mpsc::unbounded_channel();
        requests.send(first).unwrap();
        let mut stub = proto::forkwood_client::ForkwoodClient::new(channel.clone());
        let call = stub.fork(futures::stream::poll_fn(move |cx| queue.poll_recv(cx)));
        Self { requests, responses: call.await.unwrap().into_inner() }
    }

    /// Also gives the fork's id.
    pub async fn open(channel: &Channel) -> (Self, Vec<u8>) {
        let open = proto::ForkRequest { open: Some(Default::default()), ..Default::default() };
        let mut fork = Self::start(channel, open).await;
        let id = fork.next().await.unwrap().opened.unwrap().fork;
        (fork, id)
    }

    pub async fn resume(channel: &Channel, fork: &[u8], acked: u64) -> Self {
        let resume = Some(proto::Resume { fork: fork.into(), ..Default::default() });
        Self::start(channel, proto::ForkRequest { resume, acked, ..Default::default() }).await
    }

    pub fn send(&self, seq: u64, ops: impl IntoIterator<Item = proto::op::Op>) {
        let ops = ops.into_iter().map(|op| proto::Op { op: Some(op) }).collect();
        self.requests.send(proto::ForkRequest { seq, ops, ..Default::default() }).unwrap();
    }

    pub fn send_request(&self, request: proto::ForkRequest) {
        self.requests.send(request).unwrap();
    }

    pub async fn next(&mut self) -> Result<proto::ForkResponse> {
        let next = self.responses.message().await.map(Option::unwrap);
        next.map_err(|status| forkwood_client::wire::from_status(&status).unwrap())
    }
}

pub fn raw_notes(keys: Vec<u8>) -> proto::op::Op {
    proto::op::Op::Write(proto::Write { trees: vec![proto::Items { keys, ..Default::default() }] })
}

pub fn notes(values: Range<u64>) -> Write {
    Write::default().with(TreeId::NOTES, values.map(Field::from))
}

pub async fn note_count(fork: &Fork) -> u64 {
    fork.sizes().await.unwrap()[TreeId::NOTES.at()]
}

pub async fn counter(client: &Client, id: u64, name: &str) -> u64 {
    client.status_of(id).await.unwrap().counters[name]
}

/// The deadline only turns a hang into a failure.
pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("the condition never held");
}

/// The address of the first server's monitor.
pub struct Monitor(String);

impl Monitor {
    pub async fn of(cluster: &Cluster) -> Self {
        Self(cluster.admin().await.status_of(1).await.unwrap().monitor)
    }

    /// What it serves at `path`, headers and all.
    pub async fn page(&self, path: &str) -> String {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let mut socket = tokio::net::TcpStream::connect(&self.0).await.unwrap();
        let request = format!("GET /{path} HTTP/1.1\r\nhost: localhost\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut text = String::new();
        socket.read_to_string(&mut text).await.unwrap();
        text
    }

    pub async fn gauges<const N: usize>(&self, names: [&str; N]) -> [u64; N] {
        let metrics = self.page("metrics").await;
        names.map(|name| {
            let line = metrics.lines().find(|line| line.starts_with(&format!("forkwood_{name}")));
            line.unwrap().rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() as u64
        })
    }
}

pub async fn monitor_page(cluster: &Cluster, path: &str) -> String {
    Monitor::of(cluster).await.page(path).await
}

/// One of the first server's metrics.
#[allow(dead_code, reason = "only the tests of memory use it")]
pub async fn gauge(cluster: &Cluster, name: &str) -> u64 {
    Monitor::of(cluster).await.gauges([name]).await[0]
}

pub fn holder_in(zone: u64) -> Option<HolderSettings> {
    Some(HolderSettings { zone: zone.to_string(), disk_bytes: None })
}

/// The alternative names of a server of the test's cluster.
pub fn server_names(host: &str) -> [String; 2] {
    [host.into(), forkwood_server::cluster_uri("test")]
}
