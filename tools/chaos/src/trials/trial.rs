//! One trial: keep a copy of a server's disk, fold new blocks into its base, and damage it. Then
//! read all that the server has, commit through it, and wait for it to heal.

use super::summary::{Cure, Record};
use crate::{
    damage::Damage,
    probe::{Probe, eventually},
    testbed::Testbed,
    traffic::Traffic,
};
use anyhow::{Context, Result, ensure};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::{
    BlockNumber, Field, HashFunction, Header, Item, LeafIndex, Op, Read, ServerId, TreeId, Write,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;

const TXS_PER_BLOCK: u64 = 16;
const LEAVES_PER_SCAN: u64 = 512;
/// A page of the base holds the records of several times as many leaves.
const LEAVES_PER_PATH: u64 = 16;
/// A draw may name a page that has the same content either way.
const DRAWS_OF_DAMAGE: u32 = 10;
/// Holders wait for this many blocks before they fold.
const FLOOR_STEP_BLOCKS: u64 = 8;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(240);

pub struct Trial<'a> {
    pub record: Record,
    testbed: &'a Testbed,
    hash: HashFunction,
    is_spread: bool,
    is_an_archive: bool,
    rng: StdRng,
    /// Nullifiers that a server with older content would take for unspent.
    spent: Vec<Field>,
}

impl<'a> Trial<'a> {
    pub fn draw(
        testbed: &'a Testbed,
        layout: &LocalOptions,
        seed: u64,
        damages: &[Damage],
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let members = testbed.members();
        let (is_spread, others) =
            (layout.holders > 0, [&members.others[..], &members.holders].concat());
        // The voters of a spread base have no leaves.
        let hits_a_voter = rng.random() && (!is_spread || rng.random());
        let candidates = if hits_a_voter { members.voters } else { others };
        let is_an_archive = layout.archives > 0;
        let candidates = if is_an_archive { &testbed.start.archives } else { &candidates };
        let victim = *candidates.choose(&mut rng).expect("every layout has both");
        let damage = *damages.choose(&mut rng).expect("the caller names some damage");
        let victim_kind = match (is_spread, victim <= ServerId(layout.voters)) {
            _ if is_an_archive => "archive",
            (false, true) => "voter",
            (false, false) => "follower",
            (true, true) => "spread voter",
            (true, false) if members.holders.contains(&victim) => "spread holder",
            (true, false) => "spread follower",
        };
        let record = Record {
            seed,
            started_us: testbed.probe.recorder().now_us(),
            victim,
            victim_kind,
            damage,
            while_running: rng.random::<bool>() && damage.can_hit_a_running_server(),
            damage_done: "before the damage".into(),
            cure: Cure::None,
            answers: 0,
            failure: None,
        };
        Self {
            record,
            testbed,
            hash: layout.genesis.hash(),
            is_spread,
            is_an_archive,
            rng,
            spent: Vec::new(),
        }
    }

    /// Fails if the cluster does not recover. The answers are left to the checker.
    pub async fn run(&mut self) -> Result<()> {
        tokio::time::timeout(TRIAL_TIMEOUT, self.steps()).await.context("the trial did not end")?
    }

    async fn steps(&mut self) -> Result<()> {
        let (testbed, Record { victim, damage, while_running, .. }) = (self.testbed, &self.record);
        let victim = *victim;
        let damage = *damage;
        let while_running = *while_running;
        testbed.save_disk(victim).await?;
        self.fold_a_new_block().await?;
        let mut before = self.cures_so_far().await?;
        if while_running {
            self.inflict().await?;
            self.use_server(victim).await;
            self.note_cures_since(before).await?;
        }
        // A server cannot miss a file that it has open.
        if !while_running || damage == Damage::MissingFile || self.rng.random() {
            testbed.cluster.kill(victim).await?;
            if !while_running {
                self.inflict().await?;
            }
            testbed.cluster.start(victim)?;
            before = Cures { emptied: before.emptied, ..Cures::default() };
            testbed.settle().await?;
            self.use_server(victim).await;
        }
        if self.is_spread {
            // This one may read the victim's extents.
            let other =
                *testbed.members().fork_servers().choose(&mut self.rng).context("no servers")?;
            self.use_server(other).await;
        }
        testbed.become_whole().await?;
        self.note_cures_since(before).await?;
        let had_a_donor = testbed.start.archives.len() > 1;
        ensure!(!had_a_donor || self.record.cure != Cure::Emptied, "the archive was given up");
        Ok(())
    }

    async fn inflict(&mut self) -> Result<()> {
        let Record { victim, damage, .. } = self.record;
        let place = if self.is_an_archive { "archive" } else { "" };
        let mut done = self.testbed.damage(victim, damage, place, &mut self.rng).await;
        for _ in 1..DRAWS_OF_DAMAGE {
            if done.is_err() {
                done = self.testbed.damage(victim, damage, place, &mut self.rng).await;
            }
        }
        self.record.damage_done = done?;
        self.testbed.probe.fault(damage, format!("server {victim}: {}", self.record.damage_done));
        Ok(())
    }

