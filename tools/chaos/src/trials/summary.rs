//! How each trial ended, and their sums.

use crate::{
    check::{Promise, Report, counts},
    damage::Damage,
};
use forkwood_trees::ServerId;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

pub struct Record {
    pub seed: u64,
    /// By the history's clock.
    pub started_us: u64,
    pub victim: ServerId,
    pub victim_kind: &'static str,
    pub damage: Damage,
    pub while_running: bool,
    pub damage_done: String,
    pub cure: Cure,
    /// The last trial on a cluster has those of all.
    pub answers: u64,
    pub failure: Option<Failure>,
}

/// What made the victim's disk sound again, from the cheapest to the dearest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub enum Cure {
    /// The damage did no harm, or was repaired in the ordinary course, as a damaged log is.
    #[strum(to_string = "no counted repair")]
    None,
    #[strum(to_string = "repaired")]
    Repaired,
    #[strum(to_string = "copied from a peer")]
    Copied,
    #[strum(to_string = "emptied, as a lone archive")]
    Emptied,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub trials: u64,
    /// Answers that were compared with the model's.
    pub answers: u64,
    /// The trials by their damage, by their victim, and by how they ended.
    pub damages: BTreeMap<String, u64>,
    pub victims: BTreeMap<String, u64>,
    pub endings: BTreeMap<String, u64>,
    pub failures: Vec<Failure>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub seed: u64,
    /// The first seed that ran on the same cluster, which also names its directory.
    pub from_seed: u64,
    pub trial: String,
    pub promise: Promise,
    pub what: String,
}

/// Gives a cluster's first violation to the trial in which it fell, and drops the trials after it,
/// which ran on a broken cluster.
pub fn assign(report: &Report, records: &mut Vec<Record>) {
    let from_seed = records[0].seed;
    let mut ended_us = u64::MAX;
    if let Some(first) = report.violations.first() {
        let next = records.partition_point(|record| record.started_us <= first.sent_us).max(1);
        ended_us = records.get(next).map_or(u64::MAX, |record| record.started_us);
        records.truncate(next);
    }
    let last = records.last_mut().expect("one record stays");
    let own = report.violations.iter().filter(|violation| violation.sent_us < ended_us);
    let Record { damage, victim_kind, victim, damage_done, .. } = &last;
    let state = if last.while_running { "running" } else { "stopped" };
    // The promises are in the order of their weight.
    last.failure = own.min_by_key(|violation| violation.promise).map(|worst| Failure {
        seed: last.seed,
        from_seed,
        trial: format!("{damage} on {state} {victim_kind} {victim}, {damage_done:.200}"),
        promise: worst.promise,
        what: worst.what.clone(),
    });
    last.answers = report.answers;
}

impl Summary {
    pub fn passed(&self) -> bool {
        self.failures.is_empty()
    }

    pub(super) fn add(&mut self, record: Record) {
        let ending = match &record.failure {
            Some(failure) => format!("broke {}", failure.promise),
            None => record.cure.to_string(),
        };
        self.trials += 1;
        self.answers += record.answers;
        *self.damages.entry(record.damage.to_string()).or_default() += 1;
        *self.victims.entry(record.victim_kind.into()).or_default() += 1;
        *self.endings.entry(ending).or_default() += 1;
        self.failures.extend(record.failure);
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, from_seed, trial, promise, what } = self;
        let what = what.trim();
        write!(f, "BROKEN   {promise} (seed {seed} in from-seed-{from_seed}: {trial}): {what:.600}")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for failure in &self.failures {
            writeln!(f, "{failure}")?;
        }
        writeln!(f, "damage   {}", counts(&self.damages))?;
        writeln!(f, "victims  {}", counts(&self.victims))?;
        writeln!(f, "endings  {}", counts(&self.endings))?;
        let Self { answers, trials, .. } = self;
        write!(f, "checked  {answers} answers; {} of {trials} trials failed", self.failures.len())
    }
}
