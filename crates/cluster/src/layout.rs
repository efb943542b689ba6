//! The directory that holds a cluster's configs and certificates.
//!
//! ```text
//! authority/     ca.pem and ca.key, which issue the rest and never go to a server, and
//!                last-id, the highest id that a server was given, and revoked, the names that
//!                were revoked from here
//! node-K/        all that server K needs: server.toml, genesis.toml and its certificate
//! client.toml    an admin's client config, with its certificate beside it
//! fork-server.toml, holder.toml
//!                for real hosts: what any server of that kind can have for its server.toml
//! ```

use crate::{Authority, DEFAULT_DAYS, dealing::USUAL_ZONES};
use anyhow::{Context, Result, ensure};
use forkwood_client::{ClientConfig, in_file};
use forkwood_control::FirstHolders;
use forkwood_disk::{Disk, Scratch};
use forkwood_server::credentials::{Access, Identity, Revocations, Revoked};
use forkwood_server::{HolderSettings, Member, Post, Role, ServerConfig, cluster_uri};
use forkwood_store::load::StripeRoots;
use forkwood_trees::{Genesis, ServerId};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

pub const CLIENT_FILE: &str = "client.toml";
pub const SERVER_FILE: &str = "server.toml";
pub const GENESIS_FILE: &str = "genesis.toml";
/// Beside the genesis, also if there are no holders, so that it replaces any earlier cluster's.
pub const HOLDERS_FILE: &str = "first-holders.toml";
/// Beside the genesis of a seeded, spread base: it spares a server hashing the others' extents.
pub const ROOTS_FILE: &str = "seed-roots";

const FORK_SERVERS_FILE: &str = "fork-server.toml";
const HOLDER_SERVERS_FILE: &str = "holder.toml";
const REVOKED_FILE: &str = "authority/revoked";
const LAST_ID_FILE: &str = "authority/last-id";
/// Says that another cluster has had the authority.
const KEPT_FILE: &str = "authority/kept";

/// What a server that joins is to hold. By default, nothing of a spread base.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// Makes it a holder in this zone.
    pub zone: Option<String>,
    /// A whole base, and every block from now on.
    pub archive: bool,
}

pub struct Layout {
    dir: PathBuf,
    /// The directory of the cluster whose authority a new one keeps.
    predecessor: Option<Box<Layout>>,
    /// What that cluster's servers have said is revoked.
    heard_revoked: Revocations,
}

impl Layout {
    pub fn new(dir: &Path) -> Result<Self> {
        Ok(Self {
            dir: std::path::absolute(dir)?,
            predecessor: None,
            heard_revoked: <_>::default(),
        })
    }

    /// The directory in which a client's config was issued, if it is still there.
    pub fn around(config: &Path) -> Option<Self> {
        let (cluster, config) =
            (ClientConfig::load(config).ok()?.cluster, config.canonicalize().ok()?);
        let dir = config.ancestors().find(|dir| dir.join("authority/ca.pem").exists())?;
        let layout = Self::new(dir).ok()?;
        // The servers' directories may have moved to their hosts.
        let own = ClientConfig::load(dir.join(CLIENT_FILE)).ok().and_then(|it| it.cluster);
        own.zip(cluster).is_none_or(|(own, cluster)| own == cluster).then_some(layout)
    }

    /// Keeps a revocation with the authority, which may outlast all data that has it.
    pub fn note_revoked(&self, name: &str) -> Result<()> {
        let (path, alone) =
            (self.dir.join(REVOKED_FILE), fs::File::open(self.dir.join("authority"))?);
        alone.lock()?;
        write(&path, &format!("{}{name}\n", read_if_there(&path)?.unwrap_or_default()))
    }

    /// For a new cluster that keeps the authority of `old`, so that its clients keep their
    /// certificates. It revokes the old servers, and every client that `old` or `heard_revoked` shows
    /// to be revoked, since the data that is restored may be older than that.
    pub fn succeeding(self, old: Self, heard_revoked: Revocations) -> Self {
        Self { predecessor: Some(old.into()), heard_revoked, ..self }
    }

