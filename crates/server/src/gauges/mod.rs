//! What a server measures of itself, and the rules that judge those numbers.

pub mod lag;
pub mod load;
pub mod memory;
pub mod probe;
pub mod ration;
pub mod rebalancing;
pub mod slowness;
pub mod stats;
pub mod stolen;
