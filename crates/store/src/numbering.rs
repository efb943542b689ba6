//! Which numbers blocks have had: all below the next, but for those that an override skipped.

use crate::refusal::Refusal;
use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Numbering {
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

    /// How many blocks came before `block`.
    pub fn place(&self, block: BlockNumber) -> Result<u64, Refusal> {
        if block.0 >= self.next {
            return Err(Refusal::NoBlock(block));
        }
        let mut earlier = self.skipped.iter().take_while(|numbers| numbers.start <= block.0);
        earlier.try_fold(block.0, |place, numbers| match numbers.contains(&block.0) {
            true => Err(Refusal::Skipped(block)),
            false => Ok(place - (numbers.end - numbers.start)),
        })
    }
}
