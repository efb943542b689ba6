//! What a replica is configured with, logs, stamps and reports, as plain data and pure rules.

pub mod codec;
pub mod config;
pub mod consensus;
pub mod credential;
pub mod goal;
pub mod held_heads;
pub mod histories;
pub mod identities;
pub mod known_revocations;
pub mod leaps;
pub mod load_reports;
pub mod pins;
pub mod position;
pub mod registry;
pub mod revoked;
pub mod status;
pub mod voter_sets;
