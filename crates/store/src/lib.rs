//! An embeddable store of Merkle state trees.

mod chain;
mod command;
pub mod keys;
pub mod layer;
mod options;
pub mod record;

pub use chain::{ChainSummary, DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
pub use command::{Command, LayerSource, NoPeers, Proposal, Verdict};
pub use options::Options;
