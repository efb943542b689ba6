//! A cluster of `forkwood serve` processes on this machine's loopback interface, with real TLS.

mod create;
pub mod pid_file;
mod ports;
mod process;

pub use create::{LocalOptions, copy_tree, is_of_a_local_cluster};
pub use ports::free_address;

use crate::layout::{self, CLIENT_FILE, Holding, Layout};
use anyhow::{Context, Result, bail, ensure};
use forkwood_client::{Client, ClientConfig, ServerStatus, proto::ClusterOverview, read_settings};
use forkwood_server::{Member, Role, ServerConfig, newest_voters};
use forkwood_store::Store;
use forkwood_trees::ServerId;
use futures::future::{join_all, select_all, try_join_all};
use parking_lot::Mutex;
use process::Process;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// For how long a server may go on giving the same reason for not serving, if its data does not grow.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// A cluster of local processes. Dropping it kills the servers that it started, unless it was
/// detached. The files stay.
pub struct LocalCluster {
    layout: Layout,
    program: PathBuf,
    processes: Mutex<BTreeMap<ServerId, Arc<Process>>>,
    /// The last one that a wait for a holder asked for, and when it came.
    overview: tokio::sync::Mutex<Option<(Instant, Box<ClusterOverview>)>>,
    detached: bool,
}

impl LocalCluster {
    pub fn exists(dir: &Path) -> bool {
        dir.join(CLIENT_FILE).exists() && dir.join("node-1").exists()
    }

    /// `program` is the `forkwood` binary.
    pub fn open(dir: &Path, program: &Path) -> Result<Self> {
        let layout = Layout::new(dir)?;
        layout.server_ids()?;
        Ok(Self {
            layout,
            program: program.into(),
            processes: Mutex::default(),
            overview: <_>::default(),
            detached: false,
        })
    }

    /// The servers that are started from now on outlive this value and this process.
    pub fn detach(&mut self) {
        self.detached = true;
    }

    /// 1, 2, ..., the founding voters first.
    pub fn servers(&self) -> Vec<ServerId> {
        self.layout.server_ids().unwrap_or_default()
    }

    /// Those of [`Self::servers`] that clients can call.
    pub fn fork_servers(&self) -> Vec<ServerId> {
        self.servers().into_iter().filter(|&id| !self.only_holds(id)).collect()
    }

    pub fn only_holds(&self, id: ServerId) -> bool {
        self.config(id).is_ok_and(|it| it.only_holds())
    }

