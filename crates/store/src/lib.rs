//! An embeddable store of Merkle state trees.

pub mod base;
mod chain;
mod command;
pub mod keys;
pub mod layer;
pub mod load;
mod options;
pub mod peers;
pub mod record;

pub use chain::{ChainSummary, DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
pub use command::{Command, LayerSource, NoPeers, Proposal, Verdict};
pub use options::Options;
