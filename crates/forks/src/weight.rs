//! Time limits that grow with a block.
//!
//! Whoever stops waiting for a block's shared work does that work again, beside it. So a fixed limit
//! would be a size past which every block costs double, or far more.

use std::time::Duration;

/// The memory of about 20,000 transfers. The limits are chosen for blocks up to this.
const ORDINARY_BYTES: u64 = 64 << 20;

/// How many times as long as an ordinary block one may take. It is at least 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weight(f64);

impl Weight {
    pub const ORDINARY: Self = Self(1.0);

    /// For a block whose changes, layer or witness take this much memory.
    pub fn of(bytes: u64) -> Self {
        Self((bytes as f64 / ORDINARY_BYTES as f64).max(1.0))
    }

    pub fn stretch(self, limit: Duration) -> Duration {
        limit.mul_f64(self.0)
    }
}

#[test]
fn a_limit_grows_in_step_with_a_block_that_is_larger_than_ordinary() {
    let seconds = |bytes| Weight::of(bytes).stretch(Duration::from_secs(2)).as_secs();
    assert_eq!([0, 64 << 20, 96 << 20, 1 << 30].map(seconds), [2, 2, 3, 32]);
}
