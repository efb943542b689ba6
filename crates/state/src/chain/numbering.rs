//! Which numbers blocks have had: all below the next, but for those that were skipped.

use super::Chain;
use crate::chain::refusal::Refusal;
use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Numbering {
    next: u64,
    skipped: Vec<Range<u64>>,
}

impl Numbering {
    pub fn next(&self) -> BlockNumber {
        BlockNumber(self.next)
    }

    pub fn take(&mut self) {
        self.next += 1;
    }

    pub fn skip(&mut self, count: u64) {
        self.skipped.push(self.next..self.next + count);
        self.next += count;
    }

    pub fn check(&self, block: BlockNumber) -> Result<(), Refusal> {
        if block.0 >= self.next {
            Err(Refusal::NoBlock(block))
        } else if self.skipped.iter().any(|numbers| numbers.contains(&block.0)) {
            Err(Refusal::Skipped(block))
        } else {
            Ok(())
        }
    }

    pub fn blocks_after(&self, block: BlockNumber) -> u64 {
        let later = self.skipped.iter().filter(|numbers| numbers.start > block.0);
        self.next - block.0 - 1 - later.map(|numbers| numbers.end - numbers.start).sum::<u64>()
    }
}

impl Chain {
    /// The first number from `block` on that a block has.
    pub fn number_from(&self, block: BlockNumber) -> Option<BlockNumber> {
        let past = |number, skipped: &Range<u64>| {
            if skipped.contains(&number) { skipped.end } else { number }
        };
        let number = self.numbering.skipped.iter().fold(block.0, past);
        (number < self.numbering.next).then_some(BlockNumber(number))
    }

    /// The number of this chain's block with that [serial](BlockNumber::serial).
    pub fn number_of(&self, serial: u32) -> BlockNumber {
        let mut resumed = self.numbering.skipped.iter().map(|numbers| BlockNumber(numbers.end));
        let first = resumed.rfind(|first| first.serial() <= serial).unwrap_or_default();
        BlockNumber(first.0 + u64::from(serial - first.serial()))
    }
}
