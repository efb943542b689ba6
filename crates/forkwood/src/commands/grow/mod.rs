//! `forkwood grow` and `forkwood cluster grow`: more holders for a state, while it serves.

mod departures;
mod drafts;
mod plan;

use super::init::{Address, listen_where_reachable};
use crate::{arguments::connect, output, progress};
use anyhow::{Context, Result, ensure};
use departures::Departures;
use drafts::Drafts;
use forkwood_client::{Client, Server, ServerStatus, read_settings};
use forkwood_cluster::layout::{CLIENT_FILE, Holding, Layout, SERVER_FILE};
use forkwood_cluster::local::LocalCluster;
use forkwood_disk::Disk;
use forkwood_server::{Role, ServerConfig};
use forkwood_store::{Spread, base::PartId};
use forkwood_trees::ServerId;
use indicatif::{HumanBytes, ProgressBar};
use plan::Places;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// In the cluster's directory until the growth has ended.
const UNFINISHED_FILE: &str = "growing.toml";
/// A counter of the status, which only a server with a whole base has.
const WHOLE_BASE_IS_SPARE: &str = "whole_base_is_spare";
const POLL_PERIOD: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The directory that `init` wrote
    #[arg(long)]
    dir: PathBuf,
    /// The new holders, as HOST or HOST:PORT. They join the copies in turn, so list them zone by
    /// zone: a, b, c, a, b, c. A growth that was interrupted goes on whatever is given here
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    holders: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
struct Unfinished {
    new_holders: Vec<ServerId>,
    /// An interruption may have left one of these stopped.
    #[serde(default)]
    older: Vec<ServerId>,
    /// The new holders that have been members, and so were removed if they no longer are.
    #[serde(default)]
    joined: BTreeSet<ServerId>,
}

/// Who starts and restarts the servers.
enum Hosts {
    /// The operator does, at these addresses.
    Remote(Vec<Address>),
    Local(LocalCluster),
}

impl Args {
    pub async fn run(self) -> Result<()> {
        grow(&self.dir, self.holders.len() as u64, Hosts::Remote(self.holders)).await
    }
}

pub async fn grow_local(dir: &Path, holders: u64) -> Result<()> {
    let mut cluster = LocalCluster::open(dir, &std::env::current_exe()?)?;
    cluster.detach();
    grow(dir, holders, Hosts::Local(cluster)).await
}

async fn grow(dir: &Path, count: u64, hosts: Hosts) -> Result<()> {
    let layout = Layout::new(dir)?;
    // Two at once would each add holders, and only one's would be recorded.
    let lock = std::fs::File::open(dir).with_context(|| dir.display().to_string())?;
    lock.try_lock().with_context(|| format!("another growth is at work in {}", dir.display()))?;
    let unfinished = dir.join(UNFINISHED_FILE);
    let drafts = Drafts::of(dir, UNFINISHED_FILE);
    drafts.settle()?;
    let read_unfinished = || read_settings::<Unfinished>(&unfinished, |_| Ok(()));
    if let Hosts::Local(cluster) = &hosts
        && unfinished.exists()
    {
        read_unfinished()?.older.into_iter().try_for_each(|id| cluster.start(id))?;
    }
    let client = connect(&dir.join(CLIENT_FILE)).await?;
    let members = client.members().await;
    let growth = Growth { layout, client, hosts };
    if unfinished.exists() {
        output::line("Going on with the growth that was begun earlier.")?;
    } else {
        ensure!(count > 0, "no growth was begun, so give --holders");
        growth.take_up_hosts_edits().await?;
        let new_holders = growth.add_holders(count, &members, drafts.dir())?;
        let older = members.iter().map(|server| ServerId(server.id)).collect();
        write(
            &drafts.dir().join(UNFINISHED_FILE),
            &toml::to_string(&Unfinished { new_holders, older, joined: BTreeSet::new() })?,
        )?;
        drafts.settle()?;
    }
    let new_holders = read_unfinished()?.new_holders;
    let listed = members.iter().map(|server| server.id);
    let ids: BTreeSet<ServerId> = listed.map(ServerId).chain(new_holders.iter().copied()).collect();
    growth.start(&new_holders)?;
    growth.fill(&new_holders).await?;
    growth.release(&ids, &new_holders).await?;
    Disk::default().remove(&unfinished)?;
    output::line(format_args!(
        "Servers {new_holders:?} hold their parts, and the others have let go of them."
    ))
}

