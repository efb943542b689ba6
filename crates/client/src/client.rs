//! Finding a cluster's servers, and getting a call to one that can take it.

mod seeds;

use crate::requests::cut_into_requests;
use crate::{
    ClientConfig, RequestTimes, Server,
    connection::{Dialer, Failure},
    distance,
    doubts::Doubts,
    proto,
    remembered::Remembered,
    servers::{Link, Purpose},
    transit::UsualTransit,
    turns::{Failed, Round, Turn, first_answer},
    wire::{self, Broken, Response, ResponseBody, Weight},
};
use forkwood_trees::{Answer, BlockNumber, Code, Genesis, Op, Parent, Read, Result};
use futures::{StreamExt, stream};
use parking_lot::{Mutex, RwLock};
use prost::Message;
use seeds::{compare_seeds, hear_late_seed, seeds};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A call that finds the list of servers older than this has it fetched again, without waiting.
pub(crate) const SERVER_LIST_LIFE: Duration = Duration::from_secs(30);
/// The same while the chain is followed, which must go on however fast the servers are replaced.
pub(crate) const FOLLOWING_LIST_LIFE: Duration = Duration::from_secs(2);
/// How long a list is trusted if its servers take no call, or if it is the first, from a server
/// that has just started and does not know what all others offer.
pub(crate) const SHORT_LIST_LIFE: Duration = Duration::from_secs(1);
/// Servers of release 0.1 do not tell theirs.
const DEFAULT_LEASE_MS: u64 = 60_000;

/// The requests of one long list of reads that share a round trip.
const READS_IN_FLIGHT: usize = 4;

/// A handle to a cluster. Clones share their connections, which are opened when first needed.
#[derive(Clone)]
pub struct Client {
    pub(crate) cluster: Arc<Cluster>,
    only: Option<u64>,
    /// Whether it takes a block that is pruned elsewhere to the archives.
    pub(crate) asks_archives: bool,
}

pub(crate) struct Cluster {
    pub dialer: Arc<Dialer>,
    pub runtime: tokio::runtime::Handle,
    pub protocol_revision: AtomicU32,
    /// The shortest that any server has described.
    lease_ms: AtomicU64,
    genesis: Genesis,
    links: RwLock<Vec<Arc<Link>>>,
    /// When the list was last asked for, and how long it may be used at most.
    list_age: Mutex<(Instant, Duration)>,
    /// Unless the servers knew most writes of its last fork, a client is taken for a builder.
    pub builds: AtomicBool,
    /// What the caller has said of that, which stands.
    pub said_it_builds: Mutex<Option<bool>>,
    pub may_publish: bool,
    /// The number after that of the newest block which has had to be read from an archive.
    pub archived_below: AtomicU64,
    /// When the list was last fetched in search of an archive. Held meanwhile, so that others wait.
    pub sought_archives: tokio::sync::Mutex<Option<Instant>>,
    /// When the sums began, and the sums. `None` until the caller first asks for them.
    pub request_times: Mutex<Option<(Instant, RequestTimes)>>,
    pub usual_transit: Mutex<UsualTransit>,
    /// By `from` and `to`.
    pub rewinds_in_doubt: Doubts<(BlockNumber, BlockNumber)>,
    pub proposals: Remembered,
}

impl Client {
    /// Asks one of the configured servers for the trees and the other servers.
    pub async fn connect(config: &ClientConfig) -> Result<Self> {
        config.validate()?;
        let dialer = Dialer::new(config)?;
        let timeout = Duration::from_millis(config.retry_ms);
        let seeds = seeds(&dialer);
        let described = describe(seeds.clone(), timeout, Freshness::Any).await?;
        dialer.cluster.get_or_init(|| wire::cluster_header(&described.cluster_id));
        let (described, unheard) = compare_seeds(&dialer, &seeds, described).await?;
        let is_partial = described.offered_cores.len() < described.servers.len();
        let list_life = if is_partial { SHORT_LIST_LIFE } else { SERVER_LIST_LIFE };
        let cluster = Cluster {
            dialer,
            runtime: tokio::runtime::Handle::current(),
            protocol_revision: AtomicU32::default(),
            lease_ms: DEFAULT_LEASE_MS.into(),
            genesis: Genesis::from_shared_toml(
                &described.genesis_toml,
                !described.refuses_padding,
            )?,
            links: RwLock::default(),
            list_age: Mutex::new((Instant::now(), list_life)),
            builds: AtomicBool::new(true),
            said_it_builds: Mutex::default(),
            may_publish: described.may_publish,
            archived_below: AtomicU64::default(),
            sought_archives: <_>::default(),
            request_times: Mutex::default(),
            usual_transit: Mutex::default(),
            rewinds_in_doubt: <_>::default(),
            proposals: <_>::default(),
        };
        distance::find_local(cluster.list(described)).await;
        let cluster = Arc::new(cluster);
        for seed in unheard {
            tokio::spawn(hear_late_seed(Arc::downgrade(&cluster), seed));
        }
        Ok(Self::of(cluster))
    }