    pub fn client_config_path(&self) -> PathBuf {
        self.layout.dir().join(CLIENT_FILE)
    }

    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(self.client_config_path())?)
    }

    pub fn config_path(&self, id: ServerId) -> PathBuf {
        self.process(id).config.clone()
    }

    pub fn config(&self, id: ServerId) -> Result<ServerConfig> {
        Ok(ServerConfig::load(self.config_path(id))?)
    }

    /// Takes effect at the server's next start.
    pub fn edit_config(&self, id: ServerId, edit: impl FnOnce(&mut ServerConfig)) -> Result<()> {
        let mut config = read_settings(&self.config_path(id), ServerConfig::validate)?;
        edit(&mut config);
        layout::write(&self.config_path(id), &config.to_toml()?)
    }

    pub fn data_dir(&self, id: ServerId) -> PathBuf {
        self.layout.server_dir(id).join("data")
    }

    pub fn log_path(&self, id: ServerId) -> PathBuf {
        self.process(id).log.clone()
    }

    /// Configures one more server, with no data, and does not start it. A voter then has to be
    /// added to the cluster.
    pub fn add(&self, role: Role, holding: &Holding) -> Result<Member> {
        let address = ports::free_address()?.to_string();
        self.layout.add_server(address, role, holding, create::localize)
    }

    /// [`Self::add`] of a spare holder, in the zone that has fewest.
    pub fn add_holder(&self) -> Result<Member> {
        let zone = Some(self.layout.emptiest_zone()?);
        self.add(Role::Holder, &Holding { zone, ..Holding::default() })
    }

    /// Starts the servers that are not running, and returns those that serve. That is all of them
    /// but those that are out of the cluster, which end up stopped.
    pub async fn up(&self) -> Result<Vec<ServerId>> {
        let mut ids = self.servers();
        let needed = self.may_be_needed(&ids);
        needed.iter().try_for_each(|&id| self.start(id))?;
        let serving = |id: ServerId| Box::pin(async move { self.serving(id).await.map(|()| id) });
        let fork_servers = needed.iter().copied().filter(|&id| !self.only_holds(id));
        let first = select_all(fork_servers.map(serving)).await.0?;
        let config = self.direct_config(first)?;
        let ask = || async {
            let client = Client::connect(&config).await?;
            Ok((client.servers(), client.status_of(first.0).await?.revoked))
        };
        let (listed, revoked) = self.until_it_answers(first, ask).await?;
        for id in std::mem::take(&mut ids) {
            // All but a voter join by themselves.
            let joins = self.config(id)?.member()?.role != Role::Voter
                && !revoked.contains(&format!("node-{id}"));
            if joins || listed.iter().any(|server| server.id == id.0) {
                ids.push(id);
            } else {
                self.stop(id).await?;
            }
        }
        ids.iter().filter(|id| !needed.contains(id)).try_for_each(|&id| self.start(id))?;
        try_join_all(ids.iter().map(|&id| self.serving(id))).await?;
        // The wait for the holders has left it.
        let overview = self.overview.lock().await.take();
        let removed = overview.map(|(_, it)| it.removed_holders).unwrap_or_default();
        for id in
            Vec::from_iter(ids.extract_if(.., |id| removed.contains(&id.0) && self.only_holds(*id)))
        {
            self.stop(id).await?;
        }
        self.keep_reachable(&ids)?;
        Ok(ids)
    }

    /// Only a running cluster knows for sure who is out, and a voter whose removal was cut short may
    /// be needed to start it. One that has no data either would only copy the state.
    fn may_be_needed(&self, ids: &[ServerId]) -> Vec<ServerId> {
        let voters = newest_voters(ids.iter().filter_map(|&id| self.config(id).ok()?.voters_file));
        let is_gone = |config: ServerConfig| {
            let is_a_voter = config.member().is_ok_and(|it| it.role == Role::Voter);
            let is_out = voters.iter().any(|id| ids.contains(id)) && !voters.contains(&config.id);
            is_a_voter && is_out && !Store::exists(&config.data_dir)
        };
        ids.iter().copied().filter(|&id| !self.config(id).is_ok_and(is_gone)).collect()
    }

    /// The client config names the founding voters. Once they are all out, it gets the present
    /// servers.
    pub fn keep_reachable(&self, members: &[ServerId]) -> Result<()> {
        let path = self.client_config_path();
        let mut config: ClientConfig = read_settings(&path, |_| Ok(()))?;
        for address in &config.servers {
            if self.layout.server_at(address)?.is_none_or(|id| members.contains(&id)) {
                return Ok(());
            }
        }
        let address = |&id| Ok(self.config(id)?.member()?.address.clone());
        let members = members.iter().filter(|&&id| !self.only_holds(id));
        config.servers = members.map(address).collect::<Result<_>>()?;
        layout::write(&path, &config.to_toml()?)
    }

    /// Stops every server, whoever started it.
    pub async fn down(&self) -> Result<()> {
        let ids = self.servers();
        join_all(ids.iter().map(|&id| self.stop(id))).await.into_iter().collect::<Result<()>>()?;
        let has_no_pid_file = |id: &&_| self.config(**id).is_ok_and(|it| it.pid_file.is_none());
        if let Some(id) = ids.iter().find(has_no_pid_file) {
            bail!(
                "server {id} has no `pid_file`, so it cannot be found; stop it as it was started"
            );
        }
        Ok(())
    }

    /// Starts a server unless it runs, and does not wait for it to serve.
    pub fn start(&self, id: ServerId) -> Result<()> {
        self.start_with(id, &[])
    }

    /// [`Self::start`], with further arguments for `forkwood serve`.
    pub fn start_with(&self, id: ServerId, args: &[&std::ffi::OsStr]) -> Result<()> {
        self.start_as(&self.program, id, args)
    }

    /// [`Self::start_with`] another `forkwood` than the cluster's.
    pub fn start_as(&self, program: &Path, id: ServerId, args: &[&std::ffi::OsStr]) -> Result<()> {
        self.process(id).start(program, self.detached, args)
    }

    /// Waits until this server is caught up and can tell the tip, for as long as it makes progress.
    pub async fn serving(&self, id: ServerId) -> Result<()> {
        let config = self.direct_config(id)?;
        self.until_it_answers(id, || self.probe(&config, id)).await
    }

    async fn until_it_answers<T, F>(&self, id: ServerId, ask: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut last_reason, mut since) = (String::new(), Instant::now());
        let (mut pause, mut copied_bytes) = (Duration::from_millis(10), None);
        loop {
            let (reason, process) = match ask().await {
                Ok(answer) => return Ok(answer),
                Err(reason) => (reason.to_string(), self.process(id)),
            };
            ensure!(process.pid()?.is_some(), "server {id} has stopped; {}", process.log_tail());
            if reason != last_reason {
                (last_reason, since) = (reason, Instant::now());
            } else if since.elapsed() > START_TIMEOUT / 2 {
                // A server without a state cannot be asked how its copy is going.
                let bytes = Some(bytes_under(&self.data_dir(id)));
                if bytes <= copied_bytes {
                    bail!("server {id} does not serve: {reason}; {}", process.log_tail());
                }
                (copied_bytes, since) = (bytes, Instant::now());
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 3 / 2).min(LONGEST_PAUSE);
        }
    }

    /// Sends SIGTERM, and waits for the end.
    pub async fn stop(&self, id: ServerId) -> Result<()> {
        self.process(id).stop().await
    }

    /// Sends SIGKILL, and waits for the end.
    pub async fn kill(&self, id: ServerId) -> Result<()> {
        self.process(id).kill().await
    }

    pub fn pause(&self, id: ServerId) -> Result<()> {
        self.process(id).signal(Signal::STOP)
    }

    pub fn resume(&self, id: ServerId) -> Result<()> {
        self.process(id).signal(Signal::CONT)
    }

    /// `None` unless the server runs.
    pub fn pid(&self, id: ServerId) -> Option<u32> {
        Some(self.process(id).pid().ok()??.as_raw_nonzero().get().unsigned_abs())
    }

    /// How the server ended, if it was started here and has ended since.
    pub fn exit_status(&self, id: ServerId) -> Option<std::process::ExitStatus> {
        self.process(id).exit_status()
    }

    async fn probe(&self, config: &ClientConfig, id: ServerId) -> Result<()> {
        if self.only_holds(id) {
            return self.probe_holder(id).await;
        }
        let server = Client::connect(config).await?.on(id.0);
        self.check_serves(id, &server.status_of(id.0).await?)?;
        server.tip().await?;
        Ok(())
    }

    /// However many holders are awaited, they share one call.
    async fn probe_holder(&self, id: ServerId) -> Result<()> {
        let mut last = self.overview.lock().await;
        if last.as_ref().is_none_or(|(at, _)| at.elapsed() > LONGEST_PAUSE) {
            let config = ClientConfig { retry_ms: 0, ..self.client_config()? };
            let overview = match Client::connect(&config).await {
                Ok(client) => client.overview().await,
                Err(_) => ClusterOverview::default(),
            };
            *last = Some((Instant::now(), overview.into()));
        }
        let (_, overview) = last.as_ref().expect("it has just been set");
        match overview.server(id.0) {
            Some(row) => self.check_serves(id, row.status.as_ref().context(row.error.clone())?),
            None if overview.removed_holders.contains(&id.0) => Ok(()),
            None => bail!("no fork server lists it"),
        }
    }

    fn check_serves(&self, id: ServerId, status: &ServerStatus) -> Result<()> {
        // A copy of the cluster's directory has the same addresses and certificates.
        ensure!(self.pid(id) == Some(status.pid), "another process answers at its address");
        ensure!(status.serves(), "{}", status.waiting_for);
        Ok(())
    }

    fn direct_config(&self, id: ServerId) -> Result<ClientConfig> {
        let servers = vec![self.config(id)?.member()?.address.clone()];
        Ok(ClientConfig { servers, retry_ms: 0, ..self.client_config()? })
    }

    fn process(&self, id: ServerId) -> Arc<Process> {
        let new = || Arc::new(Process::new(&self.layout.server_dir(id)));
        self.processes.lock().entry(id).or_insert_with(new).clone()
    }
}

/// The disk space of the files at or under `path`.
fn bytes_under(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => {
            path.metadata().map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512)
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.detached {
            self.processes.get_mut().values().for_each(|process| process.kill_child());
        }
    }
}
