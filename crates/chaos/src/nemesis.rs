//! Draws rounds of faults from a seed, and inflicts them.

use crate::{
    ServerId,
    network::{Party, crosses},
    probe::eventually,
    testbed::Testbed,
};
use anyhow::{Context, Result, ensure};
use forkwood_client::{AdminCommand, Server};
use forkwood_trees::seed::mix;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::time::{Duration, Instant};
use tokio::time::sleep;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Kill,
    KillAll,
    /// Kills a server again while it recovers.
    KillTwice,
    /// SIGTERM.
    Stop,
    Pause,
    /// Clients reach both sides.
    Partition,
    /// Cuts servers off from the clients too.
    Isolate,
    /// Some servers are heard and hear nothing, or the reverse.
    OneWay,
    /// Some servers can be called and cannot call, or the reverse.
    OneWayCalls,
    /// Each pair of servers may or may not be in touch.
    RandomLinks,
    SlowLinks,
    BreakConnections,
    /// Requests arrive, and the connection breaks before the replies do.
    DropReplies,
    EmptyDisk,
    RollBackDisk,
    /// In the log, the chain file, a layer or the base, shortly before a restart.
    FlipBit,
    HandOver,
    ReplaceVoter,
}

impl Fault {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// The guarantees cover the loss of a minority of disks, so none is lost while another
    /// server is still catching up.
    fn needs_a_whole_cluster(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::RollBackDisk | Self::FlipBit | Self::ReplaceVoter)
    }
}

pub struct Nemesis<'a> {
    pub testbed: &'a Testbed,
    pub seed: u64,
    pub faults: &'a [Fault],
    pub log: &'a (dyn Fn(&str) + Sync),
}