struct Growth {
    layout: Layout,
    client: Client,
    hosts: Hosts,
}

impl Growth {
    /// The hosts run from copies of the configs here, in which the operator moves parts. A config
    /// that is made from a stale one would undo that.
    async fn take_up_hosts_edits(&self) -> Result<()> {
        if matches!(self.hosts, Hosts::Local(_)) {
            return Ok(());
        }
        for (id, status) in self.statuses(&[]).await? {
            let (before, is_settled) = (self.config(id)?, is_up(&status) && is_spread(&status));
            let mut config = before.clone();
            if let Some(spread) = config.spread.as_mut().filter(|_| is_settled) {
                // A part that it should hold and lacks is among the missing ones.
                spread.holds.retain(|part| status.missing_parts.contains(&part.number().into()));
                for part in status.parts {
                    spread.holds.insert(PartId(part.into()));
                }
            }
            if config.spread != before.spread {
                self.save_config(&config)?;
            }
        }
        Ok(())
    }

    /// Writes their directories into `drafts`, and returns their ids.
    fn add_holders(&self, count: u64, servers: &[Server], drafts: &Path) -> Result<Vec<ServerId>> {
        let mut places = self.places(servers.iter().map(|server| ServerId(server.id)))?;
        let new_places = match places.is_empty() {
            true => {
                plan::first_holders(count, servers.iter().filter(|it| it.voter).count() as u64)?
            }
            false => plan::more_holders(count, &mut places)?,
        };
        if let Hosts::Remote(addresses) = &self.hosts {
            let mut taken: BTreeSet<_> = servers.iter().map(|server| &server.address).collect();
            for Address(address) in addresses {
                ensure!(taken.insert(address), "{address} is given twice, or is a server already");
            }
        }
        Disk::default().create_dir(drafts)?;
        let (mut ids, drafted) = (Vec::new(), Layout::new(drafts)?);
        for (at, place) in new_places.into_iter().enumerate() {
            let (role, nothing) = (Role::Follower, Holding::default());
            let member = match &self.hosts {
                Hosts::Local(cluster) => cluster.add_in(drafts, role, &nothing)?,
                Hosts::Remote(addresses) => {
                    let address = addresses[at].0.clone();
                    self.layout.add_server_in(
                        drafts,
                        address,
                        role,
                        &nothing,
                        listen_where_reachable,
                    )?
                }
            };
            let path = drafted.server_dir(member.id).join(SERVER_FILE);
            let config =
                ServerConfig { spread: Some(place), ..ServerConfig::read_upgraded(&path)? };
            write(&path, &config.to_toml()?)?;
            ids.push(member.id);
        }
        Ok(ids)
    }

    fn start(&self, ids: &[ServerId]) -> Result<()> {
        if let Hosts::Local(cluster) = &self.hosts {
            return ids.iter().try_for_each(|&id| cluster.start(id));
        }
        let row = |&id| {
            let address = self.config(id)?.member()?.address.clone();
            Ok(vec![address, self.layout.server_dir(id).display().to_string()])
        };
        let rows = ids.iter().map(row).collect::<Result<Vec<_>>>()?;
        output::table(&["HOST", "COPY THIS DIRECTORY THERE"], rows)?;
        output::line("\nOn each, in its directory: forkwood serve --config server.toml")
    }

