//! How much more a server's disks can take.

use crate::ReplicaConfig;
use serde::{Deserialize, Serialize};

/// One measurement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Room {
    /// What blocks may take on the fullest volume. 0 while one is nearly full.
    pub for_blocks: u64,
    /// What the log can grow by before its volume is nearly full.
    pub for_log: u64,
    /// Blocks up to this size in all would come out of the reserves.
    pub reserved_for: u64,
    /// This many entries were applied before the measurement, and so need no more room.
    pub applied: u64,
}

impl Room {
    /// Whether it could take the budget for pins once more.
    pub fn can_keep_pins(&self, config: &ReplicaConfig) -> bool {
        self.for_blocks > config.store.budgets().pin_budget_bytes
    }

    /// What blocks take before one is refused. The last must leave as much again as is reserved.
    pub fn until_refusal(&self) -> u64 {
        self.for_blocks.saturating_sub(self.reserved_for)
    }

    pub fn is_short(&self) -> bool {
        self.for_blocks == 0
    }
}
