//! The workload file: what load to generate.

use anyhow::{Context, Result};
use forkwood_trees::{BadSetting, MAX_PROPOSAL_DEPTH};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Slots that run before the measured ones.
pub const WARM_UP_SLOTS: u32 = 3;
const MAX_BLOCK_LEAVES: f64 = 1e8;
const MAX_CLIENTS: u32 = 1_000_000;
const MAX_MS: u64 = 24 * 3600 * 1000;

/// The default is the peak of a network of 400 validators and 30 builders.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Fixes all data and choices, together with the base's block number. Default: 1.
    pub seed: u64,
    /// How many slots are measured, after 3 of warm-up. Default: 100.
    pub slots: u32,
    /// A slot's length, which is also its deadline. Default: 6000.
    pub slot_period_ms: u64,
    /// With `"clock"`, slots start on time even if the last is late. With `"flat"`, each starts
    /// when the last ends. Default: `"clock"`.
    pub pace: Pace,
    /// The temporary cluster's state: 40% notes, 40% nullifiers, 20% public data, all stored and
    /// incompressible. Default: 2000000000.
    pub initial_leaves: u64,
    /// `"batches"` makes the writes and reads below, and `"transfers"` makes transactions that
    /// depend on their reads. Default: `"batches"`.
    pub execution: Execution,
    /// With transfers, builders make a dry run and proposals carry their keys. Default: `true`.
    pub prefetch: bool,
    /// With transfers, validators open no fork. Each fetches the block's witness, checks it,
    /// executes on it and works out the roots. The report counts them under `witnesses`. Default:
    /// `false`.
    pub verify: bool,
    /// With `verify`, the validators that do so. The others use forks, and so do divergent ones.
    /// Default: 1.
    pub verify_share: f64,
    /// Of those, the ones that only fetch the witness and take the proposer's word, which spares
    /// the generator. Default: 0.
    pub unchecked_share: f64,
    /// The transactions in a block, as a range. Default: 8000.
    pub txs_per_block: Span<u64>,
    /// The mean number of notes in a transaction, which may be fractional. Each block also adds 16
    /// messages and one leaf to `archive`. Default: 2.
    pub notes_per_tx: f64,
    /// The same for nullifiers. Default: 2.
    pub nullifiers_per_tx: f64,
    /// The same for writes to public data. Default: 1.
    pub public_writes_per_tx: f64,
    /// Public writes that update one of the genesis's keys. Default: 0.5.
    pub update_share: f64,
    /// The shape of new keys: `"random"`, `"ascending"`, `"descending"` or `"clustered"` (16 shared
    /// 192-bit prefixes). Default: `"random"`.
    pub key_shape: KeyShape,
    /// Zipf exponent for picking among the genesis's keys. At 0, reads are uniform over the whole
    /// state. Default: 0.
    pub key_skew: f64,
    /// How many validators there are. Each has its own connections, and a new fork every slot.
    /// Default: 400.
    pub validators: u32,
    /// Each validator starts at a random time up to this long after the proposal. Default: 0.
    pub start_spread_ms: u64,
    /// With transfers, the validators that do not execute, but repeat the requests of one that did.
    /// They cost a server as much, so a small generator can stand for thousands. Default: 0.
    pub echo_share: f64,
    /// Validators that, from some transaction on, execute a block of their own. Default: 0.
    pub divergent_share: f64,
    /// Where in the block they leave the proposal, as a range of shares. Default: `[0, 1]`.
    pub diverge_at: Span<f64>,
    /// Batch sizes, dealt in turn to validators, builders and replayers. Default: `[27]`.
    pub txs_per_write: Vec<u64>,
    /// Each write's size varies by up to this share, differently on every fork. Default: 0.
    pub batch_jitter: f64,
    /// Reads after each write; each fork picks its own targets. Default: 10.
    pub reads_per_write: u32,
    /// Weights of `low_leaf`, `leaf`, `find` and `path`. Half of the key look-ups are for absent
    /// keys. Default: `[40, 35, 15, 10]`.
    #[serde(deserialize_with = "forkwood_trees::without_surplus")]
    pub read_mix: [f64; 4],
    /// Reads aimed at what this fork has written. Default: 0.3.
    pub read_own_share: f64,
    /// Also ask for roots after every nth write. Default: 0.
    pub roots_every: u64,
    /// Operations in flight on a fork, sent as one request. A write waits for the reads before it.
    /// With 0 there is no limit and no waiting. Default: 11.
    pub pipeline: usize,
    /// Builders at work in every slot. Default: 30.
    pub builders: u32,
    /// Whether the proposer publishes. Default: `true`.
    pub publish: bool,
    /// Above 0, builders checkpoint each write, and this share of writes are extra ones that they
    /// revert. Default: 0, and 0.1 with transfers.
    pub revert_share: Option<f64>,
    /// Validators checkpoint and revert as the proposer did. Their extra writes equal its own if
    /// they have its batch size. Default: `false`.
    pub replay_reverts: bool,
    /// Clients use the replayable fork, unless `pipeline` is 0. Otherwise they wait for their
    /// server, and start again once the fork is lost. Default: `true`.
    pub failover: bool,
    /// With `"sequential"` or `"batch"`, builders and replayers ask for leaf proofs, by `insert`.
    /// Public data is always inserted sequentially, as in Aztec. Default: `"none"`.
    pub witness: WitnessMode,
    /// Clients that each, once a slot, replay a random unfinalized block on its parent and check
    /// its roots. Default: 0.
    pub replayers: u32,
    /// Forks kept open after use; each is read once more before it is closed. Default: 0.35.
    pub hold_share: f64,
    /// How long such a fork is kept, as a range. Default: 12000.
    pub hold_ms: Span<u64>,
    /// Forks never used or closed again, though the client stays connected. Default: 0.
    pub abandon_share: f64,
    /// Blocks between the tip and the finalized block. Default: 64.
    pub finalize_lag: u32,
    /// Clients that read a block within `history_depth` for `hold_ms`, then pick another. Half read
    /// by number; half pin it with a fork. Default: 0.
    pub history_readers: u32,
    /// The reads of each such client. Default: 100.
    pub history_reads_per_s: f64,
    /// Blocks behind the tip that they pick from. Default: 64.
    pub history_depth: u32,
    /// Clients that keep opening a fork, making one large write and asking for its roots. Default:
    /// 0.
    pub bulk_forks: u32,
    /// The size of that write, as a range. Default: 40000.
    pub bulk_leaves: Span<u64>,
    /// Mean slots between rewinds. A rewind lands at a random moment of a slot, which starts again
    /// with a new deadline. Default: 0.
    pub reorg_every: f64,
    /// How many blocks a rewind drops, as a range. It never passes the finalized block. Default: 1.
    pub reorg_depth: Span<u64>,
    /// Forks that send the slot's commit at once: the proposer's, then finished validators'. As
    /// many forks of the old tip race each rewind. Default: 1.
    pub racers: u32,
    /// Blocks that are agreed on and wait as proposals, up to 63. Each slot builds on the newest,
    /// and commits the oldest. Nothing else may commit during the run, and `racers`, `reorg_every`
    /// and `publish` must keep their defaults. If the proposals are lost, the run fails. Default:
    /// 0.
    pub ahead: u32,
    /// Added to every round trip between a client of the workload and a server. Default: 0.
    pub round_trip_ms: u64,
    /// What each such client can send, and what it can receive, over all its connections. 0 is no
    /// limit. Default: 0.
    pub link_mbit_s: u64,
}

