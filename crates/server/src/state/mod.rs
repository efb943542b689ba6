//! What a running server holds, and what it says of itself. [`node::Node`] holds all the rest.

pub mod catching_up;
pub mod forks;
pub mod limiting;
pub mod node;
pub mod readiness;
pub mod status;
pub mod tasks;
pub mod window;
pub mod witness_cache;
