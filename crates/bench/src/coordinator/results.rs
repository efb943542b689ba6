//! What the coordinator has gathered so far.

use super::SlotTimes;
use crate::{audit::Sample, tally::Tally, workload::WARM_UP_SLOTS};
use forkwood_trees::BlockNumber;
use std::collections::{BTreeMap, BTreeSet};

/// The audit needs readable bases, so only the newest slots' samples are kept.
const SAMPLED_SLOTS: usize = 256;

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
    /// By server, the new blocks that it could not fork when first asked, though it answered.
    pub lagging: BTreeMap<u64, BTreeSet<BlockNumber>>,
    /// By server, the new blocks for which nobody waited, since it was silent or draining.
    pub excused: BTreeMap<u64, BTreeSet<BlockNumber>>,
    pub spot_checked: u64,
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
