//! A local cluster of real processes behind proxies, with a probe that records its history.

use crate::{
    ServerId,
    audit::{self, Start},
    check::{Report, check},
    history::{Recorder, read_histories},
    load::{Load, Workload},
    network::{Network, Party},
    probe::{Probe, eventually},
};
use anyhow::{Context, Result, ensure};
use forkwood_client::{Client, ServerStatus};
use forkwood_server::{
    Role, ServerConfig,
    local::{LocalCluster, LocalOptions},
};
use forkwood_trees::Code;
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

pub const HISTORY_FILE: &str = "history.jsonl";

pub struct Testbed {
    pub cluster: LocalCluster,
    pub network: Network,
    pub probe: Probe,
    pub start: Start,
    pub members: Mutex<Members>,
    /// Servers whose disks may still hold a flipped bit.
    pub(crate) flipped: Mutex<BTreeSet<ServerId>>,
    pub(crate) program: PathBuf,
    dir: PathBuf,
}

#[derive(Clone, Debug)]
pub struct Members {
    pub voters: Vec<ServerId>,
    /// Followers, and holders of a part of the base.
    pub others: Vec<ServerId>,
    /// Configured as a voter, but outside the cluster and not running.
    pub spare: ServerId,
}

impl Members {
    pub fn all(&self) -> Vec<ServerId> {
        [&self.voters[..], &self.others].concat()
    }
}

impl Testbed {
    /// `program` is the `forkwood` binary. Returns when every server serves.
    pub async fn start(
        program: &Path,
        dir: &Path,
        options: &LocalOptions,
        configure: impl Fn(&mut ServerConfig),
    ) -> Result<Self> {
        let cluster = LocalCluster::create(dir, program, options, &|_| ())?;
        let (voters, others) = cluster.servers().iter().partition(|&&id| id <= options.voters);
        let members =
            Members { voters, others, spare: cluster.add(Role::Voter, &Default::default())?.id };
        let mut network = Network::new(members.spare).await?;
        let mut client = cluster.client_config()?;
        for id in cluster.servers() {
            let address = cluster.config(id)?.member()?.address.clone();
            network.route(id, address.parse()?)?;
            client.via.insert(address, network.address(Party::Clients, id).to_string());
            cluster.edit_config(id, |config| {
                (config.dial, config.monitor) = (network.dial_table(id), None);
                configure(config);
            })?;
        }
        members.all().into_iter().try_for_each(|id| cluster.start(id))?;
        try_join_all(members.all().into_iter().map(|id| cluster.serving(id))).await?;

        let recorder = Recorder::create(&dir.join(HISTORY_FILE), 0)?;
        let probe = Probe::new(Client::connect(&client).await?, recorder);
        let start = audit::start(&probe).await?;
        let (members, program, dir) = (Mutex::new(members), program.into(), dir.into());
        Ok(Self {
            cluster,
            network,
            probe,
            start,
            members,
            flipped: Mutex::default(),
            program,
            dir,
        })
    }

    pub fn load(&self, workload: Workload) -> Load {
        Load::start(&self.probe, &self.start, workload)
    }

    pub fn members(&self) -> Members {
        self.members.lock().clone()
    }

    /// Of the servers that claim to lead, the one with the latest term.
    pub async fn leader(&self) -> Option<ServerId> {
        let statuses = self.probe.client().status().await.into_iter().flat_map(|(_, got)| got);
        let leaders = statuses.filter(|status| status.leader == Some(status.id));
        leaders.max_by_key(|status| status.term).map(|status| status.id)
    }

    /// Waits until the server's status satisfies `holds`.
    pub async fn status_when(
        &self,
        id: ServerId,
        holds: impl Fn(&ServerStatus) -> bool,
    ) -> Result<ServerStatus> {
        let status = async || match self.probe.client().status_of(id).await {
            Ok(status) if holds(&status) => Ok(status),
            Ok(status) => Err(Code::Unavailable.because(format!("{status:?}"))),
            Err(error) => {
                drop(self.probe.client().refresh_servers().await);
                Err(error)
            }
        };
        eventually(status).await.with_context(|| format!("waiting for server {id}"))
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
        let (before, none) =
            (self.probe.rewinds_won(), || Code::Unavailable.because("no rewind won"));
        Ok(eventually(async || (self.probe.rewinds_won() > before).then_some(()).ok_or_else(none))
            .await?)
    }

    /// Ends every fault that can be ended. Does not wait for the servers.
    pub fn heal(&self) -> Result<()> {
        self.network.heal();
        self.members().all().into_iter().try_for_each(|id| {
            self.cluster.resume(id)?;
            self.cluster.start(id)
        })
    }

    /// Waits until every member has caught up.
    pub async fn settle(&self) -> Result<()> {
        let caught_up = async |id| {
            self.status_when(id, |status| status.ready && status.missing_parts.is_empty()).await?;
            let server = self.probe.on(id);
            eventually(|| server.tip()).await.with_context(|| format!("asking server {id}"))
        };
        try_join_all(self.members().all().into_iter().map(caught_up)).await.map(drop)
    }

    /// Waits until every member has caught up and has a sound disk.
    pub async fn become_whole(&self) -> Result<()> {
        self.flips_are_repaired().await?;
        self.settle().await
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
