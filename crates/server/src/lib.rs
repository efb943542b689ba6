//! A Forkwood server: forks and reads over gRPC, on top of a replica.

mod config;
pub mod credentials;
pub mod layout;

pub use config::{Limits, ServerConfig};
pub use forkwood_replica::{Member, Role, ServerId};