    /// Waits until the new holders have their parts.
    async fn fill(&self, new_holders: &[ServerId]) -> Result<()> {
        let places = self.places(new_holders.iter().copied())?;
        let total = places.values().map(|place| place.holds.len() as u64).sum();
        let bar = progress::bar("Fetching parts", total);
        let mut departures = Departures::default();
        loop {
            let mut statuses = self.statuses(new_holders).await?;
            self.check_holders_stay(&mut departures).await?;
            statuses.retain(|id, _| places.contains_key(id));
            let done = statuses.values().map(|status| status.parts.len() as u64).sum();
            if done == total && statuses.values().all(|status| status.ready) {
                return Ok(());
            }
            let bytes =
                statuses.values().filter_map(|it| it.counters.get("fetched_part_bytes")).sum();
            let (up, all) = (statuses.len(), places.len());
            bar.set_message(format!(
                "{up} of {all} holders have joined, {} fetched",
                HumanBytes(bytes)
            ));
            bar.set_position(done);
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Waits until the older servers have given up what the new holders have taken over. A holder
    /// lets go by itself, and a server with a whole base at a restart, one at a time.
    async fn release(&self, ids: &BTreeSet<ServerId>, new_holders: &[ServerId]) -> Result<()> {
        let mut places = self.places(ids.iter().copied())?;
        plan::drop_overridden_claims(&mut places);
        let template = places.get(&new_holders[0]).context("a new holder has no [spread]")?.clone();
        let mut older = Places::new();
        for &id in ids.iter().filter(|id| !new_holders.contains(id)) {
            if let Some(place) = places.remove(&id) {
                self.set_place(id, place.clone())?;
                older.insert(id, place);
            } else if !self.config(id)?.archive {
                let (copy, holds) = (Spread::dealt(id.0, template.copies, 1).copy, BTreeSet::new());
                older.insert(id, Spread { copy, holds, from_whole_base: true, ..template.clone() });
            }
        }

        let taken = self.places(new_holders.iter().copied())?;
        let all = older.len();
        let bar = progress::bar("Freeing the older servers' disks", all as u64);
        let (mut started, mut restarting) = (new_holders.to_vec(), None);
        let (mut departures, mut named) = (Departures::default(), BTreeSet::new());
        loop {
            let statuses = self.statuses(&started).await?;
            self.check_holders_stay(&mut departures).await?;
            let listed = self.listed();
            let removed = departures.among(older.keys().copied(), &listed);
            started.retain(|id| listed.contains(id) || new_holders.contains(id));
            older.retain(|id, place| {
                !removed.contains(id)
                    && !statuses.get(id).is_some_and(|it| has_let_go(it, place, &taken))
            });
            if older.is_empty() {
                return Ok(());
            }
            bar.set_position((all - older.len()) as u64);
            // A voter that restarts beside a dead one waits for it, and the cluster with it.
            let voters = self.client.servers().into_iter().filter(|server| server.voter);
            let needed = voters.map(|server| ServerId(server.id)).chain(older.keys().copied());
            let down =
                BTreeSet::from_iter(needed.filter(|id| !statuses.get(id).is_some_and(is_up)));
            let awaited =
                if down.is_empty() { older.keys().collect() } else { Vec::from_iter(&down) };
            bar.set_message(format!("Waiting for servers {awaited:?}"));
            for &id in down.iter().filter(|&&id| Some(id) != restarting && named.insert(id)) {
                bar.suspend(|| {
                    eprintln!("Waiting for server {id}. If it is gone for good, remove it.")
                });
            }
            if let Hosts::Local(cluster) = &self.hosts {
                for &id in down.intersection(&listed).filter(|&&id| cluster.pid(id).is_none()) {
                    if !started.contains(&id) {
                        cluster.start(id)?;
                        started.push(id);
                    }
                }
            }
            restarting.take_if(|id| !older.contains_key(id));
            if restarting.is_none()
                && down.is_empty()
                && let Some(id) = next_to_restart(&older, &statuses)
            {
                restarting = Some(id);
                self.set_place(id, older[&id].clone())?;
                self.restart(id, &bar).await?;
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Fails if a new holder has been removed, since no other would fetch its parts.
    async fn check_holders_stay(&self, departures: &mut Departures) -> Result<()> {
        let (path, listed) = (self.layout.dir().join(UNFINISHED_FILE), self.listed());
        let mut unfinished = read_settings::<Unfinished>(&path, |_| Ok(()))?;
        let joined_before = unfinished.joined.len();
        let unseen = unfinished.new_holders.iter().filter(|id| !unfinished.joined.contains(id));
        let has_joined =
            async |&id| (listed.contains(&id) || self.says_it_joined(id).await).then_some(id);
        let seen = futures::future::join_all(unseen.map(has_joined)).await;
        unfinished.joined.extend(seen.into_iter().flatten());
        if unfinished.joined.len() > joined_before {
            write(&path, &toml::to_string(&unfinished)?)?;
        }
        if let Some(id) = departures.among(unfinished.joined.into_iter(), &listed).first() {
            anyhow::bail!(
                "server {id} was removed, and is one of the new holders; restart it and run this \
                 again, or delete {} and begin another growth",
                path.display()
            );
        }
        Ok(())
    }

    /// Asks a server that is in no list. It may have joined and been removed while no growth ran.
    async fn says_it_joined(&self, id: ServerId) -> bool {
        let ask =
            async { anyhow::Ok(self.client.status_at(&self.config(id)?.member()?.address).await?) };
        ask.await.is_ok_and(|status| status.id == id.0 && !status.joining)
    }

    /// The members, as of the last call of [`Self::statuses`].
    fn listed(&self) -> BTreeSet<ServerId> {
        self.client.servers().iter().map(|server| ServerId(server.id)).collect()
    }

    async fn restart(&self, id: ServerId, bar: &ProgressBar) -> Result<()> {
        if let Hosts::Local(cluster) = &self.hosts {
            cluster.stop(id).await?;
            cluster.start(id)?;
            return cluster.serving(id).await;
        }
        let config = self.config_path(id);
        let address = self.config(id)?.member()?.address.clone();
        let config = config.display();
        bar.suspend(|| {
            output::line(format_args!("Now copy the [spread] table of {config} into the config on {address}, and restart it."))
        })
    }

    /// Of the servers that answer. Fails if a local one among `started` has stopped.
    async fn statuses(&self, started: &[ServerId]) -> Result<BTreeMap<ServerId, ServerStatus>> {
        if let Hosts::Local(cluster) = &self.hosts
            && let Some(&id) = started.iter().find(|&&id| cluster.pid(id).is_none())
        {
            anyhow::bail!("server {id} has stopped; see {}", cluster.log_path(id).display());
        }
        // Otherwise the client hears of a new holder only after half a minute.
        let _keeps_the_old_list = self.client.refresh_servers().await;
        let all = self.client.status().await.into_iter();
        Ok(all.filter_map(|(server, status)| Some((ServerId(server.id), status.ok()?))).collect())
    }

    /// Of those servers whose settings spread the base.
    fn places(&self, ids: impl Iterator<Item = ServerId>) -> Result<Places> {
        let place = |id| self.config(id).map(|config| Some((id, config.spread?))).transpose();
        ids.filter_map(place).collect()
    }

    fn set_place(&self, id: ServerId, place: Spread) -> Result<()> {
        self.save_config(&ServerConfig { spread: Some(place), ..self.config(id)? })
    }

    fn save_config(&self, config: &ServerConfig) -> Result<()> {
        Ok(Disk::default().rewrite(&self.config_path(config.id), config.to_toml()?.as_bytes())?)
    }

    fn config(&self, id: ServerId) -> Result<ServerConfig> {
        Ok(ServerConfig::read_upgraded(&self.config_path(id))?)
    }

    fn config_path(&self, id: ServerId) -> PathBuf {
        self.layout.server_dir(id).join(SERVER_FILE)
    }
}

fn is_up(status: &ServerStatus) -> bool {
    status.ready || status.draining && !status.joining && status.leader.is_some()
}

/// An archive keeps its whole base. It is one if it has a history, whatever its config says.
fn has_let_go(status: &ServerStatus, place: &Spread, taken: &Places) -> bool {
    let mut taken = taken.values().filter(|it| it.copy == place.copy).flat_map(|it| &it.holds);
    !status.archived.is_empty()
        || is_up(status)
            && is_spread(status)
            && !taken.any(|part| status.parts.contains(&part.number().into()))
}

fn is_spread(status: &ServerStatus) -> bool {
    !status.counters.contains_key(WHOLE_BASE_IS_SPARE)
}

/// A server whose whole base the holders can replace, the leader last.
fn next_to_restart(
    older: &Places,
    statuses: &BTreeMap<ServerId, ServerStatus>,
) -> Option<ServerId> {
    let older = older.keys().filter_map(|id| statuses.get(id));
    let whole = older.filter_map(|it| Some((it, *it.counters.get(WHOLE_BASE_IS_SPARE)?)));
    let (next, is_spare) =
        whole.min_by_key(|(it, is_spare)| (it.role == "leader", *is_spare == 0))?;
    (is_spare == 1).then_some(ServerId(next.id))
}

fn write(path: &Path, text: &str) -> Result<()> {
    Ok(Disk::default().write_atomic(path, text.as_bytes())?)
}
