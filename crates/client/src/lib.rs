//! The client of a Forkwood cluster: async, pipelining, and able to ride out failures.
//!
//! ```no_run
//! use forkwood_client::{Client, ClientConfig};
//! use forkwood_trees::{Field, TreeId, Write};
//!
//! # async fn build() -> forkwood_trees::Result<()> {
//! let client = Client::connect(&ClientConfig::load("client.toml")?).await?;
//! let fork = client.fork(None).await?;
//! // Calls take effect in the order that they are made, so neither waits for the other.
//! let written = fork.write(Write::default().with(TreeId::NOTES, [Field::from(7)]));
//! let roots = fork.roots();
//! written.await?;
//! assert_eq!(roots.await?, fork.commit(vec![]).await?.trees);
//! # Ok(())
//! # }
//! ```

#![warn(missing_docs)]

mod admin;
mod archives;
mod attempts;
mod chain;
mod client;
mod config;
mod connection;
mod cut_off;
mod distance;
mod doubts;
mod events;
mod executor;
mod fate;
mod fork;
mod homes;
mod ids;
mod interest;
mod pipeline;
mod placement;
mod proposals;
mod publishes;
mod refusals;
mod remembered;
mod replay;
mod requests;
mod rules;
mod servers;
mod timing;
mod transit;
mod turns;
mod warm;
mod withheld;
mod witnesses;

pub use chain::TipSubscription;
pub use client::Client;
pub use config::ClientConfig;
pub use events::Events;
pub use executor::{ExecutorView, Fetches, KeyList, MAX_BLOCK_KEYS, Parts, ViewOptions};
pub use fate::Fate;
pub use fork::Fork;
pub use forkwood_proto::{TlsFiles, in_file, proto, read_settings, wire};
pub use proto::{ForkInfo, Server, ServerStatus, admin_request::Command as AdminCommand};
pub use publishes::Publishes;
pub use replay::ReplayableFork;
pub use timing::RequestTimes;
pub use witnesses::verifier_memory_bytes;