    pub(crate) fn of(cluster: Arc<Cluster>) -> Self {
        Self { cluster, only: None, asks_archives: true }
    }

    /// The cluster's trees, as a server described them when the client connected.
    pub fn genesis(&self) -> &Genesis {
        &self.cluster.genesis
    }

    /// How often to use a fork that must stay alive: a quarter of the servers' lease, and at least
    /// every 15 s.
    pub fn renewal_period(&self) -> Duration {
        self.lease() / 4
    }

    /// The shortest lease that it has heard of, or the default if that is shorter.
    pub(crate) fn lease(&self) -> Duration {
        Duration::from_millis(self.cluster.lease_ms.load(Relaxed))
    }

    /// The servers as last heard of, in the order of their ids.
    pub fn servers(&self) -> Vec<Server> {
        self.cluster.links.read().iter().map(|link| link.server.clone()).collect()
    }

    /// Learns of the servers that have joined or left before this call, or while there is no leader,
    /// of those that some server knows of. A client in use also looks by itself now and then.
    pub async fn refresh_servers(&self) -> Result<Vec<Server>> {
        let timeout = Duration::from_millis(self.cluster.dialer.config.retry_ms);
        self.refresh_servers_within(timeout, Freshness::Current).await
    }

    pub(crate) async fn refresh_servers_within(
        &self,
        timeout: Duration,
        freshness: Freshness,
    ) -> Result<Vec<Server>> {
        let described = match describe(self.known_links(), Duration::ZERO, freshness).await {
            // Every server may have been replaced, and a configured name lead to a new one.
            Err(_) if self.only.is_none() => {
                let (dialer, known) = (&self.cluster.dialer, self.known_links());
                describe([seeds(dialer), known].concat(), timeout, freshness).await?
            }
            described => described?,
        };
        distance::find_local(self.cluster.list(described)).await;
        Ok(self.servers())
    }

    /// A client that sends each call to this server only, and once.
    pub fn on(&self, server_id: u64) -> Self {
        Self { only: Some(server_id), asks_archives: false, ..self.clone() }
    }

    pub(crate) fn require_one_server(&self) -> Result<u64> {
        self.only.ok_or_else(|| Code::InvalidArgument.because("this call must name its server"))
    }

    pub(crate) fn names_its_server(&self) -> bool {
        self.only.is_some()
    }

    pub(crate) fn on_any(&self) -> Self {
        Self { only: None, asks_archives: true, ..self.clone() }
    }

    pub(crate) fn without_archives(&self) -> Self {
        Self { asks_archives: false, ..self.clone() }
    }

    /// Reads at a block, and gives one result a read.
    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Vec<Result<Answer>> {
        self.read_at(block.into(), reads).await
    }

    pub(crate) async fn read_at(&self, at: Parent, reads: Vec<Read>) -> Vec<Result<Answer>> {
        self.read_for(Purpose::Call, at, reads).await
    }

    pub(crate) async fn read_for(
        &self,
        purpose: Purpose,
        at: Parent,
        reads: Vec<Read>,
    ) -> Vec<Result<Answer>> {
        self.read_by(wire::READ_PATH, purpose, at, reads).await
    }

    /// `path` is that of a call that takes and gives what `Read` does.
    pub(crate) async fn read_by(
        &self,
        path: &'static str,
        purpose: Purpose,
        at: Parent,
        reads: Vec<Read>,
    ) -> Vec<Result<Answer>> {
        let mut requests = cut_into_requests(reads.into_iter().map(Op::Read).collect());
        let ask = |(ops, weight): (Vec<Op>, Weight)| async move {
            let asked = async {
                weight.check()?;
                let request = wire::encode_reads(at, &ops, weight.request_bytes);
                let read = |turn| read_on(turn, path, request.clone(), ops.len());
                self.on_first_with(Some(at), purpose, read).await
            };
            asked.await.unwrap_or_else(|error| vec![Err(error); ops.len()])
        };
        match requests.len() {
            1 => ask(requests.remove(0)).await,
            _ => stream::iter(requests).map(ask).buffered(READS_IN_FLIGHT).concat().await,
        }
    }

    pub(crate) fn refresh_servers_if_due(&self, life: Duration) {
        let mut age = self.cluster.list_age.lock();
        if age.0.elapsed() > age.1.min(life) {
            *age = (Instant::now(), SERVER_LIST_LIFE);
            let client = self.on_any();
            tokio::spawn(async move {
                client.refresh_servers_within(Duration::ZERO, Freshness::InTouch).await
            });
        }
    }

    /// For as long as a stream is open, since that makes no calls.
    pub(crate) async fn keep_servers_fresh(&self, life: Duration) -> Infallible {
        loop {
            tokio::time::sleep(life / 2).await;
            self.refresh_servers_if_due(life);
        }
    }

    /// A call that changes nothing.
    pub(crate) async fn ask<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<T> {
        self.send(method, request).await.map_err(|failed| failed.error)
    }

