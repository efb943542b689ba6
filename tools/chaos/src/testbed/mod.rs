//! A local cluster of real processes behind proxies, with a probe that records its history.

mod holders;
mod layers;
mod limits;
mod members;
mod mirror;
mod programs;
mod servers;

pub use members::Members;
pub use servers::Servers;

use crate::{
    audit::{self, Start},
    check::{Report, check},
    disturbances::{self, Disturbances},
    history::{Call, Calm, Recorder, read_histories},
    load::{Load, Workload},
    network::{Network, Party},
    probe::{Identities, Probe, RETRY_PAUSE, eventually},
};
use anyhow::{Context, Result, ensure};
use forkwood_client::{Client, ClientConfig, ServerStatus};
use forkwood_cluster::{
    Authority, DEFAULT_DAYS,
    layout::CLIENT_FILE,
    local::{LocalCluster, LocalOptions},
};
use forkwood_server::{Role, ServerConfig, credentials::Access};
use forkwood_trees::{Code, ServerId};
use futures::{TryFutureExt, future::try_join_all};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::File,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::task::{JoinSet, block_in_place};

pub const HISTORY_FILE: &str = "history.jsonl";

const IDENTITIES_PER_ROLE: u32 = 2;
/// A server that ends by itself this often during one wait will not recover.
const MOST_EXITS: u32 = 3;
/// Just over the time for which the leader believes a heartbeat, so that long faults outlast it.
const DEAD_AFTER_MS: u64 = 6000;
const COVERAGE_PERIOD: Duration = Duration::from_millis(250);
/// The servers' counters that show which of their code a run has reached.
const COVERAGE_COUNTERS: [&str; 13] = [
    "archive_gaps",
    "blocks_adopted",
    "blocks_pulled",
    "blocks_rehashed",
    "copied_bytes",
    "fetched_extent_bytes",
    "folded_bytes",
    "forks_resumed",
    "key_merges",
    "previews",
    "proofs_failed",
    "repairs",
    "slices_refused",
];

pub struct Testbed {
    pub cluster: Servers,
    pub network: Network,
    pub probe: Probe,
    pub start: Start,
    pub members: Mutex<Members>,
    /// Counters that must have left zero on some server by the end.
    pub required_counters: Vec<String>,
    pub(crate) disturbances: Arc<Disturbances>,
    program: PathBuf,
    archives_emptied: AtomicU64,
    reached: Mutex<BTreeMap<String, u64>>,
    /// Those that a fault has set.
    limits: Mutex<BTreeMap<String, String>>,
    dir: PathBuf,
    pub admin: ClientConfig,
    _stall_watch: JoinSet<std::io::Result<()>>,
}

impl Testbed {
    /// `program` is the `forkwood` binary. Returns when every server serves.
    pub async fn start(
        program: &Path,
        dir: &Path,
        options: &LocalOptions,
        configure: impl Fn(&mut ServerConfig),
    ) -> Result<Self> {
        Self::with_reserve(program, dir, options, 0, configure).await
    }

    /// [`Self::start`], with this many further machines that can be started as holders.
    pub async fn with_reserve(
        program: &Path,
        dir: &Path,
        options: &LocalOptions,
        reserve: u64,
        configure: impl Fn(&mut ServerConfig),
    ) -> Result<Self> {
        let cluster = block_in_place(|| LocalCluster::create(dir, program, options, &|_| ()))?;
        let (voters, others) =
            cluster.fork_servers().iter().partition(|&&id| id <= ServerId(options.voters));
        let members = Members {
            voters,
            others,
            holders: cluster.servers().into_iter().filter(|&id| cluster.only_holds(id)).collect(),
            mirror: None,
            retiring: Vec::new(),
            lost: Vec::new(),
            removed_holders: Vec::new(),
            spare: cluster.add(Role::Voter, &Default::default())?.id,
            reserve: (0..reserve).map(|_| Ok(cluster.add_holder()?.id)).collect::<Result<_>>()?,
        };
        let recorder = Arc::new(Recorder::create(&dir.join(HISTORY_FILE), 0)?);
        let disturbances = Arc::new(Disturbances::new(recorder.clone()));
        let cluster = Servers::new(cluster, recorder.clone(), disturbances.clone());
        let mut network =
            Network::new(ServerId(members.spare.0 + reserve), disturbances.clone()).await?;
        let mut admin = cluster.client_config()?;
        for id in cluster.servers() {
            let address = cluster.config(id)?.member()?.address.clone();
            network.route(id, address.parse()?)?;
            admin.via.insert(address, network.address(Party::Clients, id).to_string());
            cluster.edit_config(id, |config| {
                (config.dial, config.monitor) = (network.dial_table(id), None);
                // The load abandons forks, for which each stop would wait in full.
                config.stop_wait_ms = Some(1000);
                configure(config);
            })?;
        }
        members.all().into_iter().try_for_each(|id| cluster.start(id))?;
        try_join_all(members.all().into_iter().map(|id| cluster.serving(id))).await?;

        let mut stall_watch = JoinSet::new();
        let watched = File::create(dir.join("stall-watch"))?;
        stall_watch.spawn(disturbances::watch_for_stalls(recorder.clone(), watched));
        let identities = Identities {
            admin: Client::connect(&admin).await?,
            committers: connect_as(Access::Committer, dir, &admin).await?,
            proposers: connect_as(Access::Proposer, dir, &admin).await?,
            readers: connect_as(Access::Reader, dir, &admin).await?,
        };
        let probe = Probe::new(identities, recorder);
        let testbed = Self {
            cluster,
            network,
            start: audit::start(&probe).await?,
            probe,
            members: Mutex::new(members),
            required_counters: Vec::new(),
            disturbances,
            program: program.into(),
            archives_emptied: 0.into(),
            limits: Mutex::default(),
            reached: Mutex::default(),
            dir: dir.into(),
            admin,
            _stall_watch: stall_watch,
        };
        if testbed.has_holders() || reserve > 0 {
            testbed.set("dead_after_ms", DEAD_AFTER_MS).await?;
        }
        testbed.settle().await?;
        Ok(testbed)
    }