    /// Commits until the victim has one more block in its base, and sometimes drops the last.
    async fn fold_a_new_block(&mut self) -> Result<()> {
        let probe = &self.testbed.probe;
        let changes = self.next_block(TXS_PER_BLOCK);
        let due = eventually(|| probe.commit(changes.clone())).await?;
        let mut tip = due.clone();
        let batch = if self.is_spread { FLOOR_STEP_BLOCKS } else { 0 };
        for _ in 0..self.testbed.start.history_blocks + batch {
            let changes = self.next_block(1);
            tip = eventually(|| probe.commit(changes.clone())).await?;
        }
        if self.rng.random_ratio(1, 3) {
            drop(probe.rewind(tip.number, tip.parent).await);
        }
        let victim = self.record.victim;
        self.testbed.status_when(victim, |status| status.folded >= due.number.0).await.map(drop)
    }

    fn traffic(&mut self) -> Traffic {
        Traffic::for_hash(self.hash, self.rng.random::<u32>().into(), 0)
    }

    fn next_block(&mut self, txs: u64) -> Vec<Op> {
        let mut changes = self.traffic().block(txs);
        let keys: Vec<_> = (0..txs).map(|_| Field::from_noise(self.rng.random())).collect();
        self.spent.extend(&keys);
        changes.push(Write::default().with(TreeId::NULLIFIERS, keys).into());
        changes
    }

    /// Reads and commits, in either order: a read may set off a repair that a commit would not.
    /// Each may fail, and the checker decides whether it had the right to.
    async fn use_server(&mut self, id: ServerId) {
        let members = self.testbed.members();
        if members.holders.contains(&id) {
            // Each voter asks another copy first.
            for voter in members.voters {
                self.use_fork_server(voter).await;
            }
        } else {
            self.use_fork_server(id).await;
        }
    }

    async fn use_fork_server(&mut self, id: ServerId) {
        let server = self.testbed.probe.on(id);
        let reads_first: bool = self.rng.random();
        if !reads_first {
            self.spend_again(&server).await;
        }
        self.read_everything(&server).await;
        if reads_first {
            self.spend_again(&server).await;
        }
    }

    /// Commits new keys, and behind them tries to spend each earlier nullifier again.
    async fn spend_again(&mut self, server: &Probe) {
        let spend = |&key| Write::default().with(TreeId::NULLIFIERS, [Item::from(key)]).into();
        let double_spends: Vec<Op> = self.spent.iter().map(spend).collect();
        drop(server.commit([self.next_block(TXS_PER_BLOCK), double_spends].concat()).await);
    }

    async fn read_everything(&mut self, server: &Probe) {
        let Ok(tip) = server.tip().await else { return };
        if self.is_an_archive {
            drop(server.archived_blocks().await);
            let mut traffic = self.traffic();
            for block in (0..=tip.number.0).map(BlockNumber) {
                drop(server.read_old_block(block, &mut traffic).await);
            }
            for block in [0, self.rng.random_range(0..=tip.number.0)].map(BlockNumber) {
                let Ok(header) = server.header(block).await else { continue };
                self.read_whole_block(server, &header).await;
            }
        }
        self.read_whole_block(server, &tip).await;
    }

    async fn read_whole_block(&mut self, server: &Probe, block: &Header) {
        for (tree, state) in (0..).map(TreeId).zip(&block.trees) {
            for first in (0..state.size).step_by(LEAVES_PER_SCAN as usize) {
                drop(server.scan(block.number, tree, first..first + LEAVES_PER_SCAN).await);
            }
            let first = self.rng.random_range(0..LEAVES_PER_PATH);
            let indices = (first..state.size).step_by(LEAVES_PER_PATH as usize).map(LeafIndex);
            let paths = indices.map(|index| Read::Path { tree, index });
            drop(server.read(block.number, paths.collect()).await);
        }
        let lows = self.spent.iter().map(|&key| Read::LowLeaf { tree: TreeId::NULLIFIERS, key });
        drop(server.read(block.number, lows.collect()).await);
    }

    async fn cures_so_far(&self) -> Result<Cures> {
        self.testbed.settle().await?;
        let status = self.testbed.status_when(self.record.victim, |_| true).await?;
        let counter = |name: &str| status.counters.get(name).copied().unwrap_or(0);
        let emptied = self.testbed.archives_emptied();
        let copied_bytes = counter("copied_bytes") + counter("fetched_extent_bytes");
        Ok(Cures { repairs: counter("repairs"), copied_bytes, emptied })
    }

    async fn note_cures_since(&mut self, before: Cures) -> Result<()> {
        let cure = match self.cures_so_far().await? {
            now if now.emptied > before.emptied => Cure::Emptied,
            now if now.copied_bytes > before.copied_bytes => Cure::Copied,
            now if now.repairs > before.repairs => Cure::Repaired,
            _ => Cure::None,
        };
        self.record.cure = self.record.cure.max(cure);
        Ok(())
    }
}

#[derive(Clone, Copy, Default)]
struct Cures {
    /// These two are the victim's own counters, since its start.
    repairs: u64,
    copied_bytes: u64,
    emptied: u64,
}
