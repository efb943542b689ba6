//! What the coordinator has gathered so far.

use super::SlotTimes;
use crate::{audit::Sample, tally::Tally, workload::WARM_UP_SLOTS};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The audit needs readable bases, so only the newest slots' samples are kept.
const SAMPLED_SLOTS: usize = 48;

#[derive(Default)]
pub struct Results {
    pub times: BTreeMap<u32, SlotTimes>,
    /// By measured slot, over all processes.
    pub tallies: BTreeMap<u32, Tally>,
    /// The warm-up and the audit, of which only wrong answers are reported.
    pub unmeasured: Tally,
    samples: BTreeMap<u32, Vec<Sample>>,
    /// The recipes that became blocks, by id.
    pub committed: BTreeSet<u64>,
    pub rewinds: Vec<Duration>,
    pub filled_blocks: u64,
    pub notes: Vec<String>,
}

impl Results {
    pub fn add(&mut self, slot: u32, mut tally: Tally) {
        self.samples.entry(slot).or_default().append(&mut tally.samples);
        if self.samples.len() > SAMPLED_SLOTS {
            self.samples.pop_first();
        }
        self.of_slot(slot).add(&tally);
    }

    /// For what the coordinator counts itself: the tally of the slot after the last one gathered.
    pub fn newest(&mut self) -> &mut Tally {
        let slot = self.samples.last_key_value().map_or(0, |(slot, _)| slot + 1);
        self.of_slot(slot)
    }

    pub fn take_samples(&mut self) -> Vec<Sample> {
        std::mem::take(&mut self.samples).into_values().flatten().collect()
    }

    fn of_slot(&mut self, slot: u32) -> &mut Tally {
        if slot < WARM_UP_SLOTS {
            &mut self.unmeasured
        } else {
            self.tallies.entry(slot).or_default()
        }
    }
}