    pub fn load(&self, workload: Workload) -> Load {
        Load::start(&self.probe, &self.start, workload)
    }

    /// Writes the `client.toml` of a new admin, who goes through the proxies too.
    pub(crate) fn write_guests_config(&self) -> Result<PathBuf> {
        let mut config = config_as("guest", Access::Admin, &self.dir, &self.admin)?;
        let (path, home) =
            (self.dir.join("guest.toml"), std::env::current_dir()?.join(CLIENT_FILE));
        config.tls = config.tls.map(|tls| tls.beside(&home));
        std::fs::write(&path, config.to_toml()?)?;
        Ok(path)
    }

    pub fn members(&self) -> Members {
        self.members.lock().clone()
    }

    /// Of the servers that claim to lead, the one with the latest term.
    pub async fn leader(&self) -> Option<ServerId> {
        let statuses = self.probe.client().status().await.into_iter().flat_map(|(_, got)| got);
        let leaders = statuses.filter(|status| status.leader == Some(status.id));
        leaders.max_by_key(|status| status.term).map(|status| ServerId(status.id))
    }

    /// Waits until the server's status satisfies `holds`.
    pub async fn status_when(
        &self,
        id: ServerId,
        holds: impl Fn(&ServerStatus) -> bool,
    ) -> Result<ServerStatus> {
        let status = async || match self.status(id).await {
            Ok(status) if holds(&status) => Ok(status),
            Ok(status) => Err(Code::Unavailable.because(format!("{status:?}"))),
            Err(error) => {
                drop(self.probe.client().refresh_servers().await);
                Err(error)
            }
        };
        eventually(status).await.with_context(|| format!("waiting for server {id}"))
    }

    /// A restart resets the counters, so every status that is seen adds to what has been reached.
    async fn status(&self, id: ServerId) -> forkwood_trees::Result<ServerStatus> {
        let status = match self.members().holders.contains(&id) {
            true => self.holder_status(id).await?,
            false => self.probe.on(id).client().status_of(id.0).await?,
        };
        let mut reached = self.reached.lock();
        for name in COVERAGE_COUNTERS {
            let most = reached.entry(name.into()).or_default();
            *most = status.counters.get(name).copied().unwrap_or(0).max(*most);
        }
        Ok(status)
    }

    /// Keeps asking for the counters, since a fault may restart every server that has counted.
    pub(crate) async fn watch_coverage(&self) -> Infallible {
        while !self.has_required_coverage() {
            let ask = |id| tokio::time::timeout(COVERAGE_PERIOD, self.status(id));
            let asked = futures::future::join_all(self.members().all().into_iter().map(ask));
            tokio::join!(asked, tokio::time::sleep(COVERAGE_PERIOD));
        }
        std::future::pending().await
    }

    pub(crate) fn has_required_coverage(&self) -> bool {
        let reached = self.reached.lock();
        self.required_counters.iter().all(|name| reached.get(name).is_some_and(|&count| count > 0))
    }

