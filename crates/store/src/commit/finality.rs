//! Measures how long blocks wait to be finalized, which is how long the window must be.

use forkwood_state::chain::Event;
use forkwood_state::command::Setting;
use forkwood_trees::{BlockNumber, Header};
use parking_lot::Mutex;

/// The newest block that a client has finalized since the store was opened, and the tip then.
#[derive(Default)]
pub(crate) struct Finality(Mutex<(BlockNumber, BlockNumber)>);

impl Finality {
    pub fn note(&self, event: &Event, tip: &Header) {
        if let Event::Finalized { block }
        | Event::Administered { setting: Setting::Finalize(block), .. } = *event
        {
            let mut newest = self.0.lock();
            // A repeat says nothing about how long the block waited.
            if block > newest.0 {
                *newest = (block, tip.number);
            }
        }
    }

    /// It counts dropped blocks too, and not a restore's leap.
    pub fn lag_blocks(&self) -> u64 {
        let (block, tip) = *self.0.lock();
        tip.serial().saturating_sub(block.serial()).into()
    }
}