impl Nemesis<'_> {
    /// Fails if the cluster does not recover from a round.
    pub async fn run(&self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        // A deck, so that even a short run has many kinds.
        let mut deck = Vec::new();
        for round in (0..).take_while(|_| Instant::now() < deadline) {
            // Each round has its own stream, so its draws do not depend on how others went.
            let rng = &mut StdRng::seed_from_u64(mix(!self.seed, round));
            if deck.is_empty() {
                deck = self.faults.to_vec();
                deck.shuffle(rng);
            }
            match deck.pop() {
                Some(fault) => {
                    self.round(fault, rng).await.with_context(|| format!("round {round}"))?
                }
                None => sleep(duration).await,
            }
        }
        Ok(())
    }

    async fn round(&self, fault: Fault, rng: &mut StdRng) -> Result<()> {
        let testbed = self.testbed;
        if fault.needs_a_whole_cluster() {
            testbed.become_whole().await?;
        }
        let second = self.faults.choose(rng).filter(|second| !second.needs_a_whole_cluster());
        let second = second.copied().filter(|_| rng.random_ratio(1, 3));
        let (lasts, settles) = (millis(rng, 200..2200), rng.random_ratio(2, 3));
        for fault in [Some(fault), second].into_iter().flatten() {
            let victims = self.victims(fault, rng).await?;
            (self.log)(&format!("block {}: {fault} {victims:?}", testbed.probe.newest_seen()));
            testbed.probe.fault(fault, format!("{victims:?}"));
            self.inflict(fault, &victims, &mut StdRng::from_rng(rng)).await?;
        }
        sleep(lasts).await;
        testbed.heal()?;
        if settles {
            testbed.settle().await?;
            testbed.more_blocks(3).await?;
        }
        Ok(())
    }

    /// A minority of the voters, half the time led by the leader, and some of the other servers.
    async fn victims(&self, fault: Fault, rng: &mut StdRng) -> Result<Vec<ServerId>> {
        let members = self.testbed.members();
        let mut victims = members.voters;
        victims.shuffle(rng);
        let count = rng.random_range(1..=(victims.len().saturating_sub(1) / 2).max(1));
        if rng.random() {
            let leader = self.testbed.leader().await;
            victims.sort_by_key(|&id| Some(id) != leader);
        }
        victims.truncate(count);
        let copy_held = |id| -> Result<_> {
            let spread = self.testbed.cluster.config(id)?.spread;
            Ok(spread.filter(|spread| !spread.holds.is_empty()).map(|spread| spread.copy))
        };
        let copies = victims.iter().map(|&id| copy_held(id)).collect::<Result<Vec<_>>>()?;
        for id in members.others.into_iter().filter(|_| rng.random_ratio(1, 3)) {
            // Of a spread base too, only a minority of the copies may be lost.
            let copy = copy_held(id)?;
            if !fault.needs_a_whole_cluster() || copy.is_none() || copies.contains(&copy) {
                victims.push(id);
            }
        }
        Ok(victims)
    }

    async fn inflict(&self, fault: Fault, victims: &[ServerId], rng: &mut StdRng) -> Result<()> {
        let Testbed { cluster, network, probe, .. } = self.testbed;
        let is_victim = |party| matches!(party, Party::Server(id) if victims.contains(&id));
        let (outward, noise): (bool, u64) = rng.random();
        let one_way = |a, b| if outward { crosses(victims, a, b) } else { crosses(victims, b, a) };
        match fault {
            Fault::KillAll => {
                let all = self.testbed.members().all().into_iter().map(|id| cluster.kill(id));
                futures::future::try_join_all(all).await?;
            }
            Fault::Partition => network.partition(victims),
            Fault::Isolate => network.stall(|a, b| is_victim(a) != is_victim(b)),
            Fault::OneWay => network.stall(one_way),
            Fault::OneWayCalls => network.stall_calls(one_way),
            Fault::RandomLinks => network.stall(|a, b| match (a.min(b), a.max(b)) {
                (Party::Server(a), Party::Server(b)) => mix(noise, a << 32 | b) % 5 < 2,
                _ => false,
            }),
            Fault::SlowLinks => network.throttle(|a, b| is_victim(a) || is_victim(b), 50_000),
            Fault::BreakConnections | Fault::DropReplies => {
                for _ in 0..20 {
                    if fault == Fault::DropReplies {
                        network.stall_replies(|from, _| from == Party::Clients || outward);
                        sleep(millis(rng, 5..60)).await;
                    }
                    network.cut(|from, _| from == Party::Clients || outward);
                    sleep(millis(rng, 10..80)).await;
                }
            }
            // It may well fail, beside another fault.
            Fault::HandOver => {
                drop(probe.client().administer(AdminCommand::HandOver(victims[0])).await)
            }
            Fault::ReplaceVoter => self.testbed.replace_voter(victims[0], outward).await?,
            _ => {
                for &id in victims {
                    self.inflict_on(fault, id, rng).await?;
                }
            }
        }
        Ok(())
    }

    async fn inflict_on(&self, fault: Fault, id: ServerId, rng: &mut StdRng) -> Result<()> {
        let (testbed, cluster) = (self.testbed, &self.testbed.cluster);
        match fault {
            Fault::Stop => return cluster.stop(id).await,
            Fault::Pause => return cluster.pause(id),
            Fault::Kill => return cluster.kill(id).await,
            Fault::EmptyDisk => testbed.empty_disk(id).await?,
            Fault::RollBackDisk => {
                if rng.random() || !testbed.has_saved_disk(id) {
                    testbed.save_disk(id).await?;
                    testbed.more_blocks(4).await?;
                }
                testbed.roll_back_disk(id).await?;
            }
            Fault::FlipBit => {
                let place = ["raft/log", "chain", "layers", "base"][rng.random_range(0..4)];
                // The server may have no such file, or have just removed the one that was drawn.
                (self.log)(
                    &testbed.flip_bit(id, place, rng).unwrap_or_else(|e| format!("no flip: {e}")),
                );
                sleep(millis(rng, 0..500)).await;
                cluster.kill(id).await?;
            }
            _ => cluster.kill(id).await?,
        }
        cluster.start(id)?;
        if fault == Fault::KillTwice || rng.random() {
            sleep(millis(rng, 10..300)).await;
            cluster.kill(id).await?;
        }
        Ok(())
    }
}

impl Testbed {
    /// Brings the spare in with an empty disk, and makes `old` the spare. `old` may be dead.
    pub async fn replace_voter(&self, old: ServerId, kill_first: bool) -> Result<()> {
        let new = self.members().spare;
        ensure!(self.members().voters.contains(&old), "server {old} is not a voter");
        self.empty_disk(new).await?;
        let spread = self.cluster.config(old)?.spread;
        self.cluster.edit_config(new, |config| config.spread = spread)?;
        self.cluster.start(new)?;
        let address = self.cluster.config(new)?.member()?.address.clone();
        let administer = async |command: AdminCommand| {
            let sent = eventually(|| self.probe.client().administer(command.clone()));
            sent.await.with_context(|| format!("{command:?}"))
        };
        administer(AdminCommand::AddVoter(Server { id: new, address, ..Server::default() }))
            .await?;
        if kill_first {
            self.cluster.kill(old).await?;
        }
        administer(AdminCommand::RemoveServer(old)).await?;
        self.cluster.kill(old).await?;
        {
            let mut members = self.members.lock();
            members.voters.iter_mut().filter(|id| **id == old).for_each(|id| *id = new);
            members.spare = old;
        }
        self.status_when(new, |status| status.ready).await.map(drop)
    }
}

fn millis(rng: &mut StdRng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}
