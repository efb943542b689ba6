//! One server's settings.

mod file;
mod limits;
mod post;
mod sizes;

pub use limits::Limits;
pub use post::Post;
pub(crate) use sizes::{CONNECTION_BYTES, Sizes};

use crate::settings::credentials::Revoked;
use forkwood_control::{Limit, LimitValues, Migration, Site};
use forkwood_disk::Disk;
use forkwood_proto::TlsFiles;
use forkwood_replica::{HolderConfig, Member, ReplicaConfig, Role};
use forkwood_store::Options;
use forkwood_trees::{BadSetting, Code, Result, ServerId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

/// A fork that was used this recently is taken to be in mid-slot.
const BUSY_SPAN: Duration = Duration::from_secs(1);
/// Kubernetes, the shipped unit and the compose file all kill after 30 s.
const STOP_TIMEOUT: Duration = Duration::from_secs(25);
/// Holds the pages of two blocks at the peak load.
const MAX_DIRECT_READ_BYTES: u64 = 256 << 20;

/// The content of `server.toml`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// A name that no other cluster has. Peers and data with another name are refused.
    pub cluster: String,
    /// This server's entry in `members`. If a file leaves it out, the id, address, role and zone
    /// come from the server's certificate.
    #[serde(default)]
    pub id: ServerId,
    /// The directory for all of its state.
    pub data_dir: PathBuf,
    /// Where a voter records who the voters are. It must be writable, and must not go back in time
    /// with `data_dir`. Default: `server-ID-HASH.voters` beside this file.
    pub voters_file: Option<PathBuf>,
    /// That default, from where the file is moved once it has a place of its own.
    #[serde(skip)]
    pub former_voters_file: Option<PathBuf>,
    /// The address to bind, if not this server's own in `members`.
    pub listen: Option<String>,
    /// The address for metrics, readiness and the status page. Default: any free loopback port.
    pub monitor: Option<String>,
    /// A file for the process id, which stays locked while the server runs. Default: none.
    pub pid_file: Option<PathBuf>,
    /// A silent leader is replaced after 1.5 to 2 times this. Raise it between distant sites. It is
    /// not in the log, since a bad value would leave no leader to change it. Default: 500.
    pub leader_lease_ms: Option<u64>,
    /// How much applied log a voter keeps. A server that is further behind copies the state. `admin
    /// set` overrides it. Default: 512 MiB.
    pub log_keep_bytes: Option<u64>,
    /// A server exits within this time of SIGTERM. Default: 25000.
    pub stop_timeout_ms: Option<u64>,
    /// How much of that it may wait for idle forks, and for voters that catch up. Default: all but
    /// the last 2.5 s.
    pub stop_wait_ms: Option<u64>,
    /// If false, clients come here only when no other server answers. Default: true.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub takes_clients: bool,
    /// To clients on other machines, it is as if `takes_clients` were false. This is for a
    /// builder's own server, and is no access control. Default: false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub local_clients_only: bool,
    /// Makes a follower keep every canonical block from now on. Default: false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub archive: bool,
    /// This server and the voters, each with its `id`, `address` and `role`. After the founding,
    /// they only say whom to ask first, and at which address.
    pub members: Vec<Member>,
    /// Where this server dials a peer, by id, if not at its address.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<ServerId, String>,
    /// The PEM files `ca`, `cert` and `key`. Without them the server listens on loopback only, and
    /// every caller has every role.
    pub tls: Option<TlsFiles>,
    /// In a file, it stands for `tls`: a directory with `ca.pem`, one `node-ID.pem` and its key.
    pub tls_dir: Option<PathBuf>,
    /// Makes it a mirror, which calls the cluster with these files. `tls` is then its owner's.
    pub mirror: Option<TlsFiles>,
    /// Names that the server revokes for good, also those that are added while it runs. A mirror
    /// has only this list. In a cluster, use `admin revoke`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<Revoked>,
    /// With it the server keeps extents. It may be a voter or a follower too.
    pub holder: Option<HolderSettings>,
    /// What `forkwood upgrade` has kept of the `[spread]` of an earlier release.
    pub migration: Option<Migration>,
    /// The machine's memory, and limits for which the cluster has no value.
    #[serde(default)]
    pub limits: Limits,
    /// The file that it was loaded from, whose `revoked` a running server follows.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    /// For tests that run a server on a simulated disk.
    #[serde(skip)]
    pub disk: Disk,
    /// For tests in which idle forks must go on counting as at work.
    #[serde(skip)]
    pub busy_span: Option<Duration>,
    /// For tests, in place of `/proc/stat`.
    #[serde(skip)]
    pub proc_stat: Option<PathBuf>,
    /// Has the program's allocator give its free memory back to the system.
    #[serde(skip)]
    pub release_memory: Option<fn()>,
    /// The program's version with its commit, for the status.
    #[serde(skip)]
    pub build: Option<&'static str>,
}

