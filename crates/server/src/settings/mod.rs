//! A server's config, and who its certificates say that it and its callers are.

pub mod authority;
pub mod config;
pub mod config_upgrade;
pub mod credentials;
