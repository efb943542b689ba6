//! A Forkwood server: forks and reads over gRPC, on top of a replica.

// The replica's futures nest deeper than the default allows.
#![recursion_limit = "256"]

// The modules are in groups, lowest first. None imports from a later group.

// Settings and identities.
mod authority;
mod config;
mod config_upgrade;
pub mod credentials;

// What a server measures of itself, and the tasks that end with it.
mod lag;
mod load;
mod memory;
mod probe;
mod ration;
mod rebalancing;
mod slowness;
mod stats;
mod tasks;

// The account of memory, the writes that are known by digest, and the limits on both.
mod admission;
mod limiting;
mod writes;

// Connections, and the messages on them.
mod answers;
mod batch;
mod cork;
mod gate;
mod intake;
mod intent;
mod lobby;
mod outbox;
mod sockets;
mod stream;

// What a running server holds.
mod forks;
mod node;
mod witness_cache;

// Its background work.
mod catching_up;
mod load_reports;
mod monitor;
mod reclaiming;
mod status;

// The calls.
mod blocks;
mod calls;
mod commands;
mod cursors;
mod events;
mod key_lists;
mod mirrors;
mod proposals;
mod reads;
mod service;
mod session;
mod tips;
mod witnesses;

// Listening, reporting health, and starting all the rest.
mod holder;
mod listener;
mod serve;
mod upkeep;

pub use authority::authority_name;
pub use config::{HolderSettings, Limits, Post, ServerConfig};
pub use config_upgrade::{PARTS_PER_HOLDER, upgrade_config};
pub use forkwood_replica::{Member, Role};
pub use serve::{found, found_with, serve};
