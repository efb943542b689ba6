//! A Forkwood server: forks and reads over gRPC, on top of a replica.

// The replica's futures nest deeper than the default allows.
#![recursion_limit = "256"]

mod admission;
mod batch;
mod blocks;
mod calls;
mod catching_up;
mod config;
mod config_upgrade;
mod cork;
pub mod credentials;
mod events;
mod forks;
mod gate;
mod intake;
mod intent;
mod lag;
mod listener;
mod load;
mod load_reports;
mod memory;
mod monitor;
mod node;
mod outbox;
mod proposals;
mod reads;
mod rebalancing;
mod serve;
mod service;
mod session;
mod sockets;
mod stats;
mod status;
mod steal;
mod stream;
mod tasks;
mod tips;
mod upkeep;
mod writes;

pub use config::{Limits, ServerConfig};
pub use config_upgrade::upgrade_config;
pub use forkwood_replica::{Member, Role};
pub use serve::{found, serve};