/// A holder's machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HolderSettings {
    /// Names the machines that may fail together.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// The most disk that its extents may count on, if not all that is free.
    pub disk_bytes: Option<u64>,
}

impl ServerConfig {
    /// Default settings, and no TLS.
    pub fn new(cluster: String, id: ServerId, data_dir: PathBuf, members: Vec<Member>) -> Self {
        Self {
            cluster,
            id,
            data_dir,
            voters_file: None,
            former_voters_file: None,
            listen: None,
            monitor: None,
            pid_file: None,
            leader_lease_ms: None,
            log_keep_bytes: None,
            stop_timeout_ms: None,
            stop_wait_ms: None,
            takes_clients: true,
            local_clients_only: false,
            archive: false,
            members,
            dial: BTreeMap::new(),
            tls: None,
            tls_dir: None,
            mirror: None,
            revoked: BTreeSet::new(),
            holder: None,
            migration: None,
            limits: Limits::default(),
            disk: Disk::default(),
            busy_span: None,
            proc_stat: None,
            file: None,
            release_memory: None,
            build: None,
        }
    }

    pub fn to_toml(&self) -> Result<String> {
        toml::to_string(self).map_err(|error| Code::InvalidArgument.because(error.to_string()))
    }

    pub fn validate(&self) -> Result<(), BadSetting> {
        let positive = [
            ("id", Some(self.id.0)),
            ("leader_lease_ms", self.leader_lease_ms),
            ("stop_timeout_ms", self.stop_timeout_ms),
            ("holder.disk_bytes", self.holder.as_ref().and_then(|it| it.disk_bytes)),
            ("limits.memory_bytes", self.limits.memory_bytes),
        ];
        let has_a_dir = !self.data_dir.as_os_str().is_empty();
        BadSetting::unless(has_a_dir, "data_dir", "must not be empty")?;
        // The name is all that keeps the servers of two clusters with one genesis apart.
        BadSetting::unless(!self.cluster.is_empty(), "cluster", "must not be empty")?;
        for (key, value) in positive {
            BadSetting::unless(value != Some(0), key, "must be above 0")?;
        }
        let in_table = |bad: BadSetting| BadSetting { key: format!("limits.{}", bad.key), ..bad };
        let limits = self.limits.values();
        limits::check_ranges(&limits).and(self.sizes().check_fit(&limits)).map_err(in_table)?;
        let mut ids = BTreeSet::new();
        for Member { id, .. } in &self.members {
            BadSetting::unless(ids.insert(id), "members", format!("has id {id} twice"))?;
        }
        let (role, zone) = (self.member()?.role, self.holder.as_ref().map(|it| &it.zone));
        let has_its_zone = zone.map_or(role != Role::Holder, |zone| !zone.is_empty());
        BadSetting::unless(has_its_zone, "holder.zone", "must name this holder's zone")?;
        let may_archive = role == Role::Follower && zone.is_none();
        let why = "is for a follower without `[holder]` or `archive`";
        BadSetting::unless(may_archive && !self.archive || self.mirror.is_none(), "mirror", why)?;
        let why = "is for a follower without `[holder]`";
        BadSetting::unless(may_archive || !self.archive, "archive", why)
    }

    /// This server's own entry in `members`.
    pub fn member(&self) -> Result<&Member, BadSetting> {
        let why = || format!("lacks this server's `id`, {}", self.id);
        let own = self.members.iter().find(|member| member.id == self.id);
        own.ok_or_else(|| BadSetting { key: "members".into(), why: why() })
    }

    /// The limits that it gives, of those that the cluster can set too.
    pub(crate) fn limit_values(&self) -> LimitValues {
        let log = self.log_keep_bytes.map(|bytes| (Limit::LogKeepBytes, bytes));
        self.limits.values().into_iter().chain(log).collect()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.limits.memory_bytes.unwrap_or_else(forkwood_store::memory_bytes)
    }

    /// Whether it is a holder that takes no forks.
    pub fn only_holds(&self) -> bool {
        self.member().is_ok_and(|me| me.role == Role::Holder)
    }

    /// The memory in which a holder's key indexes must fit.
    pub fn index_memory_bytes(&self) -> u64 {
        self.memory_bytes() / 4 * forkwood_control::Capacity::memory_quarters(self.only_holds())
    }

    /// The time within which it exits, once it is told to stop.
    pub fn stop_timeout(&self) -> Duration {
        duration(self.stop_timeout_ms, STOP_TIMEOUT)
    }

    pub(crate) fn stop_wait(&self) -> Duration {
        duration(self.stop_wait_ms, self.stop_timeout())
    }

    pub(crate) fn busy_span(&self) -> Duration {
        self.busy_span.unwrap_or(BUSY_SPAN)
    }

    pub(crate) fn sizes(&self) -> Sizes {
        Sizes::new(&self.limits, self.memory_bytes(), open_files())
    }