    /// Waits until the load has made this many more blocks.
    pub async fn more_blocks(&self, count: u64) -> Result<()> {
        let goal = self.probe.newest_seen().0 + count;
        while let seen = self.probe.newest_seen()
            && seen.0 < goal
        {
            let halted = || Code::Unavailable.because(format!("no block came after {seen}"));
            eventually(async || (self.probe.newest_seen() > seen).then_some(()).ok_or_else(halted))
                .await?;
        }
        Ok(())
    }

    /// Waits until the load has dropped a block again.
    pub async fn another_rewind(&self) -> Result<()> {
        let before = self.probe.rewinds_won();
        let none = || Code::Unavailable.because("no rewind won");
        Ok(eventually(async || (self.probe.rewinds_won() > before).then_some(()).ok_or_else(none))
            .await?)
    }

    /// Ends every fault that can be ended. Does not wait for the servers.
    pub fn heal(&self) -> Result<()> {
        self.network.heal();
        self.members().all().into_iter().try_for_each(|id| self.cluster.cure(id))
    }

    /// Waits until every member has caught up. If no fault is left, the cluster counts as calm.
    pub async fn settle(&self) -> Result<()> {
        let members = self.members();
        let faults_before = self.disturbances.count();
        let is_calm = self.network.is_clear() && self.cluster.are_unharmed(&members.all());
        let caught_up = async |id| {
            let sent_us = self.probe.recorder().now_us();
            let status = self.status_when(id, |status| status.ready).await?;
            let server = self.probe.on(id);
            eventually(|| server.tip()).await.with_context(|| format!("asking server {id}"))?;
            if members.mirror == Some(id) {
                self.note_mirror(sent_us, &status);
            } else if !self.limits.lock().is_empty() {
                self.check_limits(&self.status_when(id, |status| status.ready).await?);
            }
            Ok(())
        };
        let serving = Vec::from_iter(members.fork_servers().into_iter().chain(members.mirror));
        let fork_servers = try_join_all(serving.iter().copied().map(caught_up));
        tokio::select! {
            all = fork_servers.and_then(|_| self.holders_answer()) => all?,
            failure = self.operate() => return failure,
        };
        if is_calm {
            self.disturbances.end(faults_before, self.calm(serving)?);
        }
        Ok(())
    }

    /// Does what an operator would: restarts a server that has ended, and empties the disk of a
    /// damaged archive that has no donor, or of a mirror that has given up. Returns only if that
    /// does not help.
    async fn operate(&self) -> Result<()> {
        let mut exits = 0;
        loop {
            for id in self.members().all() {
                let has_exited = self.cluster.notice_exit(id);
                exits += u32::from(has_exited);
                ensure!(exits < MOST_EXITS, "server {id} exits at every start");
                if self.cluster.take_giving_up(id) {
                    self.start_afresh("mirror-emptied", id).await?;
                } else if self.is_a_lost_archive(id).await {
                    self.archives_emptied.fetch_add(1, Relaxed);
                    self.start_afresh("archive-emptied", id).await?;
                } else if has_exited {
                    self.cluster.start(id)?;
                }
            }
            tokio::time::sleep(2 * RETRY_PAUSE).await;
        }
    }

    async fn start_afresh(&self, why: &str, id: ServerId) -> Result<()> {
        self.probe.fault(why, format!("server {id}"));
        self.empty_disk(id).await?;
        self.cluster.note_repair(id);
        self.cluster.start(id)
    }

    /// How often a damaged archive had no donor, and was emptied.
    pub fn archives_emptied(&self) -> u64 {
        self.archives_emptied.load(Relaxed)
    }

    async fn is_a_lost_archive(&self, id: ServerId) -> bool {
        if !self.cluster.damaged().contains(&id) {
            return false;
        }
        let Ok(status) = self.status(id).await else { return false };
        let has_a_fault = status.counters.get("archive_faults").is_some_and(|count| *count > 0);
        has_a_fault && self.no_archive_is_whole().await
    }

    /// Whether each archive is known to lack blocks, or may be damaged. An operator without a
    /// backup then has to give a damaged one up.
    async fn no_archive_is_whole(&self) -> bool {
        let damaged = self.cluster.damaged();
        for &id in self.start.archives.iter().filter(|id| !damaged.contains(id)) {
            let lacks_blocks = |it: ServerStatus| it.archived.last().is_some_and(|it| it.first > 0);
            if !self.status(id).await.is_ok_and(lacks_blocks) {
                return false;
            }
        }
        true
    }

