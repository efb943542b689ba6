//! What a replica is told when it starts.

use crate::schema::{known_revocations::KnownRevocations, pins::Pin};
use forkwood_control::{FirstHolders, LimitValues, Migration, Site};
use forkwood_proto::{proto::ServerStatus, wire::Traffic};
use forkwood_trees::{Code, Result, ServerId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::watch;
use tokio_rustls::rustls;

/// JavaScript's numbers, and so JSON's in practice, are exact only up to this.
const MAX_SERVER_ID: ServerId = ServerId((1 << 53) - 1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Holds the log and takes part in elections.
    #[default]
    Voter,
    /// Serves forks and reads and forwards commits, but has no say.
    Follower,
    /// Only keeps extents of the base. It is in the map, and is no member that clients hear of.
    Holder,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: ServerId,
    /// `host:port`, where peers and clients reach it.
    pub address: String,
    #[serde(default)]
    pub role: Role,
}

/// Is shown the certificates of a peer that was dialled as that id. It refuses the connection, or gives a
/// future that says when, and why, the connection must end.
pub type AdmitPeer = Arc<
    dyn Fn(ServerId, &[rustls::pki_types::CertificateDer<'static>]) -> std::io::Result<Expulsion>
        + Send
        + Sync,
>;
/// Reads the identity from a certificate.
pub type NameIn = fn(&[u8]) -> String;
/// Gives the pin for a peer's certificate, or without one for this server's own, unless it is refused.
pub type PinOf = Arc<dyn Fn(ServerId, Option<Vec<u8>>) -> Option<Pin> + Send + Sync>;
/// Gives the identity that this server shows now.
pub type OwnName = Arc<dyn Fn() -> String + Send + Sync>;
pub type Expulsion = futures::future::BoxFuture<'static, &'static str>;

/// Gives what only a server's process knows of it, such as its CPU time. It may block.
#[derive(Clone)]
pub struct StatusSource(pub Arc<dyn Fn() -> ServerStatus + Send + Sync>);

impl Default for StatusSource {
    fn default() -> Self {
        Self(Arc::new(ServerStatus::default))
    }
}

impl fmt::Debug for StatusSource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("StatusSource")
    }
}

/// Is told the log's limits whenever they may have changed, before anything later is applied. So it
/// must be quick.
pub type TakeLimits = Arc<dyn Fn(&LimitValues) + Send + Sync>;

/// What a holder is told about itself.
#[derive(Clone, Debug)]
pub struct HolderConfig {
    pub site: Site,
    /// The most disk that it offers, if not all that is free.
    pub disk_bytes: Option<u64>,
    /// The memory in which its key indexes must fit.
    pub index_memory_bytes: u64,
    /// The figures of its process, to which it adds those of its extents.
    pub process: StatusSource,
}

#[derive(Clone)]
pub struct ReplicaConfig {
    /// A name that no other cluster has. Peers and data directories with another are refused.
    pub cluster: String,
    pub id: ServerId,
    /// The store lies in this directory itself, the log in `raft/`, and extents in `extents/`.
    pub data_dir: PathBuf,
    /// Where a voter records the newest voters. It must not go back in time with `data_dir`.
    pub voters_file: PathBuf,
    /// Where an earlier release may have left that file. It is moved from there.
    pub former_voters_file: Option<PathBuf>,
    /// This server, with its role, and the voters. They found the cluster; later they only say
    /// whom to ask first, and override the address that the cluster has for the same id.
    pub members: Vec<Member>,
    /// Where this server dials a peer, if not at its address. Clients are not told.
    pub dial: BTreeMap<ServerId, String>,
    /// `None` dials without TLS.
    pub tls: Option<Arc<rustls::ClientConfig>>,
    /// `None` admits every peer that TLS does.
    pub admit_peer: Option<AdmitPeer>,
    /// The replica adds each revocation that it learns of, and logs those that are here at its start.
    pub revocations: watch::Sender<KnownRevocations>,
    pub take_limits: Option<TakeLimits>,
    /// `None` if servers have no identities.
    pub name_in: Option<NameIn>,
    pub pin_of: Option<PinOf>,
    pub own_name: Option<OwnName>,
    /// For a founder.
    pub first_holders: FirstHolders,
    /// If it keeps extents, as a voter or a follower may too.
    pub holder: Option<HolderConfig>,
    /// If the cluster had a strided base.
    pub migration: Option<Migration>,
    /// Counts the bytes on the connections that this server dials.
    pub dialled_traffic: Arc<Traffic>,
    pub store: forkwood_store::Options,
    /// A silent leader is replaced after 1.5 to 2 times this.
    pub leader_lease: Duration,
    /// How much applied log a voter keeps, unless the log says. A server that is further behind
    /// copies the state.
    pub log_keep_bytes: u64,
    /// A voter that the majority does not need takes no entries while more than this is committed
    /// and not applied, so that a slow store cannot fill its disk with log.
    pub most_backlog_bytes: u64,
}

/// The name stands for the server and its cluster, since several clusters' files may share a
/// directory.
pub fn default_voters_file(cluster: &str, id: ServerId) -> PathBuf {
    format!("server-{id}-{}.voters", &blake3::hash(cluster.as_bytes()).to_hex()[..16]).into()
}

impl ReplicaConfig {
    /// A config with default settings and no TLS.
    pub fn new(cluster: String, id: ServerId, data_dir: PathBuf, members: Vec<Member>) -> Self {
        Self {
            voters_file: data_dir.with_file_name(default_voters_file(&cluster, id)),
            former_voters_file: None,
            cluster,
            id,
            data_dir,
            members,
            dial: BTreeMap::new(),
            tls: None,
            admit_peer: None,
            revocations: watch::Sender::default(),
            take_limits: None,
            name_in: None,
            pin_of: None,
            own_name: None,
            first_holders: FirstHolders::default(),
            holder: None,
            migration: None,
            dialled_traffic: Arc::default(),
            store: Default::default(),
            leader_lease: Duration::from_millis(500),
            log_keep_bytes: 512 << 20,
            most_backlog_bytes: 256 << 20,
        }
    }

    /// Checks the config, and returns this server's own entry.
    pub(crate) fn me(&self) -> Result<&Member> {
        let invalid = |message: String| Err(Code::InvalidArgument.because(message));
        let ids: BTreeSet<_> = self.members.iter().map(|member| member.id).collect();
        if ids.len() != self.members.len() || ids.contains(&ServerId(0)) {
            return invalid("server ids start at 1, and no two members may share one".into());
        }
        if let Some(id) = ids.last().filter(|id| **id > MAX_SERVER_ID) {
            return invalid(format!("server id {id} is above the largest, {MAX_SERVER_ID}"));
        }
        if self.voter_ids().next().is_none() {
            return invalid("the members include no voter".into());
        }
        if self.leader_lease < Duration::from_millis(50) {
            return invalid("the leader lease must be at least 50 ms".into());
        }
        match self.members.iter().find(|member| member.id == self.id) {
            Some(me) if me.role == Role::Voter && self.has_voters_file_in_data_dir()? => {
                let file = self.voters_file.display();
                invalid(format!(
                    "{file} is in the data directory; set `voters_file` to a path outside"
                ))
            }
            Some(me) => Ok(me),
            None => invalid(format!("server {} is not among its own members", self.id)),
        }
    }

    fn has_voters_file_in_data_dir(&self) -> io::Result<bool> {
        Ok(resolved(&self.voters_file)?.starts_with(resolved(&self.data_dir)?))
    }

    pub(crate) fn extents_dir(&self) -> PathBuf {
        self.data_dir.join(forkwood_store::EXTENTS)
    }

    pub(crate) fn voter_ids(&self) -> impl Iterator<Item = ServerId> {
        self.members.iter().filter(|member| member.role == Role::Voter).map(|member| member.id)
    }

    pub(crate) fn address_of(&self, id: ServerId) -> Option<&String> {
        self.members.iter().find(|member| member.id == id).map(|member| &member.address)
    }
}

/// Without links or dots, as far as the path exists.
pub(crate) fn resolved(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let through =
        |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    Ok(path.ancestors().find_map(through).unwrap_or_else(|| path.clone()))
}
