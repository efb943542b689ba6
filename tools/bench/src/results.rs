//! What the coordinator has gathered so far, for the report.

use crate::{latencies::millis, split::Chains, steps::Steps, tails::Tail};
use crate::{tally::Tally, workload::WARM_UP_SLOTS};
use forkwood_trees::BlockNumber;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, SystemTime};

#[derive(Default)]
pub struct Results {
    pub times: BTreeMap<u32, SlotTimes>,
    /// By measured slot, over all processes.
    pub tallies: BTreeMap<u32, Tally>,
    /// The warm-up and the audit, of which only wrong answers are reported.
    pub unmeasured: Tally,
    /// By server, the new blocks that it could not fork when first asked, though it answered.
    pub lagging: BTreeMap<u64, BTreeSet<BlockNumber>>,
    pub spot_checked: u64,
    pub filled_blocks: u64,
    pub broke_off: Option<String>,
    pub notes: Vec<String>,
}

impl Results {
    pub fn add(&mut self, slot: u32, tally: &Tally) {
        self.of_slot(slot).add(tally);
    }

    fn of_slot(&mut self, slot: u32) -> &mut Tally {
        if slot < WARM_UP_SLOTS {
            &mut self.unmeasured
        } else {
            self.tallies.entry(slot).or_default()
        }
    }
}

/// Why a slot did not wait until a server could fork its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    Silent,
    /// It answers, but has yet to enter service.
    Joining,
    Draining,
}

impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug)]
pub struct SlotTimes {
    pub due: SystemTime,
    /// For a slot that never finished, the time until it was given up.
    pub slot: Duration,
    pub build: Duration,
    /// Whether it ran to its end. If not, its times are lower bounds.
    pub finished: bool,
    /// `None` if nothing was committed.
    pub block: Option<BlockNumber>,
    /// Until the acknowledgement, or else until the slot was given up. `None` if none was sent.
    pub commit: Option<Duration>,
    pub missed: bool,
    pub late_validators: u32,
    /// How often the tip moved under it, rewinds included.
    pub restarts: u32,
    /// `None` if nothing was proposed.
    pub chains: Option<Chains>,
    /// `None` unless it finished.
    pub steps: Option<Steps>,
    pub votes: Tail,
    pub forkable: Tail,
    /// The last server that could fork the block.
    pub last_to_fork: Option<u64>,
    pub excused: BTreeMap<u64, Excuse>,
    /// The builder of the last attempt.
    pub proposer: u32,
}

impl fmt::Display for SlotTimes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let build = millis(self.build);
        let validate = millis(self.slot - self.build);
        write!(f, "{:.0} ms (build {build:.0}, validate {validate:.0}", millis(self.slot))?;
        match self.commit.filter(|_| self.block.is_some()) {
            Some(commit) => write!(f, ", commit {:.0})", millis(commit))?,
            None => write!(f, ", no commit)")?,
        }
        if self.late_validators > 0 {
            write!(f, ", {} late validators", self.late_validators)?;
        }
        for (server, excuse) in &self.excused {
            write!(f, ", server {server} {excuse}")?;
        }
        if !self.finished {
            f.write_str(", given up")?;
        }
        f.write_str(if self.missed { ", MISSED" } else { "" })
    }
}