    /// Waits until each archive has every block that another has.
    pub async fn archives_agree(&self) -> Result<()> {
        let gaps = async |&id| {
            let ranges = self.status(id).await?.archived;
            let ends = ranges.iter().flat_map(|range| [range.first, range.last]);
            // The last end is the tip, which moves.
            let count = (2 * ranges.len()).saturating_sub(1);
            Ok::<_, forkwood_trees::Error>(Vec::from_iter(ends.take(count)))
        };
        let agree = async || match try_join_all(self.start.archives.iter().map(gaps)).await? {
            all if all.is_sorted_by(|a, b| a == b) => Ok(()),
            all => Err(Code::Unavailable.because(format!("their ranges end with {all:?}"))),
        };
        eventually(agree).await.context("waiting for the archives to copy each other's blocks")
    }

    fn calm(&self, servers: Vec<ServerId>) -> Result<Calm> {
        let config = self.cluster.config(servers[0])?;
        let pin_ms_of = |id| {
            let config = self.cluster.config(id)?;
            // A small budget may end a pin at any age.
            let deadline = config.limits.pin_budget_bytes.map(|_| Duration::ZERO);
            let deadline = deadline.unwrap_or(config.store_options().pin_deadline);
            anyhow::Ok((id, u64::try_from(deadline.as_millis())?))
        };
        let mut pins_ms = servers.iter().copied().map(pin_ms_of).collect::<Result<Vec<_>>>()?;
        let (_, pin_ms) = pins_ms[0];
        pins_ms.retain(|&(_, own)| own != pin_ms);
        Ok(Calm {
            servers,
            lease_ms: config.store_options().lease.as_millis().try_into()?,
            pin_ms,
            other_pins_ms: pins_ms,
            spread: self.has_holders(),
        })
    }

    /// Waits until every member has caught up and has a sound disk, every extent has its copies,
    /// and the archives agree.
    pub async fn become_whole(&self) -> Result<()> {
        self.damage_is_repaired().await?;
        self.settle().await?;
        self.end_retirements().await?;
        self.extents_are_sound_without(&self.members().lost).await?;
        self.archives_agree().await
    }

    /// Heals, audits every server, stops them, verifies their disks and checks the history.
    pub async fn finish(self, load: impl Into<Option<Load>>) -> Result<Report> {
        self.heal()?;
        let settled = self.become_whole().await;
        if let Some(load) = load.into() {
            load.stop().await;
        }
        match settled {
            Ok(()) => audit::finish(&self.probe, &self.start).await,
            Err(error) => self.probe.stuck(format!("{error:#}")),
        }
        self.conclude().await
    }

    /// The second half of [`finish`](Self::finish), from the stopping on.
    pub(crate) async fn conclude(self) -> Result<Report> {
        futures::future::join_all(self.members().all().into_iter().map(|id| self.status(id))).await;
        let (counters, required) = (self.reached.lock().clone(), self.required_counters.clone());
        self.probe.recorder().note(Call::Reached { counters, required });
        self.cluster.down().await?;
        for id in self.cluster.servers() {
            if let Err(error) = self.inspect(id).await {
                self.probe.stuck(format!("server {id}: {error:#}"));
            }
        }
        self.probe.recorder().flush()?;
        let history = [self.dir.join(HISTORY_FILE)];
        tokio::task::spawn_blocking(move || check(&read_histories(&history)?, Duration::ZERO))
            .await?
    }

    async fn inspect(&self, id: ServerId) -> Result<()> {
        let log = std::fs::read_to_string(self.cluster.log_path(id)).unwrap_or_default();
        let panic: Vec<_> =
            log.lines().skip_while(|line| !line.contains("panicked")).take(2).collect();
        ensure!(panic.is_empty(), "{}", panic.join(" "));
        if self.members().all().contains(&id) {
            self.verify(&self.cluster.data_dir(id)).await?;
        }
        Ok(())
    }
}

/// Issues certificates for some identities of one role, and connects as each.
async fn connect_as(role: Access, dir: &Path, admin: &ClientConfig) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for number in 1..=IDENTITIES_PER_ROLE {
        let config = config_as(&format!("{}-{number}", role.name()), role, dir, admin)?;
        clients.push(Client::connect(&config).await?);
    }
    Ok(clients)
}

/// `admin`, with a new certificate for this name and role.
fn config_as(name: &str, role: Access, dir: &Path, admin: &ClientConfig) -> Result<ClientConfig> {
    let (authority, home) = (Authority::open(&dir.join("authority"))?, dir.join(name));
    let tls = authority.issue(&home, name, role, &[], DEFAULT_DAYS)?;
    Ok(ClientConfig { tls: Some(tls.beside(&home.join(CLIENT_FILE))), ..admin.clone() })
}
