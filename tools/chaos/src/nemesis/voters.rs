//! Changes of the voters, whole and cut short.
//!
//! Every change ends with the spare in the place of one voter. It gets there by one command or by
//! two, and the first is the one that is cut short.

use super::{Log, millis};
use crate::{
    network::Party,
    probe::{TIMEOUT, eventually},
    testbed::Testbed,
};
use anyhow::{Context, Result, ensure};
use forkwood_client::{
    AdminCommand, Server,
    proto::{Losses, Replacement},
};
use forkwood_cluster::{DEFAULT_DAYS, layout::Layout};
use forkwood_server::credentials::Access;
use forkwood_trees::{Code, Field, ServerId, TreeId, Write};
use futures::future::OptionFuture;
use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Enough for an election, or for a restarted voter to join the side that it hears.
const ELECTION_TIME: Duration = Duration::from_secs(4);
/// Enough for a server to start, or for the leader to commit one entry.
const STEP_TIME: Duration = Duration::from_millis(500);
/// Each way, between the leader and the majority that a change is to miss.
const LATENCY: Duration = Duration::from_millis(100);
/// A commit of this many notes is a message that a black hole swallows.
const LARGE_BLOCK_NOTES: u64 = 400;
/// A voter that holds extents goes at once, and the spare fetches them from the other copies.
const ONE_COPY: Losses = Losses { copies: true, history: false };

#[derive(Clone, Copy, Debug, PartialEq, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Change {
    Remove,
    Add,
    Replace,
}

impl Testbed {
    /// Brings the spare in with an empty disk, and makes `old` the spare. `old` may be dead.
    pub async fn replace_voter(&self, old: ServerId, kill_first: bool) -> Result<()> {
        let new = self.start_spare(old).await?;
        self.add_voter(&new).await?;
        if kill_first {
            self.cluster.kill(old).await?;
        }
        self.remove_voter(old).await?;
        self.retire(old, ServerId(new.id)).await
    }

    /// Destroys a voter, which the operator notices after `unnoticed`.
    pub(super) async fn lose_voter(&self, old: ServerId, unnoticed: Duration) -> Result<()> {
        self.empty_disk(old).await?;
        tokio::join!(self.more_blocks(3), sleep(unnoticed)).0?;
        let new = self.start_spare(old).await?;
        self.remove_voter(old).await?;
        self.add_voter(&new).await?;
        self.retire(old, ServerId(new.id)).await
    }

    /// Replaces a voter, with a partition, kills or a lost disk in the middle of the change.
    pub async fn cut_change_short(&self, rng: &mut StdRng, log: Log<'_>) -> Result<()> {
        let nobody = || Code::Unavailable.because("no server leads");
        let leader = eventually(async || self.leader().await.ok_or_else(nobody)).await?;
        let mut others = self.members().voters;
        others.retain(|&id| id != leader);
        others.shuffle(rng);
        // Raft makes the first two in one step, which is the harder case.
        let changes = [Change::Remove, Change::Add, Change::Remove, Change::Add, Change::Replace];
        let change = changes[rng.random_range(0..changes.len())];
        let by_partition = rng.random_ratio(3, 4);
        let old = if !by_partition && rng.random() { leader } else { others[0] };
        log(&format!("{change} with leader {leader} and old voter {old}"));

        if by_partition && change != Change::Remove {
            // It cannot copy the state yet, so the change waits after it has made it a learner.
            let spare = Party::Server(self.members().spare);
            self.network.stall_calls(|from, _| from == spare);
        }
        let new = self.start_spare(old).await?;
        let command = match change {
            Change::Remove => AdminCommand::RemoveServer(old.0),
            Change::Add => AdminCommand::AddVoter(new.clone()),
            Change::Replace => {
                AdminCommand::ReplaceVoter(Replacement { old: old.0, new: Some(new.clone()) })
            }
        };
        // Its verdict does not matter, since the change is completed afterwards in any case.
        let first_try =
            async { drop(self.probe.client().administer_accepting(command, ONE_COPY).await) };
        let (go, gone) = tokio::sync::oneshot::channel();
        let interruption = async {
            if by_partition {
                self.split_during_change(change, leader, &others, go, rng, log).await
            } else {
                self.kill_during_change(leader, go, rng).await
            }?;
            self.heal()?;
            self.cluster.start(ServerId(new.id))
        };
        let sent_on_cue = async {
            if gone.await.is_ok() {
                timeout(TIMEOUT, first_try).await.context("the command was never answered")?;
            }
            Ok(())
        };
        tokio::try_join!(interruption, sent_on_cue)?;

        // The old voter may be out by now. The rest must be whole before the cluster shrinks.
        for &id in others.iter().chain([&leader]).filter(|&&id| id != old) {
            self.status_when(id, |status| status.ready).await?;
        }
        self.add_voter(&new).await?;
        self.remove_voter(old).await?;
        self.retire(old, ServerId(new.id)).await
    }

    async fn kill_during_change(
        &self,
        leader: ServerId,
        go: tokio::sync::oneshot::Sender<()>,
        rng: &mut StdRng,
    ) -> Result<()> {
        let members = self.members();
        let victims = match rng.random_range(0..3) {
            0 => vec![leader],
            1 => vec![leader, members.spare],
            _ => [members.voters, vec![members.spare]].concat(),
        };
        let _ = go.send(());
        sleep(log_uniform_millis(rng)).await;
        futures::future::try_join_all(victims.into_iter().map(|id| self.cluster.kill(id))).await?;
        sleep(millis(rng, 0..1500)).await;
        Ok(())
    }

