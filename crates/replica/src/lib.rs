//! Keeps a store in step with its cluster: Raft among the voters, a relayed feed for followers,
//! and recovery for both.

mod config;
mod status;

pub use config::{Member, ReplicaConfig, Role, ServerId};
pub use status::{AdminCommand, Phase, ReplicaStatus};