    /// The id of a new cluster's first server. An authority never gives a server's name twice.
    pub fn first_id(&self) -> Result<ServerId> {
        self.predecessor.as_ref().map_or(Ok(ServerId(1)), |old| old.next_id())
    }

    fn next_id(&self) -> Result<ServerId> {
        let newest = self.server_ids()?.pop().expect("the list is never empty");
        Ok(ServerId(newest.0.max(self.last_id()?) + 1))
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn server_dir(&self, id: ServerId) -> PathBuf {
        self.dir.join(format!("node-{id}"))
    }

    /// In ascending order.
    pub fn server_ids(&self) -> Result<Vec<ServerId>> {
        let id = |path: PathBuf| path.file_name()?.to_str()?.strip_prefix("node-")?.parse().ok();
        let entries = fs::read_dir(&self.dir).with_context(|| self.dir.display().to_string())?;
        let mut ids: Vec<_> = entries.filter_map(|entry| id(entry.ok()?.path())).collect();
        ids.sort();
        ensure!(!ids.is_empty(), "{} holds no cluster", self.dir.display());
        Ok(ids)
    }

    /// The newest server that has this address in its config.
    pub fn server_at(&self, address: &str) -> Result<Option<ServerId>> {
        for id in self.server_ids()?.into_iter().rev() {
            if self.server_config(id)?.member()?.address.eq_ignore_ascii_case(address) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Those of all servers that take clients' calls.
    pub fn fork_server_addresses(&self) -> Result<Vec<String>> {
        let member = |id| Ok(self.server_config(id)?.member()?.clone());
        let members: Vec<_> = self.server_ids()?.into_iter().map(member).collect::<Result<_>>()?;
        Ok(members.into_iter().filter(|it| it.role != Role::Holder).map(|it| it.address).collect())
    }

    fn server_config(&self, id: ServerId) -> Result<ServerConfig> {
        Ok(ServerConfig::read_upgraded(&self.server_dir(id).join(SERVER_FILE))?)
    }

    pub fn check_unused(&self) -> Result<()> {
        for name in ["authority", "node-1", CLIENT_FILE, FORK_SERVERS_FILE, HOLDER_SERVERS_FILE] {
            let path = self.dir.join(name);
            ensure!(
                !path.try_exists()?,
                "{} exists; delete it or use another directory",
                path.display()
            );
        }
        Ok(())
    }

    /// Writes a new cluster's authority and server directories. `adjust` sees each config first.
    pub fn write_servers(
        &self,
        members: &[Member],
        first: &FirstHolders,
        genesis: &Genesis,
        mut adjust: impl FnMut(&mut ServerConfig) -> Result<()>,
    ) -> Result<()> {
        self.check_unused()?;
        let cluster = format!("{}-{:016x}", genesis.name, rand::random::<u64>());
        let (revoked, authority) = match &self.predecessor {
            Some(old) => (
                old.retired(&self.heard_revoked)?,
                old.authority()?.copy_to(&self.dir.join("authority"))?,
            ),
            None => (<_>::default(), Authority::create(&self.dir.join("authority"), &cluster)?),
        };
        if self.predecessor.is_some() {
            write(&self.dir.join(KEPT_FILE), "")?;
        }
        for own in members {
            let known = members.iter().filter(|m| m.role == Role::Voter || m.id == own.id);
            let mut config =
                ServerConfig::new(cluster.clone(), own.id, "data".into(), known.cloned().collect());
            let zone = first.holders.get(&own.id).map(|site| site.zone.clone());
            config.holder = zone.map(|zone| HolderSettings { zone, disk_bytes: None });
            config.revoked = revoked.clone();
            adjust(&mut config)?;
            // An archive joins, and is not founded.
            let is_founder = !config.archive;
            self.write_server(&authority, config)?;
            if is_founder {
                write(&self.server_dir(own.id).join(GENESIS_FILE), &genesis.to_toml())?;
            }
        }
        Ok(())
    }

    /// The servers' files are links to one, since it takes 8 MB for a billion leaves.
    pub fn write_seed_roots(&self, roots: &StripeRoots) -> Result<()> {
        let mut paths =
            self.server_ids()?.into_iter().map(|id| self.server_dir(id).join(ROOTS_FILE));
        let first = paths.next().expect("the list is never empty");
        Disk::default().write_atomic(&first, &roots.to_bytes())?;
        let link = |path| fs::hard_link(&first, &path).with_context(|| format!("{path:?}"));
        paths.try_for_each(link)
    }

    /// Tells each founder of all the holders, so that it can work out its own share.
    pub fn write_first_holders(&self, first: &FirstHolders, ids: &[ServerId]) -> Result<()> {
        let cluster = Some(self.server_config(ids[0])?.cluster);
        let text = toml::to_string(&FirstHolders { cluster, ..first.clone() })?;
        ids.iter().try_for_each(|&id| write(&self.server_dir(id).join(HOLDERS_FILE), &text))
    }

    /// How many of the configs here name each zone.
    pub fn zones(&self) -> Result<BTreeMap<String, usize>> {
        let mut counts = BTreeMap::new();
        for id in self.server_ids()? {
            if let Some(holder) = self.server_config(id)?.holder {
                *counts.entry(holder.zone).or_default() += 1;
            }
        }
        Ok(counts)
    }

    /// Where one more holder is most use: in the zone that has fewest of the configs here.
    pub fn emptiest_zone(&self) -> Result<String> {
        let mut counts = self.zones()?;
        let unused = (1..).map(|it: u32| it.to_string()).find(|it| !counts.contains_key(it));
        counts.extend(unused.filter(|_| counts.len() < USUAL_ZONES.into()).map(|it| (it, 0)));
        Ok(counts.into_iter().min_by_key(|(_, count)| *count).expect("there is a zone").0)
    }

    /// The identities that any config here revokes.
    pub fn revoked(&self) -> Result<BTreeSet<Revoked>> {
        let of_server = |id| Ok(self.server_config(id)?.revoked);
        let lists: Vec<_> = self.server_ids()?.into_iter().map(of_server).collect::<Result<_>>()?;
        Ok(lists.into_iter().flatten().collect())
    }

    /// All that are known to be revoked, and every server that this cluster has ever had.
    fn retired(&self, heard: &Revocations) -> Result<BTreeSet<Revoked>> {
        let path = self.dir.join(REVOKED_FILE);
        let noted = read_if_there(&path)?.unwrap_or_default();
        let names =
            noted.lines().map(String::from).chain(heard.clone().into_iter().map(String::from));
        // A new server may get an id that was revoked and never issued here.
        let clients = names.filter(|it| !it.is_empty() && !is_a_servers(it)).map(Revoked::try_from);
        let clients: Vec<_> = clients.collect::<Result<_, _>>().map_err(in_file(&path))?;
        let server = |id| Revoked::try_from(format!("node-{id}")).expect("it is one whole name");
        Ok((1..self.next_id()?.0).map(server).chain(self.revoked()?).chain(clients).collect())
    }

    /// Writes the directory of one more server, with the settings of the newest ordinary one and
    /// all that is [revoked](Self::revoked). It gets no genesis, because it must copy the cluster's
    /// state and not found its own.
    pub fn add_server(
        &self,
        address: String,
        role: Role,
        holding: &Holding,
        adjust: impl FnOnce(&mut ServerConfig) -> Result<()>,
    ) -> Result<Member> {
        let (id, mut config) = (self.next_id()?, self.template(role)?);
        ensure!(config.mirror.is_none(), "{} is a mirror's, not a cluster's", self.dir.display());
        let member = Member { id, address, role };
        if role == Role::Holder {
            // The last holder's config lacks the voters that have been issued since.
            config.members = self.template(Role::Voter)?.members;
        }
        config.members.retain(|other| other.role == Role::Voter && other.address != member.address);
        config.members.push(member.clone());
        (config.id, config.listen) = (member.id, None);
        config.dial.clear();
        config.local_clients_only = false;
        let disk_bytes = config.holder.and_then(|it| it.disk_bytes);
        config.holder = holding.zone.clone().map(|zone| HolderSettings { zone, disk_bytes });
        config.revoked = self.revoked()?;
        if holding.archive {
            // Its disk is for old blocks, and so is its time.
            (config.archive, config.takes_clients) = (true, false);
        }
        config.migration = None;
        adjust(&mut config)?;
        config.validate()?;
        self.write_server(&self.authority()?.trusting_those_in_all(&self.ca_pems()?), config)?;
        if holding.archive {
            self.add_first_archive(&member)?;
        }
        Ok(member)
    }

    /// The text of each server's `ca`, unless that file is only on its host.
    fn ca_pems(&self) -> Result<Vec<String>> {
        let mut pems = Vec::new();
        for id in self.server_ids()? {
            // Here, an absolute path may lead to another cluster's file.
            if let Some(tls) = self.server_config(id)?.tls.filter(|it| it.ca.is_relative()) {
                pems.extend(read_if_there(&self.server_dir(id).join(tls.ca))?);
            }
        }
        Ok(pems)
    }

    /// An archive may be restored and founded with a new cluster. It must then agree with the other
    /// founders on the holders, and they must miss it until it starts.
    fn add_first_archive(&self, archive: &Member) -> Result<()> {
        let path = |id| self.server_dir(id).join(HOLDERS_FILE);
        let mut of_first_founder = None;
        for file in self.server_ids()?.into_iter().map(path) {
            let Some(text) = read_if_there(&file)? else { continue };
            let mut first: FirstHolders = toml::from_str(&text).map_err(in_file(&file))?;
            first.archives.retain(|_, address| *address != archive.address);
            first.archives.insert(archive.id, archive.address.clone());
            let text = toml::to_string(&first)?;
            write(&file, &text)?;
            of_first_founder.get_or_insert(text);
        }
        of_first_founder.map_or(Ok(()), |text| write(&path(archive.id), &text))
    }

    /// The newest config of the same kind that is no archive's. An ended archive's no longer says
    /// that it was one, but still takes no clients.
    fn template(&self, role: Role) -> Result<ServerConfig> {
        let configs = self.server_ids()?.into_iter().map(|id| self.server_config(id));
        let configs = configs.collect::<Result<Vec<_>>>()?;
        let rank = |it: &ServerConfig| {
            let only_holds = it.member().is_ok_and(|member| member.role == Role::Holder);
            (only_holds == (role == Role::Holder), it.holder.is_some() || it.takes_clients)
        };
        let template = configs.into_iter().filter(|it| !it.archive).max_by_key(rank);
        template.context("the directory has only archives")
    }

    /// The config that serves this server and all others of its kind. If there is none yet, it is
    /// made from this server's own.
    pub fn shared_config(&self, id: ServerId) -> Result<PathBuf> {
        let config = self.server_config(id)?;
        let only_holds = config.member()?.role == Role::Holder;
        let path = self.dir.join(if only_holds { HOLDER_SERVERS_FILE } else { FORK_SERVERS_FILE });
        if !path.try_exists()? {
            write(&path, &config.to_shared_toml()?)?;
        }
        Ok(path)
    }

    /// Writes a client config and its certificate into `out`, and gives the config's path.
    pub fn write_client(&self, out: &Path, name: &str, role: Access, days: u32) -> Result<PathBuf> {
        let path = out.join(CLIENT_FILE);
        ensure!(!path.try_exists()?, "{} exists already", path.display());
        ensure!(
            !is_a_servers(name),
            "{name:?} is a server's name, and could not be revoked by itself"
        );
        let (mut cluster, mut servers) = (None, Vec::new());
        for id in self.server_ids()? {
            let config = self.server_config(id)?;
            let member = config.member()?;
            let is_a_seed = member.role == Role::Voter || config.mirror.is_some();
            servers.extend(is_a_seed.then(|| member.address.clone()));
            cluster = Some(config.cluster);
        }
        let tls = self.authority()?.issue(out, name, role, &[], days)?;
        let config = ClientConfig { cluster, servers, tls: Some(tls), ..ClientConfig::default() };
        write(&path, &config.to_toml()?)?;
        Ok(path)
    }

    /// The last step of creating a cluster, so its file tells that the others are complete.
    pub fn write_admin(&self) -> Result<PathBuf> {
        // An earlier admin of this authority may be revoked.
        let name = match &self.predecessor {
            Some(_) => format!("admin-{:08x}", rand::random::<u32>()),
            None => "admin".into(),
        };
        self.write_client(&self.dir, &name, Access::Admin, DEFAULT_DAYS)
    }

    /// Renews a certificate in place. A server's that names no cluster gets this directory's name.
    /// With `for_cluster` it gets that one, whichever authority has issued it.
    pub fn renew(&self, cert: &Path, days: u32, for_cluster: Option<&str>) -> Result<Identity> {
        let own = || {
            // Its own servers' certificates have always named their cluster.
            ensure!(
                !self.dir.join(KEPT_FILE).try_exists()?,
                "{} is of an earlier cluster that had this authority",
                cert.display()
            );
            let why = "to name the cluster, give --for-cluster";
            self.server_ids().and_then(|ids| Ok(self.server_config(ids[0])?.cluster)).context(why)
        };
        self.authority()?.renew(cert, days, for_cluster, own)
    }

    pub fn authority(&self) -> Result<Authority> {
        Ok(Authority::open(&self.dir.join("authority"))?)
    }

    /// A server's directory may have moved to its host. 0 in a directory from before this file.
    fn last_id(&self) -> Result<u64> {
        let path = self.dir.join(LAST_ID_FILE);
        let id = read_if_there(&path)?.map_or(Ok(0), |text| text.trim().parse());
        id.with_context(|| path.display().to_string())
    }

    /// The directory is made aside, since every `node-K/` counts as a server's.
    pub(crate) fn write_server(
        &self,
        authority: &Authority,
        mut config: ServerConfig,
    ) -> Result<()> {
        write(&self.dir.join(LAST_ID_FILE), &format!("{}\n", config.id.0.max(self.last_id()?)))?;
        let scratch = Scratch::new(&self.dir, "server")?;
        let post = Post::of(&config)?;
        let name = post.name();
        let dir = scratch.path().join(&name);
        let (host, _port) = config.member()?.address.rsplit_once(':').context("no port")?;
        let names = [host.into(), post.uri(), cluster_uri(&config.cluster)];
        config.tls = Some(authority.issue(&dir, &name, Access::Peer, &names, DEFAULT_DAYS)?);
        write(&dir.join(SERVER_FILE), &config.to_toml()?)?;
        let disk = Disk::default();
        disk.rename(&dir, &self.dir.join(&name))?;
        Ok(disk.sync_dir(&self.dir)?)
    }
}

fn is_a_servers(name: &str) -> bool {
    name.to_lowercase().strip_prefix("node-").is_some_and(|id| id.parse::<ServerId>().is_ok())
}

fn read_if_there(path: &Path) -> Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text.map_err(in_file(path))?)),
    }
}

pub(crate) fn write(path: &Path, text: &str) -> Result<()> {
    Ok(Disk::default().write_atomic(path, text.as_bytes())?)
}