    /// A call that is safe to repeat.
    pub(crate) async fn send<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<T, Failed> {
        self.on_first(Purpose::Call, |turn| unary(turn, method, request)).await
    }

    pub(crate) async fn on_first<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        purpose: Purpose,
        call: impl Fn(Turn) -> F,
    ) -> Result<T, Failed> {
        let retry_ms = if self.only.is_some() { 0 } else { self.cluster.dialer.config.retry_ms };
        let links = |round| {
            if round == Round::Again {
                self.refresh_servers_if_due(SHORT_LIST_LIFE);
            }
            self.links()
        };
        first_answer(links, purpose, Duration::from_millis(retry_ms), call).await
    }

    /// The servers that this handle may call.
    pub(crate) fn links(&self) -> Vec<Arc<Link>> {
        self.refresh_servers_if_due(SERVER_LIST_LIFE);
        self.known_links()
    }

    pub(crate) fn known_links(&self) -> Vec<Arc<Link>> {
        let allowed = |link: &&Arc<Link>| self.only.is_none_or(|id| id == link.server.id);
        self.cluster.links.read().iter().filter(allowed).cloned().collect()
    }

    /// Gives the sums for the requests that were sent and answered since the last call, and starts
    /// them afresh.
    pub fn take_request_times(&self) -> RequestTimes {
        let afresh = (Instant::now(), RequestTimes::default());
        let taken = self.cluster.request_times.lock().replace(afresh);
        taken.map_or_else(RequestTimes::default, |(_, times)| times)
    }
}

impl Cluster {
    /// Takes the description's servers for the client's own, and gives the ways to them.
    pub fn list(&self, described: proto::Description) -> Vec<Arc<Link>> {
        let proto::Description {
            mut servers,
            offered_cores,
            protocol_revision,
            validator_servers,
            slow_by_us,
            local_only,
            archives,
            lease_ms,
            ..
        } = described;
        self.protocol_revision.store(protocol_revision, Relaxed);
        if lease_ms > 0 {
            self.lease_ms.fetch_min(lease_ms, Relaxed);
        }
        servers.sort_by_key(|server| server.id);
        let mut links = self.links.write();
        let link = |server| match links.iter().find(|link| link.server == server) {
            Some(known) => known.clone(),
            None => Link::new(server, self.dialer.clone()),
        };
        *links = servers.into_iter().map(link).collect();
        for link in links.iter() {
            link.is_for_validators.store(validator_servers.contains(&link.server.id), Relaxed);
            link.is_archive.store(archives.contains(&link.server.id), Relaxed);
            link.is_local_only.store(local_only.contains(&link.server.id), Relaxed);
            let slow_by_us = slow_by_us.get(&link.server.id).copied().unwrap_or(0);
            link.health.slow_by_us.store(slow_by_us, Relaxed);
            if let Some(cores) = offered_cores.get(&link.server.id) {
                link.cores.store(*cores, Relaxed);
            }
        }
        links.clone()
    }
}

/// What a server must know for its list to be taken. If none does, any list is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Freshness {
    /// An operator must get through an outage without detours.
    Any,
    /// It has not been behind or cut off for long.
    InTouch,
    /// It has every change from before the call, which costs a round to the leader.
    Current,
}

async fn describe(
    links: Vec<Arc<Link>>,
    timeout: Duration,
    freshness: Freshness,
) -> Result<proto::Description> {
    let ask = async |turn: Turn| {
        let turn = if freshness == Freshness::Any { turn.at_any_lag() } else { turn };
        if freshness == Freshness::Current && turn.may_be_sent_on() {
            unary::<proto::Header>(turn.clone(), "Tip", &proto::Empty {}).await?;
        }
        unary(turn, "Describe", &proto::Empty {}).await
    };
    let described = first_answer(|_| links.clone(), Purpose::Call, timeout, ask).await;
    described.map_err(|failed| failed.error)
}

pub(crate) fn path_of(method: &str) -> String {
    format!("/forkwood.v1.Forkwood/{method}")
}

pub(crate) async fn unary<T: Message + Default>(
    turn: Turn,
    method: &str,
    request: &impl Message,
) -> Result<T, Failure> {
    let connection = turn.connection().await?;
    let response = connection.unary(&path_of(method), wire::frame(request)).await?;
    T::decode(response).map_err(|error| connection.cut(Broken::Protocol(error.to_string())))
}

async fn read_on(
    turn: Turn,
    path: &str,
    request: bytes::Bytes,
    count: usize,
) -> Result<Vec<Result<Answer>>, Failure> {
    let connection = turn.connection().await?;
    let response = connection.unary(path, request).await?;
    match Response::decode(&response).map(|response| response.body) {
        Ok(ResponseBody::Answers { answers, .. }) if answers.len() == count => {
            // This server has lost its copy of a proposal during the read.
            let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
            let lost = errors.find(|error| error.code == Code::ForkNotFound).cloned();
            lost.map_or(Ok(answers), |lost| Err(Failure::Refused(lost)))
        }
        _ => Err(connection.cut(Broken::Protocol("the response does not fit the reads".into()))),
    }
}