    /// Leaves the change in the log of a minority. If the majority then goes on, one of its voters
    /// loses its disk and comes back on the minority's side. `others[0]` is the voter to be
    /// removed.
    async fn split_during_change(
        &self,
        change: Change,
        leader: ServerId,
        others: &[ServerId],
        go: tokio::sync::oneshot::Sender<()>,
        rng: &mut StdRng,
        log: Log<'_>,
    ) -> Result<()> {
        let (majority, beside_leader) = others.split_at(others.len().div_ceil(2) + 1);
        let (spare, mut go) = (self.members().spare, Some(go));
        let mut minority = [beside_leader, &[leader, spare]].concat();
        if let Some(go) = go.take_if(|_| change != Change::Remove) {
            sleep(STEP_TIME).await;
            let _ = go.send(());
            sleep(STEP_TIME).await;
        }
        let is_cut = |from, to| {
            from == Party::Server(leader) && majority.iter().any(|&id| to == Party::Server(id))
        };
        // A leader logs no change behind a stalled block. So sometimes the links are only slow, and
        // the partition comes at some moment of the removal's few round trips.
        let is_in_flight = change == Change::Remove && rng.random();
        let at_leader = self.probe.on(leader);
        let large_block = OptionFuture::from((!is_in_flight).then(|| at_leader.fork(None)));
        let mut large_block = large_block.await.and_then(Result::ok);
        let notes = (1..=LARGE_BLOCK_NOTES).map(Field::from_noise);
        if let Some(fork) = &mut large_block {
            fork.submit(vec![Write::default().with(TreeId::NOTES, notes).into()]).await;
        }
        match is_in_flight {
            true => self.network.delay(is_cut, LATENCY),
            // The leader's log stalls behind that block, while its heartbeats and questions pass.
            false => self.network.black_hole(is_cut),
        }
        let stalled_commit = async {
            if let Some(fork) = &mut large_block {
                drop(fork.commit().await);
            }
        };
        let split = async {
            sleep(Duration::from_millis(100)).await;
            match go {
                Some(go) => drop(go.send(())),
                None => {
                    self.network.release_calls(|from, _| from == Party::Server(spare));
                    sleep(ELECTION_TIME / 2).await;
                }
            }
            sleep(millis(rng, if is_in_flight { 400..1600 } else { 50..400 })).await;
            self.network.partition(&minority);
            let (forgetful, witness) = (majority[1], self.probe.on(majority[0]));
            let goes_on = eventually(|| witness.commit(Vec::new()));
            if timeout(ELECTION_TIME, goes_on).await.is_ok_and(|block| block.is_ok()) {
                log(&format!("server {forgetful} loses its disk, and joins {minority:?}"));
                self.empty_disk(forgetful).await?;
                minority.push(forgetful);
                // What was on its way across the partition never arrives.
                self.network.repartition(&minority);
                self.cluster.start(forgetful)?;
                sleep(ELECTION_TIME).await;
            }
            self.network.heal();
            Ok(())
        };
        tokio::join!(split, timeout(TIMEOUT, stalled_commit)).0
    }

    /// Starts the spare on an empty disk, as a holder if `old` is one.
    async fn start_spare(&self, old: ServerId) -> Result<Server> {
        let id = self.members().spare;
        ensure!(self.members().voters.contains(&old), "server {old} is not a voter");
        self.empty_disk(id).await?;
        let holder = self.cluster.config(old)?.holder;
        self.cluster.edit_config(id, |config| config.holder = holder)?;
        self.cluster.start(id)?;
        let address = self.cluster.config(id)?.member()?.address.clone();
        Ok(Server { id: id.0, address, ..Server::default() })
    }

    async fn add_voter(&self, new: &Server) -> Result<()> {
        let add = || self.probe.client().administer(AdminCommand::AddVoter(new.clone()));
        eventually(add).await.with_context(|| format!("adding voter {}", new.id))
    }

    async fn remove_voter(&self, id: ServerId) -> Result<()> {
        let remove = async || {
            let removal = AdminCommand::RemoveServer(id.0);
            match self.probe.client().administer_accepting(removal, ONE_COPY).await {
                // An earlier command, whose verdict was lost, has removed it.
                Err(error) if error.message.contains("is not a member") => Ok(()),
                verdict => verdict,
            }
        };
        eventually(remove).await.with_context(|| format!("removing voter {id}"))
    }

    /// A removal revokes the server's name, so it needs another to be the next spare.
    fn rename(&self, id: ServerId) -> Result<()> {
        let config = self.cluster.config(id)?;
        let (host, _port) = config.member()?.address.rsplit_once(':').context("no port")?;
        let layout =
            Layout::new(self.cluster.client_config_path().parent().context("no directory")?)?;
        let (dir, name) = (layout.server_dir(id), format!("spare-{:x}", rand::random::<u64>()));
        let names = [host.into(), forkwood_server::cluster_uri(&config.cluster)];
        let files = layout.authority()?.issue(&dir, &name, Access::Peer, &names, DEFAULT_DAYS)?;
        self.cluster.edit_config(id, |config| config.tls = Some(files))
    }

    async fn retire(&self, old: ServerId, new: ServerId) -> Result<()> {
        self.cluster.kill(old).await?;
        self.rename(old)?;
        {
            let mut members = self.members.lock();
            members.voters.iter_mut().filter(|id| **id == old).for_each(|id| *id = new);
            members.spare = old;
        }
        self.status_when(new, |status| status.ready).await?;
        Ok(eventually(|| self.probe.refresh_servers()).await?)
    }
}

/// A removal takes milliseconds, and an addition as long as a state copy.
fn log_uniform_millis(rng: &mut StdRng) -> Duration {
    Duration::from_secs_f64(0.001 * 1000f64.powf(rng.random()))
}
