//! Draws rounds of faults from a seed, and inflicts them.

mod fault;
mod holders;
mod limits;
mod lost;
mod victims;
mod voters;

pub use fault::Fault;
pub use holders::RESERVE;

use crate::{
    ailments::Ailment,
    damage::Damage,
    network::{Party, crosses},
    testbed::Testbed,
};
use anyhow::{Context, Result};
use forkwood_client::AdminCommand;
use forkwood_trees::ServerId;
use forkwood_trees::seed::mix;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Most rounds end within this time, before any timer of the servers but the election's.
pub const BRIEF_MS: u64 = 2200;
/// Outlasts the time for which the checker excuses errors after a fault.
const CALM_SPELL: Duration = Duration::from_millis(3500);
/// An older copy of a disk is a window and a fold old, but waits for no more blocks than this.
const MOST_BLOCKS_TO_AGE: u64 = 12;

type Log<'a> = &'a (dyn Fn(&str) + Sync);

pub struct Nemesis<'a> {
    pub testbed: &'a Testbed,
    pub seed: u64,
    pub faults: &'a [Fault],
    /// If this is over [`BRIEF_MS`], some rounds last for half of it or more.
    pub longest_ms: u64,
    /// This many holders of the reserve start when a third of the time has passed.
    pub late_holders: u64,
    pub log: Log<'a>,
}