    /// What the store may lock, and what it may keep of the pages that it reads past the page cache.
    fn memory_for_cold_reads(&self) -> (u64, u64) {
        if self.only_holds() {
            // It has no forks to leave room for. The rest is for key filters, folds and fetches.
            let memory_bytes = self.memory_bytes();
            return (memory_bytes / 16 * 9, (memory_bytes / 64).min(MAX_DIRECT_READ_BYTES));
        }
        let resident_bytes = self.sizes().resident_bytes;
        let direct_read_bytes = (resident_bytes / 8).min(MAX_DIRECT_READ_BYTES);
        (resident_bytes - direct_read_bytes, direct_read_bytes)
    }

    pub fn store_options(&self) -> Options {
        let limits = &self.limits;
        let default = Options::for_memory(self.memory_bytes());
        let (resident_bytes, direct_read_bytes) = self.memory_for_cold_reads();
        Options {
            disk: self.disk.clone().with_resident_bytes(resident_bytes),
            direct_read_bytes,
            page_cache_bytes: limits.page_cache_bytes,
            lease: duration(limits.lease_ms, default.lease),
            pin_deadline: duration(limits.pin_deadline_ms, default.pin_deadline),
            pin_budget_bytes: limits.pin_budget_bytes.unwrap_or(default.pin_budget_bytes),
            fork_budget_bytes: limits.fork_budget_bytes.unwrap_or(default.fork_budget_bytes),
            // The account knows whose forks must give way, and the store does not.
            forks_budget_bytes: limits.forks_budget_bytes.unwrap_or(u64::MAX),
            hash_cache_bytes: self.sizes().hash_cache_bytes,
            shortcut_bytes: default.shortcut_bytes,
            fold_batch_bytes: limits.fold_batch_bytes,
            scrub_bytes_per_s: limits.scrub_bytes_per_s.unwrap_or(default.scrub_bytes_per_s),
            archive: self.archive,
            mirror: self.mirror.is_some(),
            migrates: self.migration.is_some(),
            ..default
        }
    }

    pub fn replica_config(&self) -> Result<ReplicaConfig> {
        let (cluster, dir) = (self.cluster.clone(), self.data_dir.clone());
        let mut config = ReplicaConfig::new(cluster, self.id, dir, self.members.clone());
        config.voters_file = self.voters_file.clone().unwrap_or(config.voters_file);
        config.former_voters_file = self.former_voters_file.clone();
        config.dial = self.dial.clone();
        config.migration = self.migration;
        let Member { address, .. } = self.member()?;
        config.holder = self.holder.clone().map(|HolderSettings { zone, disk_bytes }| {
            let site = Site { zone, address: address.clone() };
            HolderConfig {
                site,
                disk_bytes,
                index_memory_bytes: self.index_memory_bytes(),
                process: <_>::default(),
            }
        });
        config.revocations.send_modify(|known| {
            known.listed = self.revoked.iter().cloned().collect();
            known.revoked = known.listed.clone();
        });
        config.store = self.store_options();
        let for_peers = self.mirror.as_ref().or(self.tls.as_ref());
        config.tls = for_peers.map(TlsFiles::for_client).transpose()?.map(Into::into);
        config.leader_lease = duration(self.leader_lease_ms, config.leader_lease);
        config.log_keep_bytes = self.log_keep_bytes.unwrap_or(config.log_keep_bytes);
        Ok(config)
    }
}

/// The most that this process may have.
pub(crate) fn open_files() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn yes() -> bool {
    true
}

fn duration(ms: Option<u64>, default: Duration) -> Duration {
    ms.map_or(default, Duration::from_millis)
}

#[test]
fn a_size_that_leaves_no_memory_is_named() {
    let member = Member { id: ServerId(1), address: "127.0.0.1:1".into(), role: Role::Voter };
    let config = ServerConfig::new("test".into(), member.id, "data".into(), vec![member]);
    let sizes = ["commit_budget", "hash_cache", "message_budget", "resident", "write_cache"];
    for (at, size) in sizes.into_iter().enumerate() {
        for bytes in [8 << 30, u64::MAX] {
            let other = sizes[(at + 1) % sizes.len()];
            let limits = format!(
                "{size}_bytes = {bytes}\n{other}_bytes = 1\nmemory_bytes = {}",
                8_u64 << 30
            );
            let config =
                ServerConfig { limits: toml::from_str(&limits).unwrap(), ..config.clone() };
            assert_eq!(config.validate().unwrap_err().key, format!("limits.{size}_bytes"));
        }
    }
}

#[test]
fn a_small_holder_locks_its_indexes_and_reads_directly_where_a_fork_server_does_neither() {
    let options = |role| {
        let member = Member { id: ServerId(1), address: "127.0.0.1:1".into(), role };
        let mut config = ServerConfig::new("test".into(), member.id, "data".into(), vec![member]);
        config.limits.memory_bytes = Some(4 << 30);
        let options = config.store_options();
        (options.disk.resident_bytes() >> 20, options.direct_read_bytes >> 20)
    };
    assert_eq!([Role::Holder, Role::Follower].map(options), [(2304, 64), (0, 0)]);
}
