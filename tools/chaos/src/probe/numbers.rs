//! Which numbers blocks have, since they leap after `admin lost`.

use super::Probe;
use forkwood_trees::{BlockNumber, Code, Result};

/// The first block of each series that is known, but for that of block 0.
#[derive(Clone, Default)]
pub struct Numbers(Vec<BlockNumber>);

impl Numbers {
    /// The number of the block with this serial.
    pub fn of(&self, serial: u32) -> BlockNumber {
        let first = self.0.iter().rfind(|it| it.serial() <= serial).copied().unwrap_or_default();
        BlockNumber(first.0 + u64::from(serial - first.serial()))
    }

    fn series(&self) -> u32 {
        self.0.last().map_or(0, |first| first.series())
    }
}

impl Probe {
    /// Right for all blocks up to `newest`. It asks the cluster only after a leap.
    pub async fn numbers_to(&self, newest: BlockNumber) -> Result<Numbers> {
        let mut numbers = self.shared.numbers.lock().clone();
        while numbers.series() < newest.series() {
            let from = BlockNumber(u64::from(numbers.series() + 1) << u32::BITS);
            let denied = || Code::BlockNotFound.because(format!("block {newest} is denied"));
            numbers.0.push(self.client.header_from(from).await?.ok_or_else(denied)?.number);
            self.shared.numbers.lock().clone_from(&numbers);
        }
        Ok(numbers)
    }
}