/// A number, or `[min, max]` to draw from afresh each time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number that is not negative, or [min, max]")]
pub enum Span<T> {
    Exactly(T),
    Between([T; 2]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// Slots start on time, even if the last one is late.
    Clock,
    /// Each slot starts when the last one ends.
    Flat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Execution {
    /// Writes that are known beforehand, with reads between them that decide nothing.
    Batches,
    /// Transactions whose writes depend on what they read.
    Transfers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyShape {
    Random,
    Ascending,
    Descending,
    Clustered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WitnessMode {
    None,
    Sequential,
    Batch,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            slots: 100,
            slot_period_ms: 6000,
            pace: Pace::Clock,
            initial_leaves: 2_000_000_000,
            execution: Execution::Batches,
            prefetch: true,
            verify: false,
            verify_share: 1.0,
            unchecked_share: 0.0,
            txs_per_block: Span::Exactly(8000),
            notes_per_tx: 2.0,
            nullifiers_per_tx: 2.0,
            public_writes_per_tx: 1.0,
            update_share: 0.5,
            key_shape: KeyShape::Random,
            key_skew: 0.0,
            validators: 400,
            start_spread_ms: 0,
            echo_share: 0.0,
            divergent_share: 0.0,
            diverge_at: Span::Between([0.0, 1.0]),
            txs_per_write: vec![27],
            batch_jitter: 0.0,
            reads_per_write: 10,
            read_mix: [40.0, 35.0, 15.0, 10.0],
            read_own_share: 0.3,
            roots_every: 0,
            pipeline: 11,
            builders: 30,
            publish: true,
            revert_share: None,
            replay_reverts: false,
            failover: true,
            witness: WitnessMode::None,
            replayers: 0,
            hold_share: 0.35,
            hold_ms: Span::Exactly(12_000),
            abandon_share: 0.0,
            finalize_lag: 64,
            history_readers: 0,
            history_reads_per_s: 100.0,
            history_depth: 64,
            bulk_forks: 0,
            bulk_leaves: Span::Exactly(40_000),
            reorg_every: 0.0,
            reorg_depth: Span::Exactly(1),
            racers: 1,
            ahead: 0,
            round_trip_ms: 0,
            link_mbit_s: 0,
        }
    }
}

impl<T: Copy> Span<T> {
    pub fn ends(self) -> [T; 2] {
        match self {
            Self::Exactly(only) => [only; 2],
            Self::Between(ends) => ends,
        }
    }
}

impl Workload {
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a workload holds only numbers, words and lists")
    }

    /// Applies `KEY=VALUE`, where the value is TOML or a bare word.
    pub fn set(&mut self, assignment: &str) -> Result<()> {
        let (key, value) = assignment.split_once('=').context("expected KEY=VALUE")?;
        let value = value.trim().parse().unwrap_or_else(|_| toml::Value::from(value.trim()));
        let mut table = toml::Table::try_from(&*self)?;
        table.insert(key.trim().to_owned(), value);
        *self = table.try_into()?;
        Ok(())
    }

    /// Refuses settings that describe no load, naming the key.
    pub fn validate(&self) -> Result<(), BadSetting> {
        self.check_ranges()?;
        self.check_combinations()?;
        self.check_mixes()
    }

    fn check_ranges(&self) -> Result<(), BadSetting> {
        let within = |key: &str, [min, max]: [f64; 2], least: f64, most: f64| {
            let rule = format!("must be between {least} and {most}");
            BadSetting::unless(min >= least && max <= most, key, rule)?;
            BadSetting::unless(min <= max, key, "must be [min, max], in that order")
        };
        let whole = |span: Span<u64>| span.ends().map(|end| end as f64);
        for (key, share) in [
            ("update_share", self.update_share),
            ("echo_share", self.echo_share),
            ("divergent_share", self.divergent_share),
            ("verify_share", self.verify_share),
            ("unchecked_share", self.unchecked_share),
            ("batch_jitter", self.batch_jitter),
            ("read_own_share", self.read_own_share),
            ("hold_share", self.hold_share),
            ("abandon_share", self.abandon_share),
            ("revert_share", self.revert_share()),
        ] {
            within(key, [share; 2], 0.0, 1.0)?;
        }
        for (key, count, least) in [
            ("slots", self.slots, 1.0),
            ("builders", self.builders, 1.0),
            ("racers", self.racers, 1.0),
            ("validators", self.validators, 0.0),
            ("replayers", self.replayers, 0.0),
            ("history_readers", self.history_readers, 0.0),
            ("bulk_forks", self.bulk_forks, 0.0),
            ("reads_per_write", self.reads_per_write, 0.0),
        ] {
            within(key, [count.into(); 2], least, MAX_CLIENTS.into())?;
        }
        for (key, rate) in [
            ("notes_per_tx", self.notes_per_tx),
            ("nullifiers_per_tx", self.nullifiers_per_tx),
            ("public_writes_per_tx", self.public_writes_per_tx),
            ("key_skew", self.key_skew),
            ("reorg_every", self.reorg_every),
            ("history_reads_per_s", self.history_reads_per_s),
        ] {
            within(key, [rate; 2], 0.0, 1e6)?;
        }
        within("diverge_at", self.diverge_at.ends(), 0.0, 1.0)?;
        within("slot_period_ms", [self.slot_period_ms as f64; 2], 1.0, MAX_MS as f64)?;
        within("start_spread_ms", [self.start_spread_ms as f64; 2], 0.0, MAX_MS as f64)?;
        within("round_trip_ms", [self.round_trip_ms as f64; 2], 0.0, 10_000.0)?;
        within("hold_ms", whole(self.hold_ms), 0.0, MAX_MS as f64)?;
        within("reorg_depth", whole(self.reorg_depth), 1.0, 1e6)?;
        within("bulk_leaves", whole(self.bulk_leaves), 1.0, MAX_BLOCK_LEAVES)?;
        let most_txs = (MAX_BLOCK_LEAVES / self.leaves_per_tx().max(1.0)).floor();
        within("txs_per_block", whole(self.txs_per_block), 0.0, most_txs)?;
        within("ahead", [self.ahead.into(); 2], 0.0, (MAX_PROPOSAL_DEPTH - 1) as f64)
    }

    fn check_combinations(&self) -> Result<(), BadSetting> {
        if self.execution == Execution::Transfers {
            let rule = "cannot be used with transfers";
            BadSetting::unless(self.replayers == 0, "replayers", rule)?;
            BadSetting::unless(self.witness == WitnessMode::None, "witness", rule)?;
            BadSetting::unless(self.failover, "failover", "cannot be turned off with transfers")?;
        }
        if self.verify {
            let has_transfers = self.execution == Execution::Transfers;
            BadSetting::unless(has_transfers, "verify", "needs execution = \"transfers\"")?;
            let rule = "cannot be changed in a run that verifies";
            BadSetting::unless(self.prefetch, "prefetch", rule)?;
            BadSetting::unless(self.publish, "publish", rule)?;
            BadSetting::unless(self.racers == 1, "racers", rule)?;
        }
        let has_keys = self.execution == Execution::Transfers && self.prefetch;
        let rule = "needs transfers, with `prefetch`";
        BadSetting::unless(has_keys || self.echo_share == 0.0, "echo_share", rule)?;
        BadSetting::unless(
            !self.verify || self.echo_share == 0.0,
            "echo_share",
            "cannot be used with `verify`",
        )?;
        if self.ahead > 0 {
            let rule = "cannot be changed in a run that works ahead";
            BadSetting::unless(self.reorg_every == 0.0, "reorg_every", rule)?;
            BadSetting::unless(self.racers == 1, "racers", rule)?;
            BadSetting::unless(self.publish, "publish", rule)?;
        }
        Ok(())
    }

    fn check_mixes(&self) -> Result<(), BadSetting> {
        let rule = "must be below 1, or no block would end";
        BadSetting::unless(self.revert_share() < 1.0, "revert_share", rule)?;
        BadSetting::unless(
            !self.txs_per_write.is_empty() && !self.txs_per_write.contains(&0),
            "txs_per_write",
            "must list at least one size, and no size may be 0",
        )?;
        BadSetting::unless(
            self.read_mix.iter().all(|weight| weight.is_finite() && *weight >= 0.0)
                && self.read_mix.iter().sum::<f64>() > 0.0,
            "read_mix",
            "must be four weights that are not negative and not all 0",
        )
    }

    pub fn revert_share(&self) -> f64 {
        self.revert_share.unwrap_or(if self.execution == Execution::Transfers { 0.1 } else { 0.0 })
    }

    /// `None` if this validator executes on a fork, and otherwise whether it checks its witness.
    pub(crate) fn checks_witness(&self, validator: u32) -> Option<bool> {
        let verifying = (f64::from(self.validators) * self.verify_share).round();
        let checking = (verifying * (1.0 - self.unchecked_share)).round();
        let validator = f64::from(validator);
        (self.verify && validator < verifying).then_some(validator < checking)
    }

    /// The first validators execute, since those are the ones that the audit samples most.
    pub(crate) fn echoes(&self, validator: u32) -> bool {
        validator >= self.executing_validators()
    }

    pub(crate) fn executing_validators(&self) -> u32 {
        self.validators - (f64::from(self.validators) * self.echo_share).round() as u32
    }

    pub fn period(&self) -> Duration {
        Duration::from_millis(self.slot_period_ms)
    }

    /// How long after its start a slot's work is given up, so that overload cannot pile up.
    pub(crate) fn slot_timeout(&self) -> Duration {
        let grace = Duration::from_secs(if self.pace == Pace::Clock { 30 } else { 600 });
        self.period() + Duration::from_millis(self.start_spread_ms) + grace
    }

    /// How many of the newest blocks the generator keeps track of.
    pub(crate) fn chain_links(&self) -> usize {
        let deepest = self.history_depth.max(self.finalize_lag).max(1024) as usize;
        deepest.max(self.reorg_depth.ends()[1] as usize) + 1
    }

    /// A block that adds this many leaves counts as one of this workload's in the window: half of
    /// what its smallest block adds.
    pub(crate) fn leaves_of_a_full_block(&self) -> u64 {
        let added_per_tx = self.leaves_per_tx() - self.public_writes_per_tx * self.update_share;
        (self.txs_per_block.ends()[0] as f64 * added_per_tx / 2.0) as u64
    }

    pub fn leaves_per_tx(&self) -> f64 {
        self.notes_per_tx + self.nullifiers_per_tx + self.public_writes_per_tx
    }
}
