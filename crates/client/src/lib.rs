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
mod chain;
mod client;
mod config;
mod connection;
mod distance;
mod events;
mod executor;
mod fork;
mod pipeline;
mod placement;
mod refusals;
mod reloading;
mod replay;
mod rules;
mod servers;
mod timing;
mod tls;
mod turns;
pub mod wire;

/// The messages and tonic stubs that are generated from `forkwood.proto`.
#[allow(missing_docs, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("forkwood.v1");

    /// For the reflection service.
    pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("forkwood");
}

pub use chain::TipSubscription;
pub use client::Client;
pub use config::{ClientConfig, in_file, read_settings};
pub use events::Events;
pub use executor::{ExecutorView, Fetches, KeyList, ViewOptions};
pub use fork::Fork;
pub use proto::{ForkInfo, Server, ServerStatus, admin_request::Command as AdminCommand};
pub use reloading::Reloading;
pub use replay::ReplayableFork;
pub use timing::RequestTimes;
pub use tls::TlsFiles;