impl Nemesis<'_> {
    /// Fails if the cluster does not recover from a round.
    pub async fn run(&self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        // A slow machine makes fewer blocks, so it gets up to twice as long again to fold them.
        let is_over = || {
            let overtime = if self.testbed.has_required_coverage() { 0 } else { 2 };
            Instant::now() >= deadline + overtime * duration
        };
        // A deck, so that even a short run has many kinds.
        let mut deck = Vec::new();
        let mut spreads_at = (self.late_holders > 0).then(|| Instant::now() + duration / 3);
        for round in (0..).take_while(|_| !is_over()) {
            // Each round has its own stream, so its draws do not depend on how others went.
            let rng = &mut StdRng::seed_from_u64(mix(!self.seed, round));
            if spreads_at.take_if(|at| *at <= Instant::now()).is_some() {
                self.spread_over(self.late_holders).await?;
                // Any other fault would wait until the base is spread.
                deck = (0..8).filter_map(|_| self.overlapping_fault(rng)).collect();
            }
            if deck.is_empty() {
                deck = self.faults.to_vec();
                deck.retain(|fault| !fault.moves_extents() || self.testbed.has_holders());
                deck.shuffle(rng);
            }
            match deck.pop() {
                Some(fault) => {
                    self.round(fault, rng).await.with_context(|| format!("round {round}"))?
                }
                None => sleep(duration / 10).await,
            }
        }
        Ok(())
    }

    async fn round(&self, fault: Fault, rng: &mut StdRng) -> Result<()> {
        let testbed = self.testbed;
        if fault.needs_a_whole_cluster() {
            testbed.become_whole().await?;
            testbed.restock_reserve().await?;
        }
        let second = self.overlapping_fault(rng).filter(|_| rng.random_ratio(1, 3));
        let (brief, settles) = (millis(rng, 200..BRIEF_MS), rng.random_ratio(2, 3));
        for fault in [Some(fault), second].into_iter().flatten() {
            if !self.begin(fault, rng).await? {
                return Ok(());
            }
        }
        if self.longest_ms > BRIEF_MS && (fault.is_always_long() || rng.random_ratio(1, 4)) {
            // What the timers have set off meets one more fault.
            sleep(millis(rng, self.longest_ms / 2..self.longest_ms)).await;
            if let Some(last) = self.overlapping_fault(rng).filter(|_| rng.random()) {
                self.begin(last, rng).await?;
            }
        }
        sleep(brief).await;
        testbed.heal()?;
        if settles {
            testbed.settle().await?;
            testbed.more_blocks(3).await?;
            if rng.random_ratio(1, 4) {
                sleep(CALM_SPELL).await;
            }
        }
        Ok(())
    }

    fn overlapping_fault(&self, rng: &mut StdRng) -> Option<Fault> {
        self.faults.choose(rng).copied().filter(|fault| !fault.needs_a_whole_cluster())
    }

    /// Returns false if the cluster does not allow the fault. It allows all that may overlap.
    async fn begin(&self, fault: Fault, rng: &mut StdRng) -> Result<bool> {
        if fault.moves_extents() {
            return self.change_holders(fault, rng).await;
        }
        let victims = self.testbed.victims(fault, rng).await?;
        if !victims.is_empty() {
            self.announce(fault, &victims);
            self.testbed.disturbances.begin(None);
            self.inflict(fault, &victims, &mut StdRng::from_rng(rng)).await?;
        }
        Ok(!victims.is_empty())
    }

    fn announce(&self, fault: impl std::fmt::Display, detail: &dyn std::fmt::Debug) {
        let probe = &self.testbed.probe;
        (self.log)(&format!("block {}: {fault} {detail:?}", probe.newest_seen()));
        probe.fault(fault, format!("{detail:?}"));
    }

    /// Kills every server, and starts all but a minority. Those must do without it for good.
    pub async fn heal_only_a_majority(&self) -> Result<()> {
        let (testbed, rng) = (self.testbed, &mut StdRng::seed_from_u64(self.seed));
        testbed.become_whole().await?;
        let dead = testbed.victims(Fault::EmptyDisk, rng).await?;
        self.announce("only-a-majority", &dead);
        testbed.restart_without(&dead).await.with_context(|| format!("doing without {dead:?}"))
    }

    async fn inflict(&self, fault: Fault, victims: &[ServerId], rng: &mut StdRng) -> Result<()> {
        let Testbed { cluster, network, probe, .. } = self.testbed;
        let is_victim = |party| matches!(party, Party::Server(id) if victims.contains(&id));
        let (outward, noise): (bool, u64) = rng.random();
        let one_way = |a, b| if outward { crosses(victims, a, b) } else { crosses(victims, b, a) };
        match fault {
            Fault::KillAll => self.testbed.kill_all().await?,
            Fault::Partition => network.partition(victims),
            Fault::Isolate => network.stall(|a, b| is_victim(a) != is_victim(b)),
            Fault::OneWay => network.stall(one_way),
            Fault::OneWayCalls => network.stall_calls(one_way),
            Fault::RandomLinks => network.stall(|a, b| match (a.min(b), a.max(b)) {
                (Party::Server(a), Party::Server(b)) => mix(noise, a.0 << 32 | b.0) % 5 < 2,
                _ => false,
            }),
            Fault::SlowLinks => network.throttle(|a, b| is_victim(a) || is_victim(b), 50_000),
            Fault::LoseFullPackets => {
                network.lose_full_packets(|a, b| is_victim(a) != is_victim(b))
            }
            Fault::DeadConnections => {
                let voters = self.testbed.members().voters;
                let peer = Party::Server(voters[noise as usize % voters.len()]);
                let (own, other) =
                    (|a, b| is_victim(a) && b == peer, |a, b| a == peer && is_victim(b));
                network.forget_connections(|a, b| if outward { own(a, b) } else { other(a, b) });
            }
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
                drop(probe.client().administer(AdminCommand::HandOver(victims[0].0)).await)
            }
            Fault::ReplaceVoter => self.testbed.replace_voter(victims[0], outward).await?,
            Fault::AdminLost => self.testbed.lose_voters(victims, rng, self.log).await?,
            Fault::SetLimits => self.change_limits(victims, rng).await?,
            Fault::CutChangeShort => self.testbed.cut_change_short(rng, self.log).await?,
            Fault::LoseVoter => {
                self.testbed.lose_voter(victims[0], millis(rng, 0..self.longest_ms)).await?
            }
            Fault::LoseZone => {
                let how = [Fault::Kill, Fault::Pause, Fault::Isolate][rng.random_range(0..3)];
                Box::pin(self.inflict(how, victims, rng)).await?;
                self.testbed.more_blocks(3).await?;
            }
            Fault::SlowServer => {
                victims.iter().for_each(|&id| cluster.slow_down(id, millis(rng, 50..600)))
            }
            Fault::SlowDisk => self.ail(victims, Ailment::Slow).await?,
            Fault::FullDisk if outward => self.ail(victims, Ailment::Full).await?,
            Fault::FullDisk => self.ail(victims, Ailment::NearlyFull).await?,
            Fault::HungDisk => self.ail(victims, Ailment::Hung).await?,
            _ => {
                if fault == Fault::RollBackDisk || fault.damage().is_some() {
                    self.keep_older_copies(victims, rng).await?;
                }
                let mut unheard = victims.to_vec();
                let has_time = fault == Fault::RollBackDisk && self.longest_ms > BRIEF_MS;
                unheard.retain(|&id| has_time && outward && cluster.only_holds(id));
                self.leave_behind_unheard(&unheard).await;
                for &id in victims {
                    self.inflict_on(fault, id, rng).await?;
                }
                unheard.iter().try_for_each(|&id| cluster.start(id))?;
            }
        }
        Ok(())
    }

    /// The restart onto a simulated disk is not the fault, so a leader first gets its office back.
    async fn ail(&self, victims: &[ServerId], ailment: Ailment) -> Result<()> {
        let Testbed { cluster, probe, .. } = self.testbed;
        let leader = self.testbed.leader().await;
        futures::future::try_join_all(victims.iter().map(|&id| cluster.simulate_disk(id))).await?;
        self.testbed.settle().await?;
        if let Some(leader) = leader.filter(|id| victims.contains(id)) {
            drop(probe.client().administer(AdminCommand::HandOver(leader.0)).await);
        }
        self.testbed.more_blocks(3).await?;
        victims.iter().try_for_each(|&id| cluster.ail(id, ailment))
    }

    /// A copy from an earlier round sometimes stays, so that some are very old.
    async fn keep_older_copies(&self, victims: &[ServerId], rng: &mut StdRng) -> Result<()> {
        for &id in victims {
            if rng.random() || !self.testbed.has_saved_disk(id) {
                self.testbed.save_disk(id).await?;
            }
        }
        let blocks = (self.testbed.start.history_blocks + 2).min(MOST_BLOCKS_TO_AGE);
        self.testbed.more_blocks(blocks).await
    }

    async fn inflict_on(&self, fault: Fault, id: ServerId, rng: &mut StdRng) -> Result<()> {
        let (testbed, cluster) = (self.testbed, &self.testbed.cluster);
        match fault {
            Fault::Stop => return cluster.stop(id).await,
            Fault::Pause => return cluster.pause(id),
            Fault::Kill => return cluster.kill(id).await,
            Fault::EmptyDisk => testbed.empty_disk(id).await?,
            Fault::RollBackDisk => testbed.roll_back_disk(id).await?,
            Fault::LoseLayer => {
                // A server that runs would write the file again from its mapping.
                cluster.stop(id).await?;
                if let Some(block) = testbed.layers_of(id).choose(rng) {
                    let place = format!("layers/{block}");
                    (self.log)(&testbed.damage(id, Damage::MissingFile, &place, rng).await?);
                }
            }
            _ => {
                if let Some(damage) = fault.damage() {
                    let done = testbed.damage(id, damage, "", rng).await;
                    (self.log)(&done.unwrap_or_else(|error| format!("no damage: {error}")));
                    sleep(millis(rng, 0..500)).await;
                }
                cluster.kill(id).await?;
            }
        }
        cluster.start(id)?;
        if fault == Fault::KillTwice || rng.random() {
            sleep(millis(rng, 10..300)).await;
            cluster.kill(id).await?;
        }
        Ok(())
    }
}

fn millis(rng: &mut StdRng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}
